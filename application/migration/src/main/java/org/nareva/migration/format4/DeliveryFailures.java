package org.nareva.migration.format4;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.nareva.migration.format4.v1.Child;
import org.nareva.migration.format4.v1.ChildReport;
import org.nareva.migration.format4.v1.Phase;
import org.nareva.migration.format4.v1.Reason;
import org.nareva.migration.format4.v1.Round;

/**
 * Stops a region from counting on a site that checks in but does not deliver, whatever the cause.
 * One delivery clears its record.
 *
 * <p>A site that failed before it paid is on {@link Probation}. A failure after the payment causes
 * a backoff instead, since each retry costs a release. A site that does not count would still pay
 * under each spec, so the opening refuses one that repeatedly got no receipt until its retry round.
 */
final class DeliveryFailures {
  /** The national backoff comes first, since it keeps no site out of a round. */
  private static final int FAILURE_LIMIT = PaidRounds.UNSERVED_ROUND_LIMIT + 1;

  private static final int MAX_DELAY_EXPONENT = 6;

  /** The region's sum was late or invalid, so none of its sites reached the national tier. */
  private static final Set<Reason> SUMMARY_FAILURES =
      Set.of(
          Reason.DEADLINE_MISSED,
          Reason.ROUND_CLOSED,
          Reason.HASH_MISMATCH,
          Reason.FINGERPRINT_MISMATCH,
          Reason.INVALID_SIGNATURE);

  private static final Liveness NO_REPORTS = new Liveness(Map.of(), Set.of(), Set.of());

  private DeliveryFailures() {}

  /** Copies the sites' records from {@code previous}. A new roster or a resume clears them. */
  static void copyRecords(Round previous, Round.Builder next, long resumedRound) {
    if (previous.getRosterVersion() != next.getRosterVersion()) {
      return;
    }
    Map<String, Child> records = computeRecords(previous, NO_REPORTS);
    for (int index = 0; index < next.getChildrenCount(); index++) {
      Child record = records.get(next.getChildren(index).getId());
      if (record != null
          && record.getFailedDeliveryCount() > 0
          && record.getLastFailedRound() > resumedRound) {
        next.getChildrenBuilder(index)
            .setFailedDeliveryCount(record.getFailedDeliveryCount())
            .setLastFailedRound(record.getLastFailedRound());
      }
    }
  }

  /** Returns 0 if {@code failureCount} causes no backoff. */
  private static long computeRetryRound(long failedRound, int failureCount) {
    int exponent = failureCount - FAILURE_LIMIT;
    return exponent < 0 ? 0 : failedRound + 1 + (1L << Math.min(exponent, MAX_DELAY_EXPONENT));
  }

  /** Returns the sites without a delivery, including the outcome of {@code round} so far. */
  private static Map<String, Child> computeRecords(Round round, Liveness liveness) {
    Reason reason = round.getRefusal().getReason();
    boolean hasSummaryFailed = SUMMARY_FAILURES.contains(reason);
    // A round that ends early for another site's decline says nothing about the undecided sites.
    boolean wereSitesAwaited =
        round.hasRefusal()
            ? reason == Reason.REGION_TOO_SMALL
                && Rounds.sumChildren(
                        round, site -> site.getIsCounted() && !site.hasRefusal() ? 1 : 0)
                    >= Rounds.MIN_REGION_SITES
            : Rounds.isAtLeast(round.getPhase(), Phase.PHASE_SEALED);
    Map<String, Child> records = new HashMap<>();
    for (Child site : round.getChildrenList()) {
      boolean hasFailed =
          !round.getSpec().isEmpty()
              && (hasSummaryFailed
                  || site.hasRefusal()
                  || (wereSitesAwaited && !site.getAccepted()))
              && Rounds.findExclusion(round, site.getId()).isEmpty();
      int failureCount = site.getFailedDeliveryCount() + (hasFailed && site.getIsCounted() ? 1 : 0);
      // In a round that refuses the site, a higher total is the late report of an earlier payment.
      boolean isInBackoff = site.getRetryRound() > round.getNumber();
      boolean hasPaid = !isInBackoff && hasPaid(site, liveness.getReport(site.getId()));
      // A probation's spec counts no site, so its refusal may record no failure.
      boolean hasWastedRelease = hasPaid && (hasFailed || round.hasRefusal());
      if (hasFailed || !site.getAccepted()) {
        Child.Builder record =
            site.toBuilder()
                .setFailedDeliveryCount(failureCount)
                .setLastFailedRound(hasFailed ? round.getNumber() : site.getLastFailedRound())
                .setHasPaidFailure(
                    hasWastedRelease || ((!hasFailed || isInBackoff) && site.getHasPaidFailure()));
        if (site.getAccepted()) {
          record.clearUndeliveredReleaseCount().clearRetryRound();
        } else if (hasPaid && hasFailed) {
          int releaseCount = site.getUndeliveredReleaseCount() + 1;
          record
              .setUndeliveredReleaseCount(releaseCount)
              .setRetryRound(computeRetryRound(round.getNumber(), releaseCount));
        }
        records.put(site.getId(), record.build());
      }
    }
    return records;
  }

  /** Only its reported total shows the payment of a site whose reservation was lost. */
  private static boolean hasPaid(Child site, ChildReport report) {
    return site.hasOffer()
        || site.getAccepted()
        || (site.hasOpeningTotalSpent()
            && report.getBudget().getTotalSpent() > site.getOpeningTotalSpent());
  }
}
