package org.nareva.aggregator.group;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.BatchResult;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.CommandOrBuilder;
import org.nareva.storage.BlobId;

/**
 * Proposes the commands that arrive during a commit as one log entry, because an entry costs each
 * replica far more than a command does.
 */
final class CommandBatcher {
  /** A batch of this size admits no further command. */
  static final int FULL_BATCH_SIZE = 128 << 10;

  /** Appends a log entry, as {@code ReplicaGroup.propose} does. */
  @FunctionalInterface
  interface Proposer {
    CompletableFuture<byte[]> propose(byte[] command, List<BlobId> payloads);
  }

  private record Proposal(Command command, List<BlobId> payloads) {}

  private final Proposer proposer;
  private final GroupCommit<Proposal, ByteString> commits;

  CommandBatcher(Proposer proposer, Duration maxDelay) {
    this.proposer = proposer;
    commits =
        new GroupCommit<>(
            this::commitBatch,
            proposal -> proposal.command().getSerializedSize(),
            FULL_BATCH_SIZE,
            maxDelay);
  }

  /** Returns the result of {@code command} alone. A failed proposal fails its whole batch. */
  CompletableFuture<byte[]> propose(Command command, List<BlobId> payloads) {
    return commits.submit(new Proposal(command, payloads)).thenApply(ByteString::toByteArray);
  }

  private List<ByteString> commitBatch(List<Proposal> proposals) throws InterruptedException {
    Command.Builder envelope = Commands.forRound(0);
    List<BlobId> payloads = new ArrayList<>();
    List<Integer> resultIndexes = new ArrayList<>();
    long nowMillis = System.currentTimeMillis();
    for (Proposal proposal : proposals) {
      Command stamped = proposal.command().toBuilder().setProposedAtMillis(nowMillis).build();
      resultIndexes.add(appendCommand(envelope, stamped));
      payloads.addAll(proposal.payloads());
    }
    byte[] result =
        GroupFailures.awaitResult(proposer.propose(envelope.build().toByteArray(), payloads));
    BatchResult results = Rounds.parseCommitted(BatchResult.parser(), ByteString.copyFrom(result));
    return Lists.transform(resultIndexes, results::getResults);
  }

  /**
   * Returns the index of the command that holds {@code command}. The headers of one round are
   * merged, since each command copies the map of all headers. All proposals are concurrent, so any
   * order is valid.
   */
  private static int appendCommand(Command.Builder envelope, Command command) {
    for (int index = 0; command.hasRecordHeaders() && index < envelope.getBatchCount(); index++) {
      CommandOrBuilder earlier = envelope.getBatchOrBuilder(index);
      if (earlier.hasRecordHeaders() && earlier.getRound() == command.getRound()) {
        envelope
            .getBatchBuilder(index)
            .getRecordHeadersBuilder()
            .addAllHeaders(command.getRecordHeaders().getHeadersList());
        return index;
      }
    }
    return envelope.addBatch(command).getBatchCount() - 1;
  }
}
