package org.nareva.site.ledger;

import java.util.Arrays;

/**
 * How the training of one release ended. It depends on the records, so it never leaves the site.
 */
public enum TrainingOutcome {
  SUCCEEDED,
  /** The trainer threw or returned an invalid update, so the release holds no update. */
  FAILED,
  /** The trainer exceeded its duration, so the release holds no update. */
  OVERRAN,
  /** The trainer exceeded its duration under the patient unit, so its true result was sent late. */
  LATE,
  /** The entry was recovered, or was written in format 1. */
  UNKNOWN;

  /** Returns one letter, so that the size of a ledger write does not depend on the outcome. */
  String getCode() {
    return name().substring(0, 1);
  }

  static TrainingOutcome parseCode(String code) {
    return Arrays.stream(values())
        .filter(outcome -> outcome.getCode().equals(code))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("unknown training outcome " + code));
  }
}
