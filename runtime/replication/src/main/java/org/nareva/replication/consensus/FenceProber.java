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
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.Futures;
import org.nareva.replication.GroupConfig;
import org.nareva.replication.WatermarkStore.Watermark;
import org.nareva.replication.consensus.HistoryCheck.Report;
import org.nareva.replication.peers.PeerClient;
import org.nareva.replication.peers.PeerMethod;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains the {@link Fence}'s mark: from a {@link FenceProbe} of all peers, from an entry that the
 * leader commits on request while this replica still acknowledges nothing, or from a claimed epoch.
 * Each answer must pass the {@link HistoryCheck}. One thread calls {@link #runStep}; the other
 * methods are thread-safe.
 */
final class FenceProber {
  private static final Logger LOGGER = LoggerFactory.getLogger(FenceProber.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final GroupConfig config;
  private final List<PeerClient> peers;
  private final long startId = new SecureRandom().nextLong();
  private final byte[] request;
  private volatile Fence fence = Fence.CLOSED;
  private volatile @Nullable String refusal;
  private FenceProbe probe;
  private long lastWarningNanos = System.nanoTime();

  FenceProber(GroupConfig config, List<PeerClient> peers) {
    request = config.groupId().getBytes(StandardCharsets.UTF_8);
    this.config = config;
    this.peers = peers;
    probe = new FenceProbe(config.getOtherIds());
  }

  Fence getFence() {
    return fence;
  }

  Optional<String> findRefusal() {
    return Optional.ofNullable(refusal);
  }

  /** Answers a peer's request with {@code report}, whatever this replica's own fence says. */
  byte[] answerRequest(ByteBuffer received, CheckedSupplier<Report, IOException> report)
      throws IOException {
    if (!received.equals(ByteBuffer.wrap(request))) {
      throw new IOException("the request is not addressed to group " + config.groupId());
    }
    return new FenceProbe.ChildAnswer(startId, report.get()).encode();
  }

  /**
   * Takes {@code watermark} and a claimed {@code term} as the mark, if this disk or one of {@code
   * answeringPeers} has that entry. Any other majority may be from another history.
   */
  void takeMark(long term, Watermark watermark, List<PeerClient> answeringPeers, Report ownReport)
      throws IOException {
    Map<String, Report> reports = new HashMap<>(Map.of(config.selfId(), ownReport));
    for (PeerClient peer : answeringPeers) {
      reports.put(peer.getId(), Futures.await(startPositionCall(peer), CALL_TIMEOUT).report());
    }
    var check = new HistoryCheck(reports, config.getMajority());
    if (reports.size() >= config.getMajority()
        && check.hasCopy(watermark)
        && check.findRefusal(config.selfId()).isEmpty()) {
      setMark(new LogPosition(term, TermIndex.valueOf(watermark.term(), watermark.index())));
    }
  }

  private CompletableFuture<FenceProbe.ChildAnswer> startPositionCall(PeerClient peer) {
    return peer.startCall(PeerMethod.GET_LOG_POSITION, request, CALL_TIMEOUT)
        .thenApply(FenceProbe.ChildAnswer::decode);
  }

  /**
   * Advances the probe if the fence has no mark, or if there is no leader: the mark may then name
   * an uncommitted entry that has since been lost.
   */
  void runStep(boolean hasLeader, CheckedSupplier<Report, IOException> ownReport) {
    if (fence.mark() != null && hasLeader) {
      probe = new FenceProbe(config.getOtherIds());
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
    probe = new FenceProbe(config.getOtherIds());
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
      setMark(check.computeMark(config.selfId()));
    } else {
      setRefusal(cause.get());
    }
  }

  /** Returns whether the pass is complete. */
  private boolean askUnansweredPeers() {
    Map<String, CompletableFuture<FenceProbe.ChildAnswer>> calls = new LinkedHashMap<>();
    for (PeerClient peer : peers) {
      if (probe.getUnansweredPeers().contains(peer.getId())) {
        calls.put(peer.getId(), startPositionCall(peer));
      }
    }
    calls.forEach(
        (peerId, call) -> {
          try {
            probe.recordAnswer(peerId, Futures.await(call, CALL_TIMEOUT));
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
        byte[] reply = peer.call(PeerMethod.COMMIT_START_ENTRY, request, CALL_TIMEOUT);
        checkReports(
            Map.of(peer.getId(), FenceProbe.ChildAnswer.decode(reply).report()), ownReport);
        return;
      } catch (IOException e) {
        LOGGER.debug("{}: {} committed no start entry", config.selfId(), peer.getId(), e);
      }
    }
  }

  private synchronized void setRefusal(String cause) {
    if (fence.mark() == null && !cause.equals(refusal)) {
      refusal = cause;
      LOGGER.error("{}: refusing to join the group: {}", config.selfId(), cause);
    }
  }

  private synchronized void setMark(LogPosition mark) {
    refusal = null;
    Fence next = fence.withMark(mark);
    if (!next.equals(fence)) {
      LOGGER.info("{}: the start-up fence's mark is {}", config.selfId(), next.mark());
    }
    fence = next;
  }

  private void logUnanswered(IOException cause) {
    if (System.nanoTime() - lastWarningNanos > WARNING_INTERVAL_NANOS) {
      lastWarningNanos = System.nanoTime();
      LOGGER.warn("{}: the start-up fence is waiting: {}", config.selfId(), cause.getMessage());
    }
  }
}
