package org.nareva.model.hospital;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.nareva.model.Checkpoint;
import org.nareva.model.ModelFile;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.TensorInfo;

/**
 * What is known about a version's predicted risks without records. No value means that they are
 * calibrated: only an {@link Evaluation} can show that.
 */
public enum RiskCalibration {
  /** The model does not have the built-in layout, or its record is from format 1. */
  UNASSESSED,
  /** Training does not ensure calibration. */
  UNCALIBRATED,
  /** Stands for {@link #UNCALIBRATED} in the versions of mechanism 2. */
  EXPECTED,
  /** The privacy noise alone is likely to prevent calibration. */
  UNRELIABLE;

  private static final String KEY = "risk_calibration";

  /**
   * In log-odds. All limits are checked against simulations in journal/models/risk-calibration.md.
   */
  private static final double MAX_INTERCEPT_DEVIATION = 0.17;

  private static final double MAX_ATYPICAL_INTERCEPT_DEVIATION = 0.1;
  private static final double MAX_FEATURE_NOISE = 0.2;

  // The standard deviations that the HospitalOptimizer's filters may have.
  private static final double MAX_INTERCEPT_ERROR = 0.14;
  private static final double MAX_SLOPE_ERROR = 0.15;

  /** Assesses a version of the {@link CalibratedOptimizer}. */
  static RiskCalibration assessVersion(
      double interceptVariance, boolean hasTypicalEstimates, FeatureProgress features) {
    double maxDeviation =
        hasTypicalEstimates ? MAX_INTERCEPT_DEVIATION : MAX_ATYPICAL_INTERCEPT_DEVIATION;
    return Math.sqrt(interceptVariance) <= maxDeviation
            && features.computeRelativeNoise() <= MAX_FEATURE_NOISE
        ? UNCALIBRATED
        : UNRELIABLE;
  }

  static RiskCalibration assessErrors(
      double interceptVariance, double gainVariance, FeatureProgress features) {
    return Math.sqrt(interceptVariance) <= MAX_INTERCEPT_ERROR
            && Math.sqrt(gainVariance) <= MAX_SLOPE_ERROR
            && features.computeRelativeNoise() <= MAX_FEATURE_NOISE
        ? UNCALIBRATED
        : UNRELIABLE;
  }

  /** Returns what the record of a new version with {@code weights} states. */
  public static RiskCalibration fromWeights(TensorInfo weights) {
    RiskCalibration stated = fromLabel(weights.metadata().getOrDefault(KEY, ""));
    return stated == UNASSESSED && ModelFile.isBuiltIn(weights) ? UNCALIBRATED : stated;
  }

  /** Returns {@code weights} with the result of {@link #fromWeights} in their metadata. */
  public static FloatTensors attachLabel(FloatTensors weights) {
    Map<String, String> metadata = new HashMap<>(weights.metadata());
    metadata.putAll(fromWeights(weights).toMetadata());
    return new FloatTensors(weights.layout(), weights.values(), metadata);
  }

  /** Returns false for a model whose intercept was fitted to local records, and for format 1. */
  public static boolean hasLabel(FloatTensors weights) {
    return weights.metadata().containsKey(KEY);
  }

  /** Relabels a result of the {@link CalibratedOptimizer} as mechanism 2 saved it. */
  public static Checkpoint applyMechanism2Label(Checkpoint checkpoint) {
    FloatTensors weights = checkpoint.weights();
    Map<String, String> metadata = new HashMap<>(weights.metadata());
    metadata.replace(KEY, UNCALIBRATED.getLabel(), EXPECTED.getLabel());
    return new Checkpoint(
        new FloatTensors(weights.layout(), weights.values(), metadata),
        checkpoint.optimizerState());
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

  public Map<String, String> toMetadata() {
    return Map.of(KEY, getLabel());
  }
}
