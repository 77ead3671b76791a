package org.nareva.records;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.nareva.records.Declaration.ColumnRules;

/** Applies a column's type and declared rules to its cells. Not thread-safe. */
final class TypedColumn {
  static final String NOT_UTF8_ERROR =
      "the text is not UTF-8; save the file as CSV UTF-8, or export a binary value as hexadecimal";

  /** Bounds the memory of normalizing one cell, and the features of one record. */
  private static final int MAX_CELL_LENGTH = 1 << 16;

  private static final int MAX_CACHED_CELL_COUNT = 4096;
  private static final int MAX_CACHED_CELL_LENGTH = 32;

  /** The start of a JSON object or a Python dictionary, or of a list of them. */
  private static final Pattern NESTED_VALUE =
      Pattern.compile("[\\[\\s]*+\\{\\s*+(?:\"[^\"]*+\"|'[^']*+')\\s*+:");

  /**
   * What the columns of one table share.
   *
   * @param isSnapshot whether an import has already resolved every ambiguous cell
   * @param acceptedNumbers the columns whose notation an earlier command has found unambiguous
   * @param isJudged whether that command read these rows, and so accepted their numbers of nines
   */
  record Context(
      RowSource source,
      NumberColumns numbers,
      ReadMode mode,
      boolean isSnapshot,
      List<String> acceptedNumbers,
      boolean isJudged) {}

  final String name;
  final ColumnType type;
  final int fieldIndex;
  private final boolean isLenient;
  private final Context context;
  private final FieldType fieldType;

  private final ColumnRules rules;
  private final CellEncoding encoding;
  private final NumberColumns numbers;
  private final boolean allowsDecimalComma;
  private final Set<String> missingCodes;
  private final Set<Double> missingNumbers;
  private final Set<String> domain = new HashSet<>();
  private final Map<String, String> checkedTexts = new HashMap<>();
  private final NumberColumns.Evidence notationEvidence;
  private final SentinelChecker sentinels;
  private final TotalsChecker totals = new TotalsChecker();
  private final boolean hasAcceptedNotation;
  private final boolean isAccepted;

  private boolean mayBeCodeList;

  /** Of the row being read. */
  private long line;

  /** Why the field's type makes every cell unreadable; empty if it does not. */
  private final String typeError;

  /** Of the cells that became missing values, because they could not be classified. */
  private long unclassifiedCount;

  private String firstUnclassifiedCause = "";
  private long firstAmbiguousLine;

  /** Under {@link ReadMode#ATTENDED}, throws if the field's type does not suit the column. */
  TypedColumn(
      RecordTable.Column column,
      int fieldIndex,
      ColumnRules rules,
      CellEncoding encoding,
      Context context)
      throws InvalidCellException {
    name = column.name();
    type = column.type();
    isLenient = column.isLenient();
    this.fieldIndex = fieldIndex;
    this.rules = rules;
    this.encoding = encoding;
    this.context = context;
    numbers = context.numbers();
    // A code list such as 250,01 is then ambiguous.
    allowsDecimalComma = context.source().getSeparator() != ',';
    fieldType = context.source().getFieldType(fieldIndex);
    notationEvidence = new NumberColumns.Evidence(fieldType == FieldType.TEXT);
    sentinels = new SentinelChecker(name, rules);
    hasAcceptedNotation =
        RecordSchema.findUnlistedColumn(List.of(name), context.acceptedNumbers()).isEmpty();
    isAccepted = hasAcceptedNotation && context.isJudged();
    typeError = findTypeError();
    if (!typeError.isEmpty() && context.mode() == ReadMode.ATTENDED) {
      throw new InvalidCellException(typeError);
    }
    missingCodes = rules.missing().stream().map(CellText::normalize).collect(Collectors.toSet());
    missingNumbers = Set.copyOf(rules.listMissingNumbers());
    for (String value : rules.values()) {
      domain.addAll(listCodes(value));
    }
    boolean isCategory = type == ColumnType.CATEGORY || type == ColumnType.CODE_LIST;
    if (type != ColumnType.TEXT
        && ((rules.type() != null && rules.type() != type)
            || ((rules.hasRange() || rules.durationUnit() != null) && type != ColumnType.NUMBER)
            || (!domain.isEmpty() && !isCategory))) {
      throw new InvalidCellException("the declaration does not suit a column of type " + type);
    }
  }

