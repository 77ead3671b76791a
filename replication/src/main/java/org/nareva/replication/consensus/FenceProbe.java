package org.nareva.replication.consensus;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One search for a mark by asking all peers. Pure; not thread-safe.
 *
 * <p>It ends when two consecutive passes were answered by the same process of every peer. All of
 * those processes then ran together between the passes, so an entry or vote cannot have moved from
 * a peer that was not asked yet to one that was, while the first lost its disk.
 */
final class FenceProbe {
  /**
   * A peer's reply.
   *
   * @param startId random, and new at each start of that peer
   */
  record ChildAnswer(long startId, LogPosition position) {
    byte[] encode() {
      return position
          .writeTo(ByteBuffer.allocate(Long.BYTES + LogPosition.SIZE).putLong(startId))
          .array();
    }

    static ChildAnswer decode(byte[] message) {
      ByteBuffer buffer = ByteBuffer.wrap(message);
      return new ChildAnswer(buffer.getLong(), LogPosition.readFrom(buffer));
    }
  }

  private final List<String> peerIds;
  private final int requiredAnswerCount;
  private Map<String, Long> previousStartIds = Map.of();
  private Map<String, Long> startIds = new HashMap<>();
  private LogPosition highest = LogPosition.EMPTY;

  /** {@code requiredAnswerCount} is the number of peers, unless an operator overrides the fence. */
  FenceProbe(List<String> peerIds, int requiredAnswerCount) {
    this.peerIds = peerIds;
    this.requiredAnswerCount = requiredAnswerCount;
  }

  /** Returns the peers that the current pass still lacks. */
  List<String> getUnansweredPeers() {
    return peerIds.stream().filter(id -> !startIds.containsKey(id)).toList();
  }

  /** Records the reply to a request that was sent during the current pass. */
  void recordAnswer(String peerId, ChildAnswer answer) {
    startIds.put(peerId, answer.startId());
    highest = highest.merge(answer.position());
  }

  boolean isPassComplete() {
    return startIds.size() >= requiredAnswerCount;
  }

  /** Ends a complete pass. Returns the mark, or nothing if another pass is needed. */
  Optional<LogPosition> finishPass() {
    if (startIds.equals(previousStartIds)) {
      return Optional.of(highest);
    }
    previousStartIds = startIds;
    startIds = new HashMap<>();
    return Optional.empty();
  }
}
