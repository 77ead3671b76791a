package org.nareva.simulation;

/** The faults of a schedule. Each seed enables a random subset, at a random intensity. */
enum Fault {
  LOSE_MESSAGE(0.05),
  REPEAT_MESSAGE(0.05),
  DELAY_MESSAGE(0.02),
  CHANGE_LEADER(0.03),
  /** A regional group stops for up to 20 s, soon after a commit. */
  STOP_REGION(0.006),
  /** As {@link #STOP_REGION}, but the group only loses the national tier. */
  DETACH_REGION(0.006),
  REPEAT_PROPOSAL(0.1),
  DELAY_PROPOSAL(0.05),
  SKEW_CLOCK(0.005),
  CRASH_SITE(0.02),
  /** Applies to a site that has crashed, like {@link #WIPE_LEDGER} and {@link #LOSE_PAYLOAD}. */
  ROLL_BACK_LEDGER(0.3),
  WIPE_LEDGER(0.3),
  LOSE_PAYLOAD(0.2),
  RESTART_HOLDER(0.01),
  /** A region's view omits the highest header. */
  HIDE_HIGHEST_HEADER(0.3),
  /** Some sites are shown another valid spec for their round. */
  SECOND_SPEC(0.3),
  /** The aggregators ask the key holders to unmask lists other than the committed one. */
  SECOND_MANIFEST(0.3);

  /** The probability at each opportunity, at intensity 1. */
  final double probability;

  Fault(double probability) {
    this.probability = probability;
  }
}
