package org.nareva.replication.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.Futures;
import org.nareva.replication.GroupConfig;
import org.nareva.replication.consensus.HistoryCheck.Report;
import org.nareva.replication.peers.PeerClient;
import org.nareva.replication.peers.PeerMethod;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains the {@link Fence}'s mark: from a {@link FenceProbe} of all peers, or from an entry that
 * the leader appends and commits on request while this replica still acknowledges nothing. Either
 * answer must pass the {@link HistoryCheck}. One thread calls {@link #runStep}; the other methods
 * are thread-safe.
 */
final class FenceProber {
  private static final Logger LOGGER = LoggerFactory.getLogger(FenceProber.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final GroupConfig config;
  private final List<PeerClient> peers;
  private final long startId = new SecureRandom().nextLong();
  private volatile Fence fence = Fence.CLOSED;
  private volatile @Nullable String refusal;
  private FenceProbe probe;
  private long lastWarningNanos = System.nanoTime();

  FenceProber(GroupConfig config, List<PeerClient> peers) {
    this.config = config;
    this.peers = peers;
    probe = createProbe(config);
  }

  Fence getFence() {
    return fence;
  }

  Optional<String> findRefusal() {
    return Optional.ofNullable(refusal);
  }

  /** Answers a peer's request with {@code report}, whatever this replica's own fence says. */
  byte[] answerRequest(ByteBuffer request, CheckedSupplier<Report, IOException> report)
      throws IOException {
    if (!request.equals(ByteBuffer.wrap(createRequest(config.selfId())))) {
      throw new IOException("the request is not addressed to " + config.selfId());
    }
    return new FenceProbe.ChildAnswer(startId, report.get()).encode();
  }

  /**
   * Advances the probe if the fence has no mark, or if there is no leader: the mark may then name
   * an uncommitted entry that has since been lost.
   */
  void runStep(boolean hasLeader, CheckedSupplier<Report, IOException> ownReport) {
    if (fence.mark() != null && hasLeader) {
      probe = createProbe(config);
      return;
    }
    while (askUnansweredPeers()) {
      Optional<Map<String, Report>> reports = probe.finishPass();
      if (reports.isPresent()) {
        checkReports(reports.get(), ownReport);
        return;
      }
    }
    if (fence.mark() == null && refusal == null) {
      requestStartEntry(ownReport);
    }
  }

  /** Ends the probe with a mark or a refusal. */
  private void checkReports(
      Map<String, Report> peerReports, CheckedSupplier<Report, IOException> ownReport) {
    probe = createProbe(config);
    Map<String, Report> reports = new HashMap<>(peerReports);
    try {
      reports.put(config.selfId(), ownReport.get());
    } catch (IOException e) {
      logUnanswered(e);
      return;
    }
    var check = new HistoryCheck(reports, config.getMajority());
    Optional<String> cause = check.findRefusal(config.selfId());
    if (cause.isEmpty()) {
      refusal = null;
      setMark(check.computeMark(config.selfId()));
    } else if (fence.mark() == null && !cause.equals(findRefusal())) {
      refusal = cause.get();
      LOGGER.error("{}: refusing to join the group: {}", config.selfId(), cause.get());
    }
  }

  /** Returns whether the pass is complete. */
  private boolean askUnansweredPeers() {
    Map<String, CompletableFuture<byte[]>> calls = new LinkedHashMap<>();
    for (PeerClient peer : peers) {
      if (probe.getUnansweredPeers().contains(peer.getId())) {
        byte[] request = createRequest(peer.getId());
        calls.put(peer.getId(), peer.startCall(PeerMethod.GET_LOG_POSITION, request, CALL_TIMEOUT));
      }
    }
    calls.forEach(
        (peerId, call) -> {
          try {
            probe.recordAnswer(
                peerId, FenceProbe.ChildAnswer.decode(Futures.await(call, CALL_TIMEOUT)));
          } catch (IOException e) {
            logUnanswered(e);
          }
        });
    return probe.isPassComplete();
  }

  private void requestStartEntry(CheckedSupplier<Report, IOException> ownReport) {
    for (PeerClient peer : peers) {
      if (probe.getUnansweredPeers().contains(peer.getId())) {
        continue;
      }
      try {
        byte[] reply =
            peer.call(PeerMethod.COMMIT_START_ENTRY, createRequest(peer.getId()), CALL_TIMEOUT);
        checkReports(
            Map.of(peer.getId(), FenceProbe.ChildAnswer.decode(reply).report()), ownReport);
        return;
      } catch (IOException e) {
        LOGGER.debug("{}: {} committed no start entry", config.selfId(), peer.getId(), e);
      }
    }
  }

  /** A request names its recipient, so that a wrong dial address cannot count one peer twice. */
  private byte[] createRequest(String recipientId) {
    return (config.groupId() + " " + recipientId).getBytes(StandardCharsets.UTF_8);
  }

  private void setMark(LogPosition mark) {
    Fence next = fence.withMark(mark);
    if (!next.equals(fence)) {
      LOGGER.info("{}: the start-up fence's mark is {}", config.selfId(), next.mark());
    }
    fence = next;
  }

  /** The override still waits for a majority, without which nothing could commit. */
  private static FenceProbe createProbe(GroupConfig config) {
    List<String> peerIds = config.getOtherIds();
    return new FenceProbe(
        peerIds, config.overrideFence() ? config.getMajority() - 1 : peerIds.size());
  }

  private void logUnanswered(IOException cause) {
    if (System.nanoTime() - lastWarningNanos > WARNING_INTERVAL_NANOS) {
      lastWarningNanos = System.nanoTime();
      LOGGER.warn("{}: the start-up fence is waiting: {}", config.selfId(), cause.getMessage());
    }
  }
}
