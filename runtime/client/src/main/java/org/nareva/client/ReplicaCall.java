package org.nareva.client;

import com.google.common.collect.Comparators;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One gRPC call to one replica, driven by the thread that started it, under flow control in both
 * directions.
 *
 * <p>A slow replica is not a failed one: an upload can delay any answer on its connection by
 * seconds. So a wait that is overdue only starts probes. It fails when another replica leads with a
 * higher term, when its connection is unresponsive and another route works, or after {@link
 * Target#stallTimeout} without bulk bytes on its connection. An upload keeps its route until the
 * transport resets the connection: the leader may only be overloaded, and a new route repeats the
 * bytes in flight.
 */
final class ReplicaCall<Q, R> implements AutoCloseable {
  /**
   * Where an attempt goes, and when to give it up.
   *
   * @param term the leader's term when the attempt started
   * @param successorGrace how long a wait may last before a successor cancels the call
   * @param stallTimeout how long a wait may last while no bulk bytes move
   */
  record Target(
      LeaderTracker tracker,
      Replica replica,
      long term,
      Duration successorGrace,
      Duration stallTimeout) {}

  /** A busy leader often takes longer than a probe interval; a silent one is replaced after 1 s. */
  static final Duration MIN_PROBE_DELAY = Duration.ofMillis(700);

  /**
   * A replica that keeps its connection alive refuses the call itself once it is deposed, and is
   * probably only overloaded. The probes for its successor start after this wait, which doubles.
   */
  private static final Duration RESPONSIVE_PROBE_DELAY = Duration.ofSeconds(3);

  private static final Duration MIN_CHECK_INTERVAL = Duration.ofMillis(110);
  private static final int BUFFERED_RESPONSE_COUNT = 2;

  private final Target target;
  private final ClientCall<Q, R> call;
  private final boolean keepsRoute;
  private final Thread owner = Thread.currentThread();
  private final Queue<R> responses = new ConcurrentLinkedQueue<>();
  private volatile @Nullable Completion completion;
  private boolean isDetached;

  private record Completion(Status status, Metadata trailers) {}

  /** Starts a call that ends after {@code timeout} at the latest. */
  ReplicaCall(Target target, MethodDescriptor<Q, R> method, Duration timeout) {
    this(target, method, CallOptions.DEFAULT.withDeadlineAfter(timeout));
  }

  ReplicaCall(Target target, MethodDescriptor<Q, R> method, CallOptions options) {
    this.target = target;
    keepsRoute = method.getType() == MethodDescriptor.MethodType.CLIENT_STREAMING;
    this.call = target.replica().createCall(method, options);
    call.start(new Listener(), new Metadata());
    call.request(BUFFERED_RESPONSE_COUNT);
  }

  static <Q, R> R callUnary(
      Target target, MethodDescriptor<Q, R> method, Q request, Duration timeout)
      throws StatusException, InterruptedException {
    try (var call = new ReplicaCall<>(target, method, timeout)) {
      call.sendOnlyRequest(request);
      return call.receiveOnlyResponse();
    }
  }

  void sendOnlyRequest(Q request) {
    call.sendMessage(request);
    call.halfClose();
  }

  /** Sends {@code request} once flow control allows. Returns false if the call has ended. */
  boolean sendRequest(Q request) throws StatusException, InterruptedException {
    waitUntil(() -> completion != null || call.isReady());
    if (completion != null) {
      return false;
    }
    call.sendMessage(request);
    return true;
  }

  /** Sends a small {@code request} without waiting for flow control. */
  void enqueueRequest(Q request) {
    call.sendMessage(request);
  }

  /** Returns whether {@link #receiveResponse} would not block. */
  boolean canReceive() {
    return completion != null || !responses.isEmpty();
  }

  void finishRequests() {
    call.halfClose();
  }

  /**
   * Ends the requests, and lets the call complete after {@link #close}, which saves a round trip.
   */
  void finishAndDetach() {
    isDetached = true;
    call.halfClose();
  }

  /** Returns the next response of a stream, or null at its successful end. */
  @Nullable R receiveResponse() throws StatusException, InterruptedException {
    waitUntil(this::canReceive);
    R response = responses.poll();
    if (response == null) {
      checkCompletion();
    } else {
      call.request(1);
    }
    return response;
  }

  R receiveOnlyResponse() throws StatusException, InterruptedException {
    waitUntil(() -> completion != null);
    checkCompletion();
    R response = responses.poll();
    if (response == null) {
      throw Status.INTERNAL.withDescription("the call ended without a response").asException();
    }
    return response;
  }

  @Override
  public void close() {
    if (completion == null && !isDetached) {
      call.cancel("the client abandoned the call", null);
      // On a closed connection, gRPC ignores the cancellation and keeps unread messages' buffers.
      call.request(Integer.MAX_VALUE);
    }
  }

  private void checkCompletion() throws StatusException {
    Completion result = completion;
    if (result != null && !result.status().isOk()) {
      throw result.status().asException(result.trailers());
    }
  }

  private void waitUntil(BooleanSupplier condition) throws StatusException, InterruptedException {
    LeaderTracker tracker = target.tracker();
    long startNanos = System.nanoTime();
    BooleanSupplier isSuperseded =
        () ->
            (!keepsRoute && tracker.hasBetterRoute(target.replica()))
                || (tracker.hasSuccessor(target.replica(), target.term())
                    && System.nanoTime() - startNanos >= target.successorGrace().toNanos());
    var stall = new StallTimer(target.replica());
    Duration timeout = MIN_PROBE_DELAY;
    Duration nextProbeTime = RESPONSIVE_PROBE_DELAY;
    while (true) {
      tracker.waitUntil(() -> condition.getAsBoolean() || isSuperseded.getAsBoolean(), timeout);
      if (condition.getAsBoolean()) {
        return;
      }
      if (isSuperseded.getAsBoolean()) {
        throw Status.ABORTED.withDescription("the leader or its route has changed").asException();
      }
      Duration waitTime = Duration.ofNanos(System.nanoTime() - startNanos);
      Duration stallTime = stall.measureStallTime();
      // The leadership leaves a slow link, so only a call to a follower must leave it by itself.
      if ((tracker.isFollower(target.replica()) ? waitTime : stallTime)
              .compareTo(target.stallTimeout())
          > 0) {
        throw Status.DEADLINE_EXCEEDED
            .withDescription("no progress for " + target.stallTimeout().toMillis() + " ms")
            .asException();
      }
      if (target.replica().relay() != null
          || target.replica().isUnresponsive()
          || waitTime.compareTo(nextProbeTime) >= 0) {
        tracker.probeForSuccessor(waitTime, target.replica());
        nextProbeTime = waitTime.plus(Comparators.max(waitTime, RESPONSIVE_PROBE_DELAY));
      }
      timeout = computeCheckInterval(waitTime);
    }
  }

  /** Returns the time until a call that has waited for {@code waitTime} is checked again. */
  static Duration computeCheckInterval(Duration waitTime) {
    return Comparators.max(
        MIN_CHECK_INTERVAL,
        Comparators.min(Duration.ofNanos(waitTime.toNanos() / 8), MIN_PROBE_DELAY));
  }

  private final class Listener extends ClientCall.Listener<R> {
    @Override
    public void onMessage(R response) {
      responses.add(response);
      target.tracker().recordProgress(target.replica());
      LockSupport.unpark(owner);
    }

    @Override
    public void onReady() {
      target.tracker().recordProgress(target.replica());
      LockSupport.unpark(owner);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      completion = new Completion(status, trailers);
      LockSupport.unpark(owner);
    }
  }
}
