package org.nareva.records;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Recognizes an id or a code whose last digits a floating-point column may have lost. */
public final class RoundedNumbers {
  /** From here on, adjacent integers are one float. */
  static final double FLOAT_LIMIT = 0x1p24;

  /** From here on, adjacent integers are one double. */
  static final double DOUBLE_LIMIT = 0x1p53;

  private static final int MAX_FLOAT_DIGIT_COUNT = 9;
  private static final int MIN_LENGTH = "2e+7".length();

  /** Without a point, the exponent needs its sign, because 1E20 is a code. */
  private static final Pattern PRINTED_FLOAT =
      Pattern.compile(
          "(?<![\\w.-])-?(?:\\d(?:[.,](?<digits>\\d++))?[eE]\\+\\d{1,3}"
              + "|\\d\\.\\d++[eE]\\d{2}|(?<![,\\d])\\d{16,}+[.,]0++)(?![\\w.-])");

  private RoundedNumbers() {}

  /** Finds 1.23457E+11 or 9007199254740994.0, also as an item of a list. */
  public static boolean containsRoundedNumber(String cell) {
    if (cell.length() < MIN_LENGTH || (cell.indexOf('+') < 0 && !hasDigitRun(cell))) {
      return false;
    }
    Matcher matcher = PRINTED_FLOAT.matcher(cell);
    while (matcher.find()) {
      String text = matcher.group();
      String digits = matcher.group("digits");
      boolean isShort =
          text.contains("+") && (digits == null || digits.length() < MAX_FLOAT_DIGIT_COUNT);
      if (Math.abs(Double.parseDouble(text.replace(',', '.')))
          >= (isShort ? FLOAT_LIMIT : DOUBLE_LIMIT)) {
        return true;
      }
    }
    return false;
  }

  /** Spares the pattern for ordinary codes, which have fewer consecutive digits. */
  private static boolean hasDigitRun(String cell) {
    int length = 0;
    for (int index = 0; index < cell.length() && length < MAX_FLOAT_DIGIT_COUNT; index++) {
      length = Character.isDigit(cell.charAt(index)) ? length + 1 : 0;
    }
    return length == MAX_FLOAT_DIGIT_COUNT && (cell.contains(".") || cell.contains(","));
  }
}
