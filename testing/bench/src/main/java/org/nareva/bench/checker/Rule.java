package org.nareva.bench.checker;

import java.util.Locale;

/** The rules of {@code docs/design/history.md}, each with its promise. */
enum Rule {
  MINORITY_OF_DISKS("P1"),
  VERSION_LOST("P1"),
  VERSION_FORKED("P1"),
  BROKEN_CHAIN("P1"),
  UNCERTIFIED_VERSION("P1"),
  UNCOPIED_VERSION("P1"),
  CONFLICTING_VOTE("P1"),
  FENCED_VOTE("P1"),
  WRONG_AGGREGATE("P2"),
  DUPLICATE_CONTRIBUTION("P2"),
  UNKNOWN_CONTRIBUTION("P2"),
  WRONG_SITE_COUNT("P2"),
  UNMASKED_PAYLOAD("P3"),
  REUSED_MASK("P3"),
  SMALL_SUM("P3"),
  SECOND_SPEC("P3"),
  SECOND_SUMMARY("P3"),
  SECOND_MANIFEST("P3"),
  TOO_FEW_APPROVALS("P3"),
  SENT_BEFORE_LEDGER("P4"),
  SENT_BEFORE_RESERVATION("P4"),
  REDRAWN_NOISE("P4"),
  SECOND_HEADER("P4"),
  MISSING_NOISE("P4"),
  UNDERSTATED_SPEND("P4"),
  CAP_EXCEEDED("P4"),
  STALE_READ("P5"),
  WRONG_ARTIFACT("P5"),
  LOST_RECEIPT("P6"),
  UPLOAD_RESTARTED("P6"),
  LATE_UPDATE("P7"),
  LEAKED_MARKER("P7"),
  NO_PROGRESS("P8"),
  LATEST_UNAVAILABLE("P8"),
  FALSE_CHARGE("P9"),
  FUTILE_RELEASE("P9"),
  UNGRANTED_RELEASE("P9"),
  UNTRIED_RELEASE("P9"),
  INCOMPLETE_HISTORY("history");

  private final String promise;

  Rule(String promise) {
    this.promise = promise;
  }

  Violation createViolation(String evidence) {
    return new Violation(promise, name().toLowerCase(Locale.ROOT), evidence);
  }
}
