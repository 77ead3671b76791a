package org.nareva.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ElectionGateTest {
  private final ElectionGate gate = new ElectionGate(Duration.ofHours(1));

  @Test
  void noElectionStartsDuringACall() throws Exception {
    assertThat(gate.runCall(gate::tryClose)).isFalse();
    assertThat(gate.tryClose()).isTrue();
  }

  @Test
  void callWaitsUntilTheElectionHasStarted() throws Exception {
    assertThat(gate.tryClose()).isTrue();
    var call = new FutureTask<>(() -> gate.runCall(() -> "done"));
    Thread thread = Thread.ofPlatform().start(call);
    while (thread.getState() != Thread.State.TIMED_WAITING) {
      assertThat(call).isNotDone();
      Thread.sleep(1);
    }
    gate.reopen();
    assertThat(call.get()).isEqualTo("done");
  }

  @Test
  void reopensIfNoElectionFollows() throws Exception {
    ElectionGate brief = new ElectionGate(Duration.ofMillis(10));
    assertThat(brief.tryClose()).isTrue();
    assertThat(brief.runCall(() -> "done")).isEqualTo("done");
  }
}
