package org.nareva.migration.format4;

final class Commands {
  /** Format 4 only added fields to the entries of format 3, and kept their number. */
  static final int FORMAT_VERSION = 3;

  private Commands() {}
}
