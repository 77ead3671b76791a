package org.nareva.aggregator.state;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeMap;
import com.google.common.collect.TreeRangeSet;
import java.util.function.LongUnaryOperator;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.MissedRounds;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.SiteHeader;
import org.nareva.protocol.v1.HeaderBatch;
import org.nareva.protocol.v1.HeaderBatchReply;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.protocol.v1.UnrecordedRounds;

/** Reads one site's spend from the state that {@link SpendTransitions} maintains. */
public final class SpendRecords {
  private SpendRecords() {}

  /**
   * Returns what the national tier knows.
   *
   * @param maxCostByRoster maps a roster version to the highest allowance of the rosters up to it
   *     that list the site, or to 0 if none does
   */
  public static SpendRecord createNational(
      GroupState state, String siteId, LongUnaryOperator maxCostByRoster) {
    RangeMap<Long, Long> maxCosts = TreeRangeMap.create();
    for (MissedRounds missed : state.getMissedRoundsList()) {
      long maxCost = maxCostByRoster.applyAsLong(missed.getRosterVersion());
      if (maxCost > 0) {
        maxCosts.put(createRange(missed.getFirstRound(), missed.getLastRound()), maxCost);
      }
    }
    SpendRecord.Builder record =
        SpendRecord.newBuilder()
            .setRound(state.getRound().getNumber())
            .setLacksRosters(state.getRostersCount() < Rosters.getLast(state).getVersion());
    return buildRecord(record, state, siteId, maxCosts);
  }

  /** Returns the reply to {@code batch}, from a state that has applied it. */
  public static HeaderBatchReply createBatchReply(GroupState state, HeaderBatch batch) {
    HeaderBatchReply.Builder reply = HeaderBatchReply.newBuilder();
    for (Signed header : batch.getHeadersList()) {
      if (!header.equals(state.getHighestHeadersMap().get(SiteHeader.parse(header).getSiteId()))) {
        reply.addStaleHeaders(header);
      }
    }
    return reply.build();
  }

  /**
   * Adds the region's header to {@code national}, and keeps only the rounds that both missed.
   *
   * @throws RefusedException with a retryable reason until the region has opened the national round
   */
  public static SpendRecord mergeRegional(GroupState state, String siteId, SpendRecord national) {
    if (national.getRound() > state.getRound().getNumber()) {
      throw new RefusedException(
          Reason.ROUND_NOT_READY, "the region has not opened round " + national.getRound());
    }
    RangeMap<Long, Long> maxCosts = TreeRangeMap.create();
    for (UnrecordedRounds rounds : national.getUnrecordedList()) {
      maxCosts.put(createRange(rounds.getFirstRound(), rounds.getLastRound()), rounds.getMaxCost());
    }
    boolean isBehind = maxCosts.get(state.getRound().getNumber() + 1) != null;
    findRecordedRounds(state, siteId, isBehind).asRanges().forEach(maxCosts::remove);
    return buildRecord(national.toBuilder().clearUnrecorded(), state, siteId, maxCosts);
  }

  /** If it missed a whole round, {@code state} may be a backup from the middle of its round. */
  private static RangeSet<Long> findRecordedRounds(
      GroupState state, String siteId, boolean isBehind) {
    Round round = state.getRound();
    RangeSet<Long> recorded = TreeRangeSet.create();
    long firstRound = state.getFirstRoundsOrDefault(siteId, 0);
    long lastRound = round.getNumber() - (isBehind ? 1 : 0);
    if (firstRound <= lastRound
        && round.getChildrenList().stream().anyMatch(site -> site.getId().equals(siteId))) {
      recorded.add(createRange(firstRound, lastRound));
    }
    for (MissedRounds missed : state.getMissedRoundsList()) {
      recorded.remove(createRange(missed.getFirstRound(), missed.getLastRound()));
    }
    return recorded;
  }

  private static SpendRecord buildRecord(
      SpendRecord.Builder record, GroupState state, String siteId, RangeMap<Long, Long> maxCosts) {
    if (state.containsHighestHeaders(siteId)) {
      record.addHeaders(state.getHighestHeadersOrThrow(siteId));
    }
    maxCosts
        .asMapOfRanges()
        .forEach(
            (rounds, maxCost) ->
                record.addUnrecorded(
                    UnrecordedRounds.newBuilder()
                        .setFirstRound(rounds.lowerEndpoint())
                        .setLastRound(rounds.upperEndpoint() - 1)
                        .setMaxCost(maxCost)));
    return record.build();
  }

  private static Range<Long> createRange(long firstRound, long lastRound) {
    return Range.closedOpen(firstRound, lastRound + 1);
  }
}
