package org.nareva.replication.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.nareva.replication.TestCluster;

class CatchUpQueueTest {
  private final CatchUpQueue queue = new CatchUpQueue(1);

  private FutureTask<Boolean> startWaiter(long backlogSize) throws InterruptedException {
    var task = new FutureTask<>(() -> queue.tryAcquire(backlogSize, Duration.ofMinutes(1)));
    Thread thread = Thread.ofPlatform().start(task);
    TestCluster.waitUntil(() -> thread.getState() == Thread.State.TIMED_WAITING);
    return task;
  }

  @Test
  void admitsSmallestBacklogFirstAndRemovesWaiterAfterTimeout() throws Exception {
    assertThat(queue.tryAcquire(5, Duration.ZERO)).isTrue();
    assertThat(queue.tryAcquire(1, Duration.ZERO)).isFalse();
    FutureTask<Boolean> large = startWaiter(9);
    FutureTask<Boolean> small = startWaiter(3);

    queue.release();
    assertThat(small.get()).isTrue();
    assertThat(large).isNotDone();
    queue.release();
    assertThat(large.get()).isTrue();
  }
}
