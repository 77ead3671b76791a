package org.nareva.aggregator.state;

import static com.google.common.math.LongMath.saturatedAdd;
import static com.google.common.math.LongMath.saturatedMultiply;

import com.google.common.collect.Maps;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.EndedRound;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.History;
import org.nareva.aggregator.v1.MissedRounds;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Roster;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.RoundResult;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SiteHistory;
import org.nareva.protocol.v1.Version;

/**
 * Maintains the dashboard's part of the replicated state, so that every replica shows the same
 * history. A duration that spans a failover includes the offset between the two leaders' clocks.
 */
public final class RoundHistory {
  static final int MAX_ROUND_COUNT = 504;

  private static final Refusal DISCARDED =
      RefusedException.createRefusal(Reason.ROUND_CLOSED, "a recovery discarded its version");

  private RoundHistory() {}

  /** Returns {@code after}, with the opening or the end of a round that {@code command} caused. */
  public static GroupState update(GroupState before, GroupState after, Command command) {
    Round round = after.getRound();
    boolean hasOpened = round.getNumber() != before.getRound().getNumber();
    boolean hasEnded =
        !hasOpened && Rounds.isInProgress(before.getRound()) && !Rounds.isInProgress(round);
    boolean hasSaved = Chains.countVersions(after) > Chains.countVersions(before);
    if (!hasOpened && !hasEnded && !hasSaved) {
      return after;
    }
    History.Builder history = after.getHistory().toBuilder();
    if (hasOpened) {
      history.setOpenedAtMillis(command.getProposedAtMillis());
    }
    if (hasEnded) {
      addEndedRound(history, after, command.getProposedAtMillis());
    }
    if (hasSaved) {
      history.setVersionSavedAtMillis(command.getProposedAtMillis());
    }
    return after.toBuilder().setHistory(history).build();
  }

  /** Returns when the newest served version was saved, or 0 if that is no longer known. */
  public static long getServedVersionSavedAtMillis(GroupState state) {
    long servedCount = state.getRecovery().getServed().getCount();
    // A record has no time, so for a recovered one version_saved_at_millis is that of the recovery.
    boolean isLastSavedHere =
        servedCount == Chains.countVersions(state)
            && servedCount > state.getRecovery().getRecoveredCount();
    return state.getHistory().getRoundsList().reversed().stream()
        .filter(round -> round.getVersion() > 0 && round.getVersion() == servedCount - 1)
        .filter(round -> !isDiscarded(state, round.getVersion(), round.getRound()))
        .mapToLong(EndedRound::getEndedAtMillis)
        .findFirst()
        .orElse(isLastSavedHere ? state.getHistory().getVersionSavedAtMillis() : 0);
  }

  /**
   * Returns the recent results for display. A recovery refuses its backup's round in progress, even
   * if it recovered the version of that round, and keeps the result of a version that it discards.
   */
  public static List<RoundResult> listRecentRounds(GroupState state) {
    Map<Long, Version> versions =
        indexRecoveredVersions(
            state,
            state.getRecentRoundsList().stream()
                .filter(RoundResult::hasRefusal)
                .mapToLong(RoundResult::getRound));
    return state.getRecentRoundsList().stream()
        .map(
            result -> {
              Version version = versions.get(result.getRound());
              if (isDiscarded(state, result.getVersion(), result.getRound())) {
                return result.toBuilder()
                    .clearVersion()
                    .clearSiteCount()
                    .setRefusal(DISCARDED)
                    .build();
              }
              return version == null || !result.hasRefusal()
                  ? result
                  : (version.hasTask()
                          ? result.toBuilder().setTask(version.getTask())
                          : result.toBuilder())
                      .clearRefusal()
                      .setVersion(version.getNumber())
                      .setSiteCount(version.getSiteCount())
                      .setIsRecovered(true)
                      .build();
            })
        .toList();
  }

  /** Returns the history's rounds, with the correction of {@link #listRecentRounds}. */
  public static List<EndedRound> listEndedRounds(GroupState state) {
    List<EndedRound> rounds = state.getHistory().getRoundsList();
    Map<Long, Version> versions =
        indexRecoveredVersions(
            state,
            rounds.stream()
                .filter(round -> round.getVersion() == 0)
                .mapToLong(EndedRound::getRound));
    return rounds.stream()
        .map(
            round -> {
              Version version = versions.get(round.getRound());
              if (isDiscarded(state, round.getVersion(), round.getRound())) {
                return round.toBuilder().clearVersion().clearSiteCount().build();
              }
              return version == null
                  ? round
                  : round.toBuilder()
                      .setVersion(version.getNumber())
                      .setSiteCount(version.getSiteCount())
                      .build();
            })
        .toList();
  }

  private static boolean isDiscarded(GroupState state, long number, long round) {
    return number > 0
        && (number >= Chains.countVersions(state)
            || Rounds.parseVersion(Chains.getVersion(state, (int) number)).getRound() != round);
  }