  /** Returns whether a cell outside the declared values or range makes its row invalid. */
  boolean enforcesRules() {
    return !isLenient && type != ColumnType.TEXT;
  }

  boolean hasDeclaredValues() {
    return !domain.isEmpty();
  }

  /**
   * For a column of unknown type: also accepts a list of declared values. Precedes the first row.
   */
  void allowCodeLists() {
    mayBeCodeList = true;
  }

  /** As {@link #normalizeCell}. In a lenient column, an invalid cell is a missing value. */
  String readCell(RowSource.Row row) throws InvalidCellException {
    try {
      if (row.strayQuoteIndices().contains(fieldIndex)) {
        throw new InvalidCellException(
            "the cell starts with a quote that does not enclose it; if quotes are text, declare"
                + " quoting = false");
      }
      line = row.line();
      String cell = normalizeCell(row.fields().get(fieldIndex));
      totals.addText(line, cell);
      return cell;
    } catch (InvalidCellException e) {
      if (isLenient) {
        return countUnclassifiedCell(String.valueOf(e.getMessage()));
      }
      throw e;
    }
  }

  /** Follows a table's last row. An ambiguous column refuses a person's command only. */
  static void reportProblems(List<TypedColumn> columns, ReadMode mode, CsvSummary summary) {
    List<String> problems = new ArrayList<>();
    columns.stream()
        .filter(column -> !column.isAccepted)
        .forEach(column -> column.findAmbiguity().ifPresent(problems::add));
    long lastLine = summary.getLastRecordLine();
    if (TotalsChecker.isTotalsRow(
        columns.stream().map(column -> column.totals).toList(), lastLine)) {
      problems.add(
          "line %d is a row of totals, since it sums the rows above it; delete it"
              .formatted(lastLine));
    }
    if (mode == ReadMode.ATTENDED && !problems.isEmpty()) {
      summary.addError(String.join(". Also, ", problems));
    }
    columns.forEach(column -> column.describeUnclassifiedCells().ifPresent(problems::add));
    if (!problems.isEmpty()) {
      summary.addAlert(String.join(". Also, ", problems));
    }
  }

  /** Describes why the numbers that were read may have another meaning. */
  private Optional<String> findAmbiguity() {
    return sentinels
        .findAmbiguity()
        .map(cause -> "column \"%s\": %s".formatted(name, cause))
        .or(
            () ->
                numbers
                    .findAmbiguity(notationEvidence)
                    .map(
                        cause ->
                            "line %d, column \"%s\": %s"
                                .formatted(firstAmbiguousLine, name, cause)));
  }

  /** Counts the cells that were read as missing values because they could not be classified. */
  private Optional<String> describeUnclassifiedCells() {
    return unclassifiedCount == 0
        ? Optional.empty()
        : Optional.of(
            "column \"%s\": %d cells were read as missing: %s"
                .formatted(name, unclassifiedCount, firstUnclassifiedCause));
  }

  /** Returns a number's canonical text, and any other cell unchanged unless it is missing. */
  String normalizeCell(String cell) throws InvalidCellException {
    if (!typeError.isEmpty()) {
      return countUnclassifiedCell(typeError);
    }
    if (cell.length() > MAX_CELL_LENGTH) {
      throw new InvalidCellException("the cell has more than " + MAX_CELL_LENGTH + " characters");
    }
    if (cell.indexOf('\uFFFD') >= 0) {
      throw new InvalidCellException(NOT_UTF8_ERROR);
    }
    if (type == ColumnType.NUMBER) {
      return normalizeNumber(cell);
    }
    String text = applyTextRules(cell);
    if (context.isSnapshot() || (type != ColumnType.CATEGORY && type != ColumnType.CODE_LIST)) {
      return text;
    }
    if (RoundedNumbers.containsRoundedNumber(text)) {
      return rejectCell(
          "the code is a floating-point number such as 1.23E+11, whose last digits may be rounded;"
              + " export the column as text or as integers");
    }
    return text.indexOf('{') >= 0 && NESTED_VALUE.matcher(text).lookingAt()
        ? rejectCell(FieldType.NESTED.error)
        : text;
  }

