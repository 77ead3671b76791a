package org.nareva.aggregator.state;

import com.google.common.collect.Maps;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.MissedRounds;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.SiteHeaders;
import org.nareva.documents.SiteHeader;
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
  /** Beyond this, the two oldest ranges of a kind are merged, which can only widen a doubt. */
  static final int MAX_MISSED_RANGE_COUNT = 256;

  private SpendTransitions() {}

  /** National tier: records each header that continues its site's highest one. */
  static GroupState recordHeaders(GroupState state, HeaderBatch batch) {
    Rounds.requireCollecting(state.getRound(), batch.getRound());
    SiteHeaders recorded = state.getHighestHeaders();
    Map<String, Signed> changes = new LinkedHashMap<>();
    for (Signed document : batch.getHeadersList()) {
      Header header = SiteHeader.parse(document);
      String siteId = header.getSiteId();
      Header highest =
          SiteHeader.parse(
              changes.getOrDefault(
                  siteId, recorded.getBySiteOrDefault(siteId, Signed.getDefaultInstance())));
      if (header.getRound() > highest.getRound()
          && header.getTotalSpent() - header.getCost() >= highest.getTotalSpent()) {
        changes.put(siteId, document);
      }
    }
    // A summary normally changes nothing, and must not copy the headers of all sites.
    return changes.isEmpty()
        ? state
        : state.toBuilder()
            .setHighestHeaders(
                recorded.toBuilder().putAllBySite(changes).setLastRound(batch.getRound()))
            .build();
  }

  /** National tier: repairs the record of a group restored from a backup of the current round. */
  static GroupState recordSummary(GroupState state, Offer summary) {
    HeaderBatch.Builder batch = HeaderBatch.newBuilder().setRound(summary.getRound());
    return recordHeaders(state, batch.addAllHeaders(summary.getHeadersList()).build());
  }

  /** National tier: records the evidence that a restore lost these rounds, if there are any. */
  public static GroupState recordForgottenRounds(
      GroupState state, long firstRound, long lastRound) {
    return addMissedRounds(state, firstRound, lastRound, /* isInterrupted= */ false);
  }

  /**
   * A region cannot distinguish a new term from a restore of a backup of its current round. The
   * national tier records its interruptions in its recovery, which a failover does not run.
   */
  static GroupState recordTermStart(Tier tier, GroupState state) {
    if (tier == Tier.NATIONAL) {
      return state;
    }
    return recordInterruption(state).toBuilder()
        .putAllAdoptedRegions(
            Maps.transformValues(
                state.getAdoptedRegionsMap(), SpendTransitions::recordInterruption))
        .build();
  }

  /** Records that another group may have headers of the region's round {@code number}. */
  static GroupState recordMove(GroupState state, long number) {
    return addMissedRounds(state, number, number, /* isInterrupted= */ false);
  }

  /** Records that the current round, if it is unsealed, may have had further headers. */
  public static GroupState recordInterruption(GroupState state) {
    Round round = state.getRound();
    return Rounds.isInProgress(round)
        ? addMissedRounds(state, getFirstUnsealedRound(round), round.getNumber(), true)
        : state;
  }

  /** Records what a region missed between {@code previous} and its new round. */
  static GroupState recordOpening(Tier tier, GroupState state, Round previous, boolean isLate) {
    if (tier == Tier.NATIONAL) {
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
    if (previous.getNumber() > 0 && !previous.getIsDelivered()) {
      addUndeliveredRound(next, previous.getNumber());
    }
    // A group cannot distinguish an outage from a restore. Before a restore it may have had headers
    // of any round that is past its opening, and more of the round in which the backup was taken.
    boolean hasSkipped = number > previous.getNumber() + 1;
    boolean hasMoved =
        state.getRound().getAssignment().getNumber() != previous.getAssignment().getNumber();
    boolean missesNewRound = isLate || hasMoved;
    GroupState recorded =
        hasSkipped || missesNewRound
            ? addMissedRounds(
                next.build(), previous.getNumber(), missesNewRound ? number : number - 1, false)
            : next.build();
    return state.getRound().getIsReplaced() ? recordMove(recorded, number) : recorded;
  }

  /** Beyond the limit, the two oldest ranges are merged, which can only widen a doubt. */
  private static void addUndeliveredRound(GroupState.Builder state, long number) {
    int lastIndex = state.getUndeliveredRoundsCount() - 1;
    if (lastIndex >= 0 && state.getUndeliveredRounds(lastIndex).getLastRound() == number - 1) {
      state.getUndeliveredRoundsBuilder(lastIndex).setLastRound(number);
      return;
    }
    state.addUndeliveredRoundsBuilder().setFirstRound(number).setLastRound(number);
    if (state.getUndeliveredRoundsCount() > MAX_MISSED_RANGE_COUNT) {
      state
          .getUndeliveredRoundsBuilder(1)
          .setFirstRound(state.getUndeliveredRounds(0).getFirstRound());
      state.removeUndeliveredRounds(0);
    }
  }

  /** Returns the first round that can have headers beyond those of a state in {@code round}. */
  static long getFirstUnsealedRound(Round round) {
    return round.getNumber() + (Rounds.isAtLeast(round.getPhase(), Phase.PHASE_SEALED) ? 1 : 0);
  }

  private static GroupState addMissedRounds(
      GroupState state, long firstRound, long lastRound, boolean isInterrupted) {
    long rosterVersion =
        isInterrupted ? state.getRound().getRosterVersion() : Rosters.getLast(state).getVersion();
    MissedRounds missed =
        MissedRounds.newBuilder()
            .setFirstRound(firstRound)
            .setLastRound(lastRound)
            .setRosterVersion(Math.max(1, rosterVersion))
            .setIsInterrupted(isInterrupted)
            .build();
    if (firstRound > lastRound || state.getMissedRoundsList().contains(missed)) {
      return state;
    }
    GroupState.Builder next = state.toBuilder().addMissedRounds(missed);
    int[] indexes =
        IntStream.range(0, next.getMissedRoundsCount())
            .filter(index -> next.getMissedRounds(index).getIsInterrupted() == isInterrupted)
            .toArray();
    if (indexes.length > MAX_MISSED_RANGE_COUNT) {
      next.getMissedRoundsBuilder(indexes[1])
          .setFirstRound(next.getMissedRounds(indexes[0]).getFirstRound());
      next.removeMissedRounds(indexes[0]);
    }
    return next.build();
  }
}
