package org.nareva.model.hospital;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nareva.model.Checkpoint;
import org.nareva.model.ModelFile;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.ServerOptimizer.Step;
import org.nareva.model.hospital.CalibratedOptimizer.Turnout;
import org.nareva.records.EncodedRecord;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.Dimensions;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.MetadataNumbers;
import org.nareva.tensors.TensorLayout;

/**
 * The server step of the built-in model under the hospital unit.
 *
 * <p>The running sum of the updates gives the codes' weights ({@link FeatureProgress}) and the
 * numbers' curves ({@link NumberCurve}), which are shrunk against the noise. Two filters estimate
 * the gain and the intercept that calibrate them, from the responses to a {@link SlopeQuery} and an
 * {@link InterceptQuery} in every round. journal/models/hospital-ranges-and-gain.md derives the
 * constants.
 *
 * <p>The step is reproducible bit for bit: it uses IEEE 754 arithmetic and {@link StrictMath} only.
 * Audits repeat it, so a change to it or to any of its constants needs a new mechanism version.
 */
public final class HospitalOptimizer {
  private static final String STEP_COUNT = "hospital_step_count";
  private static final String INTERCEPT_FILTER = "intercept_filter";
  private static final String GAIN_FILTER = "gain_filter";

  /** It drifts with the weights' path length, since a wider spread raises the mean risk. */
  private static final ErrorFilter INTERCEPT_PRIOR = new ErrorFilter(-2.3, 2, -0.15, 0.05, 0);

  /** The logarithm of the gain. */
  private static final ErrorFilter GAIN_PRIOR = new ErrorFilter(0.85, 0.7, 0, 0, 0);

  /** The gain's filter keeps the ratio of the feature rounds, to this power, of its evidence. */
  private static final double GAIN_RETENTION_EXPONENT = 0.1;

  /** The noise of a round's mean update at which half of the weights' growth lowers the gain. */
  private static final double GAIN_NOISE = 0.18;

  /** The prior's gain lengthens the first weights to at most this. */
  private static final double MAX_FIRST_LENGTH = 0.5;

  /** Below these, under half of the runs on typical records end with calibrated risks. */
  private static final double MIN_SIGNAL_ENERGY = 100;

  private static final long MIN_ROUND_COUNT = 5;

  // Typical sums of the squared means of a column's features.
  private static final double CATEGORY_SQUARED_MEAN = 0.3;
  private static final double MISSING_SQUARED_MEAN = 0.1;
  private static final double LOGARITHM_SQUARED_MEAN = 5.8;
  private static final int SYNTHETIC_COLUMN_COUNT = 6;

  private final int dimension;
  private final double serverRate;
  private final double clipNorm;
  private final long plannedRounds;
  private final @Nullable RecordSchema schema;

  /** Null if the model has no knots. */
  private final @Nullable UpdateLayout layout;

  private final double squaredMeanNorm;

  /** {@code schema} is null for synthetic records. */
  public HospitalOptimizer(
      int dimension,
      double serverRate,
      double clipNorm,
      long plannedRounds,
      @Nullable RecordSchema schema) {
    this.dimension = Dimensions.requirePositive(dimension);
    this.serverRate = serverRate;
    this.clipNorm = clipNorm;
    this.plannedRounds = plannedRounds;
    this.schema = schema;
    layout = UpdateLayout.find(dimension, schema).orElse(null);
    int columnCount = schema == null ? SYNTHETIC_COLUMN_COUNT : schema.listFeatureColumns().size();
    int numberCount = schema == null ? 0 : schema.numeric().size();
    squaredMeanNorm =
        CATEGORY_SQUARED_MEAN * (columnCount - numberCount)
            + (layout == null ? LOGARITHM_SQUARED_MEAN : MISSING_SQUARED_MEAN) * numberCount;
  }

  public static boolean ownsState(FloatTensors state) {
    return state.metadata().containsKey(STEP_COUNT);
  }

