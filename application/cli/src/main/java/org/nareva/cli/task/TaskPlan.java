package org.nareva.cli.task;

import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import org.nareva.cli.common.ClientOptions;
import org.nareva.client.status.FederationStatus;
import org.nareva.client.status.TaskSummary;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.privacy.Accountant;
import org.nareva.privacy.Budget;

/**
 * How the roster's cap divides among a federation's tasks. It keeps an operator from adding a task
 * that sites could not pay for. Each site enforces its own cap regardless.
 */
public record TaskPlan(Roster roster, FederationStatus status) {
  /** Absorbs the rounding of shares that add up to 1. */
  private static final double TOLERANCE = 1e-9;

  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  /** Waits for a national leader that has finished its recovery. */
  public static TaskPlan fetch(NodeConfig operator, ClientOptions options)
      throws InterruptedException {
    long endNanos = System.nanoTime() + options.getTimeout().toNanos();
    while (true) {
      FederationStatus status = options.fetchStatus(operator);
      if (!status.tasks().isEmpty()) {
        return new TaskPlan(operator.getRoster(), status);
      }
      if (System.nanoTime() - endNanos > 0) {
        throw new IllegalStateException("no national leader lists the tasks; see 'nareva status'");
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  /** Returns the fraction of the cap that no task has committed and no site has spent. */
  public double computeFreeShare() {
    double committedShare = status.tasks().stream().mapToDouble(TaskSummary::committedShare).sum();
    return Math.max(0, 1 - Math.max(committedShare, computeSpentShare()));
  }

  /** Returns the largest fraction of the cap that a site has spent. */
  private double computeSpentShare() {
    double epsilon =
        status.sites().stream()
            .mapToDouble(site -> Objects.requireNonNullElse(site.epsilonSpent(), 0.0))
            .max()
            .orElse(0);
    Budget budget = roster.getSettings().budget();
    return epsilon > 0
        ? Accountant.computeRho(epsilon, budget.delta())
            / Accountant.convertUnitsToRho(budget.getCap())
        : 0;
  }

  /** Throws IllegalArgumentException unless further tasks may spend {@code share} of the cap. */
  public void requireFreeShare(double share) {
    double freeShare = computeFreeShare();
    if (share <= freeShare + TOLERANCE) {
      return;
    }
    double spentShare = computeSpentShare();
    String remedy =
        share + spentShare > 1 + TOLERANCE
            ? "sites have spent %s, which no task can have again".formatted(formatShare(spentShare))
            : "lower it, close a task, or lower privacy.share in the federation file, then run 'nareva roster sign --settings FILE' and 'nareva roster publish'";
    throw new IllegalArgumentException(
        "the new share is %s of the cap, but only %s is free; %s"
            .formatted(formatShare(share), formatShare(freeShare), remedy));
  }

  /** Returns the epsilon of a site that has spent {@code share} of the cap. */
  public double computeEpsilon(double share) {
    Budget budget = roster.getSettings().budget();
    return Accountant.computeEpsilonForUnits((long) (share * budget.getCap()), budget.delta());
  }

  boolean isPaused() {
    return Boolean.TRUE.equals(status.paused());
  }

  static String formatShare(double share) {
    return String.format(Locale.ROOT, "%.2f%%", 100 * share);
  }
}
