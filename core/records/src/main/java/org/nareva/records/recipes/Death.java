package org.nareva.records.recipes;

/** The days between which a patient died, both included. */
record Death(int earliestDay, int latestDay) {
  static final Death UNDATED = new Death(Integer.MIN_VALUE, Integer.MAX_VALUE);

  static Death createOnDay(int day) {
    return new Death(day, day);
  }
}
