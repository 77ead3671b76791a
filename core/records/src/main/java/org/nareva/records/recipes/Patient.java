package org.nareva.records.recipes;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** All that an export says about one person. */
record Patient(
    String id,
    @Nullable Integer birthYear,
    String sex,
    @Nullable Death death,
    List<Visit> visits,
    List<Emergency> emergencies) {
  /** The emergency visits that began on one day, and the last day of any of them. */
  record Emergency(int startDay, int endDay) {}
}
