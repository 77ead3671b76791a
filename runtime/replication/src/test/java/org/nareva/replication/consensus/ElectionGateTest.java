package org.nareva.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ElectionGateTest {
  private final AtomicBoolean isCandidate = new AtomicBoolean(true);
  private final ElectionGate gate = new ElectionGate(isCandidate::get);

  @Test
  void noElectionStartsDuringACall() throws Exception {
    var closing =
        new FutureTask<>(
            () -> {
              gate.close();
              return true;
            });
    gate.runCall(
        () -> {
          Thread thread = Thread.ofPlatform().start(closing);
          while (thread.getState() != Thread.State.TIMED_WAITING) {
            assertThat(closing).isNotDone();
          }
          return true;
        });
    assertThat(closing.get()).isTrue();
  }

  @Test
  void callsAreRefusedExactlyUntilTheCandidacyEnds() throws Exception {
    gate.close();
    assertThatThrownBy(() -> gate.runCall(() -> "done")).hasMessageContaining("election");

    isCandidate.set(false);
    assertThat(gate.runCall(() -> "done")).isEqualTo("done");
    isCandidate.set(true);
    assertThat(gate.runCall(() -> "before a pre-vote")).isEqualTo("before a pre-vote");
  }
}
