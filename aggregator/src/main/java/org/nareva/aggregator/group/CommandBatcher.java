package org.nareva.aggregator.group;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.BatchResult;
import org.nareva.aggregator.v1.Command;
import org.nareva.storage.BlobId;

/**
 * Proposes the commands that arrive within one interval as one log entry, because an entry costs
 * each replica far more than a command does. A command after an idle interval is not delayed.
 */
final class CommandBatcher {
  /** A batch of this size admits no further command. */
  static final int FULL_BATCH_SIZE = 128 << 10;

  /** Appends a log entry, as {@code ReplicaGroup.propose} does. */
  @FunctionalInterface
  interface Proposer {
    CompletableFuture<byte[]> propose(byte[] command, List<BlobId> payloads);
  }

  private static final class Batch {
    final Command.Builder envelope = Commands.forRound(0);
    final List<BlobId> payloads = new ArrayList<>();
    final CompletableFuture<Batch> closed = new CompletableFuture<>();
    final CompletableFuture<BatchResult> result;
    int size;

    Batch(Proposer proposer) {
      result =
          closed
              .thenCompose(_ -> proposer.propose(envelope.build().toByteArray(), payloads))
              .thenApply(
                  bytes -> Rounds.parseCommitted(BatchResult.parser(), ByteString.copyFrom(bytes)));
    }
  }

  private final Proposer proposer;
  private final Executor afterInterval;

  /** The batch that ends with the current interval; null when idle. */
  private @Nullable Batch openBatch;

  /** {@code afterInterval} runs each task one interval later. */
  CommandBatcher(Proposer proposer, Executor afterInterval) {
    this.proposer = proposer;
    this.afterInterval = afterInterval;
  }

  /** Returns the result of {@code command} alone. A failed proposal fails its whole batch. */
  CompletableFuture<byte[]> propose(Command command, List<BlobId> payloads) {
    synchronized (this) {
      if (openBatch == null) {
        startInterval();
      } else if (openBatch.size < FULL_BATCH_SIZE) {
        int index = openBatch.envelope.getBatchCount();
        openBatch.envelope.addBatch(command);
        openBatch.payloads.addAll(payloads);
        openBatch.size += command.getSerializedSize();
        return openBatch.result.thenApply(result -> result.getResults(index).toByteArray());
      }
    }
    return proposer.propose(command.toByteArray(), payloads);
  }

  private void startInterval() {
    Batch batch = new Batch(proposer);
    openBatch = batch;
    afterInterval.execute(() -> endInterval(batch));
  }

  private void endInterval(Batch batch) {
    synchronized (this) {
      if (batch.size == 0) {
        openBatch = null;
        return;
      }
      startInterval();
    }
    batch.closed.complete(batch);
  }
}
