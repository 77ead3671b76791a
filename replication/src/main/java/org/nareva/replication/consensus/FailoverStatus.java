package org.nareva.replication.consensus;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.nareva.replication.payloads.PayloadBacklog;

/**
 * What a replica tells a peer that has missed a heartbeat, and the rule that selects the successor
 * from those answers. Pure. The rule affects only the speed of an election, never its safety.
 *
 * @param silence the time since this replica last accepted a leader's call or granted a vote
 * @param missingPayloadCount the size of this replica's {@link PayloadBacklog}
 */
public record FailoverStatus(
    Role role, Duration silence, LogPosition position, int missingPayloadCount) {
  /** The silence that suffices if the leader refuses connections or has stepped down. */
  static final Duration MISSED_HEARTBEAT = RaftSettings.HEARTBEAT_INTERVAL.plusMillis(100);

  enum Role {
    LEADER,
    /** May vote and stand for election. */
    ELIGIBLE,
    /** May only vote. */
    VOTER,
    /** Has not caught up since its start. */
    STARTING
  }

  private static final Comparator<FailoverStatus> LOG_ORDER =
      Comparator.comparing(status -> status.position().lastEntry());

  /**
   * Returns whether {@code selfId} should start an election: a majority has lost the leader and
   * would vote for it, and no eligible peer has a longer log or, with the same log, more payloads.
   *
   * @param statuses by replica id, of {@code selfId} and of the peers that have answered
   * @param leaderGone whether the leader has failed the call or answered that it no longer leads
   */
  static boolean isSuccessor(
      String selfId, Map<String, FailoverStatus> statuses, boolean leaderGone, int majority) {
    if (statuses.values().stream().anyMatch(status -> status.role == Role.LEADER)) {
      return false;
    }
    Duration timeout = leaderGone ? MISSED_HEARTBEAT : RaftSettings.ELECTION_TIMEOUT;
    List<Map.Entry<String, FailoverStatus>> voters =
        statuses.entrySet().stream()
            .filter(entry -> entry.getValue().role != Role.STARTING)
            .filter(entry -> entry.getValue().silence.compareTo(timeout) >= 0)
            .toList();
    // A peer whose timeout has not expired yet still ranks, or two replicas could select
    // themselves.
    return statuses.entrySet().stream()
        .filter(entry -> entry.getValue().role == Role.ELIGIBLE)
        .max(
            Map.Entry.<String, FailoverStatus>comparingByValue(
                    LOG_ORDER.thenComparingInt(status -> -status.missingPayloadCount))
                .thenComparing(Map.Entry.comparingByKey()))
        .filter(best -> best.getKey().equals(selfId) && voters.contains(best))
        .filter(
            best ->
                voters.stream()
                        .filter(voter -> LOG_ORDER.compare(voter.getValue(), best.getValue()) <= 0)
                        .count()
                    >= majority)
        .isPresent();
  }

  public byte[] encode() {
    ByteBuffer buffer = ByteBuffer.allocate(1 + Long.BYTES + LogPosition.SIZE + Integer.BYTES);
    buffer.put((byte) List.of(Role.values()).indexOf(role)).putLong(silence.toNanos());
    return position.writeTo(buffer).putInt(missingPayloadCount).array();
  }

  static FailoverStatus decode(byte[] message) {
    ByteBuffer buffer = ByteBuffer.wrap(message);
    return new FailoverStatus(
        Role.values()[buffer.get()],
        Duration.ofNanos(buffer.getLong()),
        LogPosition.readFrom(buffer),
        buffer.getInt());
  }
}
