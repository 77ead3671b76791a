package org.nareva.replication;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.consensus.EntryFormat;
import org.nareva.replication.consensus.PayloadHooks;
import org.nareva.replication.consensus.RaftNode;
import org.nareva.replication.consensus.RaftSettings;
import org.nareva.replication.consensus.StaleMarker;
import org.nareva.replication.payloads.BlobStore;
import org.nareva.replication.payloads.PayloadBacklog;
import org.nareva.replication.payloads.PayloadMaintenance;
import org.nareva.replication.payloads.PayloadService;
import org.nareva.replication.payloads.PushBarrier;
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
  private static final int ENTRY_OVERHEAD = 1024;

  private final GroupConfig config;
  private final Deque<AutoCloseable> resources;
  private final BlobStore store;
  private final PeerNetwork network;
  private final ReplicatedPayloads payloads;
  private final PayloadBacklog backlog;
  private final PushBarrier barrier;
  private final PayloadMaintenance maintenance;
  private final HealthProbes health;
  private final RaftNode node;

  private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();
  private final AtomicBoolean stopping = new AtomicBoolean();

  @FunctionalInterface
  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  static ReplicaGroup open(GroupConfig config, ReplicatedState application) throws IOException {
    Deque<AutoCloseable> resources = new ArrayDeque<>();
    try {
      RaftReplica replica = new RaftReplica(config, application, resources);
      replica.startServices(application);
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
    health = new HealthProbes(config, network, this::getVoters, store.work);
    payloads =
        new ReplicatedPayloads(
            config.selfId(),
            store,
            network,
            this::getVoters,
            this::getPayloadHolders,
            this::getLeaderTerm,
            health::getSlowReplicaIds,
            health::reportSlowStep);
    resources.push(payloads::close);
    node = new RaftNode(config, network, application, this, store.work, this::handleFatalError);
    resources.push(node);
    resources.push(network); // Again, so that no call reaches Ratis while it closes.
    backlog = new PayloadBacklog(store, network, this::getVoters, node.getState(), application);
    barrier = new PushBarrier(config.selfId(), node, network, payloads);
    maintenance =
        new PayloadMaintenance(
            config.selfId(),
            store,
            payloads,
            backlog,
            barrier,
            node,
            application::mayRecoverCommands);
  }

  private void startServices(ReplicatedState application) throws IOException {
    Map<PeerMethod, PeerNetwork.Handler> handlers = node.start();
    if (application.mayRecoverCommands() && new StaleMarker(config.dataDirectory()).isPresent()) {
      store.startQuarantine();
    }
    var payloadService = new PayloadService(store);
    handlers.put(PeerMethod.LIST_PUSHES, _ -> barrier.listPushes());
    handlers.put(PeerMethod.GET_PAYLOAD_STATUS, payloadService::handleStatus);
    handlers.put(PeerMethod.PUSH_PAYLOAD, createPushHandler(payloadService));
    handlers.put(PeerMethod.AWAIT_PAYLOAD_LENGTH, payloadService::handleAwaitLength);
    handlers.put(PeerMethod.READ_PAYLOAD, payloadService::handleRead);
    handlers.put(
        PeerMethod.FETCH_ALL_PAYLOADS,
        _ -> {
          fetchAllPayloads();
          return new byte[0];
        });
    health.addHandlers(handlers);
    network.startServer(handlers);
    startThread("repair", maintenance::runRepair);
    startThread("deletion", maintenance::runDeletion);
    startThread("scrub", maintenance::runScrub);
  }

  /** A refused disk deletes nothing and is about to be replaced, so it stores no copy. */
  private PeerNetwork.Handler createPushHandler(PayloadService service) {
    return new PeerNetwork.Handler() {
      @Override
      public byte @Nullable [] handleInOrder(ByteBuffer request) throws IOException {
        Optional<String> refusal = findRefusal();
        if (refusal.isPresent()) {
          throw new IOException(refusal.get());
        }
        return service.handleInOrder(request);
      }

      @Override
      public byte[] handle(ByteBuffer request) throws IOException {
        return service.handle(request);
      }
    };
  }

  @Override
  public boolean allowsEarlyVote() {
    return backlog.isFetched();
  }

  @Override
  public boolean isSlowReplica() {
    return health.getSlowReplicaIds().contains(config.selfId());
  }

  @Override
  public int countMissing() {
    return backlog.findMissing().size();
  }

  @Override
  public void fetchAllPayloads() throws IOException {
    maintenance.fetchAllPayloads();
  }

  @Override
  public Voters getVoters() {
    return node.getVoters();
  }

  private Voters getPayloadHolders() {
    return node.getMembership().getPayloadHolders();
  }

  private void startThread(String name, Step body) {
    Thread thread =
        Thread.ofVirtual()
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
    ByteString data = EntryFormat.encode(command, getAppliedIndex());
    if (data.size() > RaftSettings.MAX_ENTRY_SIZE - ENTRY_OVERHEAD) {
      return CompletableFuture.failedFuture(
          new IOException("an entry of " + data.size() + " bytes exceeds the limit of 4 MiB"));
    }
    long term = getLeaderTerm();
    if (term < 0) {
      return CompletableFuture.failedFuture(
          new NotLeaderException(config.selfId() + " is not the leader"));
    }
    BlobStore.Pins pins = store.acquirePins(payloadIds);
    return Futures.startTask(
        () -> {
          try (pins) {
            return payloads
                .commitWithCopies(
                    pins,
                    term,
                    () -> node.getCalls().commitEntry(data, term, health::reportSlowStep))
                .getMessage()
                .getContent()
                .toByteArray();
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
  public Duration getQuorumAge() {
    return node.getQuorumAge();
  }

  private long getLeaderTerm() {
    long term = getTerm();
    return isLeader() ? term : -1;
  }

  @Override
  public Optional<String> findLeaderId() {
    return node.findLeaderId();
  }

  @Override
  public void transferLeadership(String peerId) {
    node.getCalls().transferLeadership(peerId);
  }

  @Override
  public boolean hasAllPayloads() {
    return isReady() && node.getMembership().isMember() && backlog.hasAllPayloads();
  }

  @Override
  public boolean hasWholeArchive() {
    return backlog.hasWholeArchive();
  }

  @Override
  public boolean isReady() {
    return node.isReady() && !stopping.get();
  }

  @Override
  public boolean isIsolated() {
    return isReady() && node.isIsolated();
  }

  @Override
  public Optional<String> findRefusal() {
    return node.findRefusal();
  }

  @Override
  public Optional<String> findWaitCause() {
    return node.findWaitCause();
  }

  @Override
  public Watermarks getWatermarks() {
    return node.getWatermarks();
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
      LOGGER.error("{}: cannot store or read a payload: {}", config.selfId(), failure.toString());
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
