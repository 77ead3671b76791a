package org.nareva.records.recipes;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.nareva.records.InvalidRecordsException;
import org.nareva.records.RecordsInput;
import org.nareva.records.RoundedNumbers;
import org.nareva.records.TextTable;
import org.nareva.records.recipes.FactStore.CodeKind;
import org.nareva.records.recipes.Visit.Discharge;

/** Reads five tables of the OMOP Common Data Model, version 5.3 or 5.4. */
public final class OmopRecipe extends Recipe {
  /** Finds one table of the model. */
  public interface TableLocator {
    RecordsInput locateTable(String table) throws IOException;
  }

  private interface RowHandler {
    /** {@code cells} are those of the requested columns, and empty if missing. */
    void handleRow(String patient, List<String> cells) throws IOException, InvalidFactException;
  }

  /** Inpatient visit, emergency and inpatient visit, inpatient hospital, acute care hospital. */
  private static final Set<String> INPATIENT_CONCEPTS = Set.of("9201", "262", "8717", "38004279");

  private static final Set<String> EMERGENCY_CONCEPTS = Set.of("9203", "262", "8870");
  private static final Set<String> MISSING_VALUES = Set.of("NULL", "null", "NA", "\\N");
  private static final Pattern DECIMAL_ZERO = Pattern.compile("(?<=\\d)[.,]0+$");
  private static final Pattern INTEGER = Pattern.compile("-?\\d+");

  private final String name;
  private final TableLocator tables;
  private final List<String> electiveValues;

  public OmopRecipe(String name, TableLocator tables, List<String> electiveValues) {
    this.name = name;
    this.tables = tables;
    this.electiveValues = List.copyOf(electiveValues);
  }

  /** Each table is one file of its name, in any letter case and with any extension. */
  public static OmopRecipe createForDirectory(Path directory, List<String> electiveValues) {
    return new OmopRecipe(
        directory.toString(), table -> findFile(directory, table), electiveValues);
  }

  @Override
  String getName() {
    return name;
  }

  @Override
  void readFacts(FactStore store) throws IOException {
    readTable(
        store,
        "person",
        List.of("year_of_birth", "gender_concept_id"),
        (patient, cells) -> addPerson(store, patient, cells));
    readTable(
        store,
        "death",
        List.of("death_date"),
        (patient, cells) ->
            store.addDeath(patient, Dates.parseOptionalDay(cells.getFirst(), "death_date")));
    readTable(
        store,
        "visit_occurrence",
        List.of(
            "visit_occurrence_id",
            "visit_concept_id",
            "visit_start_date",
            "visit_end_date",
            "discharged_to_concept_id|discharge_to_concept_id",
            "visit_source_value",
            "admitted_from_source_value|admitting_source_value"),
        (patient, cells) -> addVisit(store, patient, cells));
    readCodes(store, "condition", CodeKind.DIAGNOSIS);
    readCodes(store, "procedure", CodeKind.PROCEDURE);
  }

  private static void addPerson(FactStore store, String patient, List<String> cells)
      throws IOException, InvalidFactException {
    store.addPerson(
        patient,
        Dates.parseYear(parseInteger(cells.get(0), "year_of_birth"), "year_of_birth"),
        switch (parseInteger(cells.get(1), "gender_concept_id")) {
          case "8507" -> "male";
          case "8532" -> "female";
          default -> "";
        });
  }

  private void addVisit(FactStore store, String patient, List<String> cells)
      throws IOException, InvalidFactException {
    String concept = parseInteger(cells.get(1), "visit_concept_id");
    if (EMERGENCY_CONCEPTS.contains(concept)) {
      store.addEmergency(patient, Dates.parseDay(cells.get(2), "visit_start_date"));
    }
    if (INPATIENT_CONCEPTS.contains(concept)) {
      store.addVisit(
          patient,
          parseInteger(cells.get(0), "visit_occurrence_id"),
          Dates.parseDay(cells.get(2), "visit_start_date"),
          Dates.parseOptionalDay(cells.get(3), "visit_end_date"),
          isElectiveValue(cells.get(5)) || isElectiveValue(cells.get(6)),
          convertDischarge(parseInteger(cells.get(4), "discharged_to_concept_id")));
    }
  }

  private boolean isElectiveValue(String cell) {
    return electiveValues.stream().anyMatch(cell::equalsIgnoreCase);
  }

  private static Discharge convertDischarge(String concept) {
    return switch (concept) {
      case "", "0" -> Discharge.UNSTATED;
      case "4216643" -> Discharge.DIED;
      case "4021968" -> Discharge.AGAINST_ADVICE;
      default -> INPATIENT_CONCEPTS.contains(concept) ? Discharge.TRANSFER : Discharge.OTHER;
    };
  }

  /** Source values, unlike concept ids, equal the codes in another hospital's FHIR export. */
  private void readCodes(FactStore store, String domain, CodeKind kind) throws IOException {
    readTable(
        store,
        domain + "_occurrence",
        List.of("visit_occurrence_id", domain + "_source_value"),
        (patient, cells) ->
            store.addCode(
                patient,
                parseInteger(cells.get(0), "visit_occurrence_id"),
                kind,
                cells.get(1),
                null));
  }

  /** An element of {@code columns} may list a column's names in both versions, with a bar. */
  private void readTable(FactStore store, String table, List<String> columns, RowHandler handler)
      throws IOException {
    RecordsInput input = tables.locateTable(table);
    String source = input instanceof RecordsInput.File ? input.getName() : "table " + table;
    try (var rows = new TextTable(source, input, List.of("person_id"))) {
      List<Integer> indices = new ArrayList<>();
      for (String column : columns) {
        indices.add(rows.findColumn(column.split("\\|", -1)));
      }
      int patientIndex = rows.findColumn("person_id");
      for (TextTable.Row row = rows.readRow(); row != null; row = rows.readRow()) {
        String patient = removeDecimalZero(normalizeCell(row.cells().get(patientIndex)));
        if (!INTEGER.matcher(patient).matches()) {
          throw new InvalidRecordsException(source, row.line(), "person_id is not an integer");
        }
        try {
          handler.handleRow(
              patient,
              indices.stream().map(row.cells()::get).map(OmopRecipe::normalizeCell).toList());
        } catch (InvalidFactException e) {
          store.skipPatient(patient, source, row.line(), e);
        }
      }
    }
  }

  private static String normalizeCell(String cell) {
    String text = cell.strip();
    return MISSING_VALUES.contains(text) ? "" : text;
  }

  /** Returns the digits, or empty text for an empty cell. */
  private static String parseInteger(String cell, String column) throws InvalidFactException {
    String digits = removeDecimalZero(cell);
    if (!digits.isEmpty() && !INTEGER.matcher(digits).matches()) {
      throw new InvalidFactException(column + " is not an integer");
    }
    return digits;
  }

  /** A data frame writes an integer column with a missing value as 9201.0, and may round it. */
  private static String removeDecimalZero(String cell) {
    return RoundedNumbers.containsRoundedNumber(cell)
        ? cell
        : DECIMAL_ZERO.matcher(cell).replaceFirst("");
  }

  private static RecordsInput findFile(Path directory, String table) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      List<Path> matches =
          files
              .filter(
                  file ->
                      file.getFileName()
                          .toString()
                          .toLowerCase(Locale.ROOT)
                          .startsWith(table + "."))
              .toList();
      if (matches.size() != 1) {
        throw new InvalidRecordsException(
            directory,
            "expected one file for the table %1$s, such as %1$s.csv, but found %2$d"
                .formatted(table, matches.size()));
      }
      return new RecordsInput.File(matches.getFirst());
    }
  }
}
