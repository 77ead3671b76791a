package org.nareva.records;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.nareva.records.CsvScanner.Position;
import org.nareva.records.CsvScanner.Row;

/**
 * A CSV file's header, which alone determines how the lines below it are divided into rows.
 *
 * @param end the start of the next line
 */
record CsvHeader(Row row, char separator, Position end) {
  private static final char[] SEPARATORS = {',', ';', '\t', '|'};
  private static final int MAX_HEADER_ROW = 100;

  /**
   * What the lines between two quotes are. A quoted cell's lines can have the same bytes as other
   * rows between two stray quotes, so the rows cannot decide that.
   */
  enum Dialect {
    /** The header has a quoted name, so the export quotes its cells: the lines are one cell. */
    QUOTED,
    /** Commas or semicolons: the lines are one cell, but give no record if they resemble rows. */
    STANDARD,
    /** Tabs or bars, whose exports often have no quoting: lines that resemble rows are rows. */
    LINES
  }

  /** Finds the row that ends first among those that name all columns under some separator. */
  static CsvHeader find(Path file, List<String> columns) throws IOException {
    CsvHeader header = null;
    List<String> fewestMissing = columns;
    long closestLine = 0;
    for (char separator : SEPARATORS) {
      try (var scanner = new CsvScanner(file, separator)) {
        for (int rowCount = 0; rowCount < MAX_HEADER_ROW && scanner.hasNextLine(); ) {
          Position start = scanner.getPosition();
          if (header != null && start.offset() >= header.end.offset()) {
            break;
          }
          Row row = scanner.readRow(Integer.MAX_VALUE).orElse(null);
          rowCount += row != null && row.isBlank() ? 0 : 1;
          if (row != null && (header == null || row.lastLine() < header.row.lastLine())) {
            var candidate = new CsvHeader(row, separator, scanner.getPosition());
            List<String> missing = candidate.listMissingColumns(columns);
            if (missing.isEmpty()) {
              header = candidate;
            } else if (missing.size() < fewestMissing.size()) {
              fewestMissing = missing;
              closestLine = row.line();
            }
          }
          // Every line is tried, since a data row could close a title's stray quote.
          scanner.setPosition(start);
          scanner.skipLine();
        }
      }
    }
    if (header != null) {
      return header;
    }
    if (closestLine > 0) {
      throw new InvalidRecordsException(
          file, closestLine, "the header lacks the columns " + fewestMissing);
    }
    throw new InvalidRecordsException(
        file,
        "no header in the first %d rows; expected UTF-8 text with the columns %s, separated by commas, semicolons, tabs or bars"
            .formatted(MAX_HEADER_ROW, columns));
  }

  Dialect getDialect() {
    if (row.hasQuotedField()) {
      return Dialect.QUOTED;
    }
    return separator == ',' || separator == ';' ? Dialect.STANDARD : Dialect.LINES;
  }

  List<String> normalizeNames() {
    return row.fields().stream().map(CellText::normalizeColumnName).toList();
  }

  /** Returns whether a row of {@code fieldCount} fields lacks a named column. */
  boolean isIncomplete(long fieldCount) {
    return fieldCount < row.countUsedFields();
  }

  /** Returns whether {@code dataRow} has one excess field, which is empty. It may be shifted. */
  boolean hasTrailingSeparator(Row dataRow) {
    return dataRow.fieldCount() == row.fieldCount() + 1
        && (dataRow.isTooLong() || dataRow.fields().getLast().isBlank());
  }

  /**
   * Returns whether {@code dataRow} has a value after the last name. A spreadsheet pads the header
   * to the widest row, so the field count does not show that the row may be shifted.
   */
  boolean hasUnnamedValue(Row dataRow) {
    return dataRow.countUsedFields() > row.countUsedFields();
  }

  boolean matchesFieldCount(long fieldCount) {
    return !isIncomplete(fieldCount) && fieldCount <= row.fields().size();
  }

  private List<String> listMissingColumns(List<String> columns) {
    List<String> names = normalizeNames();
    return columns.stream()
        .filter(column -> !names.contains(CellText.normalizeColumnName(column)))
        .toList();
  }
}
