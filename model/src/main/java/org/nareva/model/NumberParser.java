package org.nareva.model;

import static org.nareva.model.NumberNotation.DECIMAL_COMMA;
import static org.nareva.model.NumberNotation.DECIMAL_POINT;

import java.io.IOException;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.regex.Pattern;

/**
 * Parses the numeric cells of one table. Not thread-safe.
 *
 * <p>A cell is read by itself, unless it has two values, such as 1.234. Only then do the other rows
 * decide, by a large majority, so that one mistyped number cannot change the rest.
 */
final class NumberParser {
  /**
   * A cell's number.
   *
   * @param comparator "&lt;" or "&gt;" if {@code value} is a limit of measurement, and otherwise
   *     empty
   */
  record Measurement(double value, String comparator) {}

  /** Includes the special missing values of SAS and Stata, .a to .z. */
  private static final Pattern MISSING_NUMBER = Pattern.compile("[-–—]++|na|none|\\.[a-z_]");

  private static final Pattern COMPARATOR = Pattern.compile("^(?:[<>]=?|[≤≥]) ?");
  private static final int MAJORITY_RATIO = 10;

  /** A comma-separated file has decimal points unless more than 1 row in this many disagrees. */
  private static final int OUTLIER_RATIO = 100;

  private final CsvTable table;
  private final int firstColumn;
  private final int endColumn;
  private boolean scanned;
  private long rowCount;
  private long pointRowCount;
  private long commaRowCount;

  /** The numeric columns are those in [firstColumn, endColumn). */
  NumberParser(CsvTable table, int firstColumn, int endColumn) {
    this.table = table;
    this.firstColumn = firstColumn;
    this.endColumn = endColumn;
  }

  /** Returns nothing for a missing value. */
  Optional<Measurement> parseCell(String cell) throws IOException, InvalidCellException {
    String text = CellText.normalize(cell);
    if (CellEncodingV2.isMissing(text) || MISSING_NUMBER.matcher(text).matches()) {
      return Optional.empty();
    }
    String comparator =
        switch (text.charAt(0)) {
          case '<', '≤' -> "<";
          case '>', '≥' -> ">";
          default -> "";
        };
    return Optional.of(new Measurement(parseNumber(removeComparator(text)), comparator));
  }

  private static String removeComparator(String text) {
    return COMPARATOR.matcher(text).replaceFirst("");
  }

  private double parseNumber(String text) throws IOException, InvalidCellException {
    OptionalDouble withPoint = DECIMAL_POINT.parseNumber(text);
    OptionalDouble withComma = DECIMAL_COMMA.parseNumber(text);
    if (withPoint.isEmpty()) {
      return withComma.orElseThrow(
          () -> new InvalidCellException("expected a number or an empty cell"));
    }
    boolean hasOneValue = withComma.isEmpty() || withComma.equals(withPoint);
    return (hasOneValue || findNotation(text) == DECIMAL_POINT ? withPoint : withComma)
        .getAsDouble();
  }

  private NumberNotation findNotation(String text) throws IOException, InvalidCellException {
    if (!scanned) {
      table.visitRows((_, cells) -> countNotations(cells), _ -> {});
      scanned = true;
    }
    // Locales with a decimal comma rarely separate fields by commas.
    boolean hasPointsByDefault =
        table.getSeparator() == ','
            && text.indexOf(',') < 0
            && OUTLIER_RATIO * commaRowCount <= rowCount;
    if (hasPointsByDefault || pointRowCount > MAJORITY_RATIO * commaRowCount) {
      return DECIMAL_POINT;
    }
    if (commaRowCount > MAJORITY_RATIO * pointRowCount) {
      return DECIMAL_COMMA;
    }
    throw new InvalidCellException(
        "a number such as 1,234 or 1.234 is ambiguous in this file; remove the thousands"
            + " separator, or write another count of decimals than 3");
  }

  private void countNotations(String[] cells) {
    boolean hasPoint = false;
    boolean hasComma = false;
    for (int column = firstColumn; column < endColumn; column++) {
      String text = removeComparator(CellText.normalize(cells[column]));
      if (text.indexOf('.') >= 0 || text.indexOf(',') >= 0) {
        boolean validWithPoint = DECIMAL_POINT.parseNumber(text).isPresent();
        boolean validWithComma = DECIMAL_COMMA.parseNumber(text).isPresent();
        hasPoint |= validWithPoint && !validWithComma;
        hasComma |= validWithComma && !validWithPoint;
      }
    }
    rowCount++;
    pointRowCount += hasPoint ? 1 : 0;
    commaRowCount += hasComma ? 1 : 0;
  }
}
