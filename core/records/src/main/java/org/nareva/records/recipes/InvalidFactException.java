package org.nareva.records.recipes;

/** A value cannot be read, so its patient is skipped. The message never quotes the value. */
final class InvalidFactException extends Exception {
  private static final long serialVersionUID = 1;

  InvalidFactException(String detail) {
    super(detail, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
