package org.nareva.aggregator.state;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.LostRounds;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.protocol.v1.UnrecordedRounds;

/**
 * Detects that both tiers have returned to an earlier state without noticing: a site holds a
 * receipt for a release whose header neither has. Any site that was restored with them may lack one
 * too.
 */
public final class LostReceipts {
  /** By identity. Each evaluation of the policy would otherwise parse every site's header. */
  private static final LoadingCache<Signed, Long> HEADER_ROUNDS =
      CacheBuilder.newBuilder()
          .weakKeys()
          .build(CacheLoader.from(header -> SiteHeader.parse(header).getRound()));

  private LostReceipts() {}

  /** Returns the check of the newest receipts that the regional {@code state} lacks, if any. */
  public static Set<Action> decideActions(GroupState state, Liveness liveness) {
    Map<String, Long> receiptRounds = new HashMap<>();
    liveness
        .reports()
        .forEach(
            (siteId, report) -> {
              if (report.getDeliveredRound() > getRecordedRound(state, siteId)) {
                receiptRounds.put(siteId, report.getDeliveredRound());
              }
            });
    List<Long> rounds = receiptRounds.values().stream().sorted(Comparator.reverseOrder()).toList();
    if (rounds.isEmpty()) {
      return Set.of();
    }
    // One faulty site must not put all future rounds in doubt.
    long round =
        Math.max(
            Math.min(rounds.getFirst(), state.getRound().getNumber() + 1),
            rounds.size() > 1 ? rounds.get(1) : 0);
    Set<String> siteIds = Maps.filterValues(receiptRounds, each -> each >= round).keySet();
    return round > getLastLostRound(state)
        ? Set.of(new Action.CheckReceipts(round, Set.copyOf(siteIds)))
        : Set.of();
  }

  /**
   * Returns the command that records the loss, unless the national tier has {@code round} or knows
   * that it lost it.
   *
   * @param nationalRecords the national record of each site that has a receipt for {@code round}
   * @param siteIds all sites of the region
   */
  public static Optional<Command> createCommand(
      GroupState state,
      long round,
      Map<String, SpendRecord> nationalRecords,
      List<String> siteIds) {
    boolean isLost = false;
    long firstRound = 1;
    for (Map.Entry<String, SpendRecord> entry : nationalRecords.entrySet()) {
      SpendRecord record = entry.getValue();
      long recordedRound =
          record.getHeadersList().stream()
              .mapToLong(header -> SiteHeader.parse(header).getRound())
              .reduce(getRecordedRound(state, entry.getKey()), Math::max);
      isLost |=
          recordedRound < round
              && findGap(record, round).map(UnrecordedRounds::getIsInterrupted).orElse(true);
      // A state from the middle of a round has only some of its headers.
      firstRound =
          Math.max(
              firstRound, recordedRound + (findGap(record, recordedRound).isPresent() ? 0 : 1));
    }
    LostRounds.Builder lost =
        LostRounds.newBuilder()
            .setFirstRound(Math.min(firstRound, round))
            .setLastRound(round)
            .addAllSiteIds(siteIds);
    return isLost
        ? Optional.of(Commands.forRound(0).setRecordLostRounds(lost).build())
        : Optional.empty();
  }

  static GroupState recordLostRounds(GroupState state, LostRounds lost) {
    long firstRound = Math.max(lost.getFirstRound(), getLastLostRound(state) + 1);
    return firstRound > lost.getLastRound()
        ? state
        : state.toBuilder().addLostRounds(lost.toBuilder().setFirstRound(firstRound)).build();
  }

  public static long getLastLostRound(GroupState state) {
    return state.getLostRoundsCount() == 0 ? 0 : state.getLostRoundsList().getLast().getLastRound();
  }

  private static Optional<UnrecordedRounds> findGap(SpendRecord record, long round) {
    return record.getUnrecordedList().stream()
        .filter(gap -> gap.getFirstRound() <= round && round <= gap.getLastRound())
        .findAny();
  }

  private static long getRecordedRound(GroupState state, String siteId) {
    return HEADER_ROUNDS.getUnchecked(
        state.getHighestHeaders().getBySiteOrDefault(siteId, Signed.getDefaultInstance()));
  }
}
