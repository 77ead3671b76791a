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
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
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

  /** {@code codeLists} are the columns that have any number of codes in a cell. */
  public QueryColumns(Map<String, CodeSystem> codeSystems, List<String> codeLists) {
    codeSystems.forEach(
        (name, system) -> systemsByName.put(CellText.normalizeColumnName(name), system));
    listNames = codeLists.stream().map(CellText::normalizeColumnName).toList();
  }

  /** The reader returns NaN for a missing value. */
  public ToDoubleFunction<String[]> createNumberReader(String column) {
    int index = addColumn(column, ColumnType.NUMBER);
    return cells ->
        cells[index].isEmpty() ? Double.NaN : NumberColumns.parseCanonical(cells[index]);
  }

  /** The reader returns {@link CategoryMatcher#findIndex}. */
  public ToIntFunction<String[]> createCategoryReader(String column, List<String> patterns) {
    String name = CellText.normalizeColumnName(column);
    boolean isList = listNames.contains(name);
    int index = addColumn(column, isList ? ColumnType.CODE_LIST : ColumnType.CATEGORY);
    var matcher = new CategoryMatcher(patterns, systemsByName.get(name), isList);
    return cells -> matcher.findIndex(cells[index]);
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
