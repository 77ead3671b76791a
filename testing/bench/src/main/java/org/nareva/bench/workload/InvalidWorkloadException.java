package org.nareva.bench.workload;

import com.google.errorprone.annotations.FormatMethod;

/** The workload cannot run: it is malformed, or this machine has too little memory or disk. */
public final class InvalidWorkloadException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public InvalidWorkloadException(String message) {
    super(message);
  }

  public InvalidWorkloadException(String message, Throwable cause) {
    super(message, cause);
  }

  @FormatMethod
  static void require(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw new InvalidWorkloadException(String.format(format, arguments));
    }
  }
}
