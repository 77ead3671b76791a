package org.nareva.aggregator.state;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Open;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Roster;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;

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

  /**
   * Marks the sites of {@code next} whose last failure up to {@code ended} wasted a release, and
   * refuses those whose backoff covers round {@code number}.
   */
  static void markPaidFailures(Round ended, long number, Open.Builder next, Liveness liveness) {
    Map<String, Child> records = computeRecords(ended, liveness);
    for (Child.Builder site : next.getChildrenBuilderList()) {
      Child record = records.get(site.getId());
      if (record == null) {
        continue;
      }
      site.setHasPaidFailure(record.getHasPaidFailure());
      ChildReport report = liveness.getReport(site.getId());
      if (report.hasBudget()) {
        site.setOpeningTotalSpent(report.getBudget().getTotalSpent());
      } else if (record.hasOpeningTotalSpent() && !record.hasOffer()) {
        // A payment that the disconnected site has not reported is detected in a later round.
        site.setOpeningTotalSpent(record.getOpeningTotalSpent());
      }
      if (ended.getRosterVersion() == next.getRosterVersion()
          && record.getLastFailedRound() > next.getResumedRound()) {
        site.setUndeliveredReleaseCount(record.getUndeliveredReleaseCount())
            .setLastFailedRound(record.getLastFailedRound())
            .setRetryRound(record.getRetryRound());
      }
      if (site.getRetryRound() > number) {
        site.setAnswered(true)
            .setRefusal(
                RefusedException.createRefusal(
                    Reason.DELIVERY_BACKOFF,
                    "%s paid for %d releases in a row that were not delivered, and may retry in round %d or after 'nareva resume'"
                        .formatted(
                            site.getId(),
                            site.getUndeliveredReleaseCount(),
                            site.getRetryRound())));
      }
    }
  }

  static boolean isOnProbation(Child site) {
    return site.getFailedDeliveryCount() >= FAILURE_LIMIT && !site.getHasPaidFailure();
  }

  /** Returns the sites that are on probation after the outcome of {@code round} so far. */
  static Set<String> findProbationIds(Round round, Liveness liveness) {
    return Maps.filterValues(computeRecords(round, liveness), DeliveryFailures::isOnProbation)
        .keySet();
  }

  /** Maps each site whose backoff covers the next spec to the round that may count it again. */
  static SortedMap<String, Long> findUncountedSites(Round round, Liveness liveness) {
    long specRound = round.getNumber() + (round.getPhase() == Phase.PHASE_OPEN ? 0 : 1);
    SortedMap<String, Long> retryRounds = new TreeMap<>();
    for (Child site : computeRecords(round, liveness).values()) {
      long countedRound =
          site.getHasPaidFailure()
              ? computeRetryRound(site.getLastFailedRound(), site.getFailedDeliveryCount())
              : 0;
      long retryRound = Math.max(countedRound, site.getRetryRound());
      if (retryRound > specRound) {
        retryRounds.put(site.getId(), retryRound);
      }
    }
    return retryRounds;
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
                    >= Roster.MIN_REGION_SITES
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
