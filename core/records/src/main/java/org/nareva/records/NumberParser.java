package org.nareva.records;

import static org.nareva.records.NumberNotation.DECIMAL_COMMA;
import static org.nareva.records.NumberNotation.DECIMAL_POINT;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses numeric cells. */
final class NumberParser {
  /**
   * A cell's number in each notation; null if it is invalid there.
   *
   * @param comparator "&lt;" or "&gt;" for a limit of measurement, and otherwise empty
   */
  record Measurement(@Nullable Double withPoint, @Nullable Double withComma, String comparator) {}

  static final String NULL_MARKER = "<null>";

  /** SAS's transport format has no exponent for zero, which readers decode as 5.4e-79. */
  private static final double MIN_MAGNITUDE = 1e-70;

  private static final MathContext DOUBLE_PRECISION = new MathContext(15);

  /** Includes the special missing values of SAS and Stata, .a to .z, and HL7's null flavors. */
  private static final Pattern MISSING_NUMBER =
      Pattern.compile(
          "[-–—]++|\\.[a-z_]|[nk]\\.? ?[ad]\\.?|none|missing|unknown|unk|ni|nask|asku|nav"
              + "|not (?:done|recorded|measured|available|applicable)");

  private static final Pattern COMPARATOR = Pattern.compile("^(?:[<>]=?|[≤≥]) ?");

  /** A laboratory's abnormal flag. The letters are case-sensitive, because "12 h" is a duration. */
  private static final Pattern ABNORMAL_FLAG =
      Pattern.compile(" ?[(\\[]?(?:(?:HH?|LL?|AA?|(?i:high|low))[*!]?|[*!↑↓]{1,2})[)\\]]?$");

  /** NFKC would turn a superscript, a subscript or a circled number into further digits. */
  private static final Pattern OTHER_NUMBER = Pattern.compile("\\p{No}");

  private static final Pattern POWER_OF_TEN =
      Pattern.compile(
          "(?:(?<digit>\\d)\\h?[xX×*·]\\h?|^(?<prefix>[^\\p{N}.,]*+))10(?<exponent>[⁺⁻]?[⁰¹²³⁴-⁹]++)(?!\\d)");

  private NumberParser() {}

  /** Rewrites 10⁹ as 1e9, and 2.5×10⁹ as 2.5e9. */
  static String rewritePowerOfTen(String cell) {
    return POWER_OF_TEN
        .matcher(cell)
        .replaceFirst(
            match ->
                (match.group("digit") == null ? "${prefix}1e" : "${digit}e")
                    + CellText.normalizeSpacing(match.group("exponent")).replace('\u2212', '-'));
  }

  /** Returns nothing for a missing value. */
  static Optional<Measurement> parseCell(String cell) throws InvalidCellException {
    if (OTHER_NUMBER.matcher(cell).find()) {
      throw new InvalidCellException(
          "the number has a superscript, a subscript or a fraction; write it as in 1e9 or 0.5");
    }
    String original = CellText.normalizeSpacing(CellText.unwrapText(cell));
    if (isMissing(original.toLowerCase(Locale.ROOT))) {
      return Optional.empty();
    }
    String text = ABNORMAL_FLAG.matcher(original).replaceFirst("").toLowerCase(Locale.ROOT);
    if (text.endsWith("+")) {
      text = ">=" + text.substring(0, text.length() - 1).strip();
    }
    String number = COMPARATOR.matcher(text).replaceFirst("");
    return Optional.of(
        new Measurement(
            DECIMAL_POINT.parseNumber(number),
            DECIMAL_COMMA.parseNumber(number),
            number.isEmpty() ? "" : parseComparator(text)));
  }

  /** Removes the error of a binary conversion, as in 1.9999999999999998. */
  static double roundNumber(double value) {
    if (Math.abs(value) < MIN_MAGNITUDE) {
      return 0;
    }
    double rounded = BigDecimal.valueOf(value).round(DOUBLE_PRECISION).doubleValue();
    return Double.isFinite(rounded) ? rounded : value;
  }

  private static boolean isMissing(String text) {
    return CellEncodingV2.isMissing(text)
        || text.equals(NULL_MARKER)
        || CellText.isSpreadsheetError(text)
        || MISSING_NUMBER.matcher(text).matches();
  }

  private static String parseComparator(String text) {
    return switch (text.charAt(0)) {
      case '<', '≤' -> "<";
      case '>', '≥' -> ">";
      default -> "";
    };
  }
}
