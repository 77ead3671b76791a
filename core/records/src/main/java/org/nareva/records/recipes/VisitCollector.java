package org.nareva.records.recipes;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nareva.records.recipes.FactStore.FactKind;
import org.nareva.records.recipes.Visit.Discharge;

/** Turns either format's visits into facts, and counts those that are no stay. Not thread-safe. */
final class VisitCollector {
  /**
   * A visit as the export writes it.
   *
   * @param parentId the visit of which this is a part, or empty
   * @param isElective asked only of an inpatient visit
   */
  record SourceVisit(
      String patient,
      String id,
      String parentId,
      String code,
      String start,
      String end,
      BooleanSupplier isElective,
      Discharge discharge) {}

  private static final class IgnoredVisits {
    long count;
    long longCount;

    boolean areOftenLong() {
      return longCount * (longCount > 5 ? 10 : 2) >= count && longCount > 0;
    }
  }

  static final List<VisitKind> DECLARABLE_KINDS =
      List.of(VisitKind.INPATIENT, VisitKind.EMERGENCY, VisitKind.OTHER);

  /** An end this long after the export date, such as 2099-12-31, stands for an unknown one. */
  private static final int MAX_FUTURE_DAYS = 365;

  /** A longer visit has a placeholder for a date, such as 1900-01-01. */
  private static final int MAX_NIGHT_COUNT = 3650;

  /** An emergency or outpatient visit often passes one midnight, but seldom two. */
  private static final int LONG_NIGHT_COUNT = 2;

  private final FactStore store;
  private final CodeTable<VisitKind> kinds;
  private final Dates dates;
  private final String startField;
  private final String endField;
  private final int exportDay;
  private final Map<String, IgnoredVisits> ignoredByCode = new TreeMap<>();
  private long inpatientCount;
  private long unstatedDischargeCount;
  private long placeholderEndCount;

  VisitCollector(
      FactStore store,
      CodeTable<VisitKind> kinds,
      Dates dates,
      String startField,
      String endField,
      int exportDay) {
    this.store = store;
    this.kinds = kinds;
    this.dates = dates;
    this.startField = startField;
    this.endField = endField;
    this.exportDay = exportDay;
  }

  /** {@code source} and {@code line} locate an invalid value. */
  void addVisit(SourceVisit visit, String source, long line) throws IOException {
    VisitKind kind = kinds.classifyCode(visit.code(), VisitKind.UNKNOWN);
    if (kind.isInpatient() && kinds.findStandardMeaning(visit.code()) == VisitKind.EMERGENCY) {
      kind = VisitKind.EMERGENCY_AND_INPATIENT;
    }
    boolean hasDied = visit.discharge() == Discharge.DIED;
    IgnoredVisits ignored = kind.isInpatient() ? null : countIgnoredVisit(visit.code());
    try {
      int startDay = dates.parseDay(visit.start(), startField);
      Integer endDay = parseEndDay(visit);
      if (kind.isEmergency()) {
        store.addEmergency(visit.patient(), startDay, endDay == null ? startDay : endDay);
      }
      if (hasDied && endDay == null) {
        store.addDeath(visit.patient(), new Death(startDay, Death.UNDATED.latestDay()));
      } else if (hasDied && endDay != null && !kind.isInpatient()) {
        store.addDeath(visit.patient(), Death.createOnDay(endDay));
      }
      if (kind.isInpatient()) {
        addInpatientVisit(visit, startDay, endDay);
      } else if (ignored != null && endDay != null && endDay - startDay >= LONG_NIGHT_COUNT) {
        ignored.longCount++;
      }
    } catch (InvalidFactException e) {
      if (kind.isInpatient()) {
        store.skipPatient(visit.patient(), FactKind.INPATIENT_VISIT, source, line, e);
      } else if (hasDied || kind.isEmergency()) {
        store.skipPatient(
            visit.patient(), hasDied ? FactKind.DEATH : FactKind.OTHER, source, line, e);
      }
    }
  }

  /** Lists the unclassified codes, and those whose visits contradict their standard meaning. */
  List<String> listProblems() {
    List<String> problems = new ArrayList<>(kinds.listProblems());
    ignoredByCode.forEach(
        (code, visits) -> {
          VisitKind kind = kinds.findMeaning(code);
          if ((kind == VisitKind.EMERGENCY || kind == VisitKind.SAME_DAY)
              && !kinds.isDeclared(code)
              && visits.areOftenLong()) {
            problems.add(
                "%s %s is no admission, but %d of its %d visits last 2 nights or more; %s"
                    .formatted(
                        kinds.getElement(),
                        code,
                        visits.longCount,
                        visits.count,
                        kinds.describeDeclarations(List.of(code))));
          }
        });
    return problems;
  }

  List<String> describeCounts() {
    List<String> lines = new ArrayList<>();
    lines.add(
        "Read %d inpatient visits, of which %d have an unknown discharge."
            .formatted(inpatientCount, unstatedDischargeCount));
    if (placeholderEndCount > 0) {
      lines.add(
          "Read %s as unknown in %d visits, where it is over a year after --export-date."
              .formatted(endField, placeholderEndCount));
    }
    ignoredByCode.forEach(
        (code, visits) ->
            lines.add(
                "Counted %d visits with %s %s%s as no stay; %d of them last 2 nights or more."
                    .formatted(
                        visits.count,
                        kinds.getElement(),
                        code.isEmpty() ? "empty" : code,
                        kinds.classifyCode(code, VisitKind.UNKNOWN) == VisitKind.UNKNOWN
                            ? " (unknown)"
                            : "",
                        visits.longCount)));
    return lines;
  }

  /** Returns null for an unclassified code, whose number nothing bounds. */
  private @Nullable IgnoredVisits countIgnoredVisit(String code) {
    if (!code.isEmpty() && kinds.findMeaning(code) == null) {
      return null;
    }
    IgnoredVisits ignored = ignoredByCode.computeIfAbsent(code, _ -> new IgnoredVisits());
    ignored.count++;
    return ignored;
  }

  private @Nullable Integer parseEndDay(SourceVisit visit) throws InvalidFactException {
    Integer endDay = dates.parseOptionalDay(visit.end(), endField);
    if (endDay != null && endDay > exportDay + MAX_FUTURE_DAYS) {
      placeholderEndCount++;
      return null;
    }
    return endDay;
  }

  private void addInpatientVisit(SourceVisit visit, int startDay, @Nullable Integer endDay)
      throws IOException, InvalidFactException {
    if (visit.id().isEmpty()) {
      throw new InvalidFactException("the visit has no id");
    }
    if (endDay != null && endDay < startDay) {
      throw new InvalidFactException("the visit ends before it begins");
    }
    if (endDay != null && endDay - startDay > MAX_NIGHT_COUNT) {
      throw new InvalidFactException(
          "%s is over 10 years before %s".formatted(startField, endField));
    }
    inpatientCount++;
    unstatedDischargeCount += visit.discharge() == Discharge.UNSTATED ? 1 : 0;
    store.addVisit(
        visit.patient(),
        new Visit(
            visit.id(),
            visit.parentId(),
            startDay,
            endDay,
            visit.isElective().getAsBoolean(),
            visit.discharge(),
            List.of(),
            List.of()));
  }
}
