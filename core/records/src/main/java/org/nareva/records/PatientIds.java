package org.nareva.records;

import java.util.Objects;
import java.util.regex.Pattern;

/** Validates and normalizes patient ids. */
final class PatientIds {
  /**
   * Digits in groups, or one word that has a digit or is as long as a pseudonym. So a caption such
   * as "Total", "7 Razem" or "Max:7" is no id.
   */
  private static final String DEFAULT_PATTERN = "[\\d ]++|(?=\\D*+\\d)[^ :()]++|[\\w+/=.-]{16,}+";

  /** A placeholder, or a number that a spreadsheet has rounded. Patients would share either. */
  private static final Pattern INVALID_ID =
      Pattern.compile("[^\\p{L}\\p{N}]*+|na|none|\\d(?:[.,]\\d++)?e\\+\\d++");

  /** Either 1 with three decimals, or 1000 with a thousands separator. */
  private static final Pattern AMBIGUOUS_ID = Pattern.compile("[1-9]\\d{0,2}[.,]000");

  /** A declared pattern can use several stack frames for each character. */
  private static final int MAX_MATCHED_LENGTH = 256;

  private static final CellEncoding ID_ENCODING = CellEncoding.create(3, CodeSystem.INTEGER);

  private final Pattern pattern;
  private final boolean isDeclared;

  PatientIds(Declaration declaration) {
    isDeclared = declaration.idPattern() != null;
    pattern =
        Pattern.compile(
            Objects.requireNonNullElse(declaration.idPattern(), DEFAULT_PATTERN),
            Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE);
  }

  /** Ignores case, surrounding white space and a number's leading zeros. */
  static String normalizeId(String cell) throws InvalidCellException {
    if (isPlainInteger(cell)) {
      return cell;
    }
    String id = ID_ENCODING.normalizeCategory(cell);
    if (RoundedNumbers.containsRoundedNumber(cell)) {
      throw new InvalidCellException(
          "the patient id is a floating-point number such as 1.23E+11, whose last digits may be"
              + " rounded; export the column as text or as integers");
    }
    if (INVALID_ID.matcher(id).matches()) {
      throw new InvalidCellException(
          "the patient id is missing, or a spreadsheet has rounded it as in 1.23E+11");
    }
    if (AMBIGUOUS_ID.matcher(CellText.normalizeSpacing(CellText.unwrapText(cell))).matches()) {
      throw new InvalidCellException(
          "a patient id such as 1.000 could be 1 or 1000; export ids without decimals or"
              + " thousands separators");
    }
    return id;
  }

  void requirePattern(String cell) throws InvalidCellException {
    if (cell.indexOf('\uFFFD') >= 0) {
      throw new InvalidCellException(TypedColumn.NOT_UTF8_ERROR);
    }
    if (isDeclared && cell.length() > MAX_MATCHED_LENGTH) {
      throw new InvalidCellException(
          "id_pattern applies to ids of at most " + MAX_MATCHED_LENGTH + " characters");
    }
    if ((isDeclared || !isPlainInteger(cell))
        && !pattern.matcher(cell).matches()
        && !pattern.matcher(CellText.normalizeSpacing(CellText.unwrapText(cell))).matches()) {
      throw new InvalidCellException(
          isDeclared
              ? "the patient id does not match id_pattern"
              : "the patient id is not one word with a digit, so the row may be a total or a note;"
                  + " if it is a record, declare id_pattern");
    }
  }

  private static boolean isPlainInteger(String cell) {
    return NumberColumns.countPlainDecimals(cell) == 0 && cell.charAt(0) > '0';
  }
}
