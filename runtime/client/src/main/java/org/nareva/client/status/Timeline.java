package org.nareva.client.status;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nareva.client.NodeStatuses;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.SiteHistory;
import org.nareva.protocol.v1.StatusDetails;

/**
 * Past and expected times; null if unknown. Forecasts assume that every site joins every round.
 *
 * @param budgetEndsAt the last round that the site with the highest spend can pay for
 * @param trainingEndsAt the last round that {@code max_rounds} and {@code min_sites} budgets allow,
 *     or the end of the last round once training has finished
 */
public record Timeline(
    @Nullable Instant versionSavedAt,
    @Nullable Instant roundOpenedAt,
    @Nullable Instant nextRoundAt,
    @Nullable Instant budgetEndsAt,
    @Nullable Instant trainingEndsAt) {
  private static final long MAX_FORECAST_MILLIS = Duration.ofDays(1000 * 365).toMillis();

  static Timeline create(Settings settings, ReplicaStatus national, List<SiteStatus> sites) {
    StatusDetails details = national.getDetails();
    long round = national.getView().getRound();
    long[] remainingCounts =
        sites.stream()
            .filter(site -> site.state() != SiteStatus.State.REVOKED)
            .mapToLong(site -> countTaskReleases(settings.budget(), details, site))
            .sorted()
            .toArray();
    int spareCount = remainingCounts.length - settings.minSites();
    long roundCount = spareCount < 0 ? -1 : remainingCounts[spareCount];
    if (settings.schedule().maxRounds() > 0) {
      roundCount = Math.min(roundCount, settings.schedule().maxRounds() - round);
    }
    Instant savedAt =
        NodeStatuses.isCurrent(national)
            ? toInstant(details.getServedVersionSavedAtMillis())
            : null;
    if (national.getTasksCount() > 1) {
      // The forecasts follow the first task's period and allowance.
      return new Timeline(savedAt, toInstant(details.getOpenedAtMillis()), null, null, null);
    }
    return new Timeline(
        savedAt,
        toInstant(details.getOpenedAtMillis()),
        forecastOpening(national, 1),
        remainingCounts.length == 0 || remainingCounts[0] == 0
            ? null
            : forecastOpening(national, remainingCounts[0]),
        national.getFinishCause().isEmpty()
            ? forecastOpening(national, roundCount)
            : toInstant(details.getEndedAtMillisOrDefault(round, 0)));
  }

  /** While the first task is the only one, a site's whole spend counts against its share. */
  private static long countTaskReleases(Budget budget, StatusDetails details, SiteStatus site) {
    long remainingCount = Objects.requireNonNullElse(site.remainingReleases(), 0L);
    if (budget.share() == 1) {
      return remainingCount;
    }
    long totalSpent =
        details
            .getSiteHistoriesOrDefault(site.id(), SiteHistory.getDefaultInstance())
            .getTotalSpent();
    return Math.min(
        remainingCount, Math.max(0, budget.getTaskCap() - totalSpent) / budget.getAllowance());
  }

  static @Nullable Instant toInstant(long millis) {
    return millis <= 0 ? null : Instant.ofEpochMilli(millis).truncatedTo(ChronoUnit.SECONDS);
  }

  private static @Nullable Instant forecastOpening(ReplicaStatus national, long roundCount) {
    long openedAtMillis = national.getDetails().getOpenedAtMillis();
    long intervalMillis = national.getDetails().getRoundIntervalMillis();
    boolean isRunning =
        openedAtMillis > 0 && !national.getPaused() && national.getFinishCause().isEmpty();
    if (!isRunning
        || roundCount < 0
        || intervalMillis > MAX_FORECAST_MILLIS / Math.max(1, roundCount)) {
      return null;
    }
    // A backoff ends with the next served version, so it delays only the first opening.
    long delayMillis =
        roundCount == 0
            ? 0
            : Math.max(0, national.getDetails().getNextIntervalMillis() - intervalMillis);
    return toInstant(openedAtMillis + delayMillis + roundCount * intervalMillis);
  }
}
