package org.nareva.replication.consensus;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * One search for a mark by asking all peers. Pure; not thread-safe.
 *
 * <p>It ends when two consecutive passes were answered by the same process of every peer. All of
 * those processes then ran together between the passes, so an entry or vote cannot have moved from
 * a peer that was not asked yet to one that was, while the first lost its disk. No term may rise
 * between them either, so the answers never show a vote without its candidacy.
 */
final class FenceProbe {
  /**
   * A peer's reply.
   *
   * @param startId random, and new at each start of that peer
   */
  record ChildAnswer(long startId, HistoryCheck.Report report) {
    byte[] encode() {
      byte[] body = report.encode();
      return ByteBuffer.allocate(Long.BYTES + body.length).putLong(startId).put(body).array();
    }

    static ChildAnswer decode(byte[] message) {
      ByteBuffer buffer = ByteBuffer.wrap(message);
      return new ChildAnswer(buffer.getLong(), HistoryCheck.Report.readFrom(buffer));
    }
  }

  private final List<String> peerIds;
  private Map<String, Long> previousStartIds = Map.of();
  private Map<String, Long> startIds = new HashMap<>();
  private final Map<String, HistoryCheck.Report> reports = new HashMap<>();
  private boolean hasTermRisen;

  FenceProbe(List<String> peerIds) {
    this.peerIds = peerIds;
  }

  /** Returns the peers that the current pass still lacks. */
  List<String> getUnansweredPeers() {
    return peerIds.stream().filter(id -> !startIds.containsKey(id)).toList();
  }

  /** Records the reply to a request that was sent during the current pass. */
  void recordAnswer(String peerId, ChildAnswer answer) {
    startIds.put(peerId, answer.startId());
    HistoryCheck.Report earlier = reports.get(peerId);
    HistoryCheck.Report report = answer.report();
    // An earlier process of the peer may have had a disk from another history.
    if (earlier != null && Objects.equals(previousStartIds.get(peerId), answer.startId())) {
      hasTermRisen |= report.position().term() > earlier.position().term();
      report = report.withPosition(report.position().merge(earlier.position()));
    }
    reports.put(peerId, report);
  }

  boolean isPassComplete() {
    return startIds.size() == peerIds.size();
  }

  /** Ends a complete pass. Returns its reports by peer id, or nothing if another pass is needed. */
  Optional<Map<String, HistoryCheck.Report>> finishPass() {
    if (startIds.equals(previousStartIds) && !hasTermRisen) {
      return Optional.of(Map.copyOf(reports));
    }
    hasTermRisen = false;
    previousStartIds = startIds;
    startIds = new HashMap<>();
    return Optional.empty();
  }
}
