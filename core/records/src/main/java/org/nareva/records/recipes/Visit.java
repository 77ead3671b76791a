package org.nareva.records.recipes;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An acute inpatient visit. Days count from 1970-01-01, in the hospital's calendar.
 *
 * @param parentId the visit of which this is a part, such as one on a ward, or empty
 * @param endDay null if the visit has not ended
 */
record Visit(
    String id,
    String parentId,
    int startDay,
    @Nullable Integer endDay,
    boolean isElective,
    Discharge discharge,
    List<String> diagnoses,
    List<String> procedures) {
  /** Of two visits with the same days, the later constant applies. */
  enum Discharge {
    UNSTATED,

    /** The patient is still in the hospital, as on an interim bill. */
    NOT_ENDED,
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
