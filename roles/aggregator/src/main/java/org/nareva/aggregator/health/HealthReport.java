package org.nareva.aggregator.health;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;

/**
 * A peer's durations for the steps that it has just tried.
 *
 * @param loadBoundSteps those for which this peer recently gave up the leadership, and that may be
 *     slow at any leader
 * @param durations without the steps that it has not finished
 */
record HealthReport(Set<LeaderStep> loadBoundSteps, Map<LeaderStep, Duration> durations) {
  /** Stands for a peer that has not answered. */
  static final HealthReport EMPTY = new HealthReport(Set.of(), Map.of());

  Duration getDuration(LeaderStep step) {
    return durations.getOrDefault(step, LeaderStep.FAILED);
  }

  byte[] encode() {
    ByteBuffer buffer = ByteBuffer.allocate(LeaderStep.values().length * (1 + Long.BYTES));
    for (LeaderStep step : LeaderStep.values()) {
      buffer.put((byte) (loadBoundSteps.contains(step) ? 1 : 0));
      buffer.putLong(getDuration(step).toNanos());
    }
    return buffer.array();
  }

  static HealthReport decode(byte[] message) {
    ByteBuffer buffer = ByteBuffer.wrap(message);
    Set<LeaderStep> loadBoundSteps = EnumSet.noneOf(LeaderStep.class);
    Map<LeaderStep, Duration> durations = new EnumMap<>(LeaderStep.class);
    for (LeaderStep step : LeaderStep.values()) {
      if (buffer.get() != 0) {
        loadBoundSteps.add(step);
      }
      durations.put(step, Duration.ofNanos(buffer.getLong()));
    }
    return new HealthReport(loadBoundSteps, durations);
  }
}
