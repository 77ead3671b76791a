package org.nareva.records;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Encoding 2, which compares codes as text.
 *
 * @param system null if the column declares none
 */
record CellEncodingV2(@Nullable CodeSystem system) implements CellEncoding {
  static final Pattern CODE_WITH_DECIMAL_COMMA = Pattern.compile("\\d++,\\d{1,2}");

  /** Includes the brackets and quotes of PostgreSQL, JSON, Python and R lists. */
  static final Pattern CODE_SEPARATORS = Pattern.compile("^[cC]\\(|[\\s,;|\\[\\]{}()\"']+");

  /**
   * An integer from a column that pandas stored as floating point. Three digits would include ICD-9
   * diagnoses, where 250.0 and 250 differ.
   */
  private static final Pattern INTEGER_AS_FLOAT = Pattern.compile("-?[1-9]?\\d\\.0");

  private static final Set<String> MISSING_VALUES =
      Set.of("", ".", "?", "n/a", "#n/a", "<na>", "nan", "null", "\\n");

  /** R's marker is case-sensitive, because Na is sodium. */
  private static final String R_MISSING_VALUE = "NA";

  /** Returns whether text in lower case is a missing value in every kind of column. */
  static boolean isMissing(String text) {
    return MISSING_VALUES.contains(text);
  }

  @Override
  public String normalizeCategory(String cell) throws InvalidCellException {
    String text = CellText.removeFinalPeriod(normalizeCell(cell));
    if (isMissing(text)) {
      return "";
    }
    if (CODE_WITH_DECIMAL_COMMA.matcher(text).matches()) {
      text = text.replace(',', '.');
    }
    if (system != null) {
      return system.normalizeCode(text);
    }
    return INTEGER_AS_FLOAT.matcher(text).matches()
        ? text.substring(0, text.indexOf('.'))
        : CellText.normalizeBoolean(text);
  }

  @Override
  public List<String> splitCodes(String cell) throws InvalidCellException {
    List<String> codes = new ArrayList<>();
    for (String token : CODE_SEPARATORS.split(normalizeCell(cell), -1)) {
      String code = CellText.removeFinalPeriod(token);
      if (!isMissing(code) && !code.equals("-")) {
        codes.add(system == null ? code : system.normalizeCode(code));
      }
    }
    return codes;
  }

  private static String normalizeCell(String cell) {
    return foldCase(CellText.normalizeSpacing(cell));
  }

  /** Converts to lower case, and R's missing value to the empty string. */
  static String foldCase(String text) {
    return text.equals(R_MISSING_VALUE) ? "" : text.toLowerCase(Locale.ROOT);
  }
}
