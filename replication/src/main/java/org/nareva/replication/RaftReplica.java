package org.nareva.replication;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.function.CheckedFunction;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.consensus.EntryFormat;
import org.nareva.replication.consensus.PayloadHooks;
import org.nareva.replication.consensus.RaftNode;
import org.nareva.replication.consensus.RaftSettings;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wires consensus, the payload store and the network together, and owns their life cycle. */
final class RaftReplica implements ReplicaGroup, PayloadHooks {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftReplica.class);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);
  private static final int ENTRY_OVERHEAD = 1024;
  private static final int MAX_PARALLEL_FETCHES = 8;

  /** Bounds what a follower may have to fetch before a new leader can commit. */
  private static final int MAX_UNCOMMITTED_PAYLOAD_BYTES = 32 << 20;

  private final GroupConfig config;
  private final Deque<AutoCloseable> resources;
  private final BlobStore store;
  private final PeerNetwork network;
  private final ReplicatedPayloads payloads;
  private final PayloadBacklog backlog;
  private final AppendAdmission admission;
  private final HealthProbes health;
  private final RaftNode node;

  private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();
  private final AtomicBoolean stopping = new AtomicBoolean();
  private final Semaphore uncommittedBytes = new Semaphore(MAX_UNCOMMITTED_PAYLOAD_BYTES, true);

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
    this.resources = resources;
    resources.push(DirectoryLock.acquire(config.dataDirectory()));
    DataDirectory.checkFormat(config);
    store = new BlobStore(config.dataDirectory(), this::handlePayloadWriteFailure);
    network = new PeerNetwork(config);
    resources.push(network);
    health = new HealthProbes(config, network);
    payloads = new ReplicatedPayloads(store, network.getPeers(), config, this::isLeader);
    resources.push(payloads::close);
    node = new RaftNode(config, network, application, this, this::handleFatalError);
    resources.push(node);
    resources.push(network); // Again, so that no call reaches Ratis while it closes.
    backlog =
        new PayloadBacklog(
            store,
            network.getPeers(),
            config.getMajority(),
            node.getState(),
            application.getArchive());
    admission = new AppendAdmission(store, network.getPeers());
  }

  private void startServices() throws IOException {
    Map<PeerMethod, PeerNetwork.Handler> handlers = node.start();
    PayloadService payloadService =
        new PayloadService(store, network, new PayloadRelays(store, this::getTerm));
    handlers.put(PeerMethod.GET_PAYLOAD_STATUS, payloadService::handleStatus);
    handlers.put(PeerMethod.PUSH_PAYLOAD, payloadService);
    handlers.put(PeerMethod.READ_PAYLOAD, payloadService::handleRead);
    health.addHandlers(handlers);
    network.startServer(handlers);
    if (config.overrideFence()) {
      LOGGER.warn(
          "{}: the start-up fence is overridden; it needs only a majority", config.selfId());
    }
    startThread(Thread.ofVirtual(), "catch-up", this::runCatchUp);
    PayloadMaintenance maintenance =
        new PayloadMaintenance(store, payloads, backlog, node.getLog());
    // A full disk must be able to free space for the catch-up.
    startMaintenance("deletion", node::hasAppliedMark, maintenance::deleteUnused);
    // A follower's backlog delays no commit, so it leaves the bandwidth to the pushes.
    startMaintenance(
        "repair",
        this::isReady,
        () -> maintenance.repairPayloads(isLeader() ? MAX_PARALLEL_FETCHES : 1));
    startMaintenance("scrub", this::isReady, maintenance::scrubPayloads);
  }

  /** Fetches before the mark is applied too, since a leader may need this replica's vote first. */
  private void runCatchUp() throws InterruptedException {
    while (!node.isReady()) {
      boolean markApplied = node.hasAppliedMark();
      try {
        long absentCount = backlog.fetchMissing(MAX_PARALLEL_FETCHES);
        if (markApplied) {
          if (absentCount > 0) {
            LOGGER.warn(
                "{}: {} payloads in use are on no answering peer", config.selfId(), absentCount);
          }
          node.markReady();
        }
        Thread.sleep(PROBE_INTERVAL);
      } catch (IOException e) {
        LOGGER.warn("{}: cannot catch up yet: {}", config.selfId(), e.getMessage());
        Thread.sleep(MAINTENANCE_INTERVAL);
      }
    }
  }

  @Override
  public boolean allowsEarlyVote() {
    return backlog.isFetched();
  }

  @Override
  public int countMissing() {
    return backlog.findMissing().size();
  }

  @Override
  public void handleApplied(List<BlobId> ids) {
    ids.forEach(store::endLease);
  }

  @Override
  public AppendEntriesReplyProto admitEntries(
      AppendEntriesRequestProto request,
      CheckedFunction<AppendEntriesRequestProto, AppendEntriesReplyProto, IOException> append)
      throws IOException {
    try (BlobStore.Pins _ = admission.acquirePins(request)) {
      var entries = request.getEntriesList().subList(0, admission.countAdmissible(request));
      return append.apply(request.toBuilder().clearEntries().addAllEntries(entries).build());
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
              return node.getCalls()
                  .commitEntry(data, term, health::reportSlowStep)
                  .getMessage()
                  .getContent()
                  .toByteArray();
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
          node.getCalls().awaitLinearizable();
        },
        Thread::startVirtualThread);
  }

  @Override
  public boolean isLeader() {
    return isReady() && node.isLeader();
  }

  @Override
  public Optional<String> findLeaderId() {
    return node.findLeaderId();
  }

  @Override
  public void transferLeadership(String peerId) {
    var _ = Futures.startTask(() -> node.getCalls().transferLeadership(peerId));
  }

  @Override
  public boolean hasAllPayloads() {
    return isReady() && backlog.hasAllPayloads();
  }

  @Override
  public boolean isReady() {
    return node.isReady() && !stopping.get();
  }

  @Override
  public HealthProbes getHealthProbes() {
    return health;
  }

  @Override
  public long getTerm() {
    return node.getTerm();
  }

  @Override
  public long getAppliedIndex() {
    return node.getState().getAppliedIndex();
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
    if (!Thread.currentThread().isInterrupted() && health.reportWriteFailure()) {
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
