package org.nareva.records;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.nareva.records.Declaration.ColumnRules;

/** Applies a column's type and declared rules to its cells. Not thread-safe. */
final class TypedColumn {
  /** Bounds the memory of normalizing one cell, and the features of one record. */
  private static final int MAX_CELL_LENGTH = 1 << 16;

  private static final int MAX_CACHED_CELL_COUNT = 4096;
  private static final int MAX_CACHED_CELL_LENGTH = 32;

  final String name;
  final ColumnType type;
  final int fieldIndex;
  final boolean isLenient;

  private final ColumnRules rules;
  private final CellEncoding encoding;
  private final NumberColumns numbers;
  private final boolean allowsDecimalComma;
  private final Set<String> missingCodes;
  private final Set<Double> missingNumbers;
  private final Set<String> domain = new HashSet<>();
  private final Map<String, String> checkedTexts = new HashMap<>();

  /** With {@code allowsDecimalComma}, a code list such as 250,01 is ambiguous. */
  TypedColumn(
      RecordTable.Column column,
      int fieldIndex,
      ColumnRules rules,
      CellEncoding encoding,
      NumberColumns numbers,
      boolean allowsDecimalComma)
      throws InvalidCellException {
    name = column.name();
    type = column.type();
    isLenient = column.isLenient();
    this.fieldIndex = fieldIndex;
    this.rules = rules;
    this.encoding = encoding;
    this.numbers = numbers;
    this.allowsDecimalComma = allowsDecimalComma;
    missingCodes = rules.missing().stream().map(CellText::normalize).collect(Collectors.toSet());
    missingNumbers =
        missingCodes.stream()
            .filter(code -> NumberColumns.countPlainDecimals(code) >= 0)
            .map(Double::valueOf)
            .collect(Collectors.toSet());
    for (String value : rules.values()) {
      domain.addAll(listCodes(value));
    }
    boolean isCategory = type == ColumnType.CATEGORY || type == ColumnType.CODE_LIST;
    if (type != ColumnType.TEXT
        && ((rules.type() != null && rules.type() != type)
            || (rules.hasRange() && type != ColumnType.NUMBER)
            || (!domain.isEmpty() && !isCategory))) {
      throw new InvalidCellException("the declaration does not suit a column of type " + type);
    }
  }

  /** Returns a number's canonical text, and any other cell unchanged unless it is missing. */
  String normalizeCell(String cell) throws InvalidCellException {
    if (cell.length() > MAX_CELL_LENGTH) {
      throw new InvalidCellException("the cell has more than " + MAX_CELL_LENGTH + " characters");
    }
    if (cell.indexOf('\uFFFD') >= 0) {
      throw new InvalidCellException("the text is not UTF-8; save the file as CSV UTF-8");
    }
    if (type == ColumnType.NUMBER) {
      return normalizeNumber(cell);
    }
    if (missingCodes.isEmpty() && domain.isEmpty() && !(allowsDecimalComma && cell.contains(","))) {
      return cell;
    }
    String text = checkedTexts.get(cell);
    if (text == null) {
      text = checkText(cell);
      if (checkedTexts.size() < MAX_CACHED_CELL_COUNT && cell.length() <= MAX_CACHED_CELL_LENGTH) {
        checkedTexts.put(cell, text);
      }
    }
    return text;
  }

  private String normalizeNumber(String cell) throws InvalidCellException {
    if (!missingCodes.isEmpty()
        && NumberColumns.countPlainDecimals(cell) < 0
        && missingCodes.contains(CellText.normalize(cell))) {
      return "";
    }
    String text = numbers.normalizeCell(cell);
    if (text.isEmpty() || (missingNumbers.isEmpty() && !rules.hasRange())) {
      return text;
    }
    double value = NumberColumns.parseCanonical(text);
    if (missingNumbers.contains(value) && NumberColumns.getComparator(text).isEmpty()) {
      return "";
    }
    if (rules.min() != null && value < rules.min()) {
      throw new InvalidCellException("the number is below the declared min " + rules.min());
    }
    if (rules.max() != null && value > rules.max()) {
      throw new InvalidCellException("the number is above the declared max " + rules.max());
    }
    return text;
  }

  private String checkText(String cell) throws InvalidCellException {
    String text = CellText.normalize(cell);
    if (missingCodes.contains(text)
        || (text.endsWith(".0") && missingCodes.contains(text.substring(0, text.length() - 2)))) {
      return "";
    }
    if (type == ColumnType.CODE_LIST
        && allowsDecimalComma
        && CellEncodingV2.CODE_WITH_DECIMAL_COMMA.matcher(text).matches()) {
      throw new InvalidCellException(
          "a cell such as 250,01 may be one code or two; write a code with a point, and put a"
              + " space between codes");
    }
    if (!domain.isEmpty()
        && !listCodes(cell).stream().allMatch(code -> code.isEmpty() || domain.contains(code))) {
      throw new InvalidCellException("the cell is not among the declared values");
    }
    return cell;
  }

  private List<String> listCodes(String cell) throws InvalidCellException {
    return type == ColumnType.CODE_LIST
        ? encoding.splitCodes(cell)
        : List.of(encoding.normalizeCategory(cell));
  }
}
