package org.nareva.records;

import java.io.Closeable;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One pass over the rows of an export, as text. Not thread-safe. */
interface RowSource extends Closeable {
  /**
   * A row that is not empty.
   *
   * @param line its first line in a CSV file, or its number from 1 in any other source
   * @param fields one for each name, unless there is an {@code error}
   * @param error why the row does not have the table's structure
   * @param strayQuoteIndices the fields whose opening quote was read as text
   * @param hasOpenQuote whether the next line may continue such a field
   */
  record Row(
      long line,
      List<String> fields,
      @Nullable String error,
      List<Integer> strayQuoteIndices,
      boolean hasOpenQuote) {
    Row(long line, List<String> fields) {
      this(line, fields, null, List.of(), /* hasOpenQuote= */ false);
    }

    static Row createMalformed(long line, String error) {
      return new Row(line, List.of(), error, List.of(), /* hasOpenQuote= */ false);
    }

    /** Returns the row whose field {@code index} is this one's {@code sourceIndices.get(index)}. */
    Row reorderFields(List<Integer> sourceIndices) {
      return new Row(
          line,
          sourceIndices.stream().map(fields::get).toList(),
          error,
          strayQuoteIndices.stream().map(sourceIndices::indexOf).toList(),
          hasOpenQuote);
    }
  }

  List<String> getNames();

  /** Returns null after the last row. */
  @Nullable Row readRow() throws IOException;

  /** Describes the format, for the operator. */
  String describeDialect();

  /** Returns the field separator. A source that has none counts as comma-separated. */
  default char getSeparator() {
    return ',';
  }

  /** Returns whether the source has a schema, instead of lines of text. */
  default boolean isTyped() {
    return true;
  }

  default FieldType getFieldType(int fieldIndex) {
    return FieldType.TEXT;
  }

  /** Allows the source to give empty cells for all other fields. Precedes the first row. */
  default void selectFields(BitSet fieldIndices) {}

  /** Returns the elements of {@code columns} that are not among {@code names}. */
  static List<String> listMissingColumns(List<String> names, List<String> columns) {
    List<String> normalized = names.stream().map(CellText::normalizeColumnName).toList();
    return columns.stream()
        .filter(column -> !normalized.contains(CellText.normalizeColumnName(column)))
        .toList();
  }
}
