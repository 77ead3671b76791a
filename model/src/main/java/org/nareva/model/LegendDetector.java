package org.nareva.model;

import java.util.List;
import java.util.regex.Pattern;
import org.nareva.model.CsvScanner.Row;

/**
 * Recognizes a legend in one pass over a file. A decision depends on the preceding rows, which the
 * patient unit forbids in training.
 */
final class LegendDetector {
  private static final String TITLES =
      "legende?|key|notes?|abbreviations|(?:data )?dictionary|code ?book"
          + "|(?:column|variable|field)(?:s| names?)?";
  private static final Pattern TITLE =
      Pattern.compile("(?:" + TITLES + ") ?:?", Pattern.CASE_INSENSITIVE);
  private static final Pattern HEADING =
      Pattern.compile(
          "(?:description|meaning|definition|explanation|label|(?:data )?type|unit|value|note)s?",
          Pattern.CASE_INSENSITIVE);

  private final RepeatedHeaders headers;
  private boolean isInLegend;
  private boolean followsBlankRow;

  LegendDetector(RepeatedHeaders headers) {
    this.headers = headers;
  }

  /** Returns whether {@code row}, the next of the file, belongs to a legend. */
  boolean checkRow(Row row) {
    if (!row.isBlank()) {
      List<String> fields = row.fields();
      isInLegend =
          isTitle(fields)
              || (isInLegend && (describesColumn(fields) || isPaddedText(fields)))
              || (followsBlankRow && describesColumn(fields) && isPaddedText(fields));
    }
    followsBlankRow = row.isBlank();
    return isInLegend;
  }

  private static boolean isTitle(List<String> fields) {
    List<String> cells =
        fields.stream().map(String::strip).filter(cell -> !cell.isEmpty()).toList();
    return !cells.isEmpty()
        && TITLE.matcher(cells.getFirst()).matches()
        && (cells.size() == 1 || HEADING.matcher(cells.get(1)).matches())
        && cells.stream().noneMatch(LegendDetector::hasDigit);
  }

  private boolean describesColumn(List<String> fields) {
    return headers.startsWithName(fields)
        && fields.stream().noneMatch(AnnotationDetector::isNumber);
  }

  private static boolean isPaddedText(List<String> fields) {
    return !fields.isEmpty()
        && fields.getLast().isBlank()
        && fields.stream().noneMatch(LegendDetector::hasDigit);
  }

  private static boolean hasDigit(String field) {
    return field.chars().anyMatch(Character::isDigit);
  }
}
