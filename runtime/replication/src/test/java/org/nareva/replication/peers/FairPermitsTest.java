package org.nareva.replication.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class FairPermitsTest {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(2);

  private final FairPermits permits = new FairPermits(1);
  private final BlockingQueue<Long> servedSenders = new LinkedBlockingQueue<>();

  @Test
  void servesTheSenderWithTheOldestTurnFirst() throws Exception {
    assertThat(permits.tryAcquire(0, Duration.ZERO)).isTrue();
    for (long previousTurnNanos : List.of(30L, 20L, 40L, 10L)) {
      startWaiter(previousTurnNanos);
    }

    List<Long> order = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      permits.release();
      order.add(servedSenders.take());
    }

    assertThat(order).containsExactly(10L, 20L, 30L, 40L);
  }

  @Test
  void losesNoPermitToATimeoutOrAnInterrupt() throws Exception {
    assertThat(permits.tryAcquire(0, Duration.ZERO)).isTrue();
    assertThat(permits.tryAcquire(1, Duration.ofMillis(1))).isFalse();
    Thread interrupted = startWaiter(2);
    interrupted.interrupt();
    interrupted.join();

    permits.release();

    assertThat(permits.tryAcquire(3, Duration.ZERO)).isTrue();
    assertThat(permits.tryAcquire(4, Duration.ZERO)).isFalse();
  }

  /** Returns once the thread waits for its permit. */
  private Thread startWaiter(long previousTurnNanos) throws InterruptedException {
    var task =
        new FutureTask<>(
            () ->
                permits.tryAcquire(previousTurnNanos, LONG_TIMEOUT)
                    && servedSenders.add(previousTurnNanos));
    Thread thread = Thread.ofPlatform().start(task);
    while (thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    return thread;
  }
}
