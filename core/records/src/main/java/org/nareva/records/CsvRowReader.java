package org.nareva.records;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;
import org.nareva.records.CsvHeader.Dialect;
import org.nareva.records.CsvScanner.Position;
import org.nareva.records.CsvScanner.Row;
import org.nareva.records.SkippedRow.Kind;

/**
 * Divides the lines below a header into rows, by its {@link Dialect}. This is step 1 of
 * docs/design/patient-unit-proof.md, and the Python package's {@code _records.py} has the same
 * rules.
 */
final class CsvRowReader {
  private static final String QUOTING_ADVICE =
      "; export with quotes around all text cells and the header's names, or without free text";
  private static final String UNBALANCED_QUOTE =
      "malformed CSV: a quote is unbalanced" + QUOTING_ADVICE;

  private final CsvScanner scanner;
  private final CsvHeader header;
  private final boolean hasIndependentLines;
  private final Consumer<SkippedRow> skippedRows;

  CsvRowReader(
      CsvScanner scanner, CsvHeader header, boolean isByPatient, Consumer<SkippedRow> skippedRows) {
    this.scanner = scanner;
    this.header = header;
    this.skippedRows = skippedRows;
    hasIndependentLines = isByPatient && header.getDialect() == Dialect.LINES;
    scanner.setPosition(header.end());
  }

  /** Consumes at least one line. Returns nothing if it passed them to {@code skippedRows}. */
  Optional<Row> readRow() throws IOException {
    Position start = scanner.getPosition();
    // The last line of a quoted cell would have a part of that cell as its patient id.
    if (hasIndependentLines && scanner.canCloseQuotedField()) {
      return skipUnbalancedLine(start);
    }
    // A row with excess fields is invalid, but the lines of its cells must not become rows.
    int multilineFieldCount = hasIndependentLines ? 0 : 2 * header.row().fields().size();
    Row row = scanner.readRow(multilineFieldCount).orElse(null);
    if (row == null) {
      return skipUnbalancedLine(start);
    }
    if (row.lastLine() > row.line()
        && header.getDialect() != Dialect.QUOTED
        && resemblesSeparateRows(start, row)) {
      return header.getDialect() == Dialect.STANDARD
              && (header.matchesFieldCount(row.fieldCount()) || header.hasTrailingSeparator(row))
          ? skipAmbiguousLines(start, row)
          : skipUnbalancedLine(start);
    }
    return Optional.of(row);
  }

  /** Reads the lines of {@code row} again, each as a row. */
  private boolean resemblesSeparateRows(Position start, Row row) throws IOException {
    scanner.setPosition(start);
    long matchingLineCount = 0;
    boolean hasCompleteEnds = true;
    for (long line = row.line(); line <= row.lastLine(); line++) {
      long fieldCount = scanner.skipLine();
      matchingLineCount += header.matchesFieldCount(fieldCount) ? 1 : 0;
      if (line == row.line() || line == row.lastLine()) {
        hasCompleteEnds &= !header.isIncomplete(fieldCount);
      }
    }
    return hasCompleteEnds || matchingLineCount > 1;
  }

  private Optional<Row> skipUnbalancedLine(Position start) throws IOException {
    scanner.setPosition(start);
    scanner.skipLine();
    skippedRows.accept(new SkippedRow(start.line(), Kind.INCOMPLETE, null, UNBALANCED_QUOTE));
    return Optional.empty();
  }

  private Optional<Row> skipAmbiguousLines(Position start, Row row) throws IOException {
    String detail =
        "lines %d to %d may be one row with a quoted cell, or several rows between stray quotes%s"
            .formatted(row.line(), row.lastLine(), QUOTING_ADVICE);
    scanner.setPosition(start);
    for (long line = row.line(); line <= row.lastLine(); line++) {
      if (!header.isIncomplete(scanner.skipLine()) || line == row.line()) {
        skippedRows.accept(new SkippedRow(line, Kind.INVALID, null, detail));
      }
    }
    return Optional.empty();
  }
}
