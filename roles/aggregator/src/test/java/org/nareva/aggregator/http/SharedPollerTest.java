package org.nareva.aggregator.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SharedPollerTest {
  private final AtomicInteger pollCount = new AtomicInteger();
  private final Semaphore allowedPolls = new Semaphore(1);
  private final Semaphore closedSources = new Semaphore(0);

  private final class CountingSource implements SharedPoller.Source<Integer> {
    @Override
    public Integer pollValue() throws InterruptedException {
      allowedPolls.acquire();
      return pollCount.incrementAndGet();
    }

    @Override
    public void close() {
      closedSources.release();
    }
  }

  @Test
  void hungPollDelaysNoReader() throws Exception {
    try (var poller = new SharedPoller<>(CountingSource::new, Duration.ZERO, Duration.ofDays(1))) {
      for (int reader = 0; reader < 20; reader++) {
        assertThat(poller.getValue()).isOne();
      }
    }
    closedSources.acquire();
  }

  @Test
  void closesItsSourceWithoutReadersAndThenServesNoOldValue() throws Exception {
    allowedPolls.release(100);
    try (var poller = new SharedPoller<>(CountingSource::new, Duration.ZERO, Duration.ZERO)) {
      assertThat(pollCount).hasValue(0);
      assertThat(poller.getValue()).isOne();
      closedSources.acquire();

      assertThat(poller.getValue()).isEqualTo(2);
    }
  }
}
