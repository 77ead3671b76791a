package org.nareva.migration.format4;

import org.nareva.migration.format4.v1.GroupState;

/** Decides whether and when the national tier opens its next round. */
final class OpeningPolicy {

  private OpeningPolicy() {}

  static long getPreviousRound(GroupState state) {
    return Math.max(state.getRound().getNumber(), state.getSkippedThroughRound());
  }
}
