package org.nareva.records.recipes;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nareva.records.recipes.Visit.Discharge;

/** Consecutive visits, between which the patient did not go home. */
record Stay(List<Visit> visits) {
  /**
   * Of the visits that end on a stay's last day, one that also begins on it follows the others.
   * Otherwise the longest contains the others, and has the hospital's discharge.
   */
  private static final Comparator<Visit> BY_END =
      Comparator.comparingInt(Visit::getLastKnownDay)
          .thenComparing(visit -> visit.discharge() != Discharge.UNSTATED)
          .thenComparing(visit -> visit.startDay() == visit.getLastKnownDay())
          .thenComparing(visit -> visit.discharge() == Discharge.AGAINST_ADVICE)
          .thenComparingInt(visit -> -visit.startDay())
          .thenComparing(Visit::discharge);

  private static final int MAX_PART_DEPTH = 16;

  /** A visit that is still open after this many days was never closed in the source system. */
  private static final int MAX_OPEN_DAYS = 365;

  /** Joins a visit that begins by the day of a discharge, or on the day after a transfer. */
  static List<Stay> mergeVisits(List<Visit> visits) {
    Map<String, Visit> visitsById = new HashMap<>();
    visits.forEach(visit -> visitsById.put(visit.id(), visit));
    List<Stay> stays = new ArrayList<>();
    Visit last = null;
    for (Visit visit :
        visits.stream()
            .map(part -> alignWithRoot(part, findRoot(part, visitsById)))
            .sorted(
                Comparator.comparingInt(Visit::startDay)
                    .thenComparing(part -> !part.parentId().isEmpty())
                    .thenComparing(Visit::id))
            .toList()) {
      if (last == null
          || (visit.startDay() > getLastJoiningDay(last) && !stays.getLast().isOpenDuring(visit))) {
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
    return getDischarge() != Discharge.NOT_ENDED
        && visits.stream().noneMatch(this::isStatedOpen)
        && visits.stream().noneMatch(visit -> visit.endDay() == null && visit.startDay() == endDay);
  }

  /** A planned transfer does not make an unplanned admission elective. */
  boolean isElective() {
    return visits.stream()
        .anyMatch(visit -> visit.isElective() && visit.startDay() == getStartDay());
  }

  private boolean isOpenDuring(Visit later) {
    return !hasLeftHospital(later)
        && visits.stream()
            .anyMatch(
                visit ->
                    later.startDay() - visit.startDay() <= MAX_OPEN_DAYS && isStatedOpen(visit));
  }

  /** The export states that {@code visit} goes on, and no visit around it or discharge ends it. */
  private boolean isStatedOpen(Visit visit) {
    return visit.endDay() == null
        && visit.discharge() == Discharge.NOT_ENDED
        && visits.stream()
            .noneMatch(
                other ->
                    other.getLastKnownDay() > visit.startDay()
                        && (other.startDay() < visit.startDay() || hasLeftHospital(other)));
  }

  private static boolean hasLeftHospital(Visit visit) {
    return switch (visit.discharge()) {
      case OTHER, AGAINST_ADVICE, DIED -> true;
      case UNSTATED, NOT_ENDED, TRANSFER -> false;
    };
  }

  private Visit getLastVisit() {
    return visits.stream().max(BY_END).orElseThrow();
  }

  private static int getLastJoiningDay(Visit visit) {
    boolean isContinued =
        visit.discharge() == Discharge.TRANSFER || visit.discharge() == Discharge.NOT_ENDED;
    return visit.getLastKnownDay() + (isContinued ? 1 : 0);
  }

  private static Visit findRoot(Visit part, Map<String, Visit> visitsById) {
    Visit root = part;
    for (int depth = 0; depth < MAX_PART_DEPTH; depth++) {
      root = visitsById.getOrDefault(root.parentId(), root);
    }
    return root;
  }

  /** Gives a part the days of {@code root}, whose discharge only a graver one can replace. */
  private static Visit alignWithRoot(Visit part, Visit root) {
    boolean isContained =
        !root.id().equals(part.id())
            && part.startDay() >= root.startDay()
            && (root.endDay() == null || part.startDay() <= root.endDay());
    if (!isContained || part.discharge() == Discharge.DIED) {
      return part;
    }
    boolean keepsDischarge =
        part.endDay() != null
            && part.getLastKnownDay() >= root.getLastKnownDay()
            && (root.discharge() == Discharge.UNSTATED
                || part.discharge() == Discharge.AGAINST_ADVICE);
    return new Visit(
        part.id(),
        part.parentId(),
        root.startDay(),
        root.endDay(),
        part.isElective() && part.startDay() == root.startDay(),
        keepsDischarge ? part.discharge() : Discharge.UNSTATED,
        part.diagnoses(),
        part.procedures());
  }
}
