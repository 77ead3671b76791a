package org.nareva.records;

import org.jspecify.annotations.Nullable;

/**
 * A row of a CSV file that gave no record. It never quotes a cell, but must stay at the site.
 *
 * @param column null if the cause is not one cell
 */
public record SkippedRow(long line, Kind kind, @Nullable String column, String detail) {
  public enum Kind {
    /** Totals, units or a note. */
    ANNOTATION,
    /** Too few fields or an unbalanced quote, as at the end of a truncated file. */
    INCOMPLETE,
    /** A second header, below which the patient unit still applies the first. */
    CONFLICTING_HEADER,
    INVALID_LABEL,
    INVALID
  }

  @Override
  public String toString() {
    return "line " + line + (column == null ? "" : ", column \"" + column + "\"") + ": " + detail;
  }
}
