package org.nareva.aggregator.health;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.nareva.replication.HealthProbes;

/** Tries and times this replica's steps, one trial of each at a time. Thread-safe. */
final class StepTrials implements AutoCloseable {
  interface Performer {
    /** Does a step once, and returns whether it succeeded. */
    boolean performStep(LeaderStep step) throws IOException, InterruptedException;

    /** Returns the duration of a step that {@link LeaderStep#isLink}. */
    Duration measureStep(LeaderStep step) throws IOException, InterruptedException;
  }

  static final Duration MAX_AGE = Duration.ofSeconds(3);
  private static final Duration RESULT_VALIDITY = Duration.ofSeconds(1);

  private final Performer performer;
  private final LongSupplier sentByteCount;

  // Platform threads: virtual ones would wait behind the handlers, which only a leader runs.
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("health-trial").daemon().factory());
  private final Map<LeaderStep, Trial> trials = new ConcurrentHashMap<>();

  final class Trial {
    private final LeaderStep step;
    private final Duration previousDuration;
    private final long startNanos = System.nanoTime();
    private final long startByteCount = sentByteCount.getAsLong();
    private final CountDownLatch done = new CountDownLatch(1);
    private volatile Duration result = LeaderStep.FAILED;
    private volatile long endNanos;

    private Trial(LeaderStep step, Duration previousDuration) {
      this.step = step;
      this.previousDuration = previousDuration;
    }

    private void run() {
      try {
        if (step.isLink()) {
          result = performer.measureStep(step);
        } else {
          result = performer.performStep(step) ? measureElapsed() : LeaderStep.FAILED;
        }
      } catch (IOException | InterruptedException | RuntimeException _) {
        result = LeaderStep.FAILED;
      }
      endNanos = System.nanoTime();
      done.countDown();
    }

    /** A copy is charged only its share of the link, which a leader's payloads also use. */
    private Duration measureElapsed() {
      long nanos = step.isTimed() && !step.isLink() ? System.nanoTime() - startNanos : 0;
      double copyCount =
          (double) (sentByteCount.getAsLong() - startByteCount) / HealthProbes.COPY_SIZE;
      return Duration.ofNanos(
          step == LeaderStep.COPY ? (long) (nanos / Math.max(1, copyCount)) : nanos);
    }

    boolean isDone() {
      return done.getCount() == 0;
    }

    /** Returns whether it is done within {@code timeout} of its start. */
    boolean awaitDone(Duration timeout) {
      return Uninterruptibles.awaitUninterruptibly(
          done, timeout.minusNanos(System.nanoTime() - startNanos));
    }

    /**
     * Until it is done, returns the time so far, or the result of a trial just before if longer.
     */
    Duration getDuration() {
      return isDone() ? result : Comparators.max(measureElapsed(), previousDuration);
    }

    /** Such a trial is cheap to repeat, unlike one that has timed out. */
    private boolean hasFailedQuickly() {
      return isDone()
          && result.equals(LeaderStep.FAILED)
          && endNanos - startNanos < RESULT_VALIDITY.toNanos();
    }

    private boolean isOlderThan(Duration age) {
      return isDone() && System.nanoTime() - endNanos >= age.toNanos();
    }
  }

  StepTrials(Performer performer, LongSupplier sentByteCount) {
    this.performer = performer;
    this.sentByteCount = sentByteCount;
  }

  /** Returns a running trial, or one that has ended within {@code maxAge}, or else a new one. */
  synchronized Trial startTrial(LeaderStep step, Duration maxAge) {
    Trial last = trials.get(step);
    if (last != null && !last.isOlderThan(last.hasFailedQuickly() ? Duration.ZERO : maxAge)) {
      return last;
    }
    var trial =
        new Trial(
            step, last == null || last.isOlderThan(RESULT_VALIDITY) ? Duration.ZERO : last.result);
    trials.put(step, trial);
    if (!threads.isShutdown()) {
      threads.execute(trial::run);
    }
    return trial;
  }

  /**
   * Returns a trial of every step: a current one of {@code repeatedSteps}, and else a recent one.
   * The links are tried only on demand.
   */
  Map<LeaderStep, Trial> startTrials(Set<LeaderStep> repeatedSteps) {
    return Maps.toMap(
        Stream.of(LeaderStep.values())
            .filter(step -> !step.isLink() || repeatedSteps.contains(step))
            .toList(),
        step ->
            startTrial(
                step, repeatedSteps.contains(step) || step.isTimed() ? Duration.ZERO : MAX_AGE));
  }

  /** Returns the duration of the newest trial of {@code step}, or zero. */
  Duration getLastDuration(LeaderStep step) {
    Trial trial = trials.get(step);
    return trial == null ? Duration.ZERO : trial.getDuration();
  }

  @Override
  public synchronized void close() {
    threads.shutdownNow();
  }
}
