package org.nareva.records;

import java.io.IOException;
import java.nio.file.Path;

/**
 * An export cannot be read as its schema describes. The message names the file and, where there is
 * one, the line and column. It never quotes a cell, but it must still stay at the site.
 */
public final class InvalidRecordsException extends IOException {
  private static final long serialVersionUID = 1;

  public InvalidRecordsException(Path file, String detail) {
    this(file.toString(), detail);
  }

  public InvalidRecordsException(String inputName, String detail) {
    super(inputName + ": " + detail);
  }

  public InvalidRecordsException(String inputName, long line, String detail) {
    this(inputName, "line " + line + ": " + detail);
  }
}
