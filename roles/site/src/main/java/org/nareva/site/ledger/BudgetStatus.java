package org.nareva.site.ledger;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import org.nareva.config.Settings;
import org.nareva.config.SitePolicy;
import org.nareva.privacy.Accountant;
import org.nareva.privacy.Budget;

/**
 * A site's spend against its own cap.
 *
 * @param remainingReleases how many more releases the site can pay for at the roster's allowance
 * @param exhaustedAt when the last of them is due if the site joins every round from now on; null
 *     if none remains, rounds have no fixed period, or other tasks have a share of the cap
 * @param policyConflict why the site's policy declines some or all rounds of this roster
 */
public record BudgetStatus(
    double epsilonCap,
    double delta,
    double epsilonSpent,
    double rhoCap,
    double rhoSpent,
    double rhoRemaining,
    long remainingReleases,
    @Nullable Instant exhaustedAt,
    @Nullable String policyConflict) {
  private static final Duration MAX_FORECAST = Duration.ofDays(1000 * 365);

  /** {@code totalSpent} is in units of 1e-12 rho. */
  public static BudgetStatus create(
      SitePolicy policy, Settings settings, long totalSpent, Instant now) {
    Budget budget = policy.budget();
    long cap = budget.getCap();
    long remaining = Math.max(0, cap - totalSpent);
    long releaseCount = countRemainingReleases(budget, settings, totalSpent);
    Duration period = settings.schedule().period();
    boolean hasForecast =
        releaseCount > 0
            && settings.budget().share() == 1
            && period.isPositive()
            && releaseCount <= MAX_FORECAST.dividedBy(period);
    return new BudgetStatus(
        budget.epsilon(),
        budget.delta(),
        Accountant.computeEpsilonForUnits(totalSpent, budget.delta()),
        Accountant.convertUnitsToRho(cap),
        Accountant.convertUnitsToRho(totalSpent),
        Accountant.convertUnitsToRho(remaining),
        releaseCount,
        hasForecast
            ? now.plus(period.multipliedBy(releaseCount)).truncatedTo(ChronoUnit.MINUTES)
            : null,
        policy.findConflict(settings).orElse(null));
  }

  public static long countRemainingReleases(Budget budget, Settings settings, long totalSpent) {
    return Math.max(0, budget.getCap() - totalSpent)
        / Math.min(budget.getAllowance(), settings.budget().getAllowance());
  }

  /** A task that {@code policy} joins may cost less than a round of the first task. */
  public String describeForecast(SitePolicy policy) {
    if (rhoRemaining > 0 && !policy.taskRules().isEmpty()) {
      return remainingReleases == 0
          ? "too little for a round of task main, but the other tasks in policy.toml can spend it"
          : "as much as %d of task main's releases cost, which all tasks share"
              .formatted(remainingReleases);
    }
    if (remainingReleases == 0) {
      return "the budget is exhausted, and the site declines every round";
    }
    return remainingReleases
        + (remainingReleases == 1 ? " release" : " releases")
        + (exhaustedAt == null ? "" : ", until " + exhaustedAt + " if the site joins every round");
  }
}
