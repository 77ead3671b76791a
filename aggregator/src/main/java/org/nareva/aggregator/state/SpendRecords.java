package org.nareva.aggregator.state;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeMap;
import com.google.common.collect.TreeRangeSet;
import java.util.List;
import java.util.Map;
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
  /** What is known about rounds whose record may be incomplete. */
  private record Gap(long maxCost, boolean isInterrupted) {}

  private SpendRecords() {}

  /** Returns whether the national tier lacks a roster before its last one. */
  public static boolean lacksRosters(GroupState state) {
    return state.getRostersCount() < Rosters.getLast(state).getVersion();
  }

  /**
   * Returns what the national tier knows.
   *
   * @param maxCostByRoster maps a roster version to the highest allowance of the rosters up to it
   *     that list the site, or to 0 if none does
   */
  public static SpendRecord createNational(
      GroupState state, String siteId, LongUnaryOperator maxCostByRoster) {
    RangeMap<Long, Gap> gaps = TreeRangeMap.create();
    for (MissedRounds missed : state.getMissedRoundsList()) {
      long maxCost = maxCostByRoster.applyAsLong(missed.getRosterVersion());
      if (maxCost > 0) {
        gaps.put(
            createRange(missed.getFirstRound(), missed.getLastRound()),
            new Gap(maxCost, missed.getIsInterrupted()));
      }
    }
    SpendRecord.Builder record =
        SpendRecord.newBuilder()
            .setRound(state.getRound().getNumber())
            .setLacksRosters(lacksRosters(state));
    return buildRecord(record, state, siteId, gaps);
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
    RangeMap<Long, Gap> gaps = TreeRangeMap.create();
    for (UnrecordedRounds rounds : national.getUnrecordedList()) {
      gaps.put(
          createRange(rounds.getFirstRound(), rounds.getLastRound()),
          new Gap(rounds.getMaxCost(), rounds.getIsInterrupted()));
    }
    boolean isBehind = gaps.get(state.getRound().getNumber() + 1) != null;
    RangeSet<Long> recorded = findRecordedRounds(state, siteId, isBehind);
    for (Range<Long> lost : recorded.complement().asRanges()) {
      Map.copyOf(gaps.subRangeMap(lost).asMapOfRanges())
          .forEach((rounds, gap) -> gaps.put(rounds, new Gap(gap.maxCost(), false)));
    }
    recorded.removeAll(listMissedRanges(state, true));
    recorded.asRanges().forEach(gaps::remove);
    return buildRecord(national.toBuilder().clearUnrecorded(), state, siteId, gaps);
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
    recorded.removeAll(listMissedRanges(state, false));
    return recorded;
  }

  private static List<Range<Long>> listMissedRanges(GroupState state, boolean isInterrupted) {
    return state.getMissedRoundsList().stream()
        .filter(missed -> missed.getIsInterrupted() == isInterrupted)
        .map(missed -> createRange(missed.getFirstRound(), missed.getLastRound()))
        .toList();
  }

  private static SpendRecord buildRecord(
      SpendRecord.Builder record, GroupState state, String siteId, RangeMap<Long, Gap> gaps) {
    if (state.containsHighestHeaders(siteId)) {
      record.addHeaders(state.getHighestHeadersOrThrow(siteId));
    }
    gaps.asMapOfRanges()
        .forEach(
            (rounds, gap) ->
                record.addUnrecorded(
                    UnrecordedRounds.newBuilder()
                        .setFirstRound(rounds.lowerEndpoint())
                        .setLastRound(rounds.upperEndpoint() - 1)
                        .setMaxCost(gap.maxCost())
                        .setIsInterrupted(gap.isInterrupted())));
    return record.build();
  }

  private static Range<Long> createRange(long firstRound, long lastRound) {
    return Range.closedOpen(firstRound, lastRound + 1);
  }
}
