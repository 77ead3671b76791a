package org.nareva.bench.checker;

import org.nareva.bench.history.HistoryEvent.SpecInfo;

/** The privacy accounting formulas, deliberately not shared with the code under test. */
final class PrivacyFormulas {
  private static final double UNITS_PER_RHO = 1e12;

  private PrivacyFormulas() {}

  /** Returns the cost of one release, in units of 1e-12 rho. */
  static double computeCost(SpecInfo spec) {
    int honestCount = spec.floor() - Math.max(1, Math.ceilDiv(spec.floor(), 10));
    return UNITS_PER_RHO
        * computeSquaredSensitivity(spec)
        / (2.0 * honestCount * spec.sigma() * spec.sigma());
  }

  private static double computeSquaredSensitivity(SpecInfo spec) {
    if (spec.patientUnit()) {
      double rootLength = Math.ceil(Math.sqrt(2048 * Math.ceil((spec.dimension() + 1.0) / 2048)));
      return Math.pow(129 * rootLength + Math.ceil(rootLength / 8), 2);
    }
    double root = Math.sqrt(spec.dimension());
    double grid = Math.max(4096, 2 * root);
    return 4 * (grid * grid + spec.dimension() / 4.0 + grid + root / 2);
  }

  /** Tests the condition under which the cost also holds for quantized releases. */
  static boolean hasAdmissibleStep(SpecInfo spec) {
    int step = spec.quantizationStep();
    return step % 2 == 1 && spec.sigma() >= (step == 1 ? 8 : 8.5 * step);
  }

  /** The Canonne-Kamath-Steinke conversion, minimized by ternary search over log(alpha - 1). */
  static double computeEpsilon(long units, double delta) {
    double rho = units / UNITS_PER_RHO;
    double low = -20;
    double high = 25;
    while (high - low > 1e-5) {
      double third = (high - low) / 3;
      if (computeBound(rho, delta, low + third) < computeBound(rho, delta, high - third)) {
        high -= third;
      } else {
        low += third;
      }
    }
    return computeBound(rho, delta, low);
  }

  private static double computeBound(double rho, double delta, double exponent) {
    double excess = Math.exp(exponent);
    double logAlpha = Math.log1p(excess);
    return (1 + excess) * rho + exponent - logAlpha - (Math.log(delta) + logAlpha) / excess;
  }
}
