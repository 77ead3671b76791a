package org.nareva.replication.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.Futures;
import org.nareva.replication.GroupConfig;
import org.nareva.replication.consensus.HistoryCheck.Report;
import org.nareva.replication.consensus.RestartTokens.Caller;
import org.nareva.replication.peers.PeerClient;
import org.nareva.replication.peers.PeerMethod;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains the {@link Fence}'s mark: from a {@link FenceProbe} of all peers, from the holder of its
 * {@link RestartTokens token}, or from an entry that the leader appends and commits on request
 * while this replica still acknowledges nothing. Each answer must pass the {@link HistoryCheck}.
 * One thread calls {@link #runStep}; the other methods are thread-safe.
 */
final class FenceProber {
  private static final Logger LOGGER = LoggerFactory.getLogger(FenceProber.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final GroupConfig config;
  private final List<PeerClient> peers;
  private final long startId = new SecureRandom().nextLong();
  private final Caller self;
  private final byte[] groupPrefix;
  private final RestartTokens peerTokens = new RestartTokens();
  private final CompletableFuture<Boolean> diskConfirmation = new CompletableFuture<>();
  private volatile Fence fence = Fence.CLOSED;
  private volatile @Nullable String refusal;
  private FenceProbe probe;

  /** Of a running peer that has shown this disk to be current. */
  private final Map<String, Report> tokenHolderReports = new HashMap<>();

  private long lastWarningNanos = System.nanoTime();

  FenceProber(GroupConfig config, List<PeerClient> peers, long restartToken) {
    self = new Caller(config.selfId(), startId, restartToken);
    groupPrefix = (config.groupId() + " ").getBytes(StandardCharsets.UTF_8);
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
    boolean isCallerCurrent = peerTokens.recordStart(readCaller(request));
    return new FenceProbe.ChildAnswer(startId, isCallerCurrent, report.get()).encode();
  }

  /** A caller that gets its mark from the leader may not reach the peer that holds its token. */
  void forwardStart(ByteBuffer request) throws IOException {
    Caller caller = readCaller(request);
    for (PeerClient peer : peers) {
      if (usesTokens() && !peer.getId().equals(caller.id())) {
        var _ = peer.call(PeerMethod.GET_LOG_POSITION, createRequest(caller), CALL_TIMEOUT);
      }
    }
  }

  byte[] storePeerToken(ByteBuffer request) throws IOException {
    if (!peerTokens.storeToken(readCaller(request))) {
      throw new IOException("another process of that replica has started");
    }
    return new byte[0];
  }

  /**
   * Returns whether a peer confirms, or has confirmed, the token that this process started with.
   */
  boolean confirmCurrentDisk() {
    if (self.token() == RestartTokens.NO_TOKEN || diskConfirmation.isDone()) {
      return diskConfirmation.isDone();
    }
    CompletableFuture<?>[] calls =
        peers.stream().map(this::startPositionCall).toArray(CompletableFuture<?>[]::new);
    CompletableFuture.anyOf(diskConfirmation, CompletableFuture.allOf(calls))
        .exceptionally(_ -> false)
        .join();
    return diskConfirmation.isDone();
  }

  private CompletableFuture<FenceProbe.ChildAnswer> startPositionCall(PeerClient peer) {
    return peer.startCall(PeerMethod.GET_LOG_POSITION, createRequest(self), CALL_TIMEOUT)
        .thenApply(
            reply -> {
              var answer = FenceProbe.ChildAnswer.decode(reply);
              if (answer.isCallerCurrent()) {
                diskConfirmation.complete(true);
              }
              return answer;
            });
  }

  /** Offers each peer its own token, and returns the first that is stored. */
  OptionalLong leaveToken() {
    if (!usesTokens()) {
      return OptionalLong.empty();
    }
    var result = new CompletableFuture<OptionalLong>();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (PeerClient peer : peers) {
      long token = new SecureRandom().nextLong();
      byte[] request = createRequest(new Caller(config.selfId(), startId, token));
      calls.add(
          peer.startCall(PeerMethod.STORE_RESTART_TOKEN, request, CALL_TIMEOUT)
              .thenRun(() -> result.complete(OptionalLong.of(token))));
    }
    var _ =
        CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> result.complete(OptionalLong.empty()));
    return result.join();
  }

  /** Only with 3 replicas does every start need all peers. 5 tolerate a restart by the leader. */
  private boolean usesTokens() {
    return peers.size() == 2;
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
    tokenHolderReports.clear();
    while (askUnansweredPeers()) {
      Optional<Map<String, Report>> reports = probe.finishPass();
      if (reports.isPresent()) {
        checkReports(reports.get(), ownReport);
        return;
      }
    }
    if (fence.mark() == null && !tokenHolderReports.isEmpty()) {
      checkReports(tokenHolderReports, ownReport);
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
    Map<String, CompletableFuture<FenceProbe.ChildAnswer>> calls = new LinkedHashMap<>();
    for (PeerClient peer : peers) {
      if (probe.getUnansweredPeers().contains(peer.getId())) {
        calls.put(peer.getId(), startPositionCall(peer));
      }
    }
    calls.forEach(
        (peerId, call) -> {
          try {
            FenceProbe.ChildAnswer answer = Futures.await(call, CALL_TIMEOUT);
            probe.recordAnswer(peerId, answer);
            if (answer.isCallerCurrent() && answer.report().mark() != null) {
              tokenHolderReports.put(peerId, answer.report());
            }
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
        byte[] reply = peer.call(PeerMethod.COMMIT_START_ENTRY, createRequest(self), CALL_TIMEOUT);
        checkReports(
            Map.of(peer.getId(), FenceProbe.ChildAnswer.decode(reply).report()), ownReport);
        return;
      } catch (IOException e) {
        LOGGER.debug("{}: {} committed no start entry", config.selfId(), peer.getId(), e);
      }
    }
  }

  private byte[] createRequest(Caller caller) {
    byte[] body = caller.encode();
    return ByteBuffer.allocate(groupPrefix.length + body.length).put(groupPrefix).put(body).array();
  }

  private Caller readCaller(ByteBuffer request) throws IOException {
    if (request.mismatch(ByteBuffer.wrap(groupPrefix)) != groupPrefix.length) {
      throw new IOException("the request is not addressed to group " + config.groupId());
    }
    return Caller.decode(request.slice().position(groupPrefix.length));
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
