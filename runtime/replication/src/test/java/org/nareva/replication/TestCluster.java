package org.nareva.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.nareva.replication.consensus.StaleMarker;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;

/** An in-process group with real sockets, TLS and disks, and a proxy on each directed pair. */
public final class TestCluster implements AutoCloseable {
  private static final AtomicInteger PORT_COUNTER = new AtomicInteger();

  public static final TestCredentials CREDENTIALS = TestCredentials.create();
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Long enough for an election that must not succeed to have been tried. */
  static final Duration ELECTION_WINDOW = Duration.ofSeconds(5);

  final List<Node> nodes = new CopyOnWriteArrayList<>();
  final TestWatermarkStore store = new TestWatermarkStore();
  private final Path directory;
  private Duration backgroundCopyDelay = Duration.ZERO;

  // Ratis registers its metrics by group and replica id, once for the whole process.
  private final String groupId = UUID.randomUUID().toString();

  final class Node {
    final String id;
    final Map<String, TestLink> links = new ConcurrentHashMap<>();

    /** The replicas in this node's roster. */
    volatile List<String> listedIds = List.of();

    /** The replicas in the roster of the tier above, if those differ. */
    volatile Optional<List<String>> publishedIds = Optional.empty();

    volatile boolean canFetchRoster = true;

    volatile ReplicaGroup group;
    volatile TestState state;

    /** The term and whether this replica led, at the last notification. */
    volatile List<Object> reportedLeadership = List.of();

    TestCredentials credentials = CREDENTIALS;
    private volatile Optional<InetSocketAddress> address = Optional.empty();

    private Node(String id) {
      this.id = id;
    }

    Path getDirectory() {
      return directory.resolve(id);
    }

    Path getPayloadFile(BlobId payload) {
      return getDirectory().resolve("payloads").resolve(payload.hash() + "-" + payload.size());
    }

    Path getUploadFile(BlobId payload) {
      return getDirectory().resolve("uploads").resolve(getPayloadFile(payload).getFileName());
    }

    Payloads getPayloads() {
      return group.getPayloads();
    }

    /** Starts on a new port each time, so no stored address could work. */
    public void start() throws IOException {
      InetSocketAddress listenAddress = allocateAddress();
      state = new TestState(backgroundCopyDelay);
      group =
          ReplicaGroup.start(
              new GroupConfig(
                  groupId,
                  id,
                  () -> listedIds,
                  this::fetchRoster,
                  listenAddress,
                  peerId -> links.get(peerId).getAddress(),
                  getDirectory(),
                  credentials.keyManager(),
                  credentials.trustManager()),
              state);
      group.getWatermarks().setStore(store);
      state.attachment = id;
      state.leadershipListener =
          () -> reportedLeadership = List.of(group.getTerm(), group.isLeader());
      address = Optional.of(listenAddress);
    }

    /** A replica passes a fetched roster to its peers, as an aggregator does. */
    private boolean fetchRoster() {
      if (!canFetchRoster) {
        return false;
      }
      publishedIds.ifPresent(ids -> nodes.forEach(node -> node.listedIds = ids));
      return true;
    }

    void stop() {
      address = Optional.empty();
      if (group != null) {
        group.close();
      }
    }

    void close() throws IOException {
      stop();
      for (TestLink link : links.values()) {
        link.close();
      }
    }

    void wipeDisk() throws IOException {
      stop();
      DurableFiles.deleteRecursively(getDirectory());
    }

    /** Stops this replica, copies its disk, and starts it again. */
    void backUpDisk() throws Exception {
      stop();
      copyDirectory(getDirectory(), directory.resolve(id + ".backup"));
      start();
      waitUntil(group::isReady);
    }

    void rollBackDisk() throws IOException {
      wipeDisk();
      copyDirectory(directory.resolve(id + ".backup"), getDirectory());
    }

    void setIsolated(boolean isolated) {
      for (Node other : getOthers(this)) {
        setCut(this, other, isolated);
      }
    }

    /** Completes once the command is committed, and the stored watermark covers it. */
    CompletableFuture<byte[]> propose(String command, BlobId... payloads) {
      ReplicaGroup proposer = group;
      return proposer
          .propose(command.getBytes(UTF_8), List.of(payloads))
          .thenCompose(
              result ->
                  Futures.startTask(
                      () -> {
                        proposer.getWatermarks().awaitStored();
                        return result;
                      }));
    }

    void awaitCatchUp() throws InterruptedException {
      waitUntil(
          () -> group.isReady() && Files.notExists(getDirectory().resolve(StaleMarker.FILE_NAME)));
    }

    void awaitCommand(String command) throws InterruptedException {
      waitUntil(() -> state.getCommands().contains(command));
    }
  }

