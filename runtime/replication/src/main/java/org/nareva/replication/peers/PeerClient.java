package org.nareva.replication.peers;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.util.function.CheckedSupplier;
import org.nareva.replication.Futures;

/**
 * Calls to one peer. Payloads and snapshots use several bulk connections, so that heartbeats on the
 * control connection never queue behind them. Never retries.
 */
public final class PeerClient {
  /**
   * Many networks limit the rate of a single TCP connection, or route it over one of many paths.
   */
  static final int BULK_CONNECTION_COUNT = 4;

  private static final int MAX_BULK_CALLS = 12;
  private static final Duration BULK_TIMEOUT = Duration.ofSeconds(10);
  private static final long RESPONSIVE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record BulkConnection(PeerConnection connection, AtomicInteger callCount) {}

  public final ReadWindow reads = new ReadWindow(System::nanoTime);

  private final String id;
  private final PeerConnection control;
  private final List<BulkConnection> bulkConnections;
  private final PeerLatency latency = new PeerLatency();

  // One for each direction of the data, so that a fetch does not queue behind pushes.
  private final FairPermits sendPermits = new FairPermits(MAX_BULK_CALLS);
  private final FairPermits readPermits = new FairPermits(MAX_BULK_CALLS);

  PeerClient(String id, PeerConnection control, List<PeerConnection> bulk) {
    this.id = id;
    this.control = control;
    bulkConnections =
        bulk.stream()
            .map(connection -> new BulkConnection(connection, new AtomicInteger()))
            .toList();
  }

  public String getId() {
    return id;
  }

  /** Returns whether the peer has answered a control call within the last 2 s. */
  boolean isResponsive() {
    return System.nanoTime() - control.getLastReplyNanos() < RESPONSIVE_NANOS;
  }

  /** Returns how long a bulk call takes now, without its wait for a permit. */
  public long estimateBulkNanos() {
    return isResponsive()
        ? latency.estimateNanos(System.nanoTime())
        : PeerLatency.UNAVAILABLE_NANOS;
  }

  /** Returns how long a bulk call would take if this peer replaced another as their recipient. */
  public long predictBulkNanos() {
    return Math.max(estimateBulkNanos(), latency.predictNanos(System.nanoTime()));
  }

  /** Returns how long a push takes on average, with its wait behind those that are queued now. */
  public long estimateQueuedPushNanos() {
    return latency.getMeanNanos() * (MAX_BULK_CALLS + sendPermits.countWaiters()) / MAX_BULK_CALLS;
  }

  /** Starts a control call. The future's callbacks run on a network thread, and must not block. */
  public CompletableFuture<byte[]> startCall(PeerMethod method, byte[] request, Duration timeout) {
    long startNanos = System.nanoTime();
    CompletableFuture<byte[]> reply =
        control.startCall(method, Unpooled.wrappedBuffer(request), timeout);
    if (method == PeerMethod.APPEND_ENTRIES) {
      var _ = reply.thenRun(() -> latency.recordAppend(System.nanoTime() - startNanos));
    }
    return reply;
  }

  public byte[] call(PeerMethod method, byte[] request, Duration timeout) throws IOException {
    return Futures.await(startCall(method, request, timeout), timeout.multipliedBy(2));
  }

  public byte[] callBulk(PeerMethod method, CheckedSupplier<ByteBuf, IOException> request)
      throws IOException {
    return Futures.await(startBulkCall(method, System.nanoTime(), request));
  }

  /**
   * Builds the request only once a permit is free, which bounds the memory for one peer. The future
   * completes within {@link #BULK_TIMEOUT}.
   *
   * @param previousCallNanos when the sender's previous call started; the oldest goes first
   */
  public CompletableFuture<byte[]> startBulkCall(
      PeerMethod method, long previousCallNanos, CheckedSupplier<ByteBuf, IOException> request)
      throws IOException {
    FairPermits permits = method == PeerMethod.READ_PAYLOAD ? readPermits : sendPermits;
    ByteBuf body = buildWithPermit(permits, previousCallNanos, request);
    long startNanos = System.nanoTime();
    latency.recordStart(startNanos);
    BulkConnection bulk =
        Collections.min(bulkConnections, Comparator.comparingInt(entry -> entry.callCount.get()));
    bulk.callCount.incrementAndGet();
    return bulk.connection
        .startCall(method, body, BULK_TIMEOUT)
        .whenComplete(
            (_, failure) -> {
              bulk.callCount.decrementAndGet();
              latency.recordEnd(startNanos, System.nanoTime(), failure == null);
              permits.release();
            });
  }

  private ByteBuf buildWithPermit(
      FairPermits permits, long previousCallNanos, CheckedSupplier<ByteBuf, IOException> request)
      throws IOException {
    try {
      if (!permits.tryAcquire(previousCallNanos, BULK_TIMEOUT)) {
        throw new IOException("peer " + id + " has " + MAX_BULK_CALLS + " unanswered calls");
      }
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
    try {
      return request.get();
    } catch (IOException | RuntimeException e) {
      permits.release();
      throw e;
    }
  }

  public void close() {
    control.close();
    bulkConnections.forEach(bulk -> bulk.connection.close());
  }
}
