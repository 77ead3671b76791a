package org.nareva.aggregator.health;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;

/**
 * A peer's durations for the steps that it has just tried.
 *
 * @param isRecentLeader whether this peer was itself too slow as the leader within the last minute
 * @param durations without the steps that it has not finished
 */
record HealthReport(boolean isRecentLeader, Map<LeaderStep, Duration> durations) {
  /** Stands for a peer that has not answered. */
  static final HealthReport EMPTY = new HealthReport(false, Map.of());

  Duration getDuration(LeaderStep step) {
    return durations.getOrDefault(step, LeaderStep.FAILED);
  }

  byte[] encode() {
    ByteBuffer buffer = ByteBuffer.allocate(1 + LeaderStep.values().length * Long.BYTES);
    buffer.put((byte) (isRecentLeader ? 1 : 0));
    for (LeaderStep step : LeaderStep.values()) {
      buffer.putLong(getDuration(step).toNanos());
    }
    return buffer.array();
  }

  static HealthReport decode(byte[] message) {
    ByteBuffer buffer = ByteBuffer.wrap(message);
    boolean isRecentLeader = buffer.get() != 0;
    Map<LeaderStep, Duration> durations = new EnumMap<>(LeaderStep.class);
    for (LeaderStep step : LeaderStep.values()) {
      durations.put(step, Duration.ofNanos(buffer.getLong()));
    }
    return new HealthReport(isRecentLeader, durations);
  }
}
