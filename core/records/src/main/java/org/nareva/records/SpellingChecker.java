package org.nareva.records;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Reports the spellings in one column of categories or codes that its encoding may wrongly separate
 * or merge. It changes no feature. Not thread-safe.
 */
final class SpellingChecker {
  private static final int MAX_CODE_COUNT = 20_000;

  private static final String SPLIT_WARNING =
      "under this federation's records.encoding, spellings such as 470.0, =\"470\", WAHR and #NV"
          + " are other categories than 470, 1 and an empty cell, and NA in a list is a code;"
          + " export the plain spelling";
  private static final String MISSING_CODE_WARNING =
      "under this federation's records.encoding, NA in a list is a code; omit missing codes";

  /** A kind of spellings that are one value in some columns, and several in others. */
  private static final class Ambiguity {
    final Pattern spellings;

    /** Matches a value that only a column of the second sort has. */
    final Pattern evidence;

    final String message;
    final Map<String, String> spellingsByCode = new HashMap<>();
    boolean hasEvidence;

    /** Of the first code's second spelling; 0 if there is none. */
    long conflictLine;

    Ambiguity(String spellings, String evidence, String examples) {
      this.spellings = Pattern.compile(spellings);
      this.evidence = Pattern.compile(evidence);
      message =
          "the column has two spellings such as "
              + examples
              + ", which are one feature of this model; export one"
              + " spelling to accept that, or keep them apart with records.code_systems in a new"
              + " federation";
    }
  }

  private final RecordSchema schema;
  private final String column;
  private final CsvSummary summary;
  private final boolean isList;
  private final CellEncoding encoding;
  private final CellEncoding latestEncoding;
  private final CellEncoding literalEncoding =
      CellEncoding.create(RecordSchema.LATEST_ENCODING, CodeSystem.TEXT);
  private final List<Ambiguity> ambiguities;

  SpellingChecker(RecordSchema schema, String column, CsvSummary summary) {
    this.schema = schema;
    this.column = column;
    this.summary = summary;
    isList = schema.codeLists().contains(column);
    CodeSystem system = schema.findCodeSystem(column).orElse(null);
    encoding = CellEncoding.create(schema.encoding(), system);
    latestEncoding = CellEncoding.create(RecordSchema.LATEST_ENCODING, system);
    // From encoding 2, only an ICD-9 category can be mistaken for an integer in floating point.
    String numbers =
        schema.encoding() == RecordSchema.FIRST_ENCODING
            ? "\\d{1,16}(?:\\.\\d{1,4})?"
            : "\\d{2,3}(?:\\.00?)?";
    ambiguities =
        system != null
            ? List.of()
            : List.of(
                new Ambiguity(numbers, "[ev]?\\d{2,3}\\.(?:[1-9]\\d?|0[1-9])", "250 and 250.0"),
                new Ambiguity("[01tfyn]", "[a-z&&[^tfyn]]", "T and 1, or F and N"));
  }

  /** {@code cell} must be valid under the schema's encoding. */
  void checkCell(long line, String cell) {
    try {
      if (isSplit(cell)) {
        summary.addWarning(
            line, column, schema.hasIndependentRows() ? MISSING_CODE_WARNING : SPLIT_WARNING);
      }
      if (!ambiguities.isEmpty()) {
        for (String spelling : listCodes(literalEncoding, cell)) {
          for (Ambiguity ambiguity : ambiguities) {
            checkMerge(line, spelling, ambiguity);
          }
        }
      }
    } catch (InvalidCellException _) {
      summary.addWarning(line, column, SPLIT_WARNING);
    }
  }

  /** Returns whether the encoding separates {@code cell} from its spelling in the latest one. */
  private boolean isSplit(String cell) throws InvalidCellException {
    boolean hasLatestRules = isList ? schema.hasEncoding4Rules() : schema.hasIndependentRows();
    // F is usually a sex, and a Boolean column gets its warning from T.
    if (hasLatestRules || cell.strip().equalsIgnoreCase("f")) {
      return false;
    }
    String canonical = String.join(" ", listCodes(latestEncoding, cell));
    return !Set.copyOf(listCodes(encoding, canonical))
        .equals(Set.copyOf(listCodes(encoding, cell)));
  }

  /** An earlier encoding's model was trained on the merged feature, so its scores remain valid. */
  private void checkMerge(long line, String spelling, Ambiguity ambiguity)
      throws InvalidCellException {
    ambiguity.hasEvidence = ambiguity.hasEvidence || ambiguity.evidence.matcher(spelling).matches();
    if (ambiguity.conflictLine == 0
        && ambiguity.spellingsByCode.size() < MAX_CODE_COUNT
        && ambiguity.spellings.matcher(spelling).matches()) {
      // Y beside 1, or N beside 0, is a Boolean.
      String value = CellText.normalizeBoolean(spelling);
      String code = listCodes(encoding, spelling).getFirst();
      if (!ambiguity.spellingsByCode.computeIfAbsent(code, _ -> value).equals(value)) {
        ambiguity.conflictLine = line;
        summary.addWarning(line, column, ambiguity.message);
      }
    }
    if (ambiguity.conflictLine > 0 && ambiguity.hasEvidence && schema.hasEncoding4Rules()) {
      summary.addError(ambiguity.conflictLine, column, ambiguity.message);
    }
  }

  private List<String> listCodes(CellEncoding rules, String cell) throws InvalidCellException {
    return isList ? rules.splitCodes(cell) : List.of(rules.normalizeCategory(cell));
  }
}