  /** Returns the standard deviation of the noise in a code's weight, before thresholding. */
  public static double computeWeightNoise(FloatTensors state) throws InvalidTensorFileException {
    FeatureProgress features = FeatureProgress.readFrom(state);
    return SlopeQuery.readFrom(state).gain()
        * features.rate()
        * Math.sqrt(features.noiseVariance());
  }

  /**
   * Predicts from public parameters alone whether a run can calibrate its last version.
   *
   * @param noiseDeviation of each coordinate of a round's mean update, in clip norms
   */
  public static boolean hasLowNoise(long roundCount, double noiseDeviation) {
    return roundCount >= MIN_ROUND_COUNT
        && roundCount >= MIN_SIGNAL_ENERGY * noiseDeviation * noiseDeviation;
  }

  /** Returns version 0, which predicts the prior's median risk for every record. */
  public Checkpoint createInitial() {
    var curves = new NumberCurve[countCurves()];
    Arrays.fill(curves, NumberCurve.INITIAL);
    return createCheckpoint(
        new float[dimension],
        0,
        FeatureProgress.INITIAL,
        curves,
        INTERCEPT_PRIOR,
        GAIN_PRIOR,
        QuerySchedule.FIRST_QUERIES);
  }

  /** Returns the next weights and state. Overwrites the values of {@code state}. */
  public Checkpoint applyStep(FloatTensors state, Step step, Turnout turnout)
      throws InvalidTensorFileException {
    float[] sums = state.values();
    Dimensions.requireMatch(sums, step.dimension());
    SlopeQuery slopeQuery = SlopeQuery.readFrom(state);
    var queries =
        new QuerySchedule.Queries(InterceptQuery.readFrom(state), slopeQuery.toResponseCurve());
    FeatureProgress previous = FeatureProgress.readFrom(state);
    long stepCount = (long) MetadataNumbers.parseNonNegative(state, STEP_COUNT) + 1;
    ErrorFilter intercept = ErrorFilter.readFrom(state, INTERCEPT_FILTER);
    ErrorFilter gain = ErrorFilter.readFrom(state, GAIN_FILTER);

    double responseUnit = step.unit() / (clipNorm * turnout.listedWeight());
    double noise = responseUnit * step.noiseStandardDeviation();
    intercept =
        intercept.observeResponse(queries.intercept(), responseUnit * step.aggregate()[0], noise);
    if (previous.pathLength() > 0 && dimension > 1 && !queries.fixesGain()) {
      gain =
          gain.observeResponse(
              queries.slope(), responseUnit * step.aggregate()[dimension - 1], noise);
    }

    double featureShare = queries.getFeatureShare();
    step.addTo(sums, Math.sqrt(featureShare));
    sums[0] = 0;
    sums[dimension - 1] = 0;
    double updateNorm = clipNorm * turnout.listedWeight() / step.rosterWeight();
    FeatureProgress next =
        previous.addRound(featureShare, updateNorm, noise, serverRate, plannedRounds);

    double shift = 0;
    double shiftVariance = previous.computeShiftVariance(next, squaredMeanNorm);
    var curves = new NumberCurve[countCurves()];
    for (int rank = 0; rank < curves.length; rank++) {
      curves[rank] = NumberCurve.readFrom(state, rank);
    }
    if (layout != null && featureShare > 0) {
      var search = new RangeSearch(layout.grid);
      for (int rank = 0; rank < curves.length; rank++) {
        NumberCurve curve = curves[rank].estimateNext(layout, search, rank, sums, next);
        NumberCurve.Shift curveShift = curve.computeShift(curves[rank], layout.grid);
        shift += curveShift.mean();
        shiftVariance += curveShift.variance();
        curves[rank] = curve;
      }
    }

    gain = advanceGain(gain, previous, next, noise);
    double nextGain = computeGain(gain);
    double lengthChange =
        nextGain * next.computeWeightLength() - slopeQuery.gain() * previous.computeWeightLength();
    intercept =
        intercept
            .applyDrift(lengthChange)
            .shiftEstimate(-nextGain * shift, nextGain * nextGain * shiftVariance);

    QuerySchedule.Queries nextQueries =
        new QuerySchedule(intercept.variance(), gain.variance(), noise)
            .chooseQueries(stepCount, turnout.remainingRounds());
    return createCheckpoint(sums, stepCount, next, curves, intercept, gain, nextQueries);
  }

