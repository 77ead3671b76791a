package org.nareva.aggregator.state;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeMap;
import com.google.common.collect.TreeRangeSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.LostRounds;
import org.nareva.aggregator.v1.MissedRounds;
import org.nareva.aggregator.v1.Round;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.HeaderBatch;
import org.nareva.protocol.v1.HeaderBatchReply;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.protocol.v1.UnrecordedRounds;

/** Reads one site's spend from the state that {@link SpendTransitions} maintains. */
public final class SpendRecords {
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
    RangeMap<Long, UnrecordedRounds> gaps = TreeRangeMap.create();
    // A loss comes last, so that it replaces an interruption of the same round.
    var lossesLast = Comparator.comparing(MissedRounds::getIsInterrupted).reversed();
    for (MissedRounds missed : state.getMissedRoundsList().stream().sorted(lossesLast).toList()) {
      long maxCost = maxCostByRoster.applyAsLong(missed.getRosterVersion());
      if (maxCost > 0) {
        gaps.put(
            createRange(missed.getFirstRound(), missed.getLastRound()),
            UnrecordedRounds.newBuilder()
                .setMaxCost(maxCost)
                .setIsInterrupted(missed.getIsInterrupted())
                .build());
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
      if (!header.equals(
          state.getHighestHeaders().getBySiteMap().get(SiteHeader.parse(header).getSiteId()))) {
        reply.addStaleHeaders(header);
      }
    }
    return reply.build();
  }

  /**
   * Returns whether {@code national} lacks a round in which the region may have moved without this
   * group's knowledge. Then only the region's other hosts can tell.
   */
  public static boolean needsOtherHosts(GroupState state, SpendRecord national) {
    RangeSet<Long> undelivered = getUndeliveredRounds(state);
    return national.getUnrecordedList().stream()
        .anyMatch(
            gap -> undelivered.intersects(createRange(gap.getFirstRound(), gap.getLastRound())));
  }

  /**
   * Returns what a group with the state {@code group} knows of a site of the hosted {@code region}.
   */
  public static SpendRecord createHostRecord(GroupState group, GroupState region, String siteId) {
    RangeMap<Long, UnrecordedRounds> gaps = TreeRangeMap.create();
    for (MissedRounds missed : group.getMissedRoundsList()) {
      gaps.put(
          createRange(missed.getFirstRound(), missed.getLastRound()),
          UnrecordedRounds.getDefaultInstance());
    }
    return buildRecord(
        SpendRecord.newBuilder().setRound(group.getRound().getNumber()), region, siteId, gaps);
  }

  /**
   * As {@link #mergeRegional(GroupState, String, SpendRecord, List)}, for a region without
   * standbys.
   */
  public static SpendRecord mergeRegional(GroupState state, String siteId, SpendRecord national) {
    return mergeRegional(state, siteId, national, List.of());
  }

  /**
   * Adds the region's header to {@code national}, and keeps only the rounds that both missed.
   *
   * @param hostRecords one for each other host of the region, if {@link #needsOtherHosts}; an empty
   *     one for a host that does not answer
   * @throws RefusedException with a retryable reason until the region has opened the national round
   */
  public static SpendRecord mergeRegional(
      GroupState state, String siteId, SpendRecord national, List<SpendRecord> hostRecords) {
    if (national.getRound() > state.getRound().getNumber()) {
      throw new RefusedException(
          Reason.ROUND_NOT_READY, "the region has not opened round " + national.getRound());
    }
    RangeMap<Long, UnrecordedRounds> gaps = TreeRangeMap.create();
    for (UnrecordedRounds rounds : national.getUnrecordedList()) {
      gaps.put(createRange(rounds.getFirstRound(), rounds.getLastRound()), rounds);
    }
    Round round = state.getRound();
    RangeSet<Long> recorded = TreeRangeSet.create();
    if (round.getChildrenList().stream().anyMatch(site -> site.getId().equals(siteId))) {
      // If it missed the next round, the state may be a backup from the middle of its own.
      long lastRound = round.getNumber() - (gaps.get(round.getNumber() + 1) == null ? 0 : 1);
      recorded.add(createRange(state.getFirstRoundsOrDefault(siteId, 0), lastRound));
    }
    for (MissedRounds missed : state.getMissedRoundsList()) {
      recorded.remove(createRange(missed.getFirstRound(), missed.getLastRound()));
    }
    SpendRecord.Builder record = national.toBuilder().clearUnrecorded();
    for (SpendRecord host : hostRecords) {
      // A host that is behind may be a backup from the middle of its round.
      long lastRound = host.getRound() - (host.getRound() < national.getRound() ? 1 : 0);
      RangeSet<Long> covered = TreeRangeSet.create(List.of(Range.lessThan(lastRound + 1)));
      host.getUnrecordedList()
          .forEach(gap -> covered.remove(createRange(gap.getFirstRound(), gap.getLastRound())));
      RangeSet<Long> uncertain = getUndeliveredRounds(state);
      uncertain.removeAll(covered);
      recorded.removeAll(uncertain);
      record.addAllHeaders(host.getHeadersList());
    }
    recorded.asRanges().forEach(gaps::remove);
    for (LostRounds lost : state.getLostRoundsList()) {
      if (lost.getSiteIdsList().contains(siteId)) {
        Range<Long> range = createRange(lost.getFirstRound(), lost.getLastRound());
        long maxCost =
            gaps.subRangeMap(range).asMapOfRanges().values().stream()
                .mapToLong(UnrecordedRounds::getMaxCost)
                .max()
                .orElse(0);
        gaps.put(
            range, UnrecordedRounds.newBuilder().setMaxCost(maxCost).setMayBeReused(true).build());
      }
    }
    return buildRecord(record, state, siteId, gaps);
  }

  private static RangeSet<Long> getUndeliveredRounds(GroupState state) {
    RangeSet<Long> rounds = TreeRangeSet.create();
    state
        .getUndeliveredRoundsList()
        .forEach(range -> rounds.add(createRange(range.getFirstRound(), range.getLastRound())));
    if (!state.getRound().getIsDelivered()) {
      rounds.add(createRange(state.getRound().getNumber(), state.getRound().getNumber()));
    }
    return rounds;
  }

  private static SpendRecord buildRecord(
      SpendRecord.Builder record,
      GroupState state,
      String siteId,
      RangeMap<Long, UnrecordedRounds> gaps) {
    if (state.getHighestHeaders().containsBySite(siteId)) {
      record.addHeaders(state.getHighestHeaders().getBySiteOrThrow(siteId));
    }
    gaps.asMapOfRanges()
        .forEach(
            (range, gap) ->
                record.addUnrecorded(
                    gap.toBuilder()
                        .setFirstRound(range.lowerEndpoint())
                        .setLastRound(range.upperEndpoint() - 1)));
    return record.build();
  }

  private static Range<Long> createRange(long firstRound, long lastRound) {
    return Range.closedOpen(firstRound, lastRound + 1);
  }
}
