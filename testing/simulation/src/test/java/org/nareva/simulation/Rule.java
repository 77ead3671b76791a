package org.nareva.simulation;

/** What a schedule can violate. The prefix names the promise. */
enum Rule {
  P2_LISTED_ONCE,
  P2_EXACT_SUM,
  P3_MASKED,
  P3_MINIMUM_SUM,
  P3_ONE_MANIFEST,
  P4_RECORDED_FIRST,
  P4_ONE_RELEASE,
  P4_ADOPTION,
  P4_TOTAL,
  P4_CAP,
  P6_RECEIPT,
  P7_OWN_ROUND,
  /** No site pays 2 s after either tier has closed the round. */
  P9_FRESH_GRANT,
  MONOTONIC_VERSIONS,
  MONOTONIC_ROUNDS,
  /** A snapshot and the log after it reproduce the state. */
  DETERMINISTIC_REPLAY,
  /** A state machine throws nothing but refusals. */
  NO_EXCEPTION,
  /** A round that opens after the faults stop is saved, and no site is locked out of it. */
  PROGRESS
}
