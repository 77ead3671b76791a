package org.nareva.aggregator.state;

import java.time.Duration;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Phase;

/**
 * Decides how long a regional leader collects work into one batch. A log entry or a call costs far
 * more than an item in it, and a delay is free while the seal waits for other sites anyway. See
 * journal/performance/batch-pacing.md.
 */
public final class BatchPacing {
  /** With two evaluations of the policy, a grant still takes less than a site's lead time. */
  static final Duration MAX_COMMIT_INTERVAL = Duration.ofMillis(400);

  private static final Duration COMMIT_INTERVAL_PER_SITE = Duration.ofMillis(8);
  private static final int ROUND_AGE_DIVISOR = 20;
  private static final int EVALUATIONS_PER_COMMIT = 4;

  private static final Duration SHARE_INTERVAL_PER_SITE = Duration.ofMillis(100);

  private BatchPacing() {}

  /**
   * Returns the minimum time between two batches of commands or headers. It is zero unless most of
   * the awaited sites are still training, so it delays neither the last sites nor a queue of
   * uploads.
   */
  public static Duration computeCommitInterval(Round round, Liveness sites, long roundAgeNanos) {
    if (round.getPhase() != Phase.PHASE_COLLECTING) {
      return Duration.ZERO;
    }
    int surplusCount = 0;
    for (Child site : round.getChildrenList()) {
      ChildReport report = sites.reports().get(site.getId());
      if (report != null
          && Rounds.isUndecided(site)
          && report.getFinishedRound() < round.getNumber()
          && !sites.silentIds().contains(site.getId())) {
        boolean isTraining =
            !report.hasGrantRequest() && site.getGranteeId() == 0 && !site.hasOffer();
        surplusCount += isTraining ? 1 : -1;
      }
    }
    return Duration.ofNanos(
        Math.clamp(
            Math.min(
                surplusCount * COMMIT_INTERVAL_PER_SITE.toNanos(),
                roundAgeNanos / ROUND_AGE_DIVISOR),
            0,
            MAX_COMMIT_INTERVAL.toNanos()));
  }

  /** Returns the minimum time between two evaluations of the policy that events cause. */
  public static long computeEvaluationIntervalNanos(Duration commitInterval) {
    return commitInterval.toNanos() / EVALUATIONS_PER_COMMIT;
  }

  /** Returns how long after its last batch a region forwards a batch of shares that is not full. */
  public static Duration computeShareInterval(Round round) {
    return round.getPhase() == Phase.PHASE_SEALED
        ? Duration.ZERO
        : SHARE_INTERVAL_PER_SITE.multipliedBy(
            Rounds.sumChildren(round, site -> Rounds.isUndecided(site) ? 1 : 0));
  }
}
