package org.nareva.records;

import static org.nareva.records.NumberNotation.DECIMAL_COMMA;
import static org.nareva.records.NumberNotation.DECIMAL_POINT;

import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;

/**
 * The notation of a large majority of a table's rows. Encodings 1 and 2 read ambiguous numbers by
 * it. Not thread-safe.
 */
final class MajorityNotation implements NumberParser.NotationResolver {
  private static final int MAJORITY_RATIO = 10;

  /** A comma-separated file has decimal points unless more than 1 row in this many disagrees. */
  private static final int OUTLIER_RATIO = 100;

  private final CsvTable table;
  private final int firstColumn;
  private final int endColumn;
  private long rowCount;
  private long pointRowCount;
  private long commaRowCount;

  /** The numeric columns are those in [firstColumn, endColumn). */
  MajorityNotation(CsvTable table, int firstColumn, int endColumn) {
    this.table = table;
    this.firstColumn = firstColumn;
    this.endColumn = endColumn;
  }

  @Override
  public Optional<NumberNotation> findNotation(String text) throws IOException {
    if (rowCount == 0) {
      table.visitRows((_, cells) -> countNotations(cells), _ -> {});
    }
    // Locales that group digits with points rarely separate fields by commas.
    boolean isPointLikely = table.getSeparator() == ',' && text.indexOf(',') < 0;
    if ((isPointLikely && OUTLIER_RATIO * commaRowCount <= rowCount)
        || pointRowCount > MAJORITY_RATIO * commaRowCount) {
      return Optional.of(DECIMAL_POINT);
    }
    return !isPointLikely && commaRowCount > MAJORITY_RATIO * pointRowCount
        ? Optional.of(DECIMAL_COMMA)
        : Optional.empty();
  }

  private void countNotations(String[] cells) {
    Set<NumberNotation> notations =
        NumberNotation.findNotations(Arrays.asList(cells).subList(firstColumn, endColumn));
    rowCount++;
    pointRowCount += notations.contains(DECIMAL_POINT) ? 1 : 0;
    commaRowCount += notations.contains(DECIMAL_COMMA) ? 1 : 0;
  }
}
