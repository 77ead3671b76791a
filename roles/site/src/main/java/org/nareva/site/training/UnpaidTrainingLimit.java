package org.nareva.site.training;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.function.Supplier;
import org.nareva.config.Schedule;

/**
 * A token bucket for trainings that end without a recorded release, which a region can cause by
 * closing each round early. It refills once a period, so rounds that follow a schedule with a
 * period of a minute or more never empty it. Nor do those in which the site waits for an overloaded
 * region until the last grant. Used by one thread at a time.
 */
public final class UnpaidTrainingLimit {
  public static final int CAPACITY = 16;

  private static final Duration MIN_REFILL_INTERVAL = Duration.ofMinutes(1);

  private final Supplier<Schedule> schedule;
  private double tokenCount = CAPACITY;
  private long refilledAtNanos;

  public UnpaidTrainingLimit(Supplier<Schedule> schedule, long nowNanos) {
    this.schedule = schedule;
    refilledAtNanos = nowNanos;
  }

  public boolean allowsTraining(long nowNanos) {
    Schedule current = schedule.get();
    Duration overloadedRoundTime = current.deadline().minus(current.deadline().dividedBy(8));
    long refillIntervalNanos =
        Comparators.max(current.period(), Comparators.min(MIN_REFILL_INTERVAL, overloadedRoundTime))
            .toNanos();
    double refill = (double) (nowNanos - refilledAtNanos) / refillIntervalNanos;
    tokenCount = Math.min(CAPACITY, tokenCount + refill);
    refilledAtNanos = nowNanos;
    return tokenCount >= 1;
  }

  public void recordTraining() {
    tokenCount--;
  }

  /** Returns the token of the last training. */
  public void recordPayment() {
    tokenCount++;
  }
}
