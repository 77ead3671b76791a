package org.nareva.privacy;

import java.util.function.DoublePredicate;

/**
 * Conversions between zCDP {@code rho}, {@code (epsilon, delta)} and noise multipliers. A noise
 * multiplier is the noise's standard deviation over the L2 sensitivity. Arguments that are out of
 * range, NaN or infinite throw IllegalArgumentException.
 */
public final class Accountant {
  /** Costs and caps are integer multiples of 1e-12 rho. */
  static final long UNITS_PER_RHO = 1_000_000_000_000L;

  private Accountant() {}

  /** Returns the epsilon that {@code rho} implies, by the Canonne-Kamath-Steinke conversion. */
  public static double computeEpsilon(double rho, double delta) {
    checkDelta(delta);
    if (rho == 0) {
      return 0;
    }
    checkPositive("rho", rho);
    double logDelta = StrictMath.log(delta);
    // With t = alpha - 1, the bound's derivative has the sign of this increasing function of t.
    // The bound is valid at every t, so an inexact minimum only overstates epsilon.
    double t = findLargest(x -> rho * x * x + StrictMath.log1p(x) + logDelta <= 0);
    double epsilon = (1 + t) * rho - StrictMath.log1p(1 / t) - (StrictMath.log1p(t) + logDelta) / t;
    return Math.max(0, epsilon);
  }

  /** Returns the largest rho for which {@link #computeEpsilon} is at most {@code epsilon}. */
  public static double computeRho(double epsilon, double delta) {
    checkPositive("epsilon", epsilon);
    return findLargest(rho -> computeEpsilon(rho, delta) <= epsilon);
  }

  /** Returns the total rho of {@code rounds} Gaussian releases. */
  public static double computeRhoForNoise(double noiseMultiplier, long rounds) {
    checkPositive("noiseMultiplier", noiseMultiplier);
    checkRounds("rounds", rounds);
    double rho = (double) rounds / (2 * noiseMultiplier * noiseMultiplier);
    if (Double.isInfinite(rho)) {
      throw new IllegalArgumentException("rho overflows for noiseMultiplier " + noiseMultiplier);
    }
    return rho;
  }

  /** Returns the noise multiplier at which {@code rounds} Gaussian releases total {@code rho}. */
  public static double computeNoiseMultiplier(double rho, long rounds) {
    checkPositive("rho", rho);
    checkRounds("rounds", rounds);
    return Math.sqrt((double) rounds / 2) / Math.sqrt(rho);
  }

  public static double convertUnitsToRho(long units) {
    return (double) units / UNITS_PER_RHO;
  }

  /** Returns the epsilon of a spend in units of 1e-12 rho. */
  public static double computeEpsilonForUnits(long units, double delta) {
    return computeEpsilon(convertUnitsToRho(units), delta);
  }

  static void checkPositive(String name, double value) {
    if (!Double.isFinite(value) || value <= 0) {
      throw new IllegalArgumentException(name + " must be positive and finite, got " + value);
    }
  }

  static void checkRounds(String name, long rounds) {
    if (rounds < 1) {
      throw new IllegalArgumentException(name + " must be at least 1, got " + rounds);
    }
  }

  private static void checkDelta(double delta) {
    if (!(delta > 0 && delta < 1)) {
      throw new IllegalArgumentException("delta must be in (0, 1), got " + delta);
    }
  }

  /** Bisects the bit patterns of non-negative doubles, which are ordered as their values are. */
  private static double findLargest(DoublePredicate isWithinLimit) {
    long low = 0;
    long high = Double.doubleToLongBits(Double.POSITIVE_INFINITY);
    while (high - low > 1) {
      long middle = (low + high) >>> 1;
      if (isWithinLimit.test(Double.longBitsToDouble(middle))) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return Double.longBitsToDouble(low);
  }
}
