package org.nareva.replication;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.util.function.CheckedSupplier;

/** Calls to one peer, over one control connection and one bulk connection. Never retries. */
final class PeerClient {
  private static final int MAX_BULK_CALLS = 16;
  private static final Duration BULK_TIMEOUT = Duration.ofSeconds(10);
  private static final long RESPONSIVE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long REDIAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long STALLED_CONNECTION_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final String id;
  private final Connection control;
  private final Connection bulk;
  private final Semaphore bulkPermits = new Semaphore(MAX_BULK_CALLS, true);

  PeerClient(String id, Supplier<ManagedChannel> channelFactory) {
    this.id = id;
    control = new Connection(channelFactory.get());
    bulk = new Connection(channelFactory.get());
  }

  String getId() {
    return id;
  }

  /** Returns whether the peer has answered a control call within the last second. */
  boolean isResponsive() {
    return System.nanoTime() - control.lastReplyNanos < RESPONSIVE_NANOS;
  }

  /** Starts a call. The future completes on an event loop, so its callbacks must not block. */
  CompletableFuture<byte[]> startCall(PeerMethod method, byte[] request, Duration timeout) {
    Connection connection = method.isBulk() ? bulk : control;
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(timeout.toNanos(), NANOSECONDS);
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    ClientCalls.asyncUnaryCall(
        connection.channel.newCall(method.getDescriptor(), options),
        request,
        new StreamObserver<byte[]>() {
          @Override
          public void onNext(byte[] reply) {
            connection.lastReplyNanos = System.nanoTime();
            result.complete(reply);
          }

          @Override
          public void onError(Throwable error) {
            connection.handleFailure(Status.fromThrowable(error).getCode(), timeout);
            result.completeExceptionally(
                new IOException(method + " to " + id + " failed: " + error.getMessage(), error));
          }

          @Override
          public void onCompleted() {}
        });
    return result;
  }

  byte[] call(PeerMethod method, byte[] request, Duration timeout) throws IOException {
    return Futures.await(startCall(method, request, timeout), timeout.multipliedBy(2));
  }

  /** Builds the request only once a permit is free, which bounds the memory for one peer. */
  byte[] callBulk(PeerMethod method, CheckedSupplier<byte[], IOException> request)
      throws IOException {
    try {
      if (!bulkPermits.tryAcquire(BULK_TIMEOUT.toNanos(), NANOSECONDS)) {
        throw new IOException("peer " + id + " has " + MAX_BULK_CALLS + " unanswered calls");
      }
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
    try {
      return call(method, request.get(), BULK_TIMEOUT);
    } finally {
      bulkPermits.release();
    }
  }

  void close() {
    control.channel.shutdownNow();
    bulk.channel.shutdownNow();
  }

  private static final class Connection {
    final ManagedChannel channel;
    volatile long lastReplyNanos = System.nanoTime();
    private volatile long lastRedialNanos = lastReplyNanos;
    private volatile long lastReplacementNanos = lastReplyNanos;

    Connection(ManagedChannel channel) {
      this.channel = channel;
    }

    /** Replaces gRPC's exponential backoff, and abandons a connection that drops all packets. */
    void handleFailure(Status.Code code, Duration timeout) {
      long now = System.nanoTime();
      if (code == Status.Code.UNAVAILABLE && now - lastRedialNanos > REDIAL_INTERVAL_NANOS) {
        lastRedialNanos = now;
        channel.resetConnectBackoff();
      } else if (code == Status.Code.DEADLINE_EXCEEDED
          && now - lastReplyNanos > Math.max(STALLED_CONNECTION_NANOS, timeout.toNanos())
          && now - lastReplacementNanos > STALLED_CONNECTION_NANOS) {
        lastReplacementNanos = now;
        channel.enterIdle();
      }
    }
  }
}
