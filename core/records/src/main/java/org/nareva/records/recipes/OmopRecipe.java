package org.nareva.records.recipes;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.nareva.records.InvalidRecordsException;
import org.nareva.records.RecordsInput;
import org.nareva.records.RoundedNumbers;
import org.nareva.records.TableSession;
import org.nareva.records.TextTable;
import org.nareva.records.recipes.FactStore.CodeKind;
import org.nareva.records.recipes.FactStore.FactKind;
import org.nareva.records.recipes.Visit.Discharge;
import org.nareva.records.recipes.VisitCollector.SourceVisit;

/** Reads five tables of the OMOP Common Data Model, version 5.3 or 5.4. */
public final class OmopRecipe extends Recipe {
  /** Finds one table of the model. */
  public interface TableLocator {
    RecordsInput locateTable(String table) throws IOException;
  }

  /**
   * @param cells those of the requested columns, and empty if missing
   */
  private record Row(String source, long line, String patient, List<String> cells) {
    String getCell(int index) {
      return cells.get(index);
    }

    /** Returns an id or a concept without the decimal zero that a data frame adds. */
    String getNumber(int index, String column) throws InvalidRecordsException {
      return removeDecimalZero(cells.get(index), column, source, line);
    }
  }

  private interface RowHandler {
    void handleRow(Row row) throws IOException, InvalidFactException;
  }

  private static final Set<String> MISSING_VALUES = Set.of("NULL", "null", "NA", "\\N");
  private static final Pattern DECIMAL_ZERO = Pattern.compile("(?<=\\d)[.,]0+$");
  private static final Pattern INTEGER = Pattern.compile("-?\\d+");

  /** Three digits would include ICD-9, where 250.0 and 250 differ. */
  private static final Pattern CODE_AS_FLOAT = Pattern.compile("\\d{4,}\\.0");

  private static final Pattern ICD10_CODE = Pattern.compile("[A-Za-z]\\d\\d[.\\w-]*[+*!†]?");
  private static final Pattern LIST_SEPARATORS = Pattern.compile("[\\s,;|]+");

  private final String name;
  private final TableLocator tables;

  public OmopRecipe(String name, TableLocator tables, RecipeOptions options) {
    super(options);
    this.name = name;
    this.tables = tables;
  }

  /** Each table is one file of its name, in any letter case and with any extension. */
  public static OmopRecipe createForDirectory(Path directory, RecipeOptions options) {
    return new OmopRecipe(
        directory.toString(), table -> OmopFiles.findFile(directory, table), options);
  }

  @Override
  String getName() {
    return name;
  }

  @Override
  List<String> readFacts(FactStore store, int exportDay) throws IOException {
    try (var session = new TableSession()) {
      return readTables(session, store, exportDay);
    }
  }

  private List<String> readTables(TableSession session, FactStore store, int exportDay)
      throws IOException {
    var dates = new Dates(options.timeZone());
    CodeTable<Sex> sexes = OmopCodes.createSexTable(options);
    CodeTable<Discharge> discharges = OmopCodes.createDischargeTable(options);
    CodeTable<VisitKind> kinds = OmopCodes.createVisitTable(options);
    var visits =
        new VisitCollector(store, kinds, dates, "visit_start_date", "visit_end_date", exportDay);
    readTable(
        session,
        store,
        "person",
        List.of("year_of_birth", "gender_concept_id"),
        row ->
            store.addPerson(
                row.patient(),
                Dates.parseYear(row.getNumber(0, "year_of_birth"), "year_of_birth"),
                sexes.classifyCode(row.getNumber(1, "gender_concept_id"), Sex.UNKNOWN)));
    readTable(
        session,
        store,
        "death",
        List.of("death_date", "death_datetime?"),
        row ->
            store.addDeath(
                row.patient(),
                row.getCell(0).isEmpty()
                    ? dates.parseDeath(row.getCell(1), "death_datetime")
                    : dates.parseDeath(row.getCell(0), "death_date")));
    readTable(
        session,
        store,
        "visit_occurrence",
        List.of(
            "visit_occurrence_id",
            "visit_concept_id",
            "visit_start_date",
            "visit_end_date",
            "discharged_to_concept_id|discharge_to_concept_id",
            "visit_source_value",
            "admitted_from_source_value|admitting_source_value",
            "visit_source_concept_id?"),
        row -> addVisit(store, visits, discharges, row));
    requireNoProblems(
        Stream.of(
            visits.listProblems(),
            discharges.listProblems(),
            sexes.listProblems(),
            dates.listProblems()));
    readCodes(session, store, "condition", CodeKind.DIAGNOSIS);
    readCodes(session, store, "procedure", CodeKind.PROCEDURE);
    List<String> lines = new ArrayList<>(visits.describeCounts());
    Stream.of(kinds, discharges, sexes)
        .forEach(table -> lines.addAll(table.describeUnmatchedDeclarations()));
    return lines;
  }

