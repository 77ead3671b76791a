package org.nareva.records;

import java.util.List;
import java.util.regex.Pattern;

/**
 * Encoding 3, which extends encoding 2 by the spellings that spreadsheets, data frames and
 * databases give to a value.
 */
record CellEncodingV3(CellEncodingV2 base) implements CellEncoding {
  /** This merges no two billable ICD-9 diagnoses: a code that has subcodes is not billable. */
  private static final Pattern INTEGER_AS_FLOAT = Pattern.compile("-?(?:0|[1-9]\\d*+)\\.0++");

  @Override
  public String normalizeCategory(String cell) throws InvalidCellException {
    String category = normalizeCode(base.normalizeCategory(CellText.unwrapText(cell)));
    return base.system() == null ? normalizeBoolean(category) : category;
  }

  @Override
  public List<String> splitCodes(String cell) throws InvalidCellException {
    return base.splitCodes(CellText.unwrapText(cell)).stream()
        .map(this::normalizeCode)
        .filter(code -> !code.isEmpty())
        .toList();
  }

  /** Maps the Boolean words of PostgreSQL, R, REDCap and localized spreadsheets to 1 or 0. */
  static String normalizeBoolean(String text) {
    return switch (text) {
      case "t", "checked", "wahr", "vrai", "verdadero", "verdadeiro", "vero", "waar", "ja", "oui" ->
          "1";
      case "f", "unchecked", "falsch", "faux", "falso", "onwaar", "nein", "nee", "non" -> "0";
      default -> text;
    };
  }

  private String normalizeCode(String code) {
    if (CellText.isSpreadsheetError(code)) {
      return "";
    }
    return base.system() == null && INTEGER_AS_FLOAT.matcher(code).matches()
        ? code.substring(0, code.indexOf('.'))
        : code;
  }
}
