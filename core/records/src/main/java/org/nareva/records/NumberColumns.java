package org.nareva.records;

import static org.nareva.records.NumberNotation.DECIMAL_COMMA;
import static org.nareva.records.NumberNotation.DECIMAL_POINT;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nareva.records.NumberParser.Measurement;

/**
 * Converts one table's numeric cells to their canonical text: empty, or a decimal number after an
 * optional "&lt;" or "&gt;". A value depends on its row and the dialect only. Not thread-safe.
 */
final class NumberColumns {
  /** A double holds every number of this many digits. */
  private static final int MAX_PLAIN_LENGTH = 15;

  static final String AMBIGUITY_ERROR =
      "a number such as 1,234 or 1.234 is ambiguous in this file; declare decimal_separator, or"
          + " export without thousands separators";

  /** What one column's cells show about its notation. */
  static final class Evidence {
    final boolean isText;
    long ambiguousCount;
    boolean hasUnambiguousFraction;
    boolean hasLargeInteger;

    /** Unless {@code isText}, the source has printed the numbers, with a decimal point. */
    Evidence(boolean isText) {
      this.isText = isText;
    }
  }

  private final NumberNotation notation;
  private final boolean isDeclared;
  private final int encoding;
  private boolean rowIsAmbiguous;
  private boolean rowContradictsNotation;

  /** The count of cells that are valid only in the other notation, less those only in this one. */
  private long contradictionCount;

  private boolean hasProvenNotation;

  NumberColumns(RowSource source, Declaration declaration, int encoding) {
    Character declared = declaration.decimalSeparator();
    isDeclared = declared != null;
    boolean hasComma = declared == null ? source.getSeparator() == ';' : declared == ',';
    notation = hasComma ? DECIMAL_COMMA : DECIMAL_POINT;
    this.encoding = encoding;
  }

  /** Returns the number of a canonical cell that is not empty. */
  static double parseCanonical(String cell) {
    int decimalCount = cell.length() > MAX_PLAIN_LENGTH ? -1 : countPlainDecimals(cell);
    if (decimalCount < 0) {
      return Double.parseDouble(cell.substring(getComparator(cell).length()));
    }
    // The digits and the power of 10 are exact doubles, so their quotient is correctly rounded.
    long digits = 0;
    for (int index = 0; index < cell.length(); index++) {
      char character = cell.charAt(index);
      digits = character >= '0' ? 10 * digits + (character - '0') : digits;
    }
    double magnitude = (double) digits / Math.powExact(10L, decimalCount);
    return cell.charAt(0) == '-' ? -magnitude : magnitude;
  }

  static String getComparator(String cell) {
    return cell.startsWith("<") || cell.startsWith(">") ? cell.substring(0, 1) : "";
  }

  /** Returns the count of digits after the point if {@code cell} is like 12 or -1.5, or else -1. */
  static int countPlainDecimals(String cell) {
    int pointIndex = -1;
    int start = cell.startsWith("-") ? 1 : 0;
    for (int index = start; index < cell.length(); index++) {
      char character = cell.charAt(index);
      if (character == '.' && pointIndex < 0 && index > start && index < cell.length() - 1) {
        pointIndex = index;
      } else if (character < '0' || character > '9') {
        return -1;
      }
    }
    return cell.length() == start ? -1 : pointIndex < 0 ? 0 : cell.length() - 1 - pointIndex;
  }

  String describeNotation() {
    return notation == DECIMAL_POINT ? "decimal point" : "decimal comma";
  }

  void startRow() {
    rowIsAmbiguous = false;
    rowContradictsNotation = false;
  }

  /** Returns whether a number of this row was read as a fraction only because of the dialect. */
  boolean isRowAmbiguous() {
    return rowIsAmbiguous;
  }

  boolean doesRowContradictNotation() {
    return rowContradictsNotation;
  }

  boolean doesTableContradictNotation() {
    return contradictionCount > 0;
  }

  /**
   * Describes a column whose every fraction could be a number with a thousands separator. Another
   * column's fractions settle that, unless this one also has integers, as in 850 and 1,234.
   */
  Optional<String> findAmbiguity(Evidence column) {
    if (column.ambiguousCount == 0
        || column.hasUnambiguousFraction
        || (hasProvenNotation && !column.hasLargeInteger)) {
      return Optional.empty();
    }
    return Optional.of(describeAmbiguity());
  }

  boolean hasDecimalComma() {
    return notation == DECIMAL_COMMA;
  }

  String describeAmbiguity() {
    return "a number such as 1%1$s234 is ambiguous; declare decimal_separator = \"%1$s\" for a fraction, or decimal_separator = \"%2$s\" for 1234"
        .formatted(hasDecimalComma() ? "," : ".", hasDecimalComma() ? "." : ",");
  }

  String normalizeCell(String cell, Evidence column) throws InvalidCellException {
    int decimalCount = cell.length() > MAX_PLAIN_LENGTH ? -1 : countPlainDecimals(cell);
    if (cell.isEmpty() || decimalCount == 0) {
      column.hasLargeInteger |= cell.length() >= 3;
      return cell;
    }
    if (decimalCount > 0 && !column.isText) {
      return cell;
    }
    if (decimalCount > 0 && notation == DECIMAL_POINT && (isDeclared || decimalCount != 3)) {
      confirmNotation(column);
      return cell;
    }
    Optional<Measurement> parsed =
        NumberParser.parseCell(encoding >= 4 ? NumberParser.rewritePowerOfTen(cell) : cell);
    if (parsed.isEmpty()) {
      return "";
    }
    Double printed = column.isText ? null : parsed.get().withPoint();
    double value = printed == null ? selectValue(parsed.get(), column) : printed;
    return parsed.get().comparator() + formatNumber(value);
  }

  String formatNumber(double value) {
    return Double.toString(encoding >= 5 ? NumberParser.roundNumber(value) : value);
  }

  private void confirmNotation(Evidence column) {
    contradictionCount--;
    hasProvenNotation = true;
    column.hasUnambiguousFraction = true;
  }

  /** Never reads 1.234 as 1234 without a declaration. */
  private double selectValue(Measurement measurement, Evidence column) throws InvalidCellException {
    boolean hasPoint = notation == DECIMAL_POINT;
    @Nullable Double own = hasPoint ? measurement.withPoint() : measurement.withComma();
    @Nullable Double other = hasPoint ? measurement.withComma() : measurement.withPoint();
    if (own == null) {
      if (other == null || isDeclared) {
        throw new InvalidCellException(
            other == null
                ? "expected a number or an empty cell"
                : "the number does not have the declared decimal_separator");
      }
      rowContradictsNotation = true;
      contradictionCount++;
      return other;
    }
    if (other == null) {
      confirmNotation(column);
    } else if (!isDeclared && !own.equals(other)) {
      if (Math.abs(own) > Math.abs(other)) {
        throw new InvalidCellException(AMBIGUITY_ERROR);
      }
      rowIsAmbiguous = true;
      column.ambiguousCount++;
    }
    return own;
  }
}
