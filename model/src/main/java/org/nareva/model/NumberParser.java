package org.nareva.model;

import static org.nareva.model.NumberNotation.DECIMAL_COMMA;
import static org.nareva.model.NumberNotation.DECIMAL_POINT;

import java.io.IOException;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/**
 * Parses the numeric cells of one table. A file has one notation: that of its first number that is
 * valid in only one. Not thread-safe.
 */
final class NumberParser {
  private final CsvTable table;
  private final int firstColumn;
  private final int endColumn;
  private boolean scanned;
  private @Nullable NumberNotation notation;
  private long notationLine;

  /** The numeric columns are those in [firstColumn, endColumn). */
  NumberParser(CsvTable table, int firstColumn, int endColumn) {
    this.table = table;
    this.firstColumn = firstColumn;
    this.endColumn = endColumn;
  }

  /** Parses {@linkplain CellText#normalize normalized} text from the given line and column. */
  double parseNumber(String text, long line, int column) throws IOException {
    OptionalDouble withPoint = DECIMAL_POINT.parseNumber(text);
    OptionalDouble withComma = DECIMAL_COMMA.parseNumber(text);
    if (withPoint.equals(withComma)) {
      return withPoint.orElseThrow(
          () -> table.createError(line, column, "expected a number or an empty cell"));
    }
    if (!scanned) {
      table.visitRows(this::detectNotation);
      scanned = true;
    }
    if (notation != null) {
      String detail = "the decimal separator differs from that on line ";
      return (notation == DECIMAL_POINT ? withPoint : withComma)
          .orElseThrow(() -> table.createError(line, column, detail + notationLine));
    }
    // Locales with a decimal comma do not separate fields by commas.
    if (table.getSeparator() == ',' && text.indexOf(',') < 0 && withPoint.isPresent()) {
      return withPoint.getAsDouble();
    }
    throw table.createError(
        line,
        column,
        "a number such as 1,234 or 1.234 is ambiguous in this file; remove the thousands"
            + " separator, or write another count of decimals than 3");
  }

  private boolean detectNotation(long line, String[] cells) {
    for (int column = firstColumn; column < endColumn; column++) {
      String text = CellText.normalize(cells[column]);
      boolean validWithPoint = DECIMAL_POINT.parseNumber(text).isPresent();
      if (validWithPoint != DECIMAL_COMMA.parseNumber(text).isPresent()) {
        notation = validWithPoint ? DECIMAL_POINT : DECIMAL_COMMA;
        notationLine = line;
        return false;
      }
    }
    return true;
  }
}
