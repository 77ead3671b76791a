package org.nareva.records;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One pass over a table's cells as text. Any wrong structure rejects it. Not thread-safe. */
public final class TextTable implements Closeable {
  /**
   * A row that is not empty.
   *
   * @param line its line in a CSV file, or its number in any other source
   */
  public record Row(long line, List<String> cells) {}

  private static final Declaration PADDED =
      new Declaration(
          null, null, null, false, /* trailingSeparators= */ true, 0, null, null, Map.of());

  private final String name;
  private final RowSource source;
  private final List<String> normalizedNames;

  /** The table must have all {@code columns}. Messages call it {@code name}. */
  public TextTable(String name, RecordsInput input, List<String> columns) throws IOException {
    this(name, RecordTable.openSource(input, PADDED, columns, ReadMode.ATTENDED), columns);
  }

  TextTable(String name, RowSource source, List<String> columns) throws IOException {
    this.name = name;
    this.source = source;
    normalizedNames = source.getNames().stream().map(CellText::normalizeColumnName).toList();
    List<String> missing = RowSource.listMissingColumns(source.getNames(), columns);
    if (!missing.isEmpty()) {
      source.close();
      throw new InvalidRecordsException(name, "the table lacks the columns " + missing);
    }
  }

  public boolean hasColumn(String name) {
    return normalizedNames.contains(CellText.normalizeColumnName(name));
  }

  /** Returns the index of the first of {@code names} that the table has. */
  public int findColumn(String... names) throws InvalidRecordsException {
    for (String candidate : names) {
      int index = normalizedNames.indexOf(CellText.normalizeColumnName(candidate));
      if (index >= 0) {
        FieldType type = source.getFieldType(index);
        if (!type.isReadable()) {
          throw new InvalidRecordsException(
              name, "column \"%s\": %s".formatted(candidate, type.error));
        }
        return index;
      }
    }
    throw new InvalidRecordsException(name, "the table lacks the column " + names[0]);
  }

  /** Returns null after the last row, and skips repetitions of the header. */
  public @Nullable Row readRow() throws IOException {
    for (RowSource.Row row = source.readRow(); row != null; row = source.readRow()) {
      if (row.error() != null) {
        throw new InvalidRecordsException(
            name, row.line(), "the row does not have the header's fields, or a quote is open");
      }
      if (!row.fields().equals(source.getNames())) {
        return new Row(row.line(), row.fields());
      }
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    source.close();
  }
}
