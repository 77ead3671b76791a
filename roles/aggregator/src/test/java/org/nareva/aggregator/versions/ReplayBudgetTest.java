package org.nareva.aggregator.versions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;

class ReplayBudgetTest {
  @ParameterizedTest
  @CsvSource({"4000000, 3", "16000000, 1", "40000000, 1"})
  @Timeout(120)
  void replayWaitsUntilItsMemoryIsFree(long dimension, int expectedCount) throws Exception {
    var budget = new ReplayBudget(600_000_000);
    Version version =
        Version.newBuilder()
            .setWeights(BlobRef.newBuilder().setSize(4 * dimension))
            .setOptimizerState(BlobRef.newBuilder().setSize(16 * dimension))
            .build();
    List<ReplayBudget.Reservation> admitted = new ArrayList<>();
    while (admitted.size() < expectedCount) {
      admitted.add(budget.reserveMemory(version));
    }

    var next = new FutureTask<>(() -> budget.reserveMemory(version));
    Thread thread = Thread.ofPlatform().daemon().start(next);
    while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
    assertThat(next).isNotDone();

    admitted.getFirst().close();
    next.get().close();
  }
}
