package org.nareva.records;

import static org.nareva.records.NumberNotation.DECIMAL_COMMA;
import static org.nareva.records.NumberNotation.DECIMAL_POINT;

import java.io.IOException;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.regex.Pattern;

/** Parses numeric cells. */
final class NumberParser {
  /**
   * A cell's number.
   *
   * @param comparator "&lt;" or "&gt;" if {@code value} is a limit of measurement, and otherwise
   *     empty
   * @param isAmbiguous whether {@code value} depends on the {@link NotationResolver}
   */
  record Measurement(double value, String comparator, boolean isAmbiguous) {}

  /** Selects the notation of a number that has a different value in each, such as 1.234. */
  interface NotationResolver {
    Optional<NumberNotation> findNotation(String text) throws IOException;
  }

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
  static Optional<Measurement> parseCell(String cell, NotationResolver resolver)
      throws IOException, InvalidCellException {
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
    String number = removeComparator(text);
    OptionalDouble withPoint = DECIMAL_POINT.parseNumber(number);
    OptionalDouble withComma = DECIMAL_COMMA.parseNumber(number);
    boolean isAmbiguous =
        withPoint.isPresent() && withComma.isPresent() && !withPoint.equals(withComma);
    boolean hasPoint =
        isAmbiguous ? resolveNotation(number, resolver) == DECIMAL_POINT : withPoint.isPresent();
    double value =
        (hasPoint ? withPoint : withComma)
            .orElseThrow(() -> new InvalidCellException("expected a number or an empty cell"));
    return Optional.of(new Measurement(value, parseComparator(text), isAmbiguous));
  }

  static String removeComparator(String text) {
    return COMPARATOR.matcher(text).replaceFirst("");
  }

  private static boolean isMissing(String text) {
    return CellEncodingV2.isMissing(text)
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

  private static NumberNotation resolveNotation(String number, NotationResolver resolver)
      throws IOException, InvalidCellException {
    return resolver
        .findNotation(number)
        .orElseThrow(
            () ->
                new InvalidCellException(
                    "a number such as 1,234 or 1.234 is ambiguous in this file; export without"
                        + " thousands separators, and with decimal points and commas between"
                        + " fields, or decimal commas and semicolons"));
  }
}
