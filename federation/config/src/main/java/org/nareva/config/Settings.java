package org.nareva.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nareva.model.Checkpoint;
import org.nareva.model.ModelDescription;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.TrainingSettings;
import org.nareva.model.hospital.HospitalOptimizer;
import org.nareva.privacy.Budget;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.SizeClasses;
import org.nareva.privacy.SumRange;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.TensorInfo;

/**
 * The parameters of a federation, signed as part of its roster.
 *
 * @param records the columns of sites' CSV files; null if no site trains on one
 * @param initialModelSha256 in hex, of version 0's weights; null for the built-in model of zeros
 * @param wideSums only a roster of 0.4.3 has it, and only the replay of its rounds reads it
 */
public record Settings(
    int dimension,
    Budget budget,
    int minSites,
    double floorFraction,
    double clipNorm,
    double serverRate,
    Optimizer optimizer,
    TrainingSettings training,
    @Nullable RecordSchema records,
    Schedule schedule,
    @Nullable String initialModelSha256,
    PrivacyUnit unit,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean wideSums) {

  public static final int MAX_DIMENSION = 1_000_000_000;

  /** The built-in optimizers hold arrays, and the patient unit's proof bounds its rounding. */
  private static final int MAX_BUILT_IN_OR_PATIENT_DIMENSION = 400_000_000;

  /** In fewer values, the sums of 1,400 sites fit the modulus only with more noise. */
  private static final int MIN_EVALUATION_DIMENSION = 30_000;

  private static final Duration ONE_ROUND_RETRY_PERIOD = Duration.ofSeconds(5);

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
    // A format-1 roster has no such key.
    optimizer = Objects.requireNonNullElse(optimizer, Optimizer.AVERAGING);
    ConfigException.require(
        optimizer != Optimizer.CALIBRATED || initialModelSha256 == null,
        "model.optimizer must be \"averaging\" when model.initial is set");
    unit = Objects.requireNonNullElse(unit, PrivacyUnit.HOSPITAL);
    ConfigException.require(
        dimension <= MAX_BUILT_IN_OR_PATIENT_DIMENSION
            || (initialModelSha256 != null && unit == PrivacyUnit.HOSPITAL),
        "a dimension above %d needs model.initial and privacy.unit \"hospital\"",
        MAX_BUILT_IN_OR_PATIENT_DIMENSION);
    ConfigException.require(
        !wideSums || unit == PrivacyUnit.PATIENT,
        "privacy.wide_sums needs privacy.unit \"patient\"");
    ConfigException.require(
        optimizer != (unit == PrivacyUnit.PATIENT ? Optimizer.CALIBRATED : Optimizer.NEWTON),
        "model.optimizer \"%s\" is not for privacy.unit \"%s\"",
        optimizer.name().toLowerCase(Locale.ROOT),
        unit);
    ConfigException.require(
        unit == PrivacyUnit.PATIENT || records == null || records.evaluation() == null,
        "records.evaluation needs privacy.unit \"patient\"");
    if (optimizer == Optimizer.NEWTON) {
      ConfigException.require(
          records == null || !records.listFeatureColumns().isEmpty(),
          "records.categorical, numeric and code_lists are all empty");
    }
    if (optimizer == Optimizer.NEWTON || (records != null && records.evaluation() != null)) {
      requirePatientRecords(records);
    }
  }

  /** Creates settings of the hospital unit. */
  public Settings(
      int dimension,
      Budget budget,
      int minSites,
      double floorFraction,
      double clipNorm,
      double serverRate,
      Optimizer optimizer,
      TrainingSettings training,
      @Nullable RecordSchema records,
      Schedule schedule,
      @Nullable String initialModelSha256) {
    this(
        dimension,
        budget,
        minSites,
        floorFraction,
        clipNorm,
        serverRate,
        optimizer,
        training,
        records,
        schedule,
        initialModelSha256,
        PrivacyUnit.HOSPITAL,
        /* wideSums= */ false);
  }

  private static void requirePatientRecords(@Nullable RecordSchema records) {
    ConfigException.require(
        records == null || (records.patientId() != null && records.hasIndependentRows()),
        "privacy.unit \"patient\" needs records.patient_id, and records.encoding 3 or later");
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
        Optimizer.CALIBRATED,
        TrainingSettings.DEFAULT,
        /* records= */ null,
        schedule,
        /* initialModelSha256= */ null);
  }

  public Settings withDimension(int newDimension) {
    return new Settings(
        newDimension,
        budget,
        minSites,
        floorFraction,
        clipNorm,
        serverRate,
        optimizer,
        training,
        records,
        schedule,
        initialModelSha256,
        unit,
        wideSums);
  }

  /** Returns these settings for a task that spends {@code share} of the cap in one round. */
  public Settings forOneRound(double share) {
    return new Settings(
        dimension,
        new Budget(budget.epsilon(), budget.delta(), 1, share),
        minSites,
        floorFraction,
        clipNorm,
        serverRate,
        optimizer,
        training,
        records,
        new Schedule(
            ONE_ROUND_RETRY_PERIOD, schedule.deadline(), schedule.grace(), null, null, 0, false),
        initialModelSha256,
        unit,
        wideSums);
  }

  /** Returns the settings of an evaluation of {@code length} sums, before {@link #forOneRound}. */
  public Settings forEvaluation(int length, RecordSchema evaluated, String bundleSha256) {
    return new Settings(
        Math.max(length, MIN_EVALUATION_DIMENSION),
        budget,
        minSites,
        floorFraction,
        DEFAULT_CLIP_NORM,
        /* serverRate= */ 1,
        Optimizer.AVERAGING,
        TrainingSettings.DEFAULT,
        evaluated,
        schedule,
        bundleSha256,
        unit,
        /* wideSums= */ false);
  }

  /** Returns version 0 of a federation that has no initial model. */
  public Checkpoint createBuiltInModel() {
    return switch (optimizer) {
      case AVERAGING, NEWTON -> ServerOptimizer.createInitial(dimension);
      case CALIBRATED -> createHospitalOptimizer().createInitial();
    };
  }

  public HospitalOptimizer createHospitalOptimizer() {
    return new HospitalOptimizer(dimension, serverRate, clipNorm, budget.plannedRounds(), records);
  }

  /** Returns the number of rounds that the budget and max_rounds allow. */
  public long countRounds() {
    long maxRounds = schedule.maxRounds();
    return maxRounds == 0 ? budget.plannedRounds() : Math.min(maxRounds, budget.plannedRounds());
  }

  /** Throws IllegalArgumentException if no parameters are within the allowance and the limits. */
  public Calibration computeCalibration(int valueCount, SizeClasses sizes, int floor) {
    SumRange range = unit == PrivacyUnit.PATIENT ? SumRange.ROTATED : SumRange.NARROW;
    return Calibration.compute(
        unit.getQuery(), range, valueCount, sizes, floor, budget.getAllowance());
  }

  /** Returns the map with which the built-in trainer reads records. */
  public FeatureMap createTrainingMap() {
    return FeatureMap.createRaw(dimension, records);
  }

  /** Requires that {@code model} may become a version under these settings. */
  public void requirePublishable(TensorInfo model) throws InvalidTensorFileException {
    ModelDescription.requirePublishable(model, records);
    var _ = FeatureMap.fromModel(model, records);
  }

  /**
   * Requires a calibration at the smallest floor, where the noise is largest. A roster below that
   * floor passes, because none of its rounds gets a spec.
   */
  void requireCalibration(SizeClasses sizes) {
    int floor = Calibration.computeFloor(minSites, floorFraction, 0);
    if (floor > sizes.siteCount()) {
      return;
    }
    try {
      computeCalibration(dimension, sizes, floor);
    } catch (IllegalArgumentException e) {
      throw new ConfigException("privacy: " + e.getMessage(), e);
    }
  }
}
