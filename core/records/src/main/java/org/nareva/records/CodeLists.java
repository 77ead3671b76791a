package org.nareva.records;

import java.util.stream.Collectors;

/** Writes codes so that the import reads them back from a code list. */
public final class CodeLists {
  private CodeLists() {}

  /** Replaces each run of characters at which the import would split {@code code}. */
  public static String escapeCode(String code) {
    if (code.chars()
        .allMatch(unit -> unit == '.' || (unit < 128 && Character.isLetterOrDigit(unit)))) {
      return code;
    }
    return CellEncodingV2.CODE_SEPARATORS
        .splitAsStream(CellText.normalizeSpacing(code))
        .filter(part -> !part.isEmpty())
        .collect(Collectors.joining("_"));
  }
}
