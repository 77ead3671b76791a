package org.nareva.records.recipes;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nareva.records.InvalidRecordsException;
import org.nareva.records.recipes.StayLabels.Exclusion;
import org.nareva.records.recipes.StayLabels.Labelled;

/** Writes one record for each labelled stay of an export, and counts the others. Single use. */
public final class StayTable {
  static final List<String> COLUMNS =
      List.of(
          "patient_id",
          "visit_id",
          "discharge_date",
          "age",
          "sex",
          "elective",
          "length_of_stay",
          "prior_stays",
          "prior_emergencies",
          "diagnoses",
          "procedures",
          "readmitted_30d",
          "died_30d");

  /** A higher or negative age comes from a placeholder for the year of birth. */
  private static final int MAX_AGE = 122;

  private final int exportDay;
  private final boolean hasNoElectiveStays;
  private final Consumer<String> messages;
  private final Map<Exclusion, Long> exclusionCounts = new EnumMap<>(Exclusion.class);
  private final List<String> sourceCounts = new ArrayList<>();
  private long unknownAgeCount;
  private long unknownSexCount;
  private long undiagnosedCount;
  private long recordCount;
  private long readmissionCount;
  private long electiveVisitCount;

  /** {@code messages} receives the progress, and the causes for which patients are skipped. */
  public StayTable(LocalDate exportDate, boolean hasNoElectiveStays, Consumer<String> messages) {
    exportDay = Math.toIntExact(exportDate.toEpochDay());
    this.hasNoElectiveStays = hasNoElectiveStays;
    this.messages = messages;
  }

  /** Passes on the header and the records. After an exception, they must be discarded. */
  public void writeRows(Recipe recipe, Consumer<List<String>> rows) throws IOException {
    try (var store = new FactStore(recipe.getName(), messages)) {
      sourceCounts.addAll(recipe.readFacts(store, exportDay));
      rows.accept(COLUMNS);
      sourceCounts.addAll(
          store.visitPatients(
              recipe.options.allowsAbsentReferences(), patient -> writePatient(patient, rows)));
    }
    String problem = findSystematicProblem();
    if (problem != null) {
      throw new InvalidRecordsException(recipe.getName(), problem);
    }
  }

  public List<String> describeCounts() {
    List<String> lines = new ArrayList<>();
    lines.add(
        "Wrote %d stays, of which %d were followed by a readmission."
            .formatted(recordCount, readmissionCount));
    exclusionCounts.forEach(
        (exclusion, count) ->
            lines.add("Omitted %d stays that %s.".formatted(count, exclusion.description)));
    lines.add(
        "Of the written stays, %d have no diagnosis, %d no age and %d no sex."
            .formatted(undiagnosedCount, unknownAgeCount, unknownSexCount));
    lines.addAll(sourceCounts);
    return lines;
  }

  private @Nullable String findSystematicProblem() {
    if (recordCount == 0) {
      return "no inpatient stay ended in a discharge 30 days or more before --export-date";
    }
    if (electiveVisitCount == 0 && !hasNoElectiveStays) {
      return "no visit is marked as planned, so planned stays would count as readmissions;"
          + " name the marking value with --elective, or pass --no-elective-stays";
    }
    return null;
  }

  private void writePatient(Patient patient, Consumer<List<String>> rows) {
    electiveVisitCount += patient.visits().stream().filter(Visit::isElective).count();
    for (StayLabels.Result result : StayLabels.labelStays(patient, exportDay)) {
      switch (result) {
        case Exclusion exclusion -> exclusionCounts.merge(exclusion, 1L, Long::sum);
        case Labelled labelled -> {
          recordCount++;
          readmissionCount += labelled.isReadmitted() ? 1 : 0;
          rows.accept(formatRow(patient, labelled));
        }
      }
    }
  }

  private List<String> formatRow(Patient patient, Labelled labelled) {
    Stay stay = labelled.stay();
    int admissionYear = LocalDate.ofEpochDay(stay.getStartDay()).getYear();
    int age = patient.birthYear() == null ? -1 : admissionYear - patient.birthYear();
    boolean hasAge = age >= 0 && age <= MAX_AGE;
    String diagnoses = formatCodes(stay, Visit::diagnoses);
    unknownAgeCount += hasAge ? 0 : 1;
    unknownSexCount += patient.sex().isEmpty() ? 1 : 0;
    undiagnosedCount += diagnoses.isEmpty() ? 1 : 0;
    return List.of(
        hashPatientId(patient.id()),
        stay.visits().getFirst().id(),
        LocalDate.ofEpochDay(stay.getEndDay()).toString(),
        hasAge ? Integer.toString(age) : "",
        patient.sex(),
        formatBoolean(stay.isElective()),
        Integer.toString(stay.getEndDay() - stay.getStartDay()),
        Integer.toString(labelled.priorStayCount()),
        Integer.toString(labelled.priorEmergencyCount()),
        diagnoses,
        formatCodes(stay, Visit::procedures),
        formatBoolean(labelled.isReadmitted()),
        formatBoolean(labelled.hasDied()));
  }

  /** FHIR's ids differ by case and by leading zeros, which the import ignores. */
  private static String hashPatientId(String id) {
    try {
      byte[] hash =
          MessageDigest.getInstance("SHA-256").digest(id.getBytes(StandardCharsets.UTF_8));
      return "p" + HexFormat.of().formatHex(hash, 0, 12);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  private static String formatCodes(Stay stay, Function<Visit, List<String>> getCodes) {
    return stay.visits().stream()
        .flatMap(visit -> getCodes.apply(visit).stream())
        .distinct()
        .sorted()
        .collect(Collectors.joining(" "));
  }

  private static String formatBoolean(@Nullable Boolean value) {
    return value == null ? "" : value ? "1" : "0";
  }
}
