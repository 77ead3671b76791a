package org.nareva.records;

import java.io.IOException;
import java.nio.file.Path;

/**
 * A CSV file cannot be read as its schema describes. The message names the file and, where there is
 * one, the line and column. It never quotes a cell, but it must still stay at the site.
 */
public final class InvalidRecordsException extends IOException {
  private static final long serialVersionUID = 1;

  public InvalidRecordsException(Path file, String detail) {
    super(file + ": " + detail);
  }

  InvalidRecordsException(Path file, long line, String detail) {
    this(file, "line " + line + ": " + detail);
  }

  InvalidRecordsException(Path file, long line, String column, String detail) {
    this(file, "line " + line + ", column \"" + column + "\": " + detail);
  }
}
