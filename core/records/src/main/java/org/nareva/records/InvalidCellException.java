package org.nareva.records;

/** A cell cannot be read, so its row is skipped. The message never quotes the cell. */
final class InvalidCellException extends Exception {
  private static final long serialVersionUID = 1;

  /** Has no stack trace, because every row of a file may throw one. */
  InvalidCellException(String detail) {
    super(detail, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }

  SkippedRow createSkippedRow(long line, SkippedRow.Kind kind, String column) {
    return new SkippedRow(line, kind, column, String.valueOf(getMessage()));
  }
}
