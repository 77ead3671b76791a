package org.nareva.replication;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Future;
import org.nareva.replication.peers.PeerClient;
import org.nareva.replication.peers.PeerMethod;

/** Times a fixed amount of disk and network work, which is the same on a leader and a follower. */
final class LatencyProbe {
  private static final String FILE_NAME = "latency-probe";
  private static final int FSYNC_COUNT = 2;
  private static final int CHUNK_SIZE = 256 << 10;
  private static final int CHUNK_COUNT = 8;

  private record Transfer(PeerClient peer, long nanos) {}

  private LatencyProbe() {}

  static Duration measureLatency(GroupConfig config, List<PeerClient> peers) throws IOException {
    return Duration.ofNanos(
        measureLinkNanos(peers, config.getMajority() - 1) + measureDiskNanos(config));
  }

  private static long measureDiskNanos(GroupConfig config) throws IOException {
    try (var file = FileChannel.open(config.dataDirectory().resolve(FILE_NAME), CREATE, WRITE)) {
      long startNanos = System.nanoTime();
      for (int index = 0; index < FSYNC_COUNT; index++) {
        file.write(ByteBuffer.allocate(1), 0);
        file.force(true);
      }
      return System.nanoTime() - startNanos;
    }
  }

  /** Returns the transfer time to the slowest of the {@code requiredCount} fastest peers. */
  private static long measureLinkNanos(List<PeerClient> peers, int requiredCount)
      throws IOException {
    if (requiredCount == 0) {
      return 0;
    }
    List<Transfer> transfers = new ArrayList<>();
    var failure = new IOException("fewer than " + requiredCount + " peers received the probe");
    for (PeerClient peer : peers) {
      try {
        transfers.add(new Transfer(peer, measureTransferNanos(peer)));
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
    if (transfers.size() < requiredCount) {
      throw failure;
    }
    transfers.sort(Comparator.comparingLong(Transfer::nanos));
    Transfer decisive = transfers.get(requiredCount - 1);
    // The first transfer may include handshakes and TCP slow start.
    return Math.min(decisive.nanos(), measureTransferNanos(decisive.peer()));
  }

  private static long measureTransferNanos(PeerClient peer) throws IOException {
    byte[] chunk = new byte[CHUNK_SIZE];
    long startNanos = System.nanoTime();
    List<Future<byte[]>> calls = new ArrayList<>();
    for (int index = 0; index < CHUNK_COUNT; index++) {
      calls.add(peer.startBulkCall(PeerMethod.DISCARD_PROBE, () -> Unpooled.wrappedBuffer(chunk)));
    }
    for (Future<byte[]> call : calls) {
      Futures.await(call);
    }
    return System.nanoTime() - startNanos;
  }
}
