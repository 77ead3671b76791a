package org.nareva.records.recipes;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nareva.records.recipes.Visit.Discharge;

/**
 * The definition of the labels, which docs/reference/recipes.md states. A patient's results depend
 * only on that patient and the export date, as the patient unit requires.
 */
final class StayLabels {
  private static final int FOLLOW_UP_DAYS = 30;
  private static final int HISTORY_DAYS = 365;

  sealed interface Result {}

  enum Exclusion implements Result {
    NOT_ENDED("had not ended"),
    DIED("ended in death"),
    TRANSFER("ended in a transfer"),
    AGAINST_ADVICE("ended against medical advice"),
    SHORT_FOLLOW_UP("ended in the export's last 30 days");

    final String description;

    Exclusion(String description) {
      this.description = description;
    }
  }

  /**
   * A stay that becomes a record.
   *
   * @param hasDied null if a death without an exact date may have followed this stay
   */
  record Labelled(
      Stay stay,
      int priorStayCount,
      int priorEmergencyCount,
      boolean isReadmitted,
      @Nullable Boolean hasDied)
      implements Result {}

  private StayLabels() {}

  /** Returns one result for each stay that began by {@code exportDay}, in their order. */
  static List<Result> labelStays(Patient patient, int exportDay) {
    List<Stay> stays =
        Stay.mergeVisits(
            patient.visits().stream().filter(visit -> visit.startDay() <= exportDay).toList());
    Death death = findDeath(patient, stays);
    List<Result> results = new ArrayList<>();
    for (int index = 0; index < stays.size(); index++) {
      Exclusion exclusion = findExclusion(stays.get(index), death, exportDay);
      results.add(exclusion != null ? exclusion : labelStay(patient, stays, index, death));
    }
    return results;
  }

  /** Any visit's discharge can state the death, since a later one may be an organ donor's. */
  private static @Nullable Death findDeath(Patient patient, List<Stay> stays) {
    Death death = patient.death();
    for (Stay stay : stays) {
      for (Visit visit : stay.visits()) {
        Integer endDay = visit.endDay();
        if (visit.discharge() == Discharge.DIED
            && endDay != null
            && (death == null || endDay <= death.latestDay())) {
          death = Death.createOnDay(endDay);
        }
      }
    }
    return death;
  }

  private static @Nullable Exclusion findExclusion(
      Stay stay, @Nullable Death death, int exportDay) {
    if (!stay.hasEnded() || stay.getEndDay() > exportDay) {
      return Exclusion.NOT_ENDED;
    }
    if ((death != null && death.latestDay() <= stay.getEndDay())
        || stay.visits().stream().anyMatch(visit -> visit.discharge() == Discharge.DIED)) {
      return Exclusion.DIED;
    }
    return switch (stay.getDischarge()) {
      case TRANSFER -> Exclusion.TRANSFER;
      case AGAINST_ADVICE -> Exclusion.AGAINST_ADVICE;
      // Keeping those already readmitted would raise the rate.
      default -> stay.getEndDay() + FOLLOW_UP_DAYS > exportDay ? Exclusion.SHORT_FOLLOW_UP : null;
    };
  }

  private static Labelled labelStay(
      Patient patient, List<Stay> stays, int index, @Nullable Death death) {
    Stay stay = stays.get(index);
    int startDay = stay.getStartDay();
    int lastFollowUpDay = stay.getEndDay() + FOLLOW_UP_DAYS;
    Stay next = index + 1 < stays.size() ? stays.get(index + 1) : null;
    Boolean hasDied = death != null && death.latestDay() <= lastFollowUpDay;
    if (death != null
        && !hasDied
        && Math.max(death.earliestDay(), stays.getLast().getEndDay()) <= lastFollowUpDay) {
      hasDied = null;
    }
    return new Labelled(
        stay,
        countRecentDays(stays.stream().map(Stay::getStartDay).toList(), startDay),
        countRecentDays(
            patient.emergencies().stream()
                // One that lasts until the admission is its beginning.
                .filter(emergency -> emergency.endDay() < startDay)
                .map(Patient.Emergency::startDay)
                .toList(),
            startDay),
        next != null && next.getStartDay() <= lastFollowUpDay && !next.isElective(),
        hasDied);
  }

  private static int countRecentDays(List<Integer> days, int startDay) {
    return (int)
        days.stream().filter(day -> day < startDay && day >= startDay - HISTORY_DAYS).count();
  }
}
