package org.nareva.replication;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.util.function.CheckedSupplier;

/** Calls to one peer, over one control connection and one bulk connection. Never retries. */
final class PeerClient {
  private static final int MAX_BULK_CALLS = 16;
  private static final Duration BULK_TIMEOUT = Duration.ofSeconds(10);
  private static final long RESPONSIVE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final String id;
  private final PeerConnection control;
  private final PeerConnection bulk;
  private final Semaphore bulkPermits = new Semaphore(MAX_BULK_CALLS, true);

  PeerClient(String id, PeerConnection control, PeerConnection bulk) {
    this.id = id;
    this.control = control;
    this.bulk = bulk;
  }

  String getId() {
    return id;
  }

  /** Returns whether the peer has answered a control call within the last second. */
  boolean isResponsive() {
    return System.nanoTime() - control.getLastReplyNanos() < RESPONSIVE_NANOS;
  }

  /** Starts a call. The future completes on an event loop, so its callbacks must not block. */
  CompletableFuture<byte[]> startCall(PeerMethod method, byte[] request, Duration timeout) {
    return (method.isBulk() ? bulk : control)
        .startCall(method, Unpooled.wrappedBuffer(request), timeout);
  }

  byte[] call(PeerMethod method, byte[] request, Duration timeout) throws IOException {
    return Futures.await(startCall(method, request, timeout), timeout.multipliedBy(2));
  }

  /**
   * Builds the request only once a permit is free, which bounds the memory for one peer, and
   * releases it once it is sent.
   */
  byte[] callBulk(PeerMethod method, CheckedSupplier<ByteBuf, IOException> request)
      throws IOException {
    try {
      if (!bulkPermits.tryAcquire(BULK_TIMEOUT.toNanos(), NANOSECONDS)) {
        throw new IOException("peer " + id + " has " + MAX_BULK_CALLS + " unanswered calls");
      }
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
    try {
      return Futures.await(
          bulk.startCall(method, request.get(), BULK_TIMEOUT), BULK_TIMEOUT.multipliedBy(2));
    } finally {
      bulkPermits.release();
    }
  }

  void close() {
    control.close();
    bulk.close();
  }
}
