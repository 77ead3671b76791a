package org.nareva.records;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nareva.records.SkippedRow.Kind;

/**
 * Recognizes the rows that reports add to a table: totals, units and notes. Each decision uses one
 * row only, including its columns that the schema ignores.
 */
final class AnnotationDetector {
  private static final String TOTALS_WORDS =
      "(?:grand |sub-?)?totals?|sum|summe|gesamt|totale|totaal";
  private static final Pattern TOTALS_CAPTION =
      Pattern.compile("(?:" + TOTALS_WORDS + ")(?: ?[:(.].*)?", Pattern.CASE_INSENSITIVE);
  private static final Pattern ALL_CATEGORIES =
      Pattern.compile(TOTALS_WORDS + "|\\(?all\\)?", Pattern.CASE_INSENSITIVE);

  private static final String SUMMARY_WORDS =
      "(?:" + TOTALS_WORDS + "|average|avg|mean|median|count|overall|all)\\b";

  /** Only for a row without categories, since one could be "Average". */
  private static final Pattern SUMMARY_CAPTION =
      Pattern.compile(
          SUMMARY_WORDS
              + "(?: (?:of|for|per|across|patients|records|rows|"
              + SUMMARY_WORDS
              + ")\\b.*| ?[:(.=].*)?|(?:min|minimum|max|maximum|std|stdev)[.:]?",
          Pattern.CASE_INSENSITIVE);

  /** Matches "Total charges" and "North total", but also "Total hip replacement". */
  private static final Pattern POSSIBLE_CAPTION =
      Pattern.compile(
          SUMMARY_WORDS
              + "\\D*+(?:\\d++\\D++)?|.{1,40} totals?:?"
              + "|(?:grand|\\d++) (?:average|count|sum|min|max)",
          Pattern.CASE_INSENSITIVE);

  private static final String TOTALS = "a row of totals";
  private static final String NO_VALUE = "a row without a value";
  private static final String POSSIBLE_TOTALS =
      "the row starts like a row of totals; if it is a record, put an identifier in the first"
          + " column";

  private static final Pattern SENTENCE = Pattern.compile(": | \\S++ ");
  private static final String PLACEHOLDER_CHARACTERS = "-–—=[]() \t";
  private static final Pattern UNIT =
      Pattern.compile(
          "[(\\[]?(?:in )?(?:units?|years?|yrs?|months?|weeks?|days?|hours?|hrs?|minutes?|kg|lbs?"
              + "|cm|mm ?hg|bpm|percent|count|number|text|code|[%$€£]|usd|eur|°[cf]|kg/m\\^?[2²]"
              + "|(?:[mµμunp]?(?:g|mol|eq|iu|u)|ml|x?10\\^\\d+|k)/(?:[dmµμu]?l|min))[)\\]]?",
          Pattern.CASE_INSENSITIVE);

  private final CsvHeader header;
  private final int firstNamedField;
  private final Set<Integer> textFields;
  private final Set<Integer> numericFields;
  private final Set<Integer> identifierFields;
  private final int labelField;
  private final boolean hasIdentifierColumn;

  /**
   * The sets hold the field indices of the schema's categories and code lists, and numbers. {@code
   * labelField} is -1 if the header has no label. {@code declaredIdFields} are those of {@code
   * patient_id} and {@code --id}.
   */
  AnnotationDetector(
      CsvHeader header,
      Set<Integer> textFields,
      Set<Integer> numericFields,
      int labelField,
      Set<Integer> declaredIdFields) {
    this.header = header;
    this.labelField = labelField;
    firstNamedField = (int) header.row().fields().stream().takeWhile(String::isBlank).count();
    this.textFields = textFields;
    this.numericFields = numericFields;
    hasIdentifierColumn =
        !textFields.contains(firstNamedField) && !numericFields.contains(firstNamedField);
    identifierFields = new HashSet<>(declaredIdFields);
    identifierFields.add(firstNamedField == labelField ? labelField + 1 : firstNamedField);
    identifierFields.removeAll(textFields);
    identifierFields.removeAll(numericFields);
    identifierFields.remove(labelField);
  }

  Set<Integer> getIdentifierFields() {
    return identifierFields;
  }

