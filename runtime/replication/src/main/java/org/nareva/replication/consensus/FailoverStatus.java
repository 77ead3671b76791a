package org.nareva.replication.consensus;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.nareva.replication.GroupConfig;

/**
 * What a replica tells a peer that has missed a heartbeat, and the rule that selects the successor
 * from those answers. Pure. The rule affects only the speed of an election, never its safety.
 *
 * @param isLeaderLost whether this replica knows no leader, or its leader has failed a poll
 * @param isSlow see {@link PayloadHooks#isSlowReplica}
 * @param missingPayloadCount the number of payloads in use that this replica lacks
 */
record FailoverStatus(
    Role role,
    boolean isLeaderLost,
    LogPosition position,
    boolean isSlow,
    int missingPayloadCount) {
  enum Role {
    /** Leads, or stands for election. */
    LEADER,
    /** May vote and stand for election. */
    ELIGIBLE,
    /** May only vote. */
    VOTER,
    /** May not vote yet. */
    STARTING
  }

  private static final Comparator<FailoverStatus> LOG_ORDER =
      Comparator.comparing(status -> status.position().lastEntry());

  /**
   * Returns whether {@code selfId} should start an election: a majority has lost the leader and
   * would vote for it, and no eligible peer ranks higher: by its log, then by not being slow, then
   * by its payloads.
   *
   * @param statuses by replica id, of {@code selfId} and of the peers that have answered
   */
  static boolean isSuccessor(String selfId, Map<String, FailoverStatus> statuses, int majority) {
    // A later term means that an election is under way, whose vote a second candidate would split.
    long term = Objects.requireNonNull(statuses.get(selfId)).position.term();
    if (statuses.values().stream()
        .anyMatch(status -> status.role == Role.LEADER || status.position.term() > term)) {
      return false;
    }
    List<Map.Entry<String, FailoverStatus>> voters =
        statuses.entrySet().stream()
            .filter(entry -> entry.getValue().role != Role.STARTING)
            .filter(entry -> entry.getValue().isLeaderLost)
            .toList();
    // A peer that has not lost the leader yet still ranks, or two could select themselves.
    return statuses.entrySet().stream()
        .filter(entry -> entry.getValue().role == Role.ELIGIBLE)
        .max(
            Map.Entry.<String, FailoverStatus>comparingByValue(
                    LOG_ORDER
                        .thenComparing(status -> !status.isSlow)
                        .thenComparingInt(status -> -status.missingPayloadCount))
                .thenComparing(Map.Entry.comparingByKey(GroupConfig.SUCCESSOR_ORDER)))
        .filter(best -> best.getKey().equals(selfId) && voters.contains(best))
        .filter(
            best ->
                voters.stream()
                        .filter(voter -> LOG_ORDER.compare(voter.getValue(), best.getValue()) <= 0)
                        .count()
                    >= majority)
        .isPresent();
  }

  static Set<String> findLeaderlessIds(Map<String, FailoverStatus> statuses) {
    return statuses.values().stream().anyMatch(status -> status.role == Role.LEADER)
        ? Set.of()
        : statuses.entrySet().stream()
            .filter(entry -> entry.getValue().isLeaderLost)
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
  }

  /** A starting replica's term may be from another history. */
  static long getHighestTerm(Map<String, FailoverStatus> statuses) {
    return statuses.values().stream()
        .filter(status -> status.role != Role.STARTING)
        .mapToLong(status -> status.position.term())
        .max()
        .orElse(0);
  }

  byte[] encode() {
    ByteBuffer buffer = ByteBuffer.allocate(3 + LogPosition.SIZE + Integer.BYTES);
    buffer.put((byte) List.of(Role.values()).indexOf(role)).put((byte) (isLeaderLost ? 1 : 0));
    return position
        .writeTo(buffer)
        .put((byte) (isSlow ? 1 : 0))
        .putInt(missingPayloadCount)
        .array();
  }

  static FailoverStatus decode(byte[] message) {
    ByteBuffer buffer = ByteBuffer.wrap(message);
    return new FailoverStatus(
        Role.values()[buffer.get()],
        buffer.get() != 0,
        LogPosition.readFrom(buffer),
        buffer.get() != 0,
        buffer.getInt());
  }
}
