package org.nareva.replication.consensus;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.Futures;
import org.nareva.replication.GroupConfig;
import org.nareva.replication.Voters;
import org.nareva.replication.WatermarkStore.Watermark;
import org.nareva.replication.consensus.HistoryCheck.Report;
import org.nareva.replication.peers.PeerClient;
import org.nareva.replication.peers.PeerMethod;
import org.nareva.replication.peers.PeerNetwork;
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
  private static final Duration REFRESH_RETRY_DELAY = Duration.ofMillis(500);
  private static final String REFRESH_FAILURE =
      "all replicas have restarted, and too few servers of the tier above answer to confirm that"
          + " the roster lists no others; start 3 key holders for the national group, or a national"
          + " majority for a region";
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final GroupConfig config;
  private final PeerNetwork network;
  private final Supplier<Voters> voters;
  private final long startId = new SecureRandom().nextLong();
  private volatile Fence fence = Fence.CLOSED;
  private volatile @Nullable String refusal;
  private FenceProbe probe;
  private byte[] probeRequest;
  private boolean hasRefreshedIds;
  private volatile boolean hasRefreshFailed;
  private long lastWarningNanos = System.nanoTime();

  FenceProber(GroupConfig config, PeerNetwork network, Supplier<Voters> voters) {
    this.config = config;
    this.network = network;
    this.voters = voters;
    probeRequest = createRequest(config);
    probe = new FenceProbe(config.getOtherIds());
  }

  /**
   * Names the listed replicas, so that a disk from before a change of them cannot take some of its
   * peers for all. It waits for its peers' roster instead.
   */
  static byte[] createRequest(GroupConfig config) {
    return (config.groupId() + " of " + new TreeSet<>(config.replicaIds().get()))
        .getBytes(StandardCharsets.UTF_8);
  }

  /**
   * During a change of the voters, a majority of the listed replicas may lack a commit, so only all
   * of them count as one.
   */
  private HistoryCheck createCheck(Map<String, Report> reports) {
    Set<String> listedIds = Set.copyOf(config.replicaIds().get());
    Voters current = voters.get();
    return new HistoryCheck(
        reports, listedIds.equals(current.ids()) ? current.getMajority() : listedIds.size());
  }

  Fence getFence() {
    return fence;
  }

  Optional<String> findRefusal() {
    return Optional.ofNullable(refusal);
  }

  /** Returns why a group without a leader cannot elect one, if this replica can tell. */
  Optional<String> findWaitCause() {
    if (fence.mark() == null) {
      return hasRefreshFailed ? Optional.of(REFRESH_FAILURE) : Optional.empty();
    }
    Voters current = voters.get();
    Set<String> listedIds = new TreeSet<>(config.replicaIds().get());
    return current.ids().isEmpty()
            || Sets.intersection(current.ids(), listedIds).size() >= current.getMajority()
        ? Optional.empty()
        : Optional.of(
            ("its log is from before a change of the replicas, with the voters %s, and the roster"
                    + " lists %s. If no other replica has a later log, move its data directory away"
                    + " and start it again")
                .formatted(new TreeSet<>(current.ids()), listedIds));
  }

  /** Answers a peer's request with {@code report}, whatever this replica's own fence says. */
  byte[] answerRequest(ByteBuffer received, CheckedSupplier<Report, IOException> report)
      throws IOException {
    byte[] expected = createRequest(config);
    if (!received.equals(ByteBuffer.wrap(expected))) {
      throw new IOException(
          "the request is not addressed to group " + new String(expected, StandardCharsets.UTF_8));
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
      reports.put(
          peer.getId(),
          Futures.await(startPositionCall(peer, createRequest(config)), CALL_TIMEOUT).report());
    }
    var check = createCheck(reports);
    if (voters.get().isMajorityWith(answeringPeers.stream())
        && check.hasCopy(watermark)
        && check.findRefusal(config.selfId()).isEmpty()) {
      setMark(new LogPosition(term, TermIndex.valueOf(watermark.term(), watermark.index())));
    }
  }

  private static CompletableFuture<FenceProbe.ChildAnswer> startPositionCall(
      PeerClient peer, byte[] request) {
    return peer.startCall(PeerMethod.GET_LOG_POSITION, request, CALL_TIMEOUT)
        .thenApply(FenceProbe.ChildAnswer::decode);
  }

  /**
   * Advances the probe if the fence has no mark, or if there is no leader: the mark may then name
   * an uncommitted entry that has since been lost.
   */
  void runStep(boolean hasLeader, CheckedSupplier<Report, IOException> ownReport)
      throws InterruptedException {
    byte[] request = createRequest(config);
    if ((fence.mark() != null && hasLeader) || !Arrays.equals(request, probeRequest)) {
      probeRequest = request;
      probe = new FenceProbe(config.getOtherIds());
      return;
    }
    while (askUnansweredPeers()) {
      Optional<Map<String, Report>> reports = probe.finishPass();
      if (reports.isPresent()) {
        if (mayHaveOutdatedIds(reports.get())) {
          hasRefreshedIds = config.replicaIdsRefresher().refreshIds();
          hasRefreshFailed = !hasRefreshedIds;
          probe = new FenceProbe(config.getOtherIds());
          if (hasRefreshFailed) {
            logUnanswered(new IOException(REFRESH_FAILURE));
            Thread.sleep(REFRESH_RETRY_DELAY);
          }
        } else {
          checkReports(reports.get(), ownReport);
        }
        return;
      }
    }
    if (fence.mark() == null && refusal == null) {
      requestStartEntry(ownReport);
    }
  }

  /**
   * If all disks are from before a change of the voters, they agree on the former replicas. A peer
   * with a mark has already refreshed its list, and answers only a request with the same one.
   */
  private boolean mayHaveOutdatedIds(Map<String, Report> peerReports) {
    return !hasRefreshedIds
        && fence.mark() == null
        && !peerReports.isEmpty()
        && peerReports.values().stream().allMatch(report -> report.mark() == null);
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
    var check = createCheck(reports);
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
    for (String peerId : probe.getUnansweredPeers()) {
      calls.put(peerId, startPositionCall(network.getPeer(peerId), probeRequest));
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
    for (PeerClient peer : network.getPeers()) {
      if (probe.getUnansweredPeers().contains(peer.getId())) {
        continue;
      }
      try {
        byte[] reply = peer.call(PeerMethod.COMMIT_START_ENTRY, probeRequest, CALL_TIMEOUT);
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