  /**
   * Under low noise, longer weights need less gain, down to 1. Under high noise they grow only as
   * fast as their shrinkage should fall.
   */
  private static ErrorFilter advanceGain(
      ErrorFilter gain, FeatureProgress previous, FeatureProgress next, double noise) {
    if (previous.pathLength() == 0) {
      double maxGain = Math.max(1, MAX_FIRST_LENGTH / next.computeWeightLength());
      double change = Math.min(0, StrictMath.log(maxGain) - gain.estimate());
      // The prior's deviation falls in proportion, since long weights rarely need a large gain.
      return gain.shiftEstimate(change, gain.variance() * StrictMath.expm1(2 * change));
    }
    double growth = StrictMath.log(next.computeWeightLength() / previous.computeWeightLength());
    double damping = 1 + StrictMath.pow(noise / GAIN_NOISE, 4);
    double shift = -Math.min(growth / damping, Math.max(0, gain.estimate()));
    double retention =
        StrictMath.pow(previous.roundCount() / next.roundCount(), GAIN_RETENTION_EXPONENT);
    return gain.revertTo(GAIN_PRIOR, retention).shiftEstimate(shift, 0);
  }

  private int countCurves() {
    return layout == null ? 0 : layout.getColumnCount();
  }

  private static double computeGain(ErrorFilter filter) {
    return Math.clamp(
        StrictMath.exp(filter.estimate()), 1 / SlopeQuery.MAX_GAIN, SlopeQuery.MAX_GAIN);
  }

  private Checkpoint createCheckpoint(
      float[] sums,
      long stepCount,
      FeatureProgress features,
      NumberCurve[] curves,
      ErrorFilter intercept,
      ErrorFilter gainFilter,
      QuerySchedule.Queries queries) {
    double gain = computeGain(gainFilter);
    Map<String, String> metadata = new HashMap<>(queries.intercept().toMetadata());
    metadata.putAll(
        new SlopeQuery(queries.slope().share(), queries.slope().scale(), gain).toMetadata());
    Map<String, String> stateMetadata = new HashMap<>(metadata);
    stateMetadata.put(STEP_COUNT, Long.toString(stepCount));
    stateMetadata.putAll(features.toMetadata());
    stateMetadata.putAll(intercept.toMetadata(INTERCEPT_FILTER));
    stateMetadata.putAll(gainFilter.toMetadata(GAIN_FILTER));

    float[] weights = new float[dimension];
    int codeEnd = layout == null ? dimension : 1 + layout.codeCount;
    for (int index = 1; index < codeEnd; index++) {
      weights[index] = (float) gain * features.computeWeight(sums[index]);
    }
    if (layout != null) {
      float[][] knots = Arrays.stream(curves).map(NumberCurve::copyKnots).toArray(float[][]::new);
      FeatureMap featureMap = FeatureMap.createWithKnots(dimension, schema, knots);
      for (int rank = 0; rank < curves.length; rank++) {
        for (int knot = 0; knot < knots[rank].length; knot++) {
          weights[featureMap.getKnotIndex(rank, knot)] = (float) (gain * curves[rank].terms[knot]);
        }
        stateMetadata.putAll(curves[rank].toMetadata(rank));
        int missingIndex = featureMap.getMissingIndex(rank);
        weights[missingIndex] = (float) gain * features.computeWeight(sums[missingIndex]);
      }
      metadata.putAll(featureMap.toMetadata());
    }
    weights[0] = (float) (intercept.estimate() / EncodedRecord.INTERCEPT_VALUE);
    ServerOptimizer.requireFinite(weights);
    metadata.putAll(
        RiskCalibration.assessErrors(intercept.variance(), gainFilter.variance(), features)
            .toMetadata());
    TensorLayout tensors = ModelFile.createLayout(dimension);
    return new Checkpoint(
        new FloatTensors(tensors, weights, Map.copyOf(metadata)),
        new FloatTensors(tensors, sums, Map.copyOf(stateMetadata)));
  }
}
