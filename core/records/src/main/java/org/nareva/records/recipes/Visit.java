package org.nareva.records.recipes;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An acute inpatient visit. Days count from 1970-01-01, in the hospital's calendar.
 *
 * @param endDay null if the visit has not ended
 */
record Visit(
    String id,
    int startDay,
    @Nullable Integer endDay,
    boolean isElective,
    Discharge discharge,
    List<String> diagnoses,
    List<String> procedures) {
  /** Of two visits with the same days, the later constant applies. */
  enum Discharge {
    UNSTATED,
    TRANSFER,
    OTHER,
    AGAINST_ADVICE,
    DIED
  }

  /** A visit whose end was never recorded must not absorb all later ones. */
  int getLastKnownDay() {
    return endDay == null ? startDay : endDay;
  }
}
