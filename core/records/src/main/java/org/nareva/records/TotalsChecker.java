package org.nareva.records;

import java.util.List;
import java.util.regex.Pattern;

/** Recognizes a last row that sums the rows above it. One instance follows one column. */
final class TotalsChecker {
  /** Without a caption, fewer addends could equal the next value by chance. */
  private static final int MIN_UNCAPTIONED_ADDEND_COUNT = 10;

  private static final double RELATIVE_TOLERANCE = 1e-6;
  private static final Pattern CAPTION =
      Pattern.compile("(?iu)\\b(?:totals?|totale?|totaal|sum|summe|somme|suma|gesamt|razem)\\b");

  private double sum;
  private double maxMagnitude;
  private long addendCount;

  /** Of the last number, which is not yet among the addends. */
  private long numberLine;

  private double number;
  private long textLine;
  private String text = "";

  /** Returns whether each number in {@code line} is the sum of its column's earlier ones. */
  static boolean isTotalsRow(List<TotalsChecker> columns, long line) {
    List<TotalsChecker> numbers = columns.stream().filter(each -> each.numberLine == line).toList();
    boolean hasCaption =
        columns.stream()
            .anyMatch(each -> each.textLine == line && CAPTION.matcher(each.text).find());
    int minAddendCount = hasCaption ? 2 : MIN_UNCAPTIONED_ADDEND_COUNT;
    return numbers.stream().allMatch(TotalsChecker::isSum)
        && numbers.stream()
            .anyMatch(
                each ->
                    each.addendCount >= minAddendCount
                        && Math.abs(each.number) > (hasCaption ? 1 : 2) * each.maxMagnitude);
  }

  void addNumber(long line, double value) {
    sum += number;
    maxMagnitude = Math.max(maxMagnitude, Math.abs(number));
    addendCount += number == 0 ? 0 : 1;
    number = value;
    numberLine = line;
  }

  void addText(long line, String cell) {
    text = cell;
    textLine = line;
  }

  private boolean isSum() {
    return Math.abs(number - sum) <= RELATIVE_TOLERANCE * Math.abs(sum);
  }
}
