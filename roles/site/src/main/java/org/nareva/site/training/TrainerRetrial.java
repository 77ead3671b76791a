package org.nareva.site.training;

import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nareva.config.NodeConfig;
import org.nareva.storage.ExponentialBackoff;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats the trainer's trial after a failure that the region has seen, until one passes. Meanwhile
 * the site does not check in. As at start-up, the model is local and the time is rounded up.
 */
public final class TrainerRetrial {
  private static final Logger LOGGER = LoggerFactory.getLogger(TrainerRetrial.class);

  private final NodeConfig config;
  private final Training training;
  private volatile @Nullable Thread thread;

  public TrainerRetrial(NodeConfig config, Training training) {
    this.config = config;
    this.training = training;
  }

  /** Requires that no trials are running, which holds after any round in which the site trained. */
  public void startTrials() {
    thread =
        Thread.ofPlatform()
            .daemon()
            .name(config.getSelf().id() + "-retrial")
            .start(this::runTrials);
  }

  /** Returns the thread of the trials until one has passed. An interrupt ends it. */
  public Optional<Thread> findRunningThread() {
    return Optional.ofNullable(thread).filter(Thread::isAlive);
  }

  private void runTrials() {
    var backoff = new ExponentialBackoff(training.getDuration(), TrainerTrial.MAX_RETRY_DELAY);
    try {
      while (!passesTrial()) {
        backoff.sleep();
      }
      LOGGER.info("{}: the trainer passed its trial again", config.getSelf().id());
    } catch (InterruptedException _) {
      // The node is stopping.
    }
  }

  private boolean passesTrial() throws InterruptedException {
    long startNanos = System.nanoTime();
    Exception failure = null;
    try {
      var _ = TrainerTrial.run(config, training.getTrainer(), training.sharesCores());
    } catch (IOException | RuntimeException e) {
      failure = e;
    }
    TimeBuckets.sleepUntilBucketEnd(startNanos, training.getDuration());
    if (failure != null) {
      LOGGER.error(
          "{} declines rounds at no cost until a trial passes: {}",
          config.getSelf().id(),
          failure.getMessage());
    }
    return failure == null;
  }
}
