package org.nareva.migration.format4;

import org.nareva.migration.format4.v1.Command;
import org.nareva.migration.format4.v1.EndedRound;
import org.nareva.migration.format4.v1.GroupState;
import org.nareva.migration.format4.v1.Header;
import org.nareva.migration.format4.v1.History;
import org.nareva.migration.format4.v1.Round;
import org.nareva.migration.format4.v1.RoundResult;
import org.nareva.migration.format4.v1.SiteHistory;

/**
 * Maintains the dashboard's part of the replicated state, so that every replica shows the same
 * history. A duration that spans a failover includes the offset between the two leaders' clocks.
 */
final class RoundHistory {
  static final int MAX_ROUND_COUNT = 504;

  private RoundHistory() {}

  /** Returns {@code after}, with the opening or the end of a round that {@code command} caused. */
  static GroupState update(GroupState before, GroupState after, Command command) {
    Round round = after.getRound();
    boolean hasOpened = round.getNumber() != before.getRound().getNumber();
    boolean hasEnded =
        !hasOpened && Rounds.isInProgress(before.getRound()) && !Rounds.isInProgress(round);
    boolean hasSaved = after.getVersionsCount() > before.getVersionsCount();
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
    for (Header header :
        Rounds.getAcceptedHeaders(state.getRound()).stream().map(Rounds::parseHeader).toList()) {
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