  /** Returns nothing for a record. A row that may be either is invalid, so that it is listed. */
  Optional<SkippedRow> checkRow(long line, List<String> fields) {
    return findAnnotation(fields)
        .map(
            detail ->
                new SkippedRow(
                    line,
                    detail.equals(POSSIBLE_TOTALS) ? Kind.INVALID : Kind.ANNOTATION,
                    null,
                    detail));
  }

  /** As {@link #checkRow}, for prediction, where no label shows that a row is a record. */
  Optional<SkippedRow> checkUnlabelledRow(long line, List<String> fields) {
    Optional<SkippedRow> annotation = checkRow(line, fields);
    if (annotation.isEmpty() && startsWithTotalsCaption(fields)) {
      // Its id may be a count of patients, beside which a score would pass as that patient's.
      return Optional.of(new SkippedRow(line, Kind.INVALID, null, POSSIBLE_TOTALS));
    }
    if (annotation.isEmpty()
        || annotation.get().kind() != Kind.ANNOTATION
        || header.isIncomplete(fields.size())) {
      return annotation;
    }
    String detail = annotation.get().detail();
    boolean mayBeRecord;
    if (detail.equals(NO_VALUE)) {
      boolean hasOnlyMissingValues = fields.stream().allMatch(AnnotationDetector::isMissing);
      if (identifierFields.isEmpty() && hasOnlyMissingValues) {
        return Optional.empty();
      }
      // A longer run of dashes underlines the header.
      mayBeRecord =
          hasOnlyMissingValues
              || (identifierFields.isEmpty()
                  && fields.stream()
                      .allMatch(field -> isMissing(field) || field.strip().length() == 1));
    } else {
      mayBeRecord =
          !hasUnitAsNumber(fields)
              && (hasIdentifierValue(fields)
                  || (identifierFields.isEmpty() && !detail.equals(TOTALS)));
    }
    return mayBeRecord
        ? Optional.of(
            new SkippedRow(line, Kind.INVALID, null, "the row may be a record, or " + detail))
        : annotation;
  }

  /** Returns what a row is, unless it is a record. */
  private Optional<String> findAnnotation(List<String> fields) {
    int numberCount = 0;
    int wordCount = 0;
    int firstWordIndex = -1;
    int firstValueIndex = -1;
    int textFeatureCount = 0;
    boolean hasRowNumber = false;
    for (int index = fields.size() - 1; index >= 0; index--) {
      String field = fields.get(index);
      boolean isNumber = isNumber(field);
      if (isNumber && index < firstNamedField) {
        hasRowNumber = true; // pandas and R number every row, in a column without a name.
      } else if (isNumber || !isPlaceholder(field)) {
        firstValueIndex = index;
        textFeatureCount += textFields.contains(index) ? 1 : 0;
        if (isNumber) {
          numberCount++;
        } else {
          wordCount++;
          firstWordIndex = index;
        }
      }
    }
    if (firstValueIndex < 0 && fields.size() > 1 && !hasRowNumber) {
      return Optional.of(NO_VALUE);
    }
    if (wordCount == 0) {
      // Without a caption: the row lacks its identifier and every category.
      boolean isTotals =
          hasIdentifierColumn
              && firstValueIndex > firstNamedField
              && textFeatureCount == 0
              && !textFields.isEmpty()
              && lacksIdentifier(fields);
      return isTotals ? Optional.of(TOTALS) : Optional.empty();
    }
    if (firstWordIndex == firstValueIndex) {
      String caption = fields.get(firstWordIndex).strip();
      if (hasTotalsCaption(fields, firstWordIndex)) {
        return Optional.of(TOTALS);
      }
      if (wordCount == 1 && textFeatureCount == 0) {
        Optional<String> summary = findSummary(fields, firstWordIndex);
        if (summary.isPresent()) {
          return summary;
        }
      }
      boolean mayBeCategory = textFields.contains(firstWordIndex);
      if (wordCount == 1
          && numberCount == 0
          && firstWordIndex <= firstNamedField
          && (mayBeCategory ? caption.contains(": ") : SENTENCE.matcher(caption).find())) {
        return Optional.of("a note");
      }
    }
    return numberCount == 0 && isUnitsRow(fields, wordCount)
        ? Optional.of("a row of units")
        : Optional.empty();
  }

