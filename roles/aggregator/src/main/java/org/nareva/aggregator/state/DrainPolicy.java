package org.nareva.aggregator.state;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.Set;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Roster;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.KeyUsageReply;
import org.nareva.protocol.v1.KeyUsageReport;

/** Decides which draining key holders may stop. */
public final class DrainPolicy {
  /** A planned stop leaves the round one key to spare for a crash. */
  private static final int REQUIRED_KEY_COUNT = Roster.KEY_THRESHOLD + 1;

  private DrainPolicy() {}

  public static KeyUsageReport createReport(Round round) {
    if (!Rounds.isInProgress(round)) {
      return KeyUsageReport.newBuilder().setEndedRound(round.getNumber()).build();
    }
    var report = KeyUsageReport.newBuilder().setEndedRound(round.getNumber() - 1);
    Rounds.parseSpec(round)
        .getRoundKeysList()
        .forEach(key -> report.addKeyHashes(Hashes.compute(key.getBody())));
    return report.build();
  }

  /** Returns the ids of the holders that may stop, given their replies to one report, by id. */
  public static Set<String> selectStoppableIds(Map<String, KeyUsageReply> replies) {
    long remainingKeyCount =
        replies.values().stream()
            .filter(reply -> reply.getHasKey() && !reply.getIsDraining())
            .count();
    return Set.copyOf(
        Maps.filterValues(
                replies,
                reply ->
                    reply.getIsDraining()
                        && (!reply.getHasKey() || remainingKeyCount >= REQUIRED_KEY_COUNT))
            .keySet());
  }
}
