package org.nareva.records;

import java.util.EnumSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.regex.Pattern;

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

  /** Returns the notations that a number in {@code cells} proves by being invalid in the other. */
  static Set<NumberNotation> findNotations(List<String> cells) {
    Set<NumberNotation> notations = EnumSet.noneOf(NumberNotation.class);
    for (String cell : cells) {
      String text = NumberParser.removeComparator(CellText.normalize(cell));
      if (text.indexOf('.') >= 0 || text.indexOf(',') >= 0) {
        boolean validWithPoint = DECIMAL_POINT.parseNumber(text).isPresent();
        if (validWithPoint != DECIMAL_COMMA.parseNumber(text).isPresent()) {
          notations.add(validWithPoint ? DECIMAL_POINT : DECIMAL_COMMA);
        }
      }
    }
    return notations;
  }

  /** Returns the notation in which the one separator of {@code text} is the decimal separator. */
  static NumberNotation fromDecimalSeparator(String text) {
    return text.indexOf(',') < 0 ? DECIMAL_POINT : DECIMAL_COMMA;
  }

  /** Parses {@linkplain CellText#normalize normalized} text, if it is a finite number. */
  OptionalDouble parseNumber(String text) {
    if (!number.matcher(text).matches()) {
      return OptionalDouble.empty();
    }
    String digits = groupSeparator.matcher(text).replaceAll("");
    double value = Double.parseDouble(digits.replace(decimalSeparator, '.').replace('\u2212', '-'));
    return Double.isFinite(value) ? OptionalDouble.of(value) : OptionalDouble.empty();
  }
}
