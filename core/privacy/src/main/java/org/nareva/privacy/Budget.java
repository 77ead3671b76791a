package org.nareva.privacy;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * A site's lifetime privacy budget, and one task's part of it. {@code plannedRounds} releases that
 * each cost at most the allowance always fit the task's cap. All are in units of 1e-12 rho.
 *
 * @param share the fraction of the cap, in rho, that the task may spend
 */
public record Budget(double epsilon, double delta, long plannedRounds, double share) {
  /** Keeps the cap, and the sum of a cap and a cost, within a long. */
  private static final double MAX_EPSILON = 1e6;

  private record Cap(double epsilon, double delta, long units) {}

  /** A cap takes two nested bisections, and a process nearly always needs the same one. */
  private static volatile @Nullable Cap cachedCap;

  public Budget {
    Accountant.checkRounds("plannedRounds", plannedRounds);
    if (epsilon > MAX_EPSILON) {
      throw new IllegalArgumentException("epsilon must be at most 1e6, got " + epsilon);
    }
    if (!(share > 0 && share <= 1)) {
      throw new IllegalArgumentException("share must be above 0 and at most 1, got " + share);
    }
    if (applyShare(computeCap(epsilon, delta), share) < plannedRounds) {
      throw new IllegalArgumentException(
          "epsilon %s and delta %s leave under 1e-12 rho for each of %d plannedRounds"
              .formatted(epsilon, delta, plannedRounds));
    }
  }

  /** Creates a budget whose task may spend the whole cap. */
  public Budget(double epsilon, double delta, long plannedRounds) {
    this(epsilon, delta, plannedRounds, 1);
  }

  /** Returns the most that the site may spend on the task. */
  public long getTaskCap() {
    return applyShare(getCap(), share);
  }

  private static long applyShare(long cap, double share) {
    return share == 1
        ? cap
        : BigDecimal.valueOf(share).multiply(BigDecimal.valueOf(cap)).longValue();
  }

  /** Returns the most that the site may spend in total. */
  public long getCap() {
    return computeCap(epsilon, delta);
  }

  /** Returns the most that one release may cost; at least 1. */
  public long getAllowance() {
    return getTaskCap() / plannedRounds;
  }

  private static long computeCap(double epsilon, double delta) {
    Cap cap = cachedCap;
    if (cap == null || cap.epsilon != epsilon || cap.delta != delta) {
      long units =
          new BigDecimal(Accountant.computeRho(epsilon, delta))
              .multiply(BigDecimal.valueOf(Accountant.UNITS_PER_RHO))
              .longValue();
      cap = new Cap(epsilon, delta, units);
      cachedCap = cap;
    }
    return cap.units;
  }

  /** Converts {@code totalSpent} at the lower of this delta and {@code siteDelta}, if positive. */
  public double computeSiteEpsilon(long totalSpent, double siteDelta) {
    return Accountant.computeEpsilonForUnits(
        totalSpent, siteDelta > 0 ? Math.min(siteDelta, delta) : delta);
  }
}
