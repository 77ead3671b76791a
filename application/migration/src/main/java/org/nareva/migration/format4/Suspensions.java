package org.nareva.migration.format4;

import com.google.common.collect.Maps;
import java.util.Map;
import org.nareva.migration.format4.v1.GroupState;
import org.nareva.migration.format4.v1.Reason;
import org.nareva.migration.format4.v1.Refusal;
import org.nareva.migration.format4.v1.Suspension;

/**
 * Temporary exclusions of sites, after a {@link ShareVerdict} without proof. The first is short,
 * since the site may be honest. Each further one doubles, so that a faulty site costs few rounds.
 */
final class Suspensions {
  private static final int FIRST_ROUND_COUNT = 4;
  private static final int MAX_ROUND_COUNT = 128;

  private Suspensions() {}

  /** Returns the last suspended round of each site that is suspended in {@code round}. */
  static Map<String, Long> getActive(GroupState state, long round) {
    return Maps.filterValues(
        Maps.transformValues(state.getSuspensionsMap(), Suspension::getLastRound),
        lastRound -> lastRound >= round);
  }

  /** Suspends the site in the rounds after {@code round}. A repeated command changes nothing. */
  static GroupState suspendSite(GroupState state, long round, String siteId) {
    Suspension previous = state.getSuspensionsOrDefault(siteId, Suspension.getDefaultInstance());
    if (previous.getLastRound() >= round) {
      return state;
    }
    int roundCount = Math.clamp(2L * previous.getRoundCount(), FIRST_ROUND_COUNT, MAX_ROUND_COUNT);
    Suspension next =
        Suspension.newBuilder().setLastRound(round + roundCount).setRoundCount(roundCount).build();
    return state.toBuilder().putSuspensions(siteId, next).build();
  }

  static Refusal createRefusal(String siteId, long lastRound) {
    if (lastRound == 0) {
      return RefusedCommandException.createRefusal(
          Reason.FAULT_SEARCH, "excluded from this round at no cost, to find a faulty site");
    }
    return RefusedCommandException.createRefusal(
        Reason.SITE_SUSPENDED,
        "%s is suspended through round %d: too few key holders opened its shares"
            .formatted(siteId, lastRound));
  }
}
