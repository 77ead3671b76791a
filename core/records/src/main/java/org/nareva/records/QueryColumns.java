package org.nareva.records;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.nareva.records.RecordTable.Column;

/**
 * The columns of a query, in the order in which it requests their readers. A reader takes a row's
 * cells. An invalid cell is a missing value, so one statistic never removes a row from the others.
 * Not thread-safe.
 */
public final class QueryColumns {
  private final Map<String, Column> columnsByName = new LinkedHashMap<>();
  private final Map<String, CodeSystem> systemsByName = new LinkedHashMap<>();
  private final List<String> listNames;
  private final List<String> problems = new ArrayList<>();

  /** {@code codeLists} are the columns that have any number of codes in a cell. */
  public QueryColumns(Map<String, CodeSystem> codeSystems, List<String> codeLists) {
    codeSystems.forEach(
        (name, system) -> systemsByName.put(CellText.normalizeColumnName(name), system));
    listNames = codeLists.stream().map(CellText::normalizeColumnName).toList();
  }

  /** The inclusive bounds of a cell's number. Both are NaN for a missing value. */
  public record NumberBounds(double lower, double upper) {}

  /** A reader of the patterns that a row matches. */
  public record CategoryReader(CategoryMatcher matcher, int columnIndex) {
    /** Returns {@link CategoryMatcher#findIndices}. */
    public List<Integer> findIndices(String[] cells) {
      return matcher.findIndices(cells[columnIndex]);
    }
  }

  /** The reader returns the limit for a cell such as {@code <0.01}, and NaN for a missing value. */
  public ToDoubleFunction<String[]> createNumberReader(String column) {
    int index = addColumn(column, ColumnType.NUMBER);
    return cells ->
        cells[index].isEmpty() ? Double.NaN : NumberColumns.parseCanonical(cells[index]);
  }

  /** A value below a positive limit, such as {@code <0.01}, is taken to be at least 0. */
  public Function<String[], NumberBounds> createBoundsReader(String column) {
    int index = addColumn(column, ColumnType.NUMBER);
    ToDoubleFunction<String[]> reader = createNumberReader(column);
    return cells -> {
      double number = reader.applyAsDouble(cells);
      return switch (NumberColumns.getComparator(cells[index])) {
        case "<" ->
            new NumberBounds(number > 0 ? 0 : Double.NEGATIVE_INFINITY, Math.nextDown(number));
        case ">" -> new NumberBounds(Math.nextUp(number), Double.POSITIVE_INFINITY);
        default -> new NumberBounds(number, number);
      };
    };
  }

  public CategoryReader createCategoryReader(String column, List<String> patterns) {
    String name = CellText.normalizeColumnName(column);
    boolean isList = listNames.contains(name);
    int index = addColumn(column, isList ? ColumnType.CODE_LIST : ColumnType.CATEGORY);
    var matcher = new CategoryMatcher(patterns, systemsByName.get(name), isList);
    matcher.findInvalidPattern().ifPresent(problem -> addProblem(column, problem));
    return new CategoryReader(matcher, index);
  }

  /** Records why a new query must be refused. A stored one remains valid. */
  public void addProblem(String column, String problem) {
    problems.add("column \"%s\": %s".formatted(column, problem));
  }

  public List<String> listProblems() {
    return List.copyOf(problems);
  }

  public boolean hasNumbers() {
    return columnsByName.values().stream().anyMatch(column -> column.type() == ColumnType.NUMBER);
  }

  public List<String> listNames() {
    return columnsByName.values().stream().map(Column::name).toList();
  }

  /**
   * Passes on the rows of a snapshot of these columns for which {@code encoder} returns true.
   *
   * @param scratchDirectory for grouping the records by patient, whose number is then their
   *     position; null to keep their order
   */
  public void visitRecords(
      Snapshot snapshot,
      @Nullable Path scratchDirectory,
      BiPredicate<String[], EncodedRecord> encoder,
      Consumer<EncodedRecord> consumer)
      throws IOException {
    if (scratchDirectory == null) {
      var _ = readRows(snapshot, encoder, (record, _) -> consumer.accept(record));
    } else {
      var _ =
          PatientGrouper.groupRecords(
              rows -> readRows(snapshot, encoder, rows), 0, scratchDirectory, consumer);
    }
  }

  List<Column> listColumns() {
    return new ArrayList<>(columnsByName.values());
  }

  private CsvSummary readRows(
      Snapshot snapshot,
      BiPredicate<String[], EncodedRecord> encoder,
      BiConsumer<EncodedRecord, String> rows)
      throws IOException {
    List<Column> columns = listColumns();
    columns.addFirst(new Column(Snapshot.PATIENT_COLUMN, ColumnType.TEXT));
    var record = new EncodedRecord(0);
    var summary = new CsvSummary();
    var input = new RecordsInput.File(snapshot.directory());
    try (var table =
        RecordTable.open(input, Declaration.SNAPSHOT, null, columns, ReadMode.UNATTENDED)) {
      table.visitRows(
          (line, cells, _) -> {
            record.reset(line);
            if (encoder.test(Arrays.copyOfRange(cells, 1, cells.length), record)) {
              rows.accept(record, cells[0]);
            }
          },
          summary::addSkippedRow,
          summary);
    }
    return summary;
  }

  private int addColumn(String column, ColumnType type) {
    String name = CellText.normalizeColumnName(column);
    if (name.isEmpty() || name.equals(CellText.normalizeColumnName(Snapshot.PATIENT_COLUMN))) {
      throw new IllegalArgumentException("\"" + column + "\" is not a column name");
    }
    Column known =
        columnsByName.computeIfAbsent(name, _ -> new Column(column, type, /* isLenient= */ true));
    if (known.type() != type) {
      throw new IllegalArgumentException(
          "column \"%s\" is both a number and a category; replace its values by min and max, or by edges"
              .formatted(column));
    }
    return List.copyOf(columnsByName.keySet()).indexOf(name);
  }
}
