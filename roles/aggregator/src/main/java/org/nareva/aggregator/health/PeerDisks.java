package org.nareva.aggregator.health;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The answers of peers to a check of their disks alone. Thread-safe. */
final class PeerDisks {
  /** A release before 0.4.2 answers by trying every step, which copies 1 MiB to each peer. */
  private static final Duration OLD_RELEASE_INTERVAL = Duration.ofMinutes(5);

  private final Map<String, Long> nextCheckNanosById = new ConcurrentHashMap<>();

  static byte[] encodeAnswer(boolean isWorking) {
    return new byte[] {(byte) (isWorking ? 1 : 0)};
  }

  boolean isCheckDue(String peerId, long nowNanos) {
    return nowNanos - nextCheckNanosById.getOrDefault(peerId, nowNanos) >= 0;
  }

  /**
   * Returns whether the disk works. That is assumed of an older release, which reports a slow one
   * as failed.
   */
  boolean recordAnswer(String peerId, byte[] answer, long nowNanos) {
    if (answer.length == 1) {
      return answer[0] != 0;
    }
    nextCheckNanosById.put(peerId, nowNanos + OLD_RELEASE_INTERVAL.toNanos());
    return true;
  }
}
