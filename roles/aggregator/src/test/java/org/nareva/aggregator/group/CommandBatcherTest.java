package org.nareva.aggregator.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.Command;
import org.nareva.protocol.v1.HeaderBatch;
import org.nareva.protocol.v1.Signed;
import org.nareva.replication.NotLeaderException;
import org.nareva.storage.BlobId;

@Timeout(60)
class CommandBatcherTest {
  private static final Command VALID = Commands.forRound(0).setStartTerm(Commands.MARKER).build();
  private static final Command REFUSED = Commands.createSeal(7);
  private static final BlobId PAYLOAD = BlobId.compute(new byte[1]);

  private record LogEntry(
      ByteString command, List<BlobId> payloads, CompletableFuture<byte[]> result) {}

  private final BlockingQueue<LogEntry> entries = new LinkedBlockingQueue<>();
  private final AppliedState state =
      new AppliedState(Tier.REGIONAL, Path.of("unused"), _ -> {}, () -> true);
  private CommandBatcher batcher = new CommandBatcher(this::appendEntry, Duration.ofDays(1));

  @Test
  void commandsBehindACommitShareOneEntryAndGetTheirOwnResults() throws Exception {
    var _ = batcher.propose(createCommand(1), List.of());
    LogEntry inFlight = entries.take();
    var refused = batcher.propose(REFUSED, List.of());
    var valid = batcher.propose(VALID, List.of(PAYLOAD));

    applyEntry(inFlight);

    assertThat(applyEntry(entries.take())).containsExactly(PAYLOAD);
    assertThat(valid.get()).isEmpty();
    assertThat(refused.get()).isNotEmpty().isEqualTo(state.apply(REFUSED.toByteArray()));
  }

  @Test
  void failedProposalFailsItsFullBatchAndNotTheNext() throws Exception {
    Command large =
        Commands.createSpec(7, ByteString.copyFrom(new byte[CommandBatcher.FULL_BATCH_SIZE]));
    var failed = batcher.propose(large, List.of());
    var next = batcher.propose(VALID, List.of());

    entries.take().result().completeExceptionally(new NotLeaderException("deposed"));
    applyEntry(entries.take());

    assertThat(next.get()).isEmpty();
    assertThat(failed.exceptionNow()).hasMessageContaining("NOT_LEADER");
  }

  @Test
  void commandBehindASlowCommitIsPipelined() throws Exception {
    batcher = new CommandBatcher(this::appendEntry, GroupCommit.MAX_DELAY);
    var slow = batcher.propose(createCommand(1), List.of());
    entries.take();
    var next = batcher.propose(VALID, List.of());

    applyEntry(entries.take());

    assertThat(next.get()).isEmpty();
    assertThat(slow).isNotDone();
  }

  @Test
  void headersOfOneRoundBecomeOneCommand() throws Exception {
    var _ = batcher.propose(createCommand(1), List.of());
    LogEntry inFlight = entries.take();
    List<CompletableFuture<byte[]>> results = new ArrayList<>();
    for (long round : List.of(1L, 2L, 2L)) {
      var header = Signed.newBuilder().setSignature(ByteString.copyFromUtf8("" + results.size()));
      var batch = HeaderBatch.newBuilder().setRound(round).addHeaders(header);
      results.add(
          batcher.propose(Commands.forRound(round).setRecordHeaders(batch).build(), List.of()));
    }

    applyEntry(inFlight);
    LogEntry merged = entries.take();
    applyEntry(merged);

    assertThat(Command.parseFrom(merged.command()).getBatchList())
        .map(command -> command.getRecordHeaders().getHeadersCount())
        .containsExactly(1, 2);
    assertThat(results.get(2).get())
        .isEqualTo(results.get(1).get())
        .isNotEqualTo(results.get(0).get());
  }

  @Test
  void retryOfAPendingCommandIsNotProposedAgain() throws Exception {
    var first = batcher.propose(VALID, List.of());
    LogEntry inFlight = entries.take();
    var retry = batcher.propose(VALID, List.of());
    applyEntry(inFlight);

    assertThat(retry.get()).isEqualTo(first.get());
    var later = batcher.propose(VALID, List.of());
    LogEntry next = entries.take();
    assertThat(later).isNotDone();
    assertThat(Command.parseFrom(next.command()).getBatchCount()).isEqualTo(1);
  }

  @Test
  void commandsBehindSlowCommitsAreBoundedAndBatched() throws Exception {
    batcher = new CommandBatcher(this::appendEntry, Duration.ofMillis(1));
    List<LogEntry> inFlight = new ArrayList<>();
    for (int index = 0; index < GroupCommit.MAX_PENDING_COUNT; index++) {
      assertThat(batcher.propose(createCommand(index + 1), List.of())).isNotDone();
      if (index < GroupCommit.MAX_IN_FLIGHT_COUNT) {
        inFlight.add(entries.take());
      }
    }

    assertThat(batcher.propose(VALID, List.of()).exceptionNow()).hasMessageContaining("BUSY");
    assertThat(entries).isEmpty();
    applyEntry(inFlight.getFirst());
    assertThat(Command.parseFrom(entries.take().command()).getBatchCount()).isGreaterThan(1000);
  }

  private static Command createCommand(long round) {
    return Commands.createSeal(round);
  }

  private CompletableFuture<byte[]> appendEntry(byte[] command, List<BlobId> payloads) {
    var entry = new LogEntry(ByteString.copyFrom(command), payloads, new CompletableFuture<>());
    entries.add(entry);
    return entry.result();
  }

  private List<BlobId> applyEntry(LogEntry entry) {
    entry.result().complete(state.apply(entry.command().toByteArray()));
    return entry.payloads();
  }
}
