package org.nareva.migration.format4;

import org.nareva.migration.format4.v1.GroupState;
import org.nareva.migration.format4.v1.LostRounds;

/**
 * Detects that both tiers have returned to an earlier state without noticing: a site holds a
 * receipt for a release whose header neither has. Any site that was restored with them may lack one
 * too.
 */
final class LostReceipts {
  private LostReceipts() {}

  static GroupState recordLostRounds(GroupState state, LostRounds lost) {
    long firstRound = Math.max(lost.getFirstRound(), getLastLostRound(state) + 1);
    return firstRound > lost.getLastRound()
        ? state
        : state.toBuilder().addLostRounds(lost.toBuilder().setFirstRound(firstRound)).build();
  }

  static long getLastLostRound(GroupState state) {
    return state.getLostRoundsCount() == 0 ? 0 : state.getLostRoundsList().getLast().getLastRound();
  }
}
