package org.nareva.aggregator.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CallBatcherTest {
  private final AtomicInteger callCount = new AtomicInteger();
  private final CountDownLatch started = new CountDownLatch(1);
  private final CountDownLatch released = new CountDownLatch(1);

  @Test
  void callersShareTheNextCallAndNeverOneThatHasStarted() throws Exception {
    try (var batcher = new CallBatcher<String, Integer>("read", 2, Duration.ofMinutes(1))) {
      Future<Integer> first = startCaller(() -> batcher.call("latest", this::blockUntilReleased));
      started.await();
      List<Future<Integer>> others = new ArrayList<>();
      for (int count = 0; count < 20; count++) {
        others.add(startCaller(() -> batcher.call("latest", this::blockUntilReleased)));
      }

      assertThat(batcher.call("another key", () -> -1)).isEqualTo(-1);
      released.countDown();

      assertThat(first.get()).isEqualTo(1);
      for (Future<Integer> other : others) {
        assertThat(other.get()).isEqualTo(2);
      }
    }
  }

  @Test
  void waitsAndQueueAreBounded() throws Exception {
    try (var batcher = new CallBatcher<Integer, Integer>("read", 1, Duration.ZERO)) {
      for (int index = 0; index <= CallBatcher.MAX_QUEUED_KEYS; index++) {
        int key = index;
        assertThatThrownBy(() -> batcher.call(key, this::blockUntilReleased))
            .hasMessage("BUSY: the read did not finish in time");
        started.await();
      }

      assertThatThrownBy(() -> batcher.call(-1, this::blockUntilReleased))
          .hasMessage("BUSY: no further read can be queued");
    }
    assertThat(callCount).hasValue(1);
  }

  private int blockUntilReleased() throws InterruptedException {
    int number = callCount.incrementAndGet();
    started.countDown();
    released.await();
    return number;
  }

  /** Returns once the caller waits for its result. */
  private static Future<Integer> startCaller(Callable<Integer> caller) throws InterruptedException {
    FutureTask<Integer> task = new FutureTask<>(caller);
    Thread thread = Thread.ofPlatform().start(task);
    while (thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    return task;
  }
}