  private String findTypeError() {
    if (fieldType == FieldType.LIST && !type.allowsLists()) {
      return "it holds lists, but a column of type %s needs one value in each cell".formatted(type);
    }
    return fieldType == FieldType.DURATION
            && type == ColumnType.NUMBER
            && rules.durationUnit() == null
        ? describeMissingUnit()
        : fieldType.error;
  }

  private String describeMissingUnit() {
    return "a duration needs the unit that the federation expects; declare %s = \"days\", or \"hours\", \"minutes\" or \"seconds\""
        .formatted(Declaration.formatKey(name, "duration_unit"));
  }

  /** Only a person's command refuses a cell that cannot be classified. */
  private String rejectCell(String cause) throws InvalidCellException {
    if (context.mode() == ReadMode.ATTENDED) {
      throw new InvalidCellException(cause);
    }
    return countUnclassifiedCell(cause);
  }

  /** Returns the missing value. */
  private String countUnclassifiedCell(String cause) {
    if (unclassifiedCount++ == 0) {
      firstUnclassifiedCause = cause;
    }
    return "";
  }

  private String applyTextRules(String cell) throws InvalidCellException {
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
    long ambiguousCount = notationEvidence.ambiguousCount;
    String text = parseNumber(cell);
    if (text.isEmpty() || context.isSnapshot()) {
      return text;
    }
    double value = NumberColumns.parseCanonical(text);
    boolean isExact = NumberColumns.getComparator(text).isEmpty();
    if (isExact && !missingNumbers.isEmpty() && missingNumbers.contains(value)) {
      return "";
    }
    if (rules.min() != null && value < rules.min()) {
      throw new InvalidCellException("the number is below the declared min " + rules.min());
    }
    if (rules.max() != null && value > rules.max()) {
      throw new InvalidCellException("the number is above the declared max " + rules.max());
    }
    totals.addNumber(line, value);
    boolean isNines = isExact && sentinels.addValue(value);
    boolean isAmbiguous = notationEvidence.ambiguousCount > ambiguousCount;
    if (isAmbiguous && firstAmbiguousLine == 0) {
      firstAmbiguousLine = line;
    }
    if (context.mode() == ReadMode.ATTENDED || isAccepted) {
      return text;
    }
    // Without a person to ask, the other rows must not decide this cell's value.
    if (isNines) {
      return countUnclassifiedCell("a number is " + sentinels.describeValue(value));
    }
    // An exporter that writes 1.234 for 1234 has decimal commas, and so separates by semicolons.
    return isAmbiguous && !hasAcceptedNotation && numbers.hasDecimalComma()
        ? countUnclassifiedCell(numbers.describeAmbiguity())
        : text;
  }

  private String parseNumber(String cell) throws InvalidCellException {
    try {
      return numbers.normalizeCell(cell, notationEvidence);
    } catch (InvalidCellException e) {
      Duration duration = DurationUnit.parseDuration(cell).orElseThrow(() -> e);
      DurationUnit unit = rules.durationUnit();
      return unit == null
          ? rejectCell(describeMissingUnit())
          : numbers.formatNumber(unit.convertDuration(duration));
    }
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
        && !listCodes(cell).stream().allMatch(code -> code.isEmpty() || domain.contains(code))
        && !isListOfDeclaredValues(cell)) {
      throw new InvalidCellException("the cell is not among the declared values");
    }
    return cell;
  }

  private boolean isListOfDeclaredValues(String cell) throws InvalidCellException {
    List<String> codes = mayBeCodeList ? encoding.splitCodes(cell) : List.of();
    return codes.size() > 1 && domain.containsAll(codes);
  }

  private List<String> listCodes(String cell) throws InvalidCellException {
    return type == ColumnType.CODE_LIST
        ? encoding.splitCodes(cell)
        : List.of(encoding.normalizeCategory(cell));
  }
}
