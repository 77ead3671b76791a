package org.nareva.aggregator.group;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;

/**
 * Sends an item at once if no batch is in flight, and otherwise with all that arrive until that
 * batch completes. Batches therefore grow with the load, and add no delay without it. Behind a slow
 * batch the next is pipelined, so items may complete out of order.
 */
public final class GroupCommit<T, R> {
  /** Commits a batch, and returns one result for each item. A failure fails all of them. */
  @FunctionalInterface
  public interface Sender<T, R> {
    List<R> sendBatch(List<T> items) throws InterruptedException;
  }

  /** Half of a wide-area round trip. journal/control-path.md has the cost of waiting longer. */
  static final Duration MAX_DELAY = Duration.ofMillis(20);

  private record Submission<T, R>(T item, CompletableFuture<R> result) {}

  private final Sender<T, R> sender;
  private final ToIntFunction<T> weigher;
  private final int fullWeight;
  private final Duration maxDelay;
  private final Queue<Submission<T, R>> queue = new ArrayDeque<>();
  private boolean isSending;

  /** A batch whose items weigh {@code fullWeight} admits no further one. */
  public GroupCommit(Sender<T, R> sender, ToIntFunction<T> weigher, int fullWeight) {
    this(sender, weigher, fullWeight, MAX_DELAY);
  }

  /** The next batch is sent after at most {@code maxDelay}. */
  public GroupCommit(
      Sender<T, R> sender, ToIntFunction<T> weigher, int fullWeight, Duration maxDelay) {
    this.maxDelay = maxDelay;
    this.sender = sender;
    this.weigher = weigher;
    this.fullWeight = fullWeight;
  }

  public synchronized CompletableFuture<R> submit(T item) {
    var result = new CompletableFuture<R>();
    queue.add(new Submission<>(item, result));
    if (!isSending) {
      isSending = true;
      Thread.ofVirtual().name("group-commit").start(this::sendBatches);
    }
    return result;
  }

  private void sendBatches() {
    for (var batch = takeBatch(); !batch.isEmpty(); batch = takeBatch()) {
      List<Submission<T, R>> submissions = batch;
      Uninterruptibles.joinUninterruptibly(
          Thread.startVirtualThread(() -> sendBatch(submissions)), maxDelay);
    }
  }

  private void sendBatch(List<Submission<T, R>> batch) {
    try {
      List<R> results = sender.sendBatch(Lists.transform(batch, Submission::item));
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
