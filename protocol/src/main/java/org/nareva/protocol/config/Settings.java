package org.nareva.protocol.config;

import org.jspecify.annotations.Nullable;
import org.nareva.model.RecordSchema;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.TrainingSettings;
import org.nareva.privacy.Budget;
import org.nareva.privacy.Calibration;

/**
 * The parameters of a federation, signed as part of its roster.
 *
 * @param records the columns of sites' CSV files; null if no site trains on one
 * @param initialModelSha256 in hex, of version 0's weights; null for the built-in model of zeros
 */
public record Settings(
    int dimension,
    Budget budget,
    int minSites,
    double floorFraction,
    double clipNorm,
    double serverRate,
    TrainingSettings training,
    @Nullable RecordSchema records,
    Schedule schedule,
    @Nullable String initialModelSha256) {

  public static final int MAX_DIMENSION = 400_000_000;
  public static final Budget DEFAULT_BUDGET = new Budget(3, 1e-6, 2160);
  public static final double DEFAULT_FLOOR_FRACTION = 2.0 / 3;
  public static final double DEFAULT_CLIP_NORM = 0.3;

  public Settings {
    ConfigException.require(
        dimension >= 1 && dimension <= MAX_DIMENSION,
        "dimension must be 1 to %d, not %d",
        MAX_DIMENSION,
        dimension);
    ConfigException.require(minSites >= 0, "min_sites must be 0 or more, not %d", minSites);
    ConfigException.require(
        floorFraction >= 0 && floorFraction <= 1,
        "floor_fraction must be 0 to 1, not %s",
        floorFraction);
    ConfigException.require(
        clipNorm > 0 && Double.isFinite(clipNorm), "clip_norm must be positive, not %s", clipNorm);
    ConfigException.require(
        serverRate > 0 && Double.isFinite(serverRate),
        "server_rate must be positive, not %s",
        serverRate);
  }

  /** Returns the built-in model's defaults for a roster of twice {@code minSites} sites. */
  public static Settings create(int dimension, Budget budget, int minSites, Schedule schedule) {
    return new Settings(
        dimension,
        budget,
        minSites,
        DEFAULT_FLOOR_FRACTION,
        DEFAULT_CLIP_NORM,
        ServerOptimizer.computeDefaultRate(
            DEFAULT_CLIP_NORM, Math.max(1, 2 * minSites), budget.plannedRounds()),
        TrainingSettings.DEFAULT,
        /* records= */ null,
        schedule,
        /* initialModelSha256= */ null);
  }

  /**
   * Requires a calibration at the smallest floor, where the noise is largest. A roster below that
   * floor passes, because none of its rounds gets a spec.
   */
  void requireCalibration(int siteCount) {
    int floor = Calibration.computeFloor(minSites, floorFraction, 0);
    if (floor > siteCount) {
      return;
    }
    try {
      Calibration.compute(dimension, siteCount, floor, budget.getAllowance());
    } catch (IllegalArgumentException e) {
      throw new ConfigException("privacy: " + e.getMessage(), e);
    }
  }
}
