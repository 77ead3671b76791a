package org.nareva.cli.doctor;

/** The outcome of one of the doctor's checks. Unless it passed, {@code detail} says what to fix. */
public record Diagnosis(Level level, String subject, String detail) {
  public enum Level {
    OK,
    WARN,
    FAIL
  }

  static Diagnosis pass(String subject, String detail) {
    return new Diagnosis(Level.OK, subject, detail);
  }

  static Diagnosis warn(String subject, String detail) {
    return new Diagnosis(Level.WARN, subject, detail);
  }

  static Diagnosis fail(String subject, String detail) {
    return new Diagnosis(Level.FAIL, subject, detail);
  }
}
