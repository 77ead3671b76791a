package org.nareva.records;

import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The normalization of CSV cells that every {@link CellEncoding} shares. */
final class CellText {
  private static final Pattern NAME_SEPARATORS = Pattern.compile("[\\s_-]+");
  private static final Pattern WHITE_SPACE = Pattern.compile("[\\s\\p{Cc}\\p{Cf}]+");

  private static final Pattern WRAPPED_TEXT = Pattern.compile("=\"([^\"]*+)\"|'([^']*+)");
  private static final Pattern SPREADSHEET_ERROR =
      Pattern.compile("#(?:n/[abd]|nv|¡?[\\p{L}/0]{3,12}[!?])");

  private CellText() {}

  /** Removes the {@code ="..."} or the apostrophe that makes a spreadsheet keep a cell as text. */
  static String unwrapText(String cell) {
    Matcher matcher = WRAPPED_TEXT.matcher(normalizeSpacing(cell));
    return matcher.matches() ? matcher.replaceFirst("$1$2") : cell;
  }

  /** Recognizes #N/A, #VALUE! and their translations, in lower case. */
  static boolean isSpreadsheetError(String text) {
    return SPREADSHEET_ERROR.matcher(text).matches();
  }

  /** Applies Unicode NFKC, and collapses and strips white space. */
  static String normalizeSpacing(String text) {
    String composed = Normalizer.normalize(text, Normalizer.Form.NFKC);
    return WHITE_SPACE.matcher(composed).replaceAll(" ").strip();
  }

  /** Also converts to lower case. */
  static String normalize(String text) {
    return normalizeSpacing(text).toLowerCase(Locale.ROOT);
  }

  /** Also removes spaces, hyphens and underscores. */
  static String normalizeColumnName(String name) {
    return NAME_SEPARATORS.matcher(normalize(name)).replaceAll("");
  }

  static String removeFinalPeriod(String text) {
    return text.endsWith(".") ? text.substring(0, text.length() - 1) : text;
  }

  /** Maps a Boolean word in lower case to 1 or 0, and returns any other text unchanged. */
  static String normalizeBoolean(String text) {
    return switch (text) {
      case "true", "yes", "y" -> "1";
      case "false", "no", "n" -> "0";
      default -> text;
    };
  }
}
