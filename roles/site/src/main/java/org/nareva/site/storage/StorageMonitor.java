package org.nareva.site.storage;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a data directory whose writes fail or hang, by a periodic probe and from the failures of
 * rounds. A failure lasts until a probe passes. Thread-safe, and holds no lock during I/O.
 */
public final class StorageMonitor implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StorageMonitor.class);

  /** When the sites of one process probe. Thread-safe. */
  public static final class Timing {
    private static final int SITES_PER_INTERVAL = 32;
    private static final Duration RELEASE_WINDOW = Duration.ofSeconds(5);

    private final Duration interval;
    private final Duration stepTimeout;
    private final Duration releaseWindow;
    private volatile long busyUntilNanos = System.nanoTime();

    public Timing(Duration interval, Duration stepTimeout) {
      this(interval, stepTimeout, Duration.ZERO);
    }

    /**
     * @param interval between two probes of a site
     * @param stepTimeout of each step of a probe
     * @param releaseWindow how long after any site's release the healthy sites omit their probes
     */
    public Timing(Duration interval, Duration stepTimeout, Duration releaseWindow) {
      this.interval = interval;
      this.stepTimeout = stepTimeout;
      this.releaseWindow = releaseWindow;
    }

    /**
     * The sum is below 30 s for up to 32 sites. Both values grow with {@code siteCount}, so that a
     * process runs at most 4 probes a second, and its own load on the disk causes no timeout. Those
     * probes write half as much as the releases of a busy process, so they then pause. A site that
     * hangs in that round delays its end, and is probed meanwhile.
     */
    public static Timing create(int siteCount) {
      long factor = Math.ceilDiv(siteCount, SITES_PER_INTERVAL);
      return new Timing(
          Duration.ofSeconds(8 * factor),
          Duration.ofSeconds(20 * factor),
          factor > 1 ? RELEASE_WINDOW : Duration.ZERO);
    }
  }

  private final String siteId;
  private final Timing timing;
  private final List<PlatformTask.IoRunnable> probeSteps;
  private final Runnable onFailure;
  private final AtomicBoolean hasFailed = new AtomicBoolean();
  private Future<?> probe = CompletableFuture.completedFuture(true);
  private volatile long stepStartNanos;
  private volatile long suspensionEndNanos = System.nanoTime();

  /** {@code onFailure} must not wait for the disk or for the ledger's lock. */
  public StorageMonitor(
      String siteId, Timing timing, List<PlatformTask.IoRunnable> probeSteps, Runnable onFailure) {
    this.siteId = siteId;
    this.timing = timing;
    this.probeSteps = probeSteps;
    this.onFailure = onFailure;
  }

  public boolean hasFailed() {
    return hasFailed.get();
  }

  public void recordFailure(Exception failure) {
    boolean hadFailed = hasFailed.getAndSet(true);
    onFailure.run();
    if (!hadFailed) {
      LOGGER.error(
          "{} does not check in until a storage probe passes: {}", siteId, failure.toString());
    }
  }

  /**
   * Starts no probe and ignores a probe's failure for {@code duration}, which replaces any earlier
   * one. A trainer's load on the disk depends on the records, so it must not affect the check-in.
   */
  public void suspendProbes(Duration duration) {
    suspensionEndNanos = System.nanoTime() + duration.toNanos();
  }

  /** Runs a probe, or joins the one in progress. Returns when it ends or a step times out. */
  public void probeStorage() throws InterruptedException {
    if (isSuspended()) {
      return;
    }
    try {
      awaitProbe(startProbe());
      if (hasFailed.getAndSet(false)) {
        LOGGER.info("{} can write to its data directory again", siteId);
      }
    } catch (ExecutionException | TimeoutException failure) {
      if (!isSuspended()) {
        recordFailure(failure);
      }
    }
  }

  /** Records that this site has written a release. */
  public void recordRelease() {
    timing.busyUntilNanos = System.nanoTime() + timing.releaseWindow.toNanos();
  }

  /** Returns whether a periodic probe that is due now runs. */
  public boolean isProbeNeeded() {
    return hasFailed() || System.nanoTime() - timing.busyUntilNanos >= 0;
  }

  /** Probes until the thread is interrupted. */
  @Override
  public void run() {
    long intervalNanos = timing.interval.toNanos();
    try {
      // The sites of a process start together, and must not probe together.
      TimeUnit.NANOSECONDS.sleep(
          ThreadLocalRandom.current().nextLong(intervalNanos / 2, intervalNanos));
      while (true) {
        if (isProbeNeeded()) {
          probeStorage();
        }
        TimeUnit.NANOSECONDS.sleep(intervalNanos);
      }
    } catch (InterruptedException _) {
      LOGGER.debug("{} stopped its storage probes", siteId);
    }
  }

  /** Waits for a probe in progress, which must not outlive the data directory's lock. */
  public void awaitTermination() {
    try {
      Uninterruptibles.getUninterruptibly(getProbe(), timing.stepTimeout);
    } catch (ExecutionException | TimeoutException failure) {
      LOGGER.debug("the last storage probe of {} failed", siteId, failure);
    }
  }

  private boolean isSuspended() {
    return suspensionEndNanos - System.nanoTime() > 0;
  }

  private synchronized Future<?> getProbe() {
    return probe;
  }

  private synchronized Future<?> startProbe() {
    if (probe.isDone()) {
      stepStartNanos = System.nanoTime();
      probe = PlatformTask.EXECUTOR.submit(this::runSteps);
    }
    return probe;
  }

  private boolean runSteps() throws IOException {
    for (PlatformTask.IoRunnable step : probeSteps) {
      step.run();
      stepStartNanos = System.nanoTime();
    }
    return true;
  }

  private void awaitProbe(Future<?> runningProbe)
      throws ExecutionException, TimeoutException, InterruptedException {
    while (true) {
      long startNanos = stepStartNanos;
      long remainingNanos = timing.stepTimeout.toNanos() - (System.nanoTime() - startNanos);
      try {
        runningProbe.get(remainingNanos, TimeUnit.NANOSECONDS);
        return;
      } catch (TimeoutException _) {
        if (stepStartNanos == startNanos) {
          throw new TimeoutException(
              "an access to the data directory or the records has not returned within %d ms"
                  .formatted(timing.stepTimeout.toMillis()));
        }
      }
    }
  }
}
