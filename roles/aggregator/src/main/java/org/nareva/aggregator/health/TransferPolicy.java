package org.nareva.aggregator.health;

import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The leader health rule, for one check in which a step of the leader fails or is slow: leadership
 * goes to a peer that has done that step well several times in a row. An outage or overload that
 * all replicas share makes no peer better. Pure; not thread-safe.
 */
final class TransferPolicy {
  private static final int REQUIRED_WIN_COUNT = 3;
  private static final int MAX_LOSS_COUNT = 2;
  private static final int MIN_RATIO = 4;
  private static final Duration MIN_DISK_TIME = Duration.ofSeconds(1);

  /** Longer than a cold process's handshake, or a reconnection after an outage. */
  private static final Duration MIN_NETWORK_TIME = Duration.ofMillis(2200);

  private static final Duration STUCK_THRESHOLD = Duration.ofSeconds(3);
  private static final int MIN_STUCK_RATIO = 16;

  /** For each peer, its consecutive wins, or its consecutive losses as a negative number. */
  private final Map<String, Integer> streaks = new HashMap<>();

  /** The steps that an earlier transfer has not improved. */
  private final Set<LeaderStep> loadBoundSteps = EnumSet.noneOf(LeaderStep.class);

  /**
   * Compares a peer's report with the leader's durations, {@code elapsed} into the check. Returns
   * the step for which that peer should now take over.
   */
  Optional<LeaderStep> recordReport(
      String peerId, HealthReport peer, Map<LeaderStep, Duration> own, Duration elapsed) {
    loadBoundSteps.addAll(peer.loadBoundSteps());
    Optional<LeaderStep> better = findBetterStep(peer, own);
    int previous = streaks.getOrDefault(peerId, 0);
    int streak = better.isPresent() ? Math.max(previous, 0) + 1 : Math.min(previous, 0) - 1;
    streaks.put(peerId, streak);
    return better.filter(
        step -> streak >= REQUIRED_WIN_COUNT && elapsed.compareTo(getMinCheckTime(step)) >= 0);
  }

  /** The children have timed their links for seconds before the check begins. */
  private static Duration getMinCheckTime(LeaderStep step) {
    return step == LeaderStep.DISK || step == LeaderStep.CHILD_LINK
        ? MIN_DISK_TIME
        : MIN_NETWORK_TIME;
  }

  boolean hasNoBetterPeer(int peerCount) {
    return streaks.values().stream().filter(streak -> streak <= -MAX_LOSS_COUNT).count()
        == peerCount;
  }

  /**
   * Returns whether a peer can do the steps that outrank {@link LeaderStep#COMPUTE}, so that it
   * would not return the leadership. The duration of its copy includes new connections.
   */
  static boolean canLead(HealthReport peer, Duration ownDiskDuration) {
    return EnumSet.range(LeaderStep.UPSTREAM, LeaderStep.COPY).stream()
            .noneMatch(step -> peer.getDuration(step).equals(LeaderStep.FAILED))
        && !isMuchSlower(
            LeaderStep.DISK, peer.getDuration(LeaderStep.DISK), ownDiskDuration, false);
  }

  /** The first step in which the two differ decides, so leadership cannot oscillate. */
  private Optional<LeaderStep> findBetterStep(HealthReport peer, Map<LeaderStep, Duration> own) {
    if (peer.getDuration(LeaderStep.DISK).equals(LeaderStep.FAILED)) {
      return Optional.empty();
    }
    for (LeaderStep step : LeaderStep.values()) {
      Duration ownDuration = own.getOrDefault(step, Duration.ZERO);
      if (isMuchSlower(step, peer.getDuration(step), ownDuration, false)) {
        return Optional.empty();
      }
      if (isMuchSlower(step, ownDuration, peer.getDuration(step), loadBoundSteps.contains(step))) {
        return Optional.of(step);
      }
    }
    return Optional.empty();
  }

  /**
   * A leader's load slows its steps. So if {@code other} is slow without that load, or a former
   * leader was slow only with it, {@code other} is better only than a replica that is stuck.
   */
  private static boolean isMuchSlower(
      LeaderStep step, Duration duration, Duration other, boolean isLoadBound) {
    boolean isOtherSuspect = isLoadBound || other.compareTo(step.threshold) > 0;
    return duration.compareTo(isOtherSuspect ? STUCK_THRESHOLD : step.threshold) > 0
        && duration.compareTo(other.multipliedBy(isOtherSuspect ? MIN_STUCK_RATIO : MIN_RATIO)) > 0;
  }
}
