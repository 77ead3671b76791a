package org.nareva.aggregator.health;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How long a virtual machine's host has recently withheld its cores. Unlike a timed computation,
 * this does not count the wait behind the leader's own work. Thread-safe.
 */
final class StealTime {
  private static final Path STAT_FILE = Path.of("/proc/stat");

  /** Two seconds of one core, since a tick is 10 ms. */
  private static final long WINDOW_TICKS = 200;

  /** Longer than a round's burst of work, which is all that many hosts throttle. */
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(20);

  private record Counters(long nanos, long busyTicks, long stolenTicks) {
    long countTicksSince(Counters start) {
      return busyTicks + stolenTicks - start.busyTicks - start.stolenTicks;
    }
  }

  private @Nullable Counters windowStart;
  private Duration lastResult = Duration.ZERO;

  /** Returns the time stolen for each second of work, or zero if the system does not report it. */
  Duration measureStolenTime() {
    try (BufferedReader reader = Files.newBufferedReader(STAT_FILE)) {
      return recordSample(String.valueOf(reader.readLine()), System.nanoTime());
    } catch (IOException _) {
      return Duration.ZERO;
    }
  }

  /** Takes the "cpu" line of proc_stat(5), and returns the result of the last complete window. */
  synchronized Duration recordSample(String line, long nowNanos) {
    long[] ticks =
        Stream.of(line.split(" +", -1)).skip(1).limit(8).mapToLong(Long::parseLong).toArray();
    if (ticks.length < 8) {
      return lastResult;
    }
    // The fields are user, nice, system, idle, iowait, irq, softirq and steal.
    var now =
        new Counters(nowNanos, ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6], ticks[7]);
    if (windowStart == null) {
      windowStart = now;
    } else if (now.countTicksSince(windowStart) >= WINDOW_TICKS
        && nowNanos - windowStart.nanos() >= WINDOW_NANOS) {
      lastResult =
          Duration.ofSeconds(now.stolenTicks() - windowStart.stolenTicks())
              .dividedBy(Math.max(1, now.busyTicks() - windowStart.busyTicks()));
      windowStart = now;
    }
    return lastResult;
  }
}
