package org.nareva.records.recipes;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.nareva.records.recipes.Visit.Discharge;

/** Consecutive visits, between which the patient did not go home. */
record Stay(List<Visit> visits) {
  private static final Comparator<Visit> BY_END =
      Comparator.comparingInt(Visit::getLastKnownDay)
          .thenComparing(visit -> visit.discharge() != Discharge.UNSTATED)
          .thenComparingInt(Visit::startDay)
          .thenComparing(Visit::discharge);

  /** Joins a visit that begins by the day of a discharge, or on the day after a transfer. */
  static List<Stay> mergeVisits(List<Visit> visits) {
    List<Stay> stays = new ArrayList<>();
    Visit last = null;
    for (Visit visit :
        visits.stream()
            .sorted(Comparator.comparingInt(Visit::startDay).thenComparing(Visit::id))
            .toList()) {
      if (last == null
          || visit.startDay()
              > last.getLastKnownDay() + (last.discharge() == Discharge.TRANSFER ? 1 : 0)) {
        stays.add(new Stay(new ArrayList<>()));
        last = visit;
      }
      stays.getLast().visits.add(visit);
      last = BY_END.compare(visit, last) > 0 ? visit : last;
    }
    return stays;
  }

  int getStartDay() {
    return visits.getFirst().startDay();
  }

  int getEndDay() {
    return getLastVisit().getLastKnownDay();
  }

  Discharge getDischarge() {
    return getLastVisit().discharge();
  }

  /** A ward's visit without an end does not keep a stay open that has a later discharge. */
  boolean hasEnded() {
    int endDay = getEndDay();
    return visits.stream().noneMatch(visit -> visit.endDay() == null && visit.startDay() == endDay);
  }

  /** A planned transfer does not make an unplanned admission elective. */
  boolean isElective() {
    return visits.stream()
        .anyMatch(visit -> visit.isElective() && visit.startDay() == getStartDay());
  }

  private Visit getLastVisit() {
    return visits.stream().max(BY_END).orElseThrow();
  }
}
