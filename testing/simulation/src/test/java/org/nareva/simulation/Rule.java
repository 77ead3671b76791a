package org.nareva.simulation;

/** What a schedule can violate. The prefix names the promise. */
enum Rule {
  P2_LISTED_ONCE,
  P2_EXACT_SUM,
  P3_MASKED,
  P3_MINIMUM_SUM,
  P3_ONE_MANIFEST,
  /** The national log allows the upload of one list for each region and round. */
  P3_ONE_SUMMARY,
  P4_RECORDED_FIRST,
  P4_ONE_RELEASE,
  P4_ADOPTION,
  P4_TOTAL,
  P4_CAP,
  P6_RECEIPT,
  /** With no other fault, a round in which regions are lost is saved with all sites. */
  P6_STANDBY,
  P7_OWN_ROUND,
  /** No site pays 2 s after either tier has closed the round, or the two have lost contact. */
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
