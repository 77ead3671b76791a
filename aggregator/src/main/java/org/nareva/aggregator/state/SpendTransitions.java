package org.nareva.aggregator.state;

import java.util.Set;
import java.util.stream.Collectors;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.MissedRounds;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.SiteHeader;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.HeaderBatch;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Signed;

/**
 * Maintains a group's record of the sites' spends: each site's highest header, and the rounds whose
 * headers the group may lack. A release leaves its site only after both tiers have its header, so
 * either tier alone has the exact spend for each round that it has not missed.
 */
public final class SpendTransitions {
  /** Beyond this, the two oldest ranges are merged, which can only raise a recovered spend. */
  static final int MAX_MISSED_RANGE_COUNT = 256;

  private SpendTransitions() {}

  /** National tier: records each header that continues its site's highest one. */
  static GroupState recordHeaders(GroupState state, HeaderBatch batch) {
    Rounds.requireCollecting(state.getRound(), batch.getRound());
    GroupState.Builder next = state.toBuilder();
    for (Signed document : batch.getHeadersList()) {
      Header header = SiteHeader.parse(document);
      Header highest =
          SiteHeader.parse(
              next.getHighestHeadersOrDefault(header.getSiteId(), Signed.getDefaultInstance()));
      if (header.getRound() > highest.getRound()
          && header.getTotalSpent() - header.getCost() >= highest.getTotalSpent()) {
        next.putHighestHeaders(header.getSiteId(), document);
      }
    }
    return next.build();
  }

  /** National tier: repairs the record of a group restored from a backup of the current round. */
  static GroupState recordSummary(GroupState state, Offer summary) {
    HeaderBatch.Builder batch = HeaderBatch.newBuilder().setRound(summary.getRound());
    return state.getFormatVersion() == 1
        ? state
        : recordHeaders(state, batch.addAllHeaders(summary.getHeadersList()).build());
  }

  /** National tier: records that a restore lost the headers of these rounds, if there are any. */
  public static GroupState recordForgottenRounds(
      GroupState state, long firstRound, long lastRound) {
    return addMissedRounds(state, firstRound, lastRound, Rosters.getLast(state).getVersion());
  }

  /**
   * A region cannot distinguish a new term from a restore of a backup of its current round. The
   * national tier records its interruptions in its recovery, which a failover does not run.
   */
  static GroupState recordTermStart(Tier tier, GroupState state) {
    return tier == Tier.NATIONAL || state.getFormatVersion() == 1
        ? state
        : recordInterruption(state);
  }

  /** Records that the current round, if it is unsealed, may have had further headers. */
  static GroupState recordInterruption(GroupState state) {
    Round round = state.getRound();
    MissedRounds missed =
        MissedRounds.newBuilder()
            .setFirstRound(getFirstUnsealedRound(round))
            .setLastRound(round.getNumber())
            .setRosterVersion(round.getRosterVersion())
            .setIsInterrupted(true)
            .build();
    return Rounds.isInProgress(round) ? addMissedRounds(state, missed) : state;
  }

  /** The national tier recorded no headers in format 1. */
  static GroupState upgradeFromFormat1(Tier tier, GroupState state) {
    Round round = state.getRound();
    long lastRound = Math.max(round.getNumber(), state.getSkippedThroughRound());
    return tier == Tier.NATIONAL
        ? addMissedRounds(state, 1, lastRound, Math.max(1, round.getRosterVersion()))
        : state;
  }

  /** Records what a region missed between {@code previous} and its new round. */
  static GroupState recordOpening(Tier tier, GroupState state, Round previous, boolean isLate) {
    if (tier == Tier.NATIONAL || state.getFormatVersion() == 1) {
      return state;
    }
    long number = state.getRound().getNumber();
    GroupState.Builder next = state.toBuilder();
    Set<String> previousIds =
        previous.getChildrenList().stream().map(Child::getId).collect(Collectors.toSet());
    for (Child site : state.getRound().getChildrenList()) {
      if (!previousIds.contains(site.getId())) {
        next.putFirstRounds(site.getId(), number);
      }
    }
    // A group cannot distinguish an outage from a restore. Before a restore it may have had headers
    // of any round that is past its opening, and more of the round in which the backup was taken.
    boolean hasSkipped = number > previous.getNumber() + 1;
    return hasSkipped || isLate
        ? addMissedRounds(next.build(), previous.getNumber(), isLate ? number : number - 1, 0)
        : next.build();
  }

  /** Returns the first round that can have headers beyond those of a state in {@code round}. */
  static long getFirstUnsealedRound(Round round) {
    return round.getNumber() + (Rounds.isAtLeast(round.getPhase(), Phase.PHASE_SEALED) ? 1 : 0);
  }

  private static GroupState addMissedRounds(
      GroupState state, long firstRound, long lastRound, long rosterVersion) {
    return addMissedRounds(
        state,
        MissedRounds.newBuilder()
            .setFirstRound(firstRound)
            .setLastRound(lastRound)
            .setRosterVersion(rosterVersion)
            .build());
  }

  private static GroupState addMissedRounds(GroupState state, MissedRounds missed) {
    if (missed.getFirstRound() > missed.getLastRound()
        || state.getMissedRoundsList().contains(missed)) {
      return state;
    }
    GroupState.Builder next = state.toBuilder().addMissedRounds(missed);
    if (next.getMissedRoundsCount() > MAX_MISSED_RANGE_COUNT) {
      next.getMissedRoundsBuilder(1)
          .setFirstRound(next.getMissedRounds(0).getFirstRound())
          .clearIsInterrupted();
      next.removeMissedRounds(0);
    }
    return next.build();
  }
}