  /** Considers only a first column that the schema does not use. "Sum" is also a surname. */
  private boolean startsWithTotalsCaption(List<String> fields) {
    String cell = firstNamedField < fields.size() ? fields.get(firstNamedField).strip() : "";
    return hasIdentifierColumn
        && TOTALS_CAPTION.matcher(cell).matches()
        && !cell.equalsIgnoreCase("sum");
  }

  private boolean lacksIdentifier(List<String> fields) {
    return !identifierFields.isEmpty()
        && identifierFields.stream()
            .allMatch(index -> index >= fields.size() || isPlaceholder(fields.get(index)));
  }

  private boolean hasIdentifierValue(List<String> fields) {
    return identifierFields.stream()
        .filter(index -> index < fields.size())
        .map(index -> fields.get(index).strip())
        .anyMatch(
            field ->
                !isPlaceholder(field)
                    && !field.contains(" ")
                    && Stream.of(SUMMARY_CAPTION, ALL_CATEGORIES, UNIT)
                        .noneMatch(pattern -> pattern.matcher(field).matches()));
  }

  /** Classifies a row whose only word is at {@code captionIndex}, and which has no category. */
  private Optional<String> findSummary(List<String> fields, int captionIndex) {
    String caption = fields.get(captionIndex).strip();
    if (SUMMARY_CAPTION.matcher(caption).matches()) {
      return Optional.of(resemblesRecord(fields, captionIndex) ? POSSIBLE_TOTALS : TOTALS);
    }
    return POSSIBLE_CAPTION.matcher(caption).matches() && !resemblesRecord(fields, captionIndex)
        ? Optional.of(POSSIBLE_TOTALS)
        : Optional.empty();
  }

  /**
   * Returns whether the schema expects no category, and an unused column may hold an identifier.
   */
  private boolean resemblesRecord(List<String> fields, int captionIndex) {
    return textFields.isEmpty()
        && IntStream.range(captionIndex + 1, fields.size())
            .filter(index -> index != labelField && !numericFields.contains(index))
            .anyMatch(index -> isNumber(fields.get(index)));
  }

  /** A caption that replaces the identifier may be followed by the categories of its group. */
  private boolean hasTotalsCaption(List<String> fields, int captionIndex) {
    String caption = fields.get(captionIndex).strip();
    if (!TOTALS_CAPTION.matcher(caption).matches()) {
      return false;
    }
    boolean replacesIdentifier =
        captionIndex < firstNamedField
            || (hasIdentifierColumn
                && captionIndex == firstNamedField
                && !hasIdentifierValue(fields));
    boolean mayBeSurname = caption.equalsIgnoreCase("sum");
    return (replacesIdentifier && !mayBeSurname)
        || fields.stream()
            .skip(captionIndex + 1L)
            .allMatch(
                field ->
                    isNumber(field)
                        || isPlaceholder(field)
                        || ALL_CATEGORIES.matcher(field.strip()).matches());
  }

  private boolean isUnitsRow(List<String> fields, int wordCount) {
    return hasUnitAsNumber(fields)
        || 2 * fields.stream().filter(AnnotationDetector::isUnit).count() > wordCount;
  }

  private boolean hasUnitAsNumber(List<String> fields) {
    return numericFields.stream()
        .anyMatch(index -> index < fields.size() && isUnit(fields.get(index)));
  }

  private static boolean isUnit(String field) {
    return UNIT.matcher(field.strip()).matches();
  }

  /** Includes the error of a spreadsheet's mean over a column of text. */
  private static boolean isMissing(String field) {
    String text = CellEncodingV2.foldCase(field.strip());
    return CellEncodingV2.isMissing(text) || text.equals("#div/0!");
  }

  /** Includes missing values. */
  static boolean isPlaceholder(String field) {
    if (isMissing(field)) {
      return true;
    }
    for (int index = 0; index < field.length(); index++) {
      if (PLACEHOLDER_CHARACTERS.indexOf(field.charAt(index)) < 0) {
        return false;
      }
    }
    return true;
  }

  /** Accepts any notation, currency sign or percent sign. */
  static boolean isNumber(String field) {
    boolean hasDigit = false;
    for (int index = 0; index < field.length(); index++) {
      char character = field.charAt(index);
      if (Character.isLetter(character)
          && !(hasDigit && field.regionMatches(/* ignoreCase= */ true, index, "e+", 0, 2))) {
        return false;
      }
      hasDigit |= Character.isDigit(character);
    }
    return hasDigit;
  }
}
