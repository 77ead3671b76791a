package org.nareva.migration.format4;

enum Tier {
  REGIONAL,
  NATIONAL
}