  private void addVisit(
      FactStore store, VisitCollector visits, CodeTable<Discharge> discharges, Row row)
      throws IOException {
    String id = row.getNumber(0, "visit_occurrence_id");
    String sourceConcept = row.getNumber(7, "visit_source_concept_id");
    store.addVisitId(id);
    visits.addVisit(
        new SourceVisit(
            row.patient(),
            id,
            /* parentId= */ "",
            row.getNumber(1, "visit_concept_id"),
            row.getCell(2),
            row.getCell(3),
            () ->
                Stream.of(row.getCell(5), row.getCell(6), sourceConcept)
                    .anyMatch(options::isElectiveValue),
            discharges.classifyCode(
                row.getNumber(4, "discharged_to_concept_id"), Discharge.UNSTATED)),
        row.source(),
        row.line());
  }

  /** Source values, unlike concept ids, equal the codes in another hospital's FHIR export. */
  private void readCodes(TableSession session, FactStore store, String domain, CodeKind kind)
      throws IOException {
    String column = domain + "_source_value";
    readTable(
        session,
        store,
        domain + "_occurrence",
        List.of("visit_occurrence_id", column),
        row -> {
          String visit = row.getNumber(0, "visit_occurrence_id");
          for (String code : splitSourceValue(row, column)) {
            store.addCode(row.patient(), visit, kind, code, null);
          }
        });
  }

  /** A value is one code, unless it lists ICD-10 codes, as in the dagger and asterisk system. */
  private static List<String> splitSourceValue(Row row, String column)
      throws InvalidRecordsException {
    String value = row.getCell(1);
    if (CODE_AS_FLOAT.matcher(value).matches() || RoundedNumbers.containsRoundedNumber(value)) {
      return List.of(row.getNumber(1, column));
    }
    List<String> parts = List.of(LIST_SEPARATORS.split(value, -1));
    return parts.size() > 1 && parts.stream().allMatch(part -> ICD10_CODE.matcher(part).matches())
        ? parts
        : List.of(value);
  }

  /**
   * An element of {@code columns} may list a column's names in both versions, with a bar, or end
   * with a question mark if the table may lack it.
   */
  private void readTable(
      TableSession session, FactStore store, String table, List<String> columns, RowHandler handler)
      throws IOException {
    RecordsInput input = tables.locateTable(table);
    String source = input instanceof RecordsInput.File ? input.getName() : "table " + table;
    FactKind kind = table.equals("death") ? FactKind.DEATH : FactKind.OTHER;
    try (var rows = session.openTable(source, input, List.of("person_id"))) {
      List<Integer> indices = new ArrayList<>();
      for (String column : columns) {
        String names = column.replace("?", "");
        boolean isAbsent = column.endsWith("?") && !rows.hasColumn(names);
        indices.add(isAbsent ? -1 : rows.findColumn(names.split("\\|", -1)));
      }
      int patientIndex = rows.findColumn("person_id");
      for (TextTable.Row row = rows.readRow(); row != null; row = rows.readRow()) {
        String patient =
            removeDecimalZero(
                normalizeCell(row.cells().get(patientIndex)), "person_id", source, row.line());
        if (!INTEGER.matcher(patient).matches()) {
          throw new InvalidRecordsException(source, row.line(), "person_id is not an integer");
        }
        List<String> cells = new ArrayList<>(indices.size());
        for (int index : indices) {
          cells.add(index < 0 ? "" : normalizeCell(row.cells().get(index)));
        }
        try {
          handler.handleRow(new Row(source, row.line(), patient, cells));
        } catch (InvalidFactException e) {
          store.skipPatient(patient, kind, source, row.line(), e);
        }
      }
    }
  }

  private static String normalizeCell(String cell) {
    String text = cell.strip();
    return MISSING_VALUES.contains(text) ? "" : text;
  }

  /** A data frame writes an integer column with a missing value as 9201.0, and may round it. */
  private static String removeDecimalZero(String cell, String column, String source, long line)
      throws InvalidRecordsException {
    if (RoundedNumbers.containsRoundedNumber(cell)) {
      throw new InvalidRecordsException(
          source,
          line,
          column
              + " is not an integer but a floating-point number, which may have lost its last"
              + " digits; export the column as integers or text");
    }
    return cell.endsWith("0") ? DECIMAL_ZERO.matcher(cell).replaceFirst("") : cell;
  }
}
