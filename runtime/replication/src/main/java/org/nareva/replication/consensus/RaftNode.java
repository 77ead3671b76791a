package org.nareva.replication.consensus;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.Futures;
import org.nareva.replication.GroupConfig;
import org.nareva.replication.ReplicatedState;
import org.nareva.replication.Voters;
import org.nareva.replication.WatermarkStore.Watermark;
import org.nareva.replication.Watermarks;
import org.nareva.replication.WorkMonitor;
import org.nareva.replication.consensus.HistoryCheck.Report;
import org.nareva.replication.peers.PeerMethod;
import org.nareva.replication.peers.PeerNetwork;
import org.nareva.storage.DurableFiles;

/** One Ratis server with its fence and failure detection. It owns their threads. */
public final class RaftNode implements AutoCloseable {
  private static final Duration FENCE_PROBE_INTERVAL = Duration.ofMillis(100);
  private static final Duration REFUSED_PROBE_INTERVAL = Duration.ofSeconds(1);

  /** Over three heartbeat intervals of an idle group, and longer than an election. */
  private static final Duration ISOLATION_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration SILENT_CANDIDATE_TIMEOUT = Duration.ofSeconds(30);

  /** A pause of the process also exceeds that timeout, but makes no checks. */
  private static final int MAX_SILENT_CANDIDATE_CHECKS = 50;

  /** What the application has been told. {@code leaderId} is empty during an election. */
  private record Leadership(long term, String leaderId, boolean isLeader, boolean isReady) {}

  private final GroupConfig config;
  private final PeerNetwork network;
  private final ReplicatedState application;
  private final PayloadHooks payloads;
  private final Consumer<Throwable> fatalErrorHandler;
  private final Semaphore changeSignals = new Semaphore(0);
  private final StaleMarker staleMarker;
  private final FenceProber prober;
  private final QuorumTracker quorum;
  private final ElectionGate electionGate = new ElectionGate(this::isCandidate);
  private final RatisTransport transport;
  private final StateAdapter state;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final MembershipChanger membership;
  private final RaftClientCalls calls;
  private final RaftReceiver receiver;
  private final FailoverMonitor failover;
  private final WatermarkKeeper watermarks;
  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private volatile Leadership leadership = new Leadership(0, "", false, false);
  private volatile boolean ready;
  private volatile long leaderContactNanos = System.nanoTime() - ISOLATION_TIMEOUT.toNanos();
  private volatile boolean closed;
  private int silentCandidateCheckCount;
  private long identifiedTerm;

