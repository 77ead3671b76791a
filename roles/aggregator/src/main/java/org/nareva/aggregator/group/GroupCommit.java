package org.nareva.aggregator.group;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.ToIntFunction;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;

/**
 * Sends an item at once if no batch is in flight, and otherwise with all that arrive until that
 * batch completes. Batches therefore grow with the load, and add no delay without it. Behind a slow
 * batch the next is pipelined, so items may complete out of order.
 *
 * <p>The batches in flight and the waiting items are bounded. An item that equals a pending one
 * shares its result, so a retry adds no work.
 */
public final class GroupCommit<T, R> {
  /** Commits a batch, and returns one result for each item. A failure fails all of them. */
  @FunctionalInterface
  public interface Sender<T, R> {
    List<R> sendBatch(List<T> items) throws InterruptedException;
  }

  /**
   * Half of a wide-area round trip. journal/performance/control-path.md has the cost of waiting
   * longer.
   */
  static final Duration MAX_DELAY = Duration.ofMillis(20);

  static final int MAX_IN_FLIGHT_COUNT = 4;

  /** Above the 5,000 sites that a region can have, each of which waits for one item at a time. */
  static final int MAX_PENDING_COUNT = 8192;

  private record Submission<T, R>(T item, CompletableFuture<R> result) {}

  private final Sender<T, R> sender;
  private final ToIntFunction<T> weigher;
  private final int fullWeight;
  private final Duration maxDelay;
  private final Queue<Submission<T, R>> queue = new ArrayDeque<>();
  private final Map<T, CompletableFuture<R>> pendingResults = new ConcurrentHashMap<>();
  private final Semaphore flightPermits = new Semaphore(MAX_IN_FLIGHT_COUNT);
  private boolean isSending;

  /** A batch whose items weigh {@code fullWeight} admits no further one. */
  public GroupCommit(Sender<T, R> sender, ToIntFunction<T> weigher, int fullWeight) {
    this(sender, weigher, fullWeight, MAX_DELAY);
  }

  /** Below the limit in flight, the next batch is sent after at most {@code maxDelay}. */
  public GroupCommit(
      Sender<T, R> sender, ToIntFunction<T> weigher, int fullWeight, Duration maxDelay) {
    this.maxDelay = maxDelay;
    this.sender = sender;
    this.weigher = weigher;
    this.fullWeight = fullWeight;
  }

  /** The result fails with BUSY if too many items are pending. It must not be cancelled. */
  public synchronized CompletableFuture<R> submit(T item) {
    CompletableFuture<R> pending = pendingResults.get(item);
    if (pending != null) {
      return pending;
    }
    if (pendingResults.size() >= MAX_PENDING_COUNT) {
      return CompletableFuture.failedFuture(
          new RefusedException(Reason.BUSY, MAX_PENDING_COUNT + " requests are waiting"));
    }
    var result = new CompletableFuture<R>();
    pendingResults.put(item, result);
    queue.add(new Submission<>(item, result));
    if (!isSending) {
      isSending = true;
      Thread.ofVirtual().name("group-commit").start(this::sendBatches);
    }
    return result;
  }

  private void sendBatches() {
    while (true) {
      flightPermits.acquireUninterruptibly();
      List<Submission<T, R>> batch = takeBatch();
      if (batch.isEmpty()) {
        flightPermits.release();
        return;
      }
      Uninterruptibles.joinUninterruptibly(
          Thread.startVirtualThread(() -> sendBatch(batch)), maxDelay);
    }
  }

  private void sendBatch(List<Submission<T, R>> batch) {
    try {
      List<R> results;
      try {
        results = sender.sendBatch(Lists.transform(batch, Submission::item));
      } finally {
        // Before the completion, so that a caller's next submission gets no earlier result.
        batch.forEach(submission -> pendingResults.remove(submission.item()));
        flightPermits.release();
      }
      for (int index = 0; index < batch.size(); index++) {
        batch.get(index).result().complete(results.get(index));
      }
    } catch (InterruptedException | RuntimeException e) {
      batch.forEach(submission -> submission.result().completeExceptionally(e));
    }
  }

  /** An empty result ends the sending thread. */
  private synchronized List<Submission<T, R>> takeBatch() {
    List<Submission<T, R>> batch = new ArrayList<>();
    for (int weight = 0; weight < fullWeight && !queue.isEmpty(); ) {
      batch.add(queue.remove());
      weight += weigher.applyAsInt(batch.getLast().item());
    }
    isSending = !batch.isEmpty();
    return batch;
  }
}
