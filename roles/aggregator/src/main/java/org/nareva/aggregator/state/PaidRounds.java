package org.nareva.aggregator.state;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.WastedRounds;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;

/** The rules that keep sites from paying for rounds that cannot produce a served version. */
public final class PaidRounds {
  /** From this many paid rounds in a row without a served version, the openings slow down. */
  static final int UNSERVED_ROUND_LIMIT = 3;

  /**
   * What the key holders have just answered for the round in progress, or else for the next.
   *
   * @param keys the keys that they hold, in roster order
   * @param lostCount the keys of the round's spec that their holders no longer have
   * @param requestedAtNanos the time before the first request
   */
  public record KeyReport(List<Signed> keys, int lostCount, long requestedAtNanos) {}

  private PaidRounds() {}

  /** Returns whether the latest version is signed under the active roster, and served. */
  public static boolean isBaseVersionServed(GroupState state) {
    return ServedVersions.isServed(state, Chains.countVersions(state) - 1L)
        && state.getRecovery().getServed().getRosterVersion()
            >= Rosters.getActive(state).getVersion();
  }

  /** Returns whether {@code report} confirms enough keys of the spec of {@code round} to unmask. */
  public static boolean confirmsSpec(Round round, @Nullable KeyReport report) {
    return report != null
        && Rounds.parseSpec(round).getRoundKeysList().stream()
                .filter(report.keys()::contains)
                .count()
            >= Roster.KEY_THRESHOLD;
  }

  /** Returns the number of periods from one opening to the next: 1, 2 or 4. */
  public static int getPeriodCount(GroupState state) {
    return 1 << Math.clamp(state.getUnservedPaidRounds() - UNSERVED_ROUND_LIMIT + 1L, 0, 2);
  }

  /** Returns {@code after} with its count of paid rounds that produced no served version. */
  static GroupState updateCount(GroupState before, GroupState after, Command command) {
    int count = after.getUnservedPaidRounds();
    Round round = after.getRound();
    if (after.getRecovery().getServed().getCount() > before.getRecovery().getServed().getCount()) {
      count = 0;
    } else if (Rounds.isInProgress(before.getRound())
        && round.hasRefusal()
        && round.getRefusal().getReason() != Reason.INTEGRITY_FAILURE // These have their own limit.
        && !round.getSpec().isEmpty()
        && (!command.getIsUnpaid() || hasRecordedHeader(after))) {
      count++;
    }
    return count == after.getUnservedPaidRounds()
        ? after
        : after.toBuilder().setUnservedPaidRounds(count).build();
  }

  /** Returns whether the national tier has recorded a site's release in its current round. */
  static boolean hasRecordedHeader(GroupState state) {
    return state.getHighestHeaders().getLastRound() == state.getRound().getNumber();
  }

  /** Returns a region's wasted rounds, including its current {@code round} once that has ended. */
  public static WastedRounds getWastedRounds(Round round) {
    if (Rounds.isInProgress(round)
        || Assignments.hasMovedAway(round)
        || !GrantPolicy.hasGrants(round)) {
      return round.getWastedRounds();
    }
    return round.hasRefusal()
        ? WastedRounds.newBuilder()
            .setCount(round.getWastedRounds().getCount() + 1)
            .setLastRound(round.getNumber())
            .setSummarySize(PayloadSizes.estimateSummary(round))
            .build()
        : WastedRounds.getDefaultInstance();
  }
}
