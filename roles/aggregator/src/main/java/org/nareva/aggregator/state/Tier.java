package org.nareva.aggregator.state;

/** The level of a group. A region's children are sites; the national tier's are regions. */
public enum Tier {
  REGIONAL,
  NATIONAL
}