  /** Maps each round from the lowest of {@code refusedRounds} on to its recovered version. */
  private static Map<Long, Version> indexRecoveredVersions(
      GroupState state, LongStream refusedRounds) {
    long firstRound = refusedRounds.min().orElse(Long.MAX_VALUE);
    return listRecoveredVersions(state)
        .takeWhile(version -> version.getRound() >= firstRound)
        .collect(Collectors.toMap(Version::getRound, version -> version, (newer, _) -> newer));
  }

  /** Returns the rounds' versions up to the last recovered record, newest first. */
  private static Stream<Version> listRecoveredVersions(GroupState state) {
    int count = Math.clamp(state.getRecovery().getRecoveredCount(), 0, Chains.countVersions(state));
    return Chains.listVersions(state).subList(0, count).reversed().stream()
        .map(Rounds::parseVersion)
        .filter(version -> version.getRound() > 0);
  }

  /** Returns the history of each site that {@code roster} lists or that has signed a spend. */
  public static Map<String, SiteHistory> createSiteHistories(GroupState state, Roster roster) {
    Set<String> siteIds = new HashSet<>(state.getHistory().getSitesMap().keySet());
    siteIds.addAll(state.getHighestHeaders().getBySiteMap().keySet());
    roster.getSites().forEach(site -> siteIds.add(site.id()));
    List<MissedRounds> losses =
        state.getMissedRoundsList().stream().filter(missed -> !missed.getIsInterrupted()).toList();
    long allowance = roster.getHighestAllowance();
    Map<Long, Long> versionsByRound =
        state.getHistory().getRoundsList().stream()
            .collect(
                Collectors.toMap(
                    EndedRound::getRound, EndedRound::getVersion, (_, newer) -> newer));
    Set<Long> discardedRounds =
        Set.copyOf(
            Maps.filterEntries(
                    versionsByRound, each -> isDiscarded(state, each.getValue(), each.getKey()))
                .keySet());
    // A record does not list its sites, so the history lacks those of a round that a restore lost.
    long unlistedRound =
        listRecoveredVersions(state)
            .filter(
                version ->
                    versionsByRound.getOrDefault(version.getRound(), 0L) != version.getNumber())
            .mapToLong(Version::getRound)
            .findFirst()
            .orElse(0);
    return Maps.toMap(
        siteIds,
        id -> {
          SiteHistory.Builder history = createSiteHistory(state, id, losses, allowance);
          history.setIncludedIsLowerBound(history.getIncludedRound() < unlistedRound);
          if (discardedRounds.contains(history.getIncludedRound())) {
            history.clearIncludedRound().clearIncludedAtMillis().setIncludedIsLowerBound(true);
          }
          return history.build();
        });
  }

  private static SiteHistory.Builder createSiteHistory(
      GroupState state, String siteId, List<MissedRounds> losses, long allowance) {
    Header header =
        SiteHeader.parse(
            state.getHighestHeaders().getBySiteOrDefault(siteId, Signed.getDefaultInstance()));
    SiteHistory.Builder history =
        state.getHistory().getSitesOrDefault(siteId, SiteHistory.getDefaultInstance()).toBuilder();
    long totalSpent = Math.max(history.getTotalSpent(), header.getTotalSpent());
    long lostRoundCount =
        losses.stream()
            .filter(lost -> lost.getLastRound() > header.getRound())
            .mapToLong(
                lost -> lost.getLastRound() - Math.max(lost.getFirstRound() - 1, header.getRound()))
            .sum();
    if (lostRoundCount > 0) {
      long maxCost = Math.max(allowance, header.getCost());
      history.setMaxTotalSpent(
          saturatedAdd(totalSpent, saturatedMultiply(lostRoundCount, maxCost)));
    }
    return history.setTotalSpent(totalSpent).setDelta(header.getDelta());
  }

  private static void addEndedRound(History.Builder history, GroupState state, long endedAtMillis) {
    RoundResult result = state.getRecentRoundsList().getLast();
    history.addRounds(
        EndedRound.newBuilder()
            .setRound(result.getRound())
            .setVersion(result.getVersion())
            .setSiteCount(result.getSiteCount())
            .setEndedAtMillis(endedAtMillis)
            .setDurationMillis(Math.max(0, endedAtMillis - history.getOpenedAtMillis())));
    if (history.getRoundsCount() > MAX_ROUND_COUNT) {
      history.removeRounds(0);
    }
    for (Header header : SiteHeader.parseAll(Rounds.getAcceptedHeaders(state.getRound()))) {
      history.setHighestTotalSpent(
          Math.max(history.getHighestTotalSpent(), header.getTotalSpent()));
      if (!result.hasRefusal()) {
        history.putSites(
            header.getSiteId(),
            SiteHistory.newBuilder()
                .setIncludedRound(result.getRound())
                .setIncludedAtMillis(endedAtMillis)
                .setTotalSpent(header.getTotalSpent())
                .build());
      }
    }
  }
}
