package org.nareva.replication;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.peers.PeerMethod;
import org.nareva.replication.peers.PeerNetwork;

/**
 * Samples of a leader's disk and network work, which any replica can run, and the call with which a
 * leader asks its peers to. It uses the Raft port, since their API ports may be what has failed.
 */
public final class HealthProbes {
  public static final int COPY_SIZE = 1 << 20;
  private static final ByteBuffer COPY_CONTENT = ByteBuffer.allocateDirect(COPY_SIZE);
  private static final String FILE_NAME = "latency-probe";

  /** More than a version has. A few free inodes would pass a probe of one file. */
  private static final int CREATED_FILE_COUNT = 12;

  private static final long WRITE_FAILURE_VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The application's side. */
  public interface Listener {
    /** Answers a peer's {@link HealthProbes#askPeer}, and may block. */
    byte[] answerPeer(ByteBuffer request) throws IOException;

    /** Reports that a commit is overdue or a write has failed, and must not block. */
    void handleSlowStep();
  }

  public final WorkMonitor work;
  private final GroupConfig config;
  private final PeerNetwork network;
  private final Supplier<Voters> voters;
  private volatile @Nullable Listener listener;
  private volatile boolean hasFailedProbe;
  private volatile Set<String> slowReplicaIds = Set.of();
  private volatile long writeFailureExpiryNanos = System.nanoTime();

  HealthProbes(GroupConfig config, PeerNetwork network, Supplier<Voters> voters, WorkMonitor work) {
    this.voters = voters;
    this.work = work;
    this.config = config;
    this.network = network;
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  void addHandlers(Map<PeerMethod, PeerNetwork.Handler> handlers) {
    handlers.put(PeerMethod.DISCARD_PROBE, _ -> new byte[0]);
    handlers.put(
        PeerMethod.CHECK_HEALTH,
        request -> Objects.requireNonNull(listener, "the replica is starting").answerPeer(request));
  }

  void reportSlowStep() {
    Optional.ofNullable(listener).ifPresent(Listener::handleSlowStep);
  }

  /** Returns whether this is the first failure in a while. */
  boolean reportWriteFailure() {
    boolean isFirst = System.nanoTime() - writeFailureExpiryNanos >= 0;
    writeFailureExpiryNanos = System.nanoTime() + WRITE_FAILURE_VALIDITY_NANOS;
    reportSlowStep();
    return isFirst;
  }

  /**
   * Makes the two fsyncs that storing a payload takes and a read, and returns whether the disk
   * works and has {@code requiredSize} bytes free.
   */
  public boolean writeToDisk(long requiredSize) throws IOException {
    boolean hasPassed = false;
    try {
      hasPassed = probeDisk(requiredSize);
    } finally {
      hasFailedProbe = !hasPassed;
    }
    return hasPassed && System.nanoTime() - writeFailureExpiryNanos >= 0;
  }

  /**
   * Returns whether the last {@link #writeToDisk} found the disk full or failing. A payload's
   * failure does not count, since it may affect only one file.
   */
  public boolean hasFailedProbe() {
    return hasFailedProbe;
  }

  /** Returns the size of the unfinished and the spare files, which further uploads reuse. */
  public long measureUploadFiles() {
    File[] files = config.dataDirectory().resolve("uploads").toFile().listFiles();
    return files == null ? 0 : Arrays.stream(files).mapToLong(File::length).sum();
  }

  private boolean probeDisk(long requiredSize) throws IOException {
    Path path = config.dataDirectory().resolve(FILE_NAME);
    try (var _ = work.startOperation(0);
        var file = FileChannel.open(path, CREATE, WRITE)) {
      for (int count = 0; count < 2; count++) {
        file.write(ByteBuffer.allocate(1), 0);
        file.force(true);
      }
    }
    createEmptyFiles();
    // A full disk still overwrites a byte. A file system without statistics has a total of 0.
    boolean isFull =
        path.toFile().getUsableSpace() < requiredSize && path.toFile().getTotalSpace() > 0;
    return !isFull && Files.readAllBytes(path).length > 0;
  }

  /** An overwrite needs no inode and no quota, but a version's files do. */
  private synchronized void createEmptyFiles() throws IOException {
    List<Path> files =
        IntStream.range(0, CREATED_FILE_COUNT)
            .mapToObj(index -> config.dataDirectory().resolve(FILE_NAME + "-" + index))
            .toList();
    // Timed together, these 24 calls would be the first operation to time out on a busy disk.
    try {
      for (Path file : files) {
        try (var _ = work.startOperation(0)) {
          Files.write(file, new byte[0]);
        }
      }
    } finally {
      for (Path file : files) {
        try (var _ = work.startOperation(0)) {
          Files.deleteIfExists(file);
        }
      }
    }
  }

  /** Sends {@link #COPY_SIZE} bytes to every peer, and returns whether a majority has them. */
  public boolean copyToMajority() throws InterruptedException {
    return Futures.awaitSuccesses(
        getPeerIds().stream().map(network::getPeer).toList(),
        voters.get().getRequiredPeerCount(),
        peer ->
            peer.callBulk(PeerMethod.DISCARD_PROBE, () -> Unpooled.wrappedBuffer(COPY_CONTENT)));
  }

  /** Returns the peers that do not answer an empty call within {@code timeout}. */
  public List<String> findUnreachablePeers(Duration timeout) {
    Map<String, CompletableFuture<Boolean>> failures = new TreeMap<>();
    for (var peer : network.getPeers()) {
      failures.put(
          peer.getId(),
          peer.startCall(PeerMethod.DISCARD_PROBE, new byte[0], timeout)
              .handle((_, failure) -> failure != null)
              .completeOnTimeout(true, timeout.toNanos(), TimeUnit.NANOSECONDS));
    }
    return failures.entrySet().stream()
        .filter(entry -> entry.getValue().join())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the total size of this replica's requests that its peers have answered. */
  public long getSentByteCount() {
    return network.getSentByteCount();
  }

  /**
   * Sets the replicas that get much less CPU time than another. They rank last as copy targets, and
   * this replica ranks last as a successor if it is one of them.
   */
  public void setSlowReplicaIds(Set<String> ids) {
    slowReplicaIds = Set.copyOf(ids);
  }

  public Set<String> getSlowReplicaIds() {
    return slowReplicaIds;
  }

  /** Returns the other voters. */
  public List<String> getPeerIds() {
    return voters.get().getPeerIds();
  }

  public Future<byte[]> askPeer(String peerId, byte[] request, Duration timeout) {
    return network.getPeer(peerId).startCall(PeerMethod.CHECK_HEALTH, request, timeout);
  }
}
