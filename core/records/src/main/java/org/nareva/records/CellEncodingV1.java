package org.nareva.records;

import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Encoding 1, which compares numeric codes by value and so merges 042 with 0042. Format-1 models
 * need it.
 */
final class CellEncodingV1 implements CellEncoding {
  private static final Pattern DECIMAL = Pattern.compile("(\\d++)(?:[.,](\\d++))?");
  static final Pattern CODE_SEPARATORS = Pattern.compile("[\\s,;|]+");
  private static final Set<String> MISSING_VALUES =
      Set.of("", "?", "-", "na", "n/a", "#n/a", "nan", "null");

  static String normalizeValue(String cell) {
    String text = CellText.normalizeBoolean(CellText.removeFinalPeriod(CellText.normalize(cell)));
    return MISSING_VALUES.contains(text) ? "" : normalizeNumericCode(text);
  }

  @Override
  public String normalizeCategory(String cell) {
    return normalizeValue(cell);
  }

  @Override
  public List<String> splitCodes(String cell) {
    return CODE_SEPARATORS
        .splitAsStream(CellText.normalize(cell))
        .map(CellEncodingV1::normalizeValue)
        .filter(code -> !code.isEmpty())
        .toList();
  }

  private static String normalizeNumericCode(String text) {
    Matcher matcher = DECIMAL.matcher(text);
    if (!matcher.matches()) {
      return text;
    }
    int integerEnd = matcher.end(1);
    int start = 0;
    while (start < integerEnd - 1 && text.charAt(start) == '0') {
      start++;
    }
    int end = text.length();
    while (end > integerEnd && (text.charAt(end - 1) == '0' || end == integerEnd + 1)) {
      end--;
    }
    return text.substring(start, end).replace(',', '.');
  }
}
