package org.nareva.records;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row that gave no record. Its text never quotes a cell, but must stay at the site.
 *
 * @param column null if the cause is not one cell
 * @param cells of the columns that were read; empty if they are unknown
 */
public record SkippedRow(
    long line, Kind kind, @Nullable String column, String detail, List<String> cells) {
  public enum Kind {
    /** A wrong field count or an open quote. */
    MALFORMED,
    /** It has other names than the first header. */
    SECOND_HEADER,
    /** A declared rule, such as one for consent, excludes it. That is no error of the file. */
    EXCLUDED,
    INVALID_LABEL,
    INVALID
  }

  SkippedRow(long line, Kind kind, @Nullable String column, String detail) {
    this(line, kind, column, detail, List.of());
  }

  SkippedRow withCells(List<String> rowCells) {
    return new SkippedRow(line, kind, column, detail, rowCells);
  }

  @Override
  public String toString() {
    return "line " + line + (column == null ? "" : ", column \"" + column + "\"") + ": " + detail;
  }
}
