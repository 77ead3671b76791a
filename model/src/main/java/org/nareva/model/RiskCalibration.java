package org.nareva.model;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;

/**
 * Whether a version's mean predicted risk is expected to be within 25% of the observed rate, with a
 * Brier score no worse than a constant's, at least 9 times in 10. It is a prediction from public
 * parameters and noised values, not a measurement on records.
 */
public enum RiskCalibration {
  /** The model does not have the built-in layout, or its record is from format 1. */
  UNASSESSED,
  /** The model has the built-in layout, but the {@link CalibratedOptimizer} did not produce it. */
  UNCALIBRATED,
  EXPECTED,
  UNRELIABLE;

  private static final String KEY = "risk_calibration";

  /** In log-odds. All limits are checked against simulations in journal/risk-calibration.md. */
  private static final double MAX_INTERCEPT_DEVIATION = 0.17;

  private static final double MAX_ATYPICAL_INTERCEPT_DEVIATION = 0.1;
  private static final double MAX_FEATURE_NOISE = 0.2;

  static RiskCalibration assessVersion(
      double interceptVariance, boolean hasTypicalEstimates, FeatureProgress features) {
    double maxDeviation =
        hasTypicalEstimates ? MAX_INTERCEPT_DEVIATION : MAX_ATYPICAL_INTERCEPT_DEVIATION;
    return Math.sqrt(interceptVariance) <= maxDeviation
            && features.computeRelativeNoise() <= MAX_FEATURE_NOISE
        ? EXPECTED
        : UNRELIABLE;
  }

  /** Returns what the record of a new version with {@code weights} states. */
  public static RiskCalibration fromWeights(FloatTensors weights) {
    RiskCalibration stated = fromLabel(weights.metadata().getOrDefault(KEY, ""));
    return stated == UNASSESSED && ModelFile.isBuiltIn(weights) ? UNCALIBRATED : stated;
  }

  public static RiskCalibration fromLabel(String label) {
    return Arrays.stream(values())
        .filter(value -> value.getLabel().equals(label))
        .findFirst()
        .orElse(UNASSESSED);
  }

  /** Returns the value's spelling in metadata, records and JSON, which omit an empty one. */
  public String getLabel() {
    return this == UNASSESSED ? "" : name().toLowerCase(Locale.ROOT);
  }

  Map<String, String> toMetadata() {
    return Map.of(KEY, getLabel());
  }
}