  TestCluster(Path directory, int size) throws IOException {
    this.directory = directory;
    for (int index = 0; index < size; index++) {
      var _ = addNode();
    }
    listReplicas(nodes);
  }

  /** Adds a stopped node, which no roster lists yet. */
  Node addNode() throws IOException {
    Node added = new Node("replica-" + nodes.size());
    for (Node node : nodes) {
      node.links.put(added.id, new TestLink(() -> added.address));
      added.links.put(node.id, new TestLink(() -> node.address));
    }
    nodes.add(added);
    return added;
  }

  /** Gives {@code listed} a roster of themselves, which cuts their links to every other node. */
  void listReplicas(List<Node> listed) {
    for (Node node : listed) {
      node.listedIds = listed.stream().map(each -> each.id).toList();
      getOthers(node).stream()
          .filter(other -> !listed.contains(other))
          .forEach(other -> setCut(node, other, true));
    }
  }

  void awaitVoters(List<Node> expected) throws InterruptedException {
    Set<String> ids = expected.stream().map(node -> node.id).collect(Collectors.toSet());
    for (Node node : expected) {
      waitUntil(() -> node.group.getVoters().ids().equals(ids) && node.group.hasAllPayloads());
    }
  }

  public static TestCluster start(Path directory, int size) throws Exception {
    return start(directory, size, Duration.ZERO);
  }

  static TestCluster start(Path directory, int size, Duration backgroundCopyDelay)
      throws Exception {
    TestCluster cluster = new TestCluster(directory, size);
    cluster.backgroundCopyDelay = backgroundCopyDelay;
    for (Node node : cluster.nodes) {
      node.start();
    }
    cluster.commit("started");
    for (Node node : cluster.nodes) {
      node.awaitCommand("started");
      node.awaitCatchUp();
    }
    return cluster;
  }

  List<Node> getOthers(Node... excluded) {
    return nodes.stream().filter(node -> !List.of(excluded).contains(node)).toList();
  }

  static void setCut(Node first, Node second, boolean cut) {
    first.links.get(second.id).setCut(cut);
    second.links.get(first.id).setCut(cut);
  }

  Optional<Node> findLeader(Node... excluded) {
    return getOthers(excluded).stream()
        .filter(node -> node.group != null && node.group.isLeader())
        .max(Comparator.comparingLong(node -> node.group.getTerm()));
  }

  Node awaitLeader(Node... excluded) throws InterruptedException {
    AtomicReference<Node> leader = new AtomicReference<>();
    waitUntil(() -> findLeader(excluded).map(node -> leader.compareAndSet(null, node)).isPresent());
    return leader.get();
  }

  /** Commits {@code command} at least once, and returns the leader that confirmed it. */
  Node commit(String command, BlobId... payloads) throws Exception {
    for (int attempt = 1; ; attempt++) {
      Node leader = awaitLeader();
      try {
        leader.propose(command, payloads).get();
        return leader;
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof NotLeaderException) || attempt == 10) {
          throw e;
        }
      }
    }
  }

  /** Stores {@code content} on the leader, and commits a command that uses it. */
  BlobId commitPayload(byte[] content) throws Exception {
    BlobId id = awaitLeader().getPayloads().put(output -> output.write(content));
    commit(TestState.formatCommand("use", id), id);
    return id;
  }

  /** Returns a loopback address that no other test process and no outgoing connection uses. */
  static InetAddress getProcessAddress() throws IOException {
    int host = 0x7F80_0000 | (int) ProcessHandle.current().pid();
    return InetAddress.getByAddress(ByteBuffer.allocate(4).putInt(host).array());
  }

  /** Returns an address that stays free until the caller binds it. */
  public static InetSocketAddress allocateAddress() throws IOException {
    InetAddress address = getProcessAddress();
    while (true) {
      int port = 61_000 + PORT_COUNTER.incrementAndGet() % 4500;
      try (var _ = new ServerSocket(port, 1, address)) {
        return new InetSocketAddress(address, port);
      } catch (BindException _) {
        // A server listens on this port of every address.
      }
    }
  }

  public static byte[] createContent(long seed, int size) {
    byte[] content = new byte[size];
    new SplittableRandom(seed).nextBytes(content);
    return content;
  }

  public static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadline).as("condition within %s", TIMEOUT).isNegative();
      Thread.sleep(10);
    }
  }

  static void assertRemainsTrue(BooleanSupplier condition, Duration duration)
      throws InterruptedException {
    long deadline = System.nanoTime() + duration.toNanos();
    while (System.nanoTime() - deadline < 0) {
      assertThat(condition.getAsBoolean()).isTrue();
      Thread.sleep(10);
    }
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    DurableFiles.deleteRecursively(target);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  @Override
  public void close() throws IOException {
    nodes.forEach(Node::stop);
    for (Node node : nodes) {
      node.close();
    }
  }
}
