package org.nareva.model;

import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Canonical spellings of CSV cells, so that every site hashes one value to one feature. */
final class CellText {
  private static final Pattern NAME_SEPARATORS = Pattern.compile("[\\s_-]+");
  private static final Pattern WHITE_SPACE = Pattern.compile("[\\s\\p{Cc}\\p{Cf}]+");
  private static final Pattern DECIMAL = Pattern.compile("(\\d++)(?:[.,](\\d++))?");
  private static final Set<String> MISSING_VALUES =
      Set.of("", "?", "-", "na", "n/a", "#n/a", "nan", "null");

  private CellText() {}

  /** Applies Unicode NFKC and lower case, and collapses and strips white space. */
  static String normalize(String text) {
    String composed = Normalizer.normalize(text, Normalizer.Form.NFKC);
    return WHITE_SPACE.matcher(composed).replaceAll(" ").strip().toLowerCase(Locale.ROOT);
  }

  /** Also removes spaces, hyphens and underscores. */
  static String normalizeColumnName(String name) {
    return NAME_SEPARATORS.matcher(normalize(name)).replaceAll("");
  }

  /** Returns whether normalized text is a marker for a missing value. */
  static boolean isMissing(String normalizedText) {
    return MISSING_VALUES.contains(normalizedText);
  }

  /**
   * Also drops a final period, and unifies what spreadsheets rewrite: Boolean words, missing-value
   * markers (to the empty string), and the leading zeros, trailing zeros and decimal separator of a
   * numeric code.
   */
  static String normalizeCategory(String cell) {
    String text = normalize(cell);
    if (text.endsWith(".")) {
      text = text.substring(0, text.length() - 1);
    }
    return switch (text) {
      case "true", "yes", "y" -> "1";
      case "false", "no", "n" -> "0";
      default -> isMissing(text) ? "" : normalizeNumericCode(text);
    };
  }

  static Set<String> normalizeCategories(List<String> values) {
    return values.stream().map(CellText::normalizeCategory).collect(Collectors.toSet());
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
