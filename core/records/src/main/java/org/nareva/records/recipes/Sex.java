package org.nareva.records.recipes;

/** The column {@code sex}. */
enum Sex {
  MALE("male"),
  FEMALE("female"),
  UNKNOWN("");

  final String cell;

  Sex(String cell) {
    this.cell = cell;
  }
}