  /** Opens the log. {@code fatalErrorHandler} must close this node, on another thread. */
  public RaftNode(
      GroupConfig config,
      PeerNetwork network,
      ReplicatedState application,
      PayloadHooks payloads,
      WorkMonitor work,
      Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    this.config = config;
    this.network = network;
    this.application = application;
    this.payloads = payloads;
    this.fatalErrorHandler = fatalErrorHandler;
    Path directory = config.dataDirectory().resolve("raft").toAbsolutePath();
    DurableFiles.createDirectories(directory);
    staleMarker = new StaleMarker(config.dataDirectory());
    MetadataRecovery.requireReadable(directory);
    MetadataRecovery.repairEmptyFiles(directory, config.selfId());
    prober = new FenceProber(config, network, this::getVoters);
    quorum = new QuorumTracker(this::getVoters, changeSignals::release);
    transport =
        new RatisTransport(
            config, network, application, this::allowsCandidacy, quorum, electionGate);
    state =
        new StateAdapter(
            application,
            staleMarker,
            new CommitIndexFile(config.dataDirectory(), !network.getPeers().isEmpty()),
            work,
            fatalErrorHandler,
            changeSignals::release);
    RaftGroup group = RaftSettings.createGroup(config);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(config.selfId()))
            .setGroup(group)
            .setStateMachine(state)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(RaftSettings.createProperties(directory))
            .setParameters(transport.createParameters())
            .build();
    division = server.getDivision(group.getGroupId());
    membership = new MembershipChanger(config, network, this, division, quorum, payloads);
    calls = new RaftClientCalls(division, state, quorum, network);
    receiver =
        new RaftReceiver(
            electionGate, division, state, prober::getFence, this::allowsVote, fatalErrorHandler);
    failover =
        new FailoverMonitor(config, network, this, receiver, payloads, changeSignals::release);
    watermarks = new WatermarkKeeper(config.selfId(), this);
  }

  /** Starts the server, and returns the handlers of the peers' calls to it, in a mutable map. */
  public Map<PeerMethod, PeerNetwork.Handler> start() throws IOException {
    server.start();
    RatisRoles.startAsFollower(division);
    // Without peers there is no fence, so Ratis could purge the log during the read.
    if (!network.getPeers().isEmpty()) {
      state.addRetainedEntries(division.getRaftLog());
    }
    network.setDisconnectListener(failover::handleDisconnect);

    Map<PeerMethod, PeerNetwork.Handler> handlers = new EnumMap<>(PeerMethod.class);
    handlers.put(PeerMethod.APPEND_ENTRIES, createAppendHandler());
    handlers.put(
        PeerMethod.REQUEST_VOTE,
        request -> {
          byte[] reply = receiver.handleVote(request);
          changeSignals.release();
          return reply;
        });
    handlers.put(PeerMethod.START_ELECTION, receiver::handleTransfer);
    handlers.put(PeerMethod.INSTALL_SNAPSHOT, receiver::handleSnapshot);
    handlers.put(
        PeerMethod.GET_LOG_POSITION, request -> prober.answerRequest(request, this::createReport));
    handlers.put(
        PeerMethod.COMMIT_START_ENTRY,
        request -> prober.answerRequest(request, this::commitStartEntry));
    handlers.put(PeerMethod.GET_READ_INDEX, _ -> calls.handleReadIndex());
    handlers.put(
        PeerMethod.GET_FAILOVER_STATUS,
        _ -> {
          quorum.triggerHeartbeats(); // The caller has missed one, or has just started.
          return failover.getStatus().encode();
        });
    startThread("fence", this::runFence);
    startThread("monitor", this::runMonitor);
    startThread("watermark", watermarks::run);
    startThread("membership", membership::run);
    return handlers;
  }

  /** Returns this leader's report, with a newly committed entry as its position. */
  private Report commitStartEntry() throws IOException {
    LogPosition position = calls.commitStartEntry();
    return createReport().withPosition(position);
  }

  private Report createReport() throws IOException {
    return receiver.createReport(calls.getClientId());
  }

  /** A heartbeat needs no disk, so it is answered on its connection's thread. */
  private PeerNetwork.Handler createAppendHandler() {
    return new PeerNetwork.Handler() {
      @Override
      public byte @Nullable [] handleInOrder(ByteBuffer request) throws IOException {
        return AppendMessage.isHeartbeat(request) ? handle(request) : null;
      }

      @Override
      public byte[] handle(ByteBuffer request) throws IOException {
        AppendMessage message = AppendMessage.decode(request);
        AppendEntriesReplyProto reply = receiver.handleAppend(message.request());
        if (reply.getResult() != AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
          leaderContactNanos = System.nanoTime();
          failover.recordContact(RaftSettings.getHeartbeatInterval(message.isIdle()));
          if (!message.attachment().isEmpty()) {
            application.handleHeartbeatAttachment(message.attachment().toByteArray());
          }
        }
        return reply.toByteArray();
      }
    };
  }

  /** Probes until this replica has applied its mark. From then on, its own log enforces it. */
  private void runFence() throws IOException, InterruptedException {
    while (!hasAppliedMark()) {
      prober.runStep(findLeaderId().isPresent(), this::createReport);
      changeSignals.release();
      if (findRefusal().isPresent()) {
        staleMarker.writeCause("was refused by its group");
        Thread.sleep(REFUSED_PROBE_INTERVAL);
      } else {
        Thread.sleep(FENCE_PROBE_INTERVAL);
      }
    }
    // Only a leader of at least the mark's term makes this replica store that term.
    while (!ready || findLeaderId().isEmpty()) {
      Thread.sleep(FENCE_PROBE_INTERVAL);
    }
    staleMarker.deleteMarker();
  }

  /** Runs after each event, and when a follower's next heartbeat or a leader's quorum expires. */
  private void runMonitor() throws IOException, InterruptedException {
    while (!closed) {
      checkRatisHealth();
      if (!membership.isMember()) {
        RatisRoles.postponeElection(division);
      }
      DivisionInfo info = division.getInfo();
      long term = getTerm();
      long quorumNanos = info.isLeader() ? quorum.getRemainingNanos(term) : 0;
      if (info.isLeaderReady() && identifiedTerm != term) {
        identifiedTerm = term;
        // Gives the term its identity in the LogHistory, even if no command follows.
        var _ = Futures.startTask(calls::commitStartEntry);
      }
      boolean isReady = ready;
      boolean isLeader = isReady && quorumNanos > 0 && info.isLeaderReady();
      var current = new Leadership(term, findLeaderId().orElse(""), isLeader, isReady);
      if (!current.equals(leadership)) {
        leadership = current;
        application.handleLeadershipChange();
        watermarks.wakeUp();
      }
      long waitNanos = Math.min(failover.runStep(), SILENT_CANDIDATE_TIMEOUT.toNanos());
      if (changeSignals.tryAcquire(
          quorumNanos > 0 ? Math.min(quorumNanos, waitNanos) : waitNanos, TimeUnit.NANOSECONDS)) {
        changeSignals.drainPermits();
      }
    }
  }

  /** After some failures, Ratis closes a component without a notification. */
  private void checkRatisHealth() throws IOException {
    if (!division.getInfo().isAlive() || !division.getRaftLog().isOpened()) {
      throw new IOException("the Raft server has closed itself after an error");
    }
    // Every election ends within the timeout of its vote requests.
    if (isCandidate()
        && division.getInfo().getRoleInfoProto().getRoleElapsedTimeMs()
            > SILENT_CANDIDATE_TIMEOUT.toMillis()) {
      if (++silentCandidateCheckCount > MAX_SILENT_CANDIDATE_CHECKS) {
        throw new IOException("the election has stopped, because the term cannot be written");
      }
    } else {
      silentCandidateCheckCount = 0;
    }
  }

  private boolean isCandidate() {
    return division.getInfo().isCandidate();
  }

  private boolean allowsVote(RequestVoteRequestProto request) {
    return prober.getFence().allowsVote(request) && (ready || payloads.allowsEarlyVote());
  }

  /** A candidate has voted for itself, so the rule for its vote applies. */
  private boolean allowsCandidacy(RequestVoteRequestProto request) {
    changeSignals.release();
    return allowsVote(request);
  }

  FailoverStatus.Role getFailoverRole(LogPosition position) {
    Fence fence = prober.getFence();
    if (hasQuorum() || isCandidate()) {
      return FailoverStatus.Role.LEADER;
    }
    if (fence.mark() == null || !(ready || payloads.allowsEarlyVote())) {
      return FailoverStatus.Role.STARTING;
    }
    // After a term without an entry, Ratis's own timer and pre-vote are left to decide.
    return division.getInfo().isFollower()
            && membership.isMember()
            && (position.lastEntry().getTerm() == position.term()
                || position.term() == Watermarks.getEpochStart(position.term()))
            && position.term() >= fence.getTerm()
            && fence.isAtOrAfterMark(position.lastEntry())
        ? FailoverStatus.Role.ELIGIBLE
        : FailoverStatus.Role.VOTER;
  }

  Fence getFence() {
    return prober.getFence();
  }

  /** Returns whether this replica is still starting, in a majority that has no leader. */
  boolean needsEpoch() {
    return !hasAppliedMark()
        && getVoters().isMajorityWith(failover.getLeaderlessPeers().stream())
        && failover.getLeaderlessPeers().size() < network.getPeers().size();
  }

  void takeMark(long claimedTerm, Watermark watermark) throws IOException {
    prober.takeMark(claimedTerm, watermark, failover.getLeaderlessPeers(), createReport());
    changeSignals.release();
  }

  /** The end of the term interrupts a leader's caller, which would abort Ratis's write of it. */
  void raiseTerm(long term) throws IOException {
    var _ =
        Futures.await(
            Futures.startTask(
                () -> {
                  receiver.raiseTerm(term);
                  changeSignals.release();
                  return term;
                }));
  }

  public MembershipChanger getMembership() {
    return membership;
  }

  public Voters getVoters() {
    return membership.getVoters();
  }

  public Watermarks getWatermarks() {
    return watermarks;
  }

  boolean hasQuorum() {
    return division.getInfo().isLeader() && quorum.getRemainingNanos(getTerm()) > 0;
  }

  private void startThread(String name, CheckedRunnable<Exception> body) {
    Runnable task =
        () -> {
          try {
            body.run();
          } catch (Throwable e) {
            if (!closed) {
              fatalErrorHandler.accept(e);
            }
          }
        };
    threads.add(Thread.ofPlatform().daemon().name(config.selfId() + "-" + name).start(task));
  }

  public Optional<String> findWaitCause() {
    return ready || findLeaderId().isPresent() ? Optional.empty() : prober.findWaitCause();
  }

  /** Returns why the {@link HistoryCheck} keeps this replica out of its group. */
  public Optional<String> findRefusal() {
    return prober.findRefusal();
  }

  public boolean hasAppliedMark() {
    return prober.getFence().isAtOrAfterMark(state.getLastAppliedTermIndex());
  }

  /** Reports that this replica has applied its mark, and fetched that state's payloads. */
  public void markReady() {
    ready = true;
    changeSignals.release();
  }

  public boolean isReady() {
    return ready && !closed;
  }

  public boolean isIsolated() {
    return !hasQuorum() && System.nanoTime() - leaderContactNanos >= ISOLATION_TIMEOUT.toNanos();
  }

  /** Becomes true only just before the application is told, so no change goes unreported. */
  public boolean isLeader() {
    Leadership current = leadership;
    return current.isLeader
        && !closed
        && division.getInfo().isLeader()
        && current.term == getTerm();
  }

  public Duration getQuorumAge() {
    return quorum.getConfirmationAge(getTerm());
  }

  public Optional<String> findLeaderId() {
    return Optional.ofNullable(division.getInfo().getLeaderId()).map(RaftPeerId::toString);
  }

  public long getTerm() {
    return division.getInfo().getCurrentTerm();
  }

  public long getLastLogIndex() {
    return division.getRaftLog().getNextIndex() - 1;
  }

  public StateAdapter getState() {
    return state;
  }

  public RaftClientCalls getCalls() {
    return calls;
  }

  @Override
  public void close() throws IOException {
    closed = true;
    threads.forEach(Thread::interrupt);
    try (server) {
      for (Thread thread : threads) {
        thread.join(Duration.ofSeconds(2));
      }
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
  }
}
