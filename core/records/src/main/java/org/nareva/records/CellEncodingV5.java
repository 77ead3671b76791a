package org.nareva.records;

import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Encoding 5, which extends encoding 4 by the spellings that a value gets on its way through SAS,
 * NumPy and Python's bytes.
 */
record CellEncodingV5(CellEncoding base, @Nullable CodeSystem system) implements CellEncoding {
  private static final Pattern BYTES_LITERAL = Pattern.compile("(?<![\\w'])b'([^']*+)'");

  /** The exponent needs its sign, because 1E5 is a code. */
  private static final Pattern PRINTED_FLOAT =
      Pattern.compile(
          "(?<![\\w.,-])-?(?:\\d(?:\\.\\d{1,20})?[eE][+-]\\d{2}|\\d{1,9}\\.\\d{13,20})(?![\\w.-])");

  @Override
  public String normalizeCategory(String cell) throws InvalidCellException {
    return base.normalizeCategory(rewriteCell(cell));
  }

  @Override
  public List<String> splitCodes(String cell) throws InvalidCellException {
    return base.splitCodes(rewriteCell(cell));
  }

  private String rewriteCell(String cell) {
    String text = cell.contains("b'") ? BYTES_LITERAL.matcher(cell).replaceAll("$1") : cell;
    if (text.strip().equalsIgnoreCase(NumberParser.NULL_MARKER)) {
      return "";
    }
    return system == CodeSystem.TEXT
        ? text
        : PRINTED_FLOAT
            .matcher(text)
            .replaceAll(
                match ->
                    BigDecimal.valueOf(NumberParser.roundNumber(Double.parseDouble(match.group())))
                        .stripTrailingZeros()
                        .toPlainString());
  }
}
