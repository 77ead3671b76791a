package org.nareva.bench.run;

/** The run cannot continue. It still ends with a report. */
final class RunFailedException extends Exception {
  private static final long serialVersionUID = 1L;

  RunFailedException(String message) {
    super(message);
  }
}
