package org.nareva.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides when a follower may become the relay. An offer is a follower's status that names a leader
 * which the client cannot reach. Thread-safe; reads no clock.
 */
final class RelaySelector {
  /** After an outage of the client's own link, a follower may answer just before the leader. */
  static final Duration CONFIRMATION_DELAY = Duration.ofMillis(100);

  /** Gives the other followers precedence over one that failed to forward a call. */
  static final Duration FAILURE_DELAY = Duration.ofMillis(600);

  /** An older offer belongs to an earlier outage. */
  static final Duration OFFER_VALIDITY = Duration.ofSeconds(5);

  private final Map<String, Long> eligibleFromNanos = new HashMap<>();

  /** Returns whether the client may route through {@code followerId} now. */
  synchronized boolean recordOffer(String followerId, long nowNanos) {
    Long fromNanos = eligibleFromNanos.get(followerId);
    if (fromNanos == null || nowNanos - fromNanos > OFFER_VALIDITY.toNanos()) {
      eligibleFromNanos.put(followerId, nowNanos + CONFIRMATION_DELAY.toNanos());
      return false;
    }
    return nowNanos - fromNanos >= 0;
  }

  synchronized void withdrawOffer(String followerId) {
    eligibleFromNanos.remove(followerId);
  }

  synchronized void recordFailure(String followerId, long nowNanos) {
    eligibleFromNanos.put(followerId, nowNanos + FAILURE_DELAY.toNanos());
  }
}
