package org.nareva.records;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The two ways to write a number: 1,234.5 and 1.234,5. Spaces and apostrophes also group. */
enum NumberNotation {
  DECIMAL_POINT('.', ','),
  DECIMAL_COMMA(',', '.');

  private final char decimalSeparator;
  private final Pattern groupSeparator;
  private final Pattern number;

  NumberNotation(char decimalSeparator, char groupCharacter) {
    this.decimalSeparator = decimalSeparator;
    String group = "[" + groupCharacter + " '\u2019]";
    String integer = "(?:[1-9]\\d{0,2}(?:" + group + "\\d{3})++|\\d++)";
    String separator = "[" + decimalSeparator + "]";
    groupSeparator = Pattern.compile(group);
    number =
        Pattern.compile(
            "[+\u2212-]?(?:%s(?:%s\\d*+)?|%s\\d++)(?:e[+-]?\\d++)?"
                .formatted(integer, separator, separator));
  }

  /** Parses {@linkplain CellText#normalize normalized} text, if it is a finite number. */
  @Nullable Double parseNumber(String text) {
    if (!number.matcher(text).matches()) {
      return null;
    }
    String digits = groupSeparator.matcher(text).replaceAll("");
    double value = Double.parseDouble(digits.replace(decimalSeparator, '.').replace('\u2212', '-'));
    return Double.isFinite(value) ? value : null;
  }
}
