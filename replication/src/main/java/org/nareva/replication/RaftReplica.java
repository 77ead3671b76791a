package org.nareva.replication;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.consensus.EntryFormat;
import org.nareva.replication.consensus.FailoverMonitor;
import org.nareva.replication.consensus.FenceProber;
import org.nareva.replication.consensus.MetadataRecovery;
import org.nareva.replication.consensus.QuorumTracker;
import org.nareva.replication.consensus.RaftClientCalls;
import org.nareva.replication.consensus.RaftReceiver;
import org.nareva.replication.consensus.RaftSettings;
import org.nareva.replication.consensus.RatisTransport;
import org.nareva.replication.consensus.StaleMarker;
import org.nareva.replication.consensus.StateAdapter;
import org.nareva.replication.payloads.AppendAdmission;
import org.nareva.replication.payloads.BlobStore;
import org.nareva.replication.payloads.PayloadBacklog;
import org.nareva.replication.payloads.PayloadMaintenance;
import org.nareva.replication.payloads.PayloadRelays;
import org.nareva.replication.payloads.PayloadService;
import org.nareva.replication.payloads.ReplicatedPayloads;
import org.nareva.replication.peers.PeerMethod;
import org.nareva.replication.peers.PeerNetwork;
import org.nareva.storage.BlobId;
import org.nareva.storage.DirectoryLock;
import org.nareva.storage.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wires one replica together, and owns its threads and its life cycle. */
final class RaftReplica implements ReplicaGroup {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftReplica.class);
  private static final Duration MONITOR_INTERVAL = Duration.ofMillis(200);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration ABSTENTION_AFTER_STEP_DOWN = Duration.ofSeconds(10);
  private static final int MAX_SILENT_CANDIDATE_CHECKS = 150;
  private static final int ENTRY_OVERHEAD = 1024;
  private static final int MAX_PARALLEL_FETCHES = 8;

  /** Bounds what a follower may have to fetch before a new leader can commit. */
  private static final int MAX_UNCOMMITTED_PAYLOAD_BYTES = 32 << 20;

  private final GroupConfig config;
  private final ReplicatedState application;
  private final Deque<AutoCloseable> resources;
  private final StaleMarker staleMarker;
  private final BlobStore store;
  private final PeerNetwork network;
  private final FenceProber prober;
  private final RatisTransport transport;
  private final ReplicatedPayloads payloads;
  private final StateAdapter state;
  private final PayloadBacklog backlog;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final RaftClientCalls calls;

  private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();
  private final AtomicBoolean stopping = new AtomicBoolean();
  private final AtomicBoolean payloadWriteFailed = new AtomicBoolean();
  private final AtomicBoolean stepDownRequested = new AtomicBoolean();
  private final Semaphore uncommittedBytes = new Semaphore(MAX_UNCOMMITTED_PAYLOAD_BYTES, true);
  private final Semaphore changeSignals = new Semaphore(0);
  private volatile boolean ready;

  // Used by the monitor thread alone.
  private long reportedLeaderTerm = -1;
  private boolean reportedReady;
  private long seenVoteRequestCount;
  private int silentCandidateChecks;

  @FunctionalInterface
  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  static ReplicaGroup open(GroupConfig config, ReplicatedState application) throws IOException {
    Deque<AutoCloseable> resources = new ArrayDeque<>();
    try {
      RaftReplica replica = new RaftReplica(config, application, resources);
      replica.startServices();
      return replica;
    } catch (IOException | RuntimeException e) {
      closeAll(resources);
      throw e instanceof IOException failure
          ? failure
          : new IOException("cannot open the replica in " + config.dataDirectory() + ": " + e, e);
    }
  }

  private RaftReplica(
      GroupConfig config, ReplicatedState application, Deque<AutoCloseable> resources)
      throws IOException {
    this.config = config;
    this.application = application;
    this.resources = resources;
    resources.push(DirectoryLock.acquire(config.dataDirectory()));
    DataDirectory.checkFormat(config);
    Path raftDirectory = config.dataDirectory().resolve("raft");
    DurableFiles.createDirectories(raftDirectory);
    staleMarker = new StaleMarker(config.dataDirectory());
    store = new BlobStore(config.dataDirectory(), this::handlePayloadWriteFailure);
    network = new PeerNetwork(config);
    resources.push(network);
    prober = new FenceProber(config, network.getPeers());
    QuorumTracker quorum = new QuorumTracker(config.getMajority());
    transport = new RatisTransport(config, network, this::allowsVote, quorum);
    payloads = new ReplicatedPayloads(store, network.getPeers(), config, this::isLeader);
    resources.push(payloads::close);
    state =
        new StateAdapter(
            application, store, staleMarker, this::handleFatalError, changeSignals::release);
    backlog =
        new PayloadBacklog(
            store, network.getPeers(), config.getMajority(), state, application.getArchive());
    RaftGroup group = RaftSettings.createGroup(config);
    MetadataRecovery.repairEmptyFiles(raftDirectory, config.selfId(), staleMarker);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(config.selfId()))
            .setGroup(group)
            .setStateMachine(state)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(RaftSettings.createProperties(raftDirectory.toAbsolutePath()))
            .setParameters(transport.createParameters())
            .build();
    resources.push(server);
    resources.push(network); // Again, so that no call reaches Ratis while it closes.
    division = server.getDivision(group.getGroupId());
    calls = new RaftClientCalls(division, state, quorum, network);
  }

  private void startServices() throws IOException {
    server.start();
    if (config.overrideFence()) {
      staleMarker.requireAbsent();
    }
    RaftReceiver receiver =
        new RaftReceiver(
            transport.getElectionGate(),
            division,
            state,
            prober::getFence,
            this::allowsVote,
            new AppendAdmission(store, network.getPeers()),
            this::handleFatalError);
    PayloadService payloadService =
        new PayloadService(store, network, new PayloadRelays(store, this::getTerm));
    FailoverMonitor failover =
        new FailoverMonitor(
            config, network.getPeers(), division, receiver, transport, backlog, this::isReady);
    Map<PeerMethod, PeerNetwork.Handler> handlers = new EnumMap<>(PeerMethod.class);
    handlers.put(PeerMethod.REQUEST_VOTE, receiver::handleVote);
    handlers.put(PeerMethod.APPEND_ENTRIES, receiver::handleAppend);
    handlers.put(PeerMethod.INSTALL_SNAPSHOT, receiver::handleSnapshot);
    handlers.put(
        PeerMethod.GET_LOG_POSITION,
        request -> prober.answerRequest(request, receiver::getLogPosition));
    handlers.put(
        PeerMethod.COMMIT_START_ENTRY,
        request -> prober.answerRequest(request, calls::commitStartEntry));
    handlers.put(PeerMethod.GET_READ_INDEX, request -> calls.handleReadIndex());
    handlers.put(PeerMethod.GET_FAILOVER_STATUS, request -> failover.getStatus().encode());
    handlers.put(PeerMethod.GET_PAYLOAD_STATUS, payloadService::handleStatus);
    handlers.put(PeerMethod.PUSH_PAYLOAD, payloadService);
    handlers.put(PeerMethod.READ_PAYLOAD, payloadService::handleRead);
    handlers.put(PeerMethod.DISCARD_PROBE, _ -> new byte[0]);
    network.startServer(handlers);
    if (config.overrideFence()) {
      LOGGER.warn(
          "{}: the start-up fence is overridden; it needs only a majority", config.selfId());
    }
    startThread(Thread.ofPlatform().daemon(), "fence", this::runFence);
    startThread(Thread.ofPlatform().daemon(), "monitor", this::runMonitor);
    startThread(Thread.ofVirtual(), "catch-up", this::runCatchUp);
    startThread(Thread.ofPlatform().daemon(), "failover", () -> runFailover(failover));
    PayloadMaintenance maintenance =
        new PayloadMaintenance(store, payloads, backlog, division.getRaftLog());
    // A full disk must be able to free space for the catch-up.
    startMaintenance("deletion", this::hasAppliedMark, maintenance::deleteUnused);
    // A follower's backlog delays no commit, so it leaves the bandwidth to the pushes.
    startMaintenance(
        "repair",
        this::isReady,
        () -> maintenance.repairPayloads(isLeader() ? MAX_PARALLEL_FETCHES : 1));
    startMaintenance("scrub", this::isReady, maintenance::scrubPayloads);
  }

  /** Probes until this replica has applied its mark. From then on, its own log enforces it. */
  private void runFence() throws IOException, InterruptedException {
    while (!hasAppliedMark()) {
      prober.runStep(division.getInfo().getLeaderId() != null);
      Thread.sleep(PROBE_INTERVAL);
    }
    // Only a leader of at least the mark's term makes this replica store that term.
    while (!ready || division.getInfo().getLeaderId() == null) {
      Thread.sleep(PROBE_INTERVAL);
    }
    staleMarker.deleteMarker();
  }

  private boolean hasAppliedMark() {
    return prober.getFence().isAtOrAfterMark(state.getLastAppliedTermIndex());
  }

  /** Fetches before the mark is applied too, since a leader may need this replica's vote first. */
  private void runCatchUp() throws InterruptedException {
    while (!ready) {
      boolean markApplied = hasAppliedMark();
      try {
        long absentCount = backlog.fetchMissing(MAX_PARALLEL_FETCHES);
        if (markApplied) {
          if (absentCount > 0) {
            LOGGER.warn(
                "{}: {} payloads in use are on no answering peer", config.selfId(), absentCount);
          }
          ready = true;
          changeSignals.release();
        }
        Thread.sleep(PROBE_INTERVAL);
      } catch (IOException e) {
        LOGGER.warn("{}: cannot catch up yet: {}", config.selfId(), e.getMessage());
        Thread.sleep(MAINTENANCE_INTERVAL);
      }
    }
  }

  private boolean allowsVote(RequestVoteRequestProto request) {
    return prober.getFence().allowsVote(request) && (ready || backlog.isFetched());
  }

  private void runFailover(FailoverMonitor failover) throws IOException, InterruptedException {
    while (!stopping.get()) {
      Thread.sleep(failover.runStep());
    }
  }

  private void runMonitor() throws IOException, InterruptedException {
    while (!stopping.get()) {
      if (changeSignals.tryAcquire(MONITOR_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
        changeSignals.drainPermits();
      }
      checkRatisHealth();
      if (payloadWriteFailed.getAndSet(false)) {
        stepDown(); // A peer's disk may still work.
      }
      if (stepDownRequested.getAndSet(false) && calls.isLeading() && config.peerIds().size() > 1) {
        // A deposed leader times out first, so it would win again.
        transport.abstainFromCandidacy(ABSTENTION_AFTER_STEP_DOWN);
        calls.requestStepDown();
      }
      long leaderTerm = isLeader() ? getTerm() : -1;
      if (leaderTerm != reportedLeaderTerm || isReady() != reportedReady) {
        reportedLeaderTerm = leaderTerm;
        reportedReady = isReady();
        application.handleLeadershipChange();
      }
    }
  }

  /** After some failures, Ratis closes a component without a notification. */
  private void checkRatisHealth() throws IOException {
    if (!division.getInfo().isAlive() || !division.getRaftLog().isOpened()) {
      throw new IOException("the Raft server has closed itself after an error");
    }
    long voteRequestCount = transport.getVoteRequestCount();
    boolean silent = division.getInfo().isCandidate() && voteRequestCount == seenVoteRequestCount;
    seenVoteRequestCount = voteRequestCount;
    silentCandidateChecks = silent ? silentCandidateChecks + 1 : 0;
    if (silentCandidateChecks > MAX_SILENT_CANDIDATE_CHECKS) {
      throw new IOException("the election has stopped, because the term cannot be written");
    }
  }

  private void startMaintenance(String name, BooleanSupplier condition, Step step) {
    startThread(
        Thread.ofVirtual(),
        name,
        () -> {
          while (!stopping.get()) {
            Thread.sleep(MAINTENANCE_INTERVAL);
            try {
              if (condition.getAsBoolean()) {
                step.run();
              }
            } catch (IOException e) {
              LOGGER.warn("{}: payload {} failed: {}", config.selfId(), name, e.toString());
            }
          }
        });
  }

  private void startThread(Thread.Builder builder, String name, Step body) {
    Thread thread =
        builder
            .name(config.selfId() + "-" + name)
            .start(
                () -> {
                  try {
                    body.run();
                  } catch (Throwable e) {
                    handleFatalError(e);
                  }
                });
    resources.push(
        () -> {
          thread.interrupt();
          thread.join(Duration.ofSeconds(2));
        });
  }

  @Override
  public CompletableFuture<byte[]> propose(byte[] command, List<BlobId> payloadIds) {
    List<BlobId> ids = List.copyOf(payloadIds);
    ByteString data = EntryFormat.encode(command, ids);
    if (data.size() > RaftSettings.MAX_ENTRY_SIZE - ENTRY_OVERHEAD) {
      return CompletableFuture.failedFuture(
          new IOException("an entry of " + data.size() + " bytes exceeds the limit of 4 MiB"));
    }
    long term = getTerm();
    if (!isLeader()) {
      return CompletableFuture.failedFuture(
          new NotLeaderException(config.selfId() + " is not the leader"));
    }
    BlobStore.Pins pins = store.acquirePins(ids);
    return Futures.startTask(
        () -> {
          try (pins) {
            payloads.replicateToMajority(pins);
            int permits =
                Math.clamp(
                    ids.stream().mapToLong(BlobId::size).sum(), 0, MAX_UNCOMMITTED_PAYLOAD_BYTES);
            if (permits > 0) {
              uncommittedBytes.acquire(permits);
            }
            try {
              return calls.commitEntry(data, term).getMessage().getContent().toByteArray();
            } finally {
              uncommittedBytes.release(permits);
            }
          }
        });
  }

  @Override
  public CompletableFuture<Void> awaitLinearizable() {
    return CompletableFuture.runAsync(
        () -> {
          if (!isReady()) {
            throw new NotLeaderException(config.selfId() + " has not caught up with its group");
          }
          calls.awaitLinearizable();
        },
        Thread::startVirtualThread);
  }

  @Override
  public boolean isLeader() {
    return isReady() && calls.isLeading();
  }

  @Override
  public Optional<String> findLeaderId() {
    return Optional.ofNullable(division.getInfo().getLeaderId()).map(RaftPeerId::toString);
  }

  @Override
  public void stepDown() {
    stepDownRequested.set(true);
    changeSignals.release();
  }

  @Override
  public boolean hasAllPayloads() {
    return isReady() && backlog.hasAllPayloads();
  }

  @Override
  public boolean isReady() {
    return ready && !stopping.get();
  }

  @Override
  public Duration measureLatency() throws IOException {
    return LatencyProbe.measureLatency(config, network.getPeers());
  }

  @Override
  public long getTerm() {
    return division.getInfo().getCurrentTerm();
  }

  @Override
  public long getAppliedIndex() {
    return state.getAppliedIndex();
  }

  @Override
  public Payloads getPayloads() {
    return payloads;
  }

  @Override
  public CompletableFuture<Void> getTermination() {
    return CompletableFuture.allOf(termination);
  }

  private void handlePayloadWriteFailure(IOException failure) {
    // An interrupt closes a file channel, and says nothing about the disk.
    if (!Thread.currentThread().isInterrupted() && !payloadWriteFailed.getAndSet(true)) {
      LOGGER.error("{}: cannot store a payload: {}", config.selfId(), failure.toString());
    }
  }

  /** May be called on any of Ratis's threads, which cannot close Ratis themselves. */
  private void handleFatalError(Throwable cause) {
    if (stopping.compareAndSet(false, true)) {
      LOGGER.error("{}: stopping after an unrecoverable error", config.selfId(), cause);
      Thread.startVirtualThread(() -> termination.completeExceptionally(cause));
      Thread.ofPlatform().daemon().start(() -> closeAll(resources));
    }
  }

  @Override
  public void close() {
    boolean first = stopping.compareAndSet(false, true);
    closeAll(resources);
    if (first) {
      termination.complete(null);
    }
  }

  private static void closeAll(Deque<AutoCloseable> resources) {
    boolean interrupted = Thread.interrupted();
    synchronized (resources) {
      while (!resources.isEmpty()) {
        try {
          resources.pop().close();
        } catch (Exception e) {
          LOGGER.warn("cannot close a part of the replica", e);
        }
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
