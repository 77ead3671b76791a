package org.nareva.aggregator.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.Command;
import org.nareva.replication.NotLeaderException;
import org.nareva.storage.BlobId;

class CommandBatcherTest {
  private static final Command VALID = Commands.forRound(0).setStartTerm(Commands.MARKER).build();
  private static final Command REFUSED = Commands.createSeal(7);
  private static final BlobId PAYLOAD = BlobId.compute(new byte[1]);

  private final Queue<Runnable> intervalEnds = new ArrayDeque<>();
  private final List<List<BlobId>> entryPayloads = new ArrayList<>();
  private final AppliedState state = new AppliedState(Tier.REGIONAL, _ -> {}, () -> true);
  private final CommandBatcher batcher = new CommandBatcher(this::applyEntry, intervalEnds::add);
  private boolean leader = true;

  @Test
  void returnsEachCommandsOwnResultFromOneEntry() {
    assertThat(batcher.propose(VALID, List.of())).isCompleted();
    var refused = batcher.propose(REFUSED, List.of());
    var valid = batcher.propose(VALID, List.of(PAYLOAD));
    assertThat(valid).isNotDone();

    intervalEnds.remove().run();

    assertThat(entryPayloads).containsExactly(List.of(), List.of(PAYLOAD));
    assertThat(valid.resultNow()).isEmpty();
    assertThat(refused.resultNow()).isNotEmpty().isEqualTo(state.apply(REFUSED.toByteArray()));
  }

  @Test
  void proposesAtOnceAfterIdleInterval() {
    assertThat(batcher.propose(VALID, List.of())).isCompleted();
    intervalEnds.remove().run();

    assertThat(intervalEnds).isEmpty();
    assertThat(batcher.propose(VALID, List.of())).isCompleted();
  }

  @Test
  void bypassesFullBatch() {
    Command large =
        Commands.createSpec(7, ByteString.copyFrom(new byte[CommandBatcher.FULL_BATCH_SIZE]));
    assertThat(batcher.propose(VALID, List.of())).isCompleted();

    assertThat(batcher.propose(large, List.of())).isNotDone();
    assertThat(batcher.propose(large, List.of())).isCompleted();
  }

  @Test
  void failsCommandsOfFailedProposal() {
    assertThat(batcher.propose(VALID, List.of())).isCompleted();
    var pending = batcher.propose(VALID, List.of());
    leader = false;

    intervalEnds.remove().run();

    assertThat(pending.exceptionNow()).isInstanceOf(NotLeaderException.class);
  }

  private CompletableFuture<byte[]> applyEntry(byte[] command, List<BlobId> payloads) {
    entryPayloads.add(payloads);
    return leader
        ? CompletableFuture.completedFuture(state.apply(command))
        : CompletableFuture.failedFuture(new NotLeaderException("deposed"));
  }
}
