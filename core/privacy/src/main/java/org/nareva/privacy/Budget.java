package org.nareva.privacy;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * A site's lifetime privacy budget. {@code plannedRounds} releases that each cost at most the
 * allowance always fit the cap. Both are in units of 1e-12 rho.
 */
public record Budget(double epsilon, double delta, long plannedRounds) {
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
    if (computeCap(epsilon, delta) < plannedRounds) {
      throw new IllegalArgumentException(
          "epsilon %s and delta %s leave under 1e-12 rho for each of %d plannedRounds"
              .formatted(epsilon, delta, plannedRounds));
    }
  }

  /** Returns the most that the site may spend in total. */
  public long getCap() {
    return computeCap(epsilon, delta);
  }

  /** Returns the most that one release may cost; at least 1. */
  public long getAllowance() {
    return getCap() / plannedRounds;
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
