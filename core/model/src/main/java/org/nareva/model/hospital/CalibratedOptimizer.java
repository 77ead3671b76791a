package org.nareva.model.hospital;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nareva.model.Checkpoint;
import org.nareva.model.ModelFile;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.ServerOptimizer.Step;
import org.nareva.records.EncodedRecord;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.Dimensions;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.MetadataNumbers;
import org.nareva.tensors.TensorLayout;

/**
 * The server step of the hospital unit's runs that began in formats 2 to 4. It replays and
 * continues them; new runs have the {@link HospitalOptimizer}.
 *
 * <p>The features' weights come from the running sum of the updates ({@link FeatureProgress}). The
 * intercept is estimated separately ({@link InterceptFilter}) from coordinate 0, in which each site
 * answers the model's {@link InterceptQuery}. journal/models/risk-calibration.md derives the
 * constants.
 *
 * <p>The step is reproducible bit for bit: it uses IEEE 754 arithmetic and {@link StrictMath} only.
 * Audits repeat it, so a change to it or to any of its constants needs a new mechanism version.
 */
public final class CalibratedOptimizer {
  private static final String MECHANISM = "mechanism";
  private static final String MECHANISM_VERSION = "2";
  private static final String STEP_COUNT = "step_count";

  /** Bounds the filter's covariance matrix in the state's header. */
  private static final int MAX_TRACKED_COLUMN_COUNT = 64;

  // Typical sums of the squared means of a column's features.
  private static final double CATEGORY_SQUARED_MEAN = 0.3;
  private static final double LOGARITHM_SQUARED_MEAN = 5.5;
  private static final int SYNTHETIC_COLUMN_COUNT = 6;

  /**
   * The sites of one round.
   *
   * @param listedWeight the total weight of the sites in the aggregate
   * @param remainingRounds how many more rounds are expected after this one
   */
  public record Turnout(double listedWeight, long remainingRounds) {}

  private final double serverRate;
  private final double clipNorm;
  private final long plannedRounds;
  private final List<Integer> numericIndices;
  private final double untrackedSquaredMeanNorm;

  /** {@code schema} is null for synthetic records. */
  public CalibratedOptimizer(
      int dimension,
      double serverRate,
      double clipNorm,
      long plannedRounds,
      @Nullable RecordSchema schema) {
    this.serverRate = serverRate;
    this.clipNorm = clipNorm;
    this.plannedRounds = plannedRounds;
    List<Integer> columnIndices =
        schema == null ? List.of() : schema.computeNumericIndices(dimension);
    numericIndices =
        columnIndices.stream()
            .filter(index -> index > 0)
            .distinct()
            .limit(MAX_TRACKED_COLUMN_COUNT)
            .toList();
    int columnCount = schema == null ? SYNTHETIC_COLUMN_COUNT : schema.listFeatureColumns().size();
    untrackedSquaredMeanNorm =
        CATEGORY_SQUARED_MEAN * columnCount
            + LOGARITHM_SQUARED_MEAN * (columnIndices.size() - numericIndices.size());
  }

  /** Returns version 0, which predicts the prior's median risk for every record. */
  public static Checkpoint createInitial(int dimension) {
    return createCheckpoint(
        new float[Dimensions.requirePositive(dimension)],
        0,
        FeatureProgress.INITIAL,
        new InterceptFilter(List.of()),
        InterceptSchedule.FIRST_QUERY);
  }

  /** Returns whether {@code state} is this optimizer's, and not a {@link ServerOptimizer}'s. */
  public static boolean ownsState(FloatTensors state) throws InvalidTensorFileException {
    String version = state.metadata().get(MECHANISM);
    if (version != null && !version.equals(MECHANISM_VERSION)) {
      throw new InvalidTensorFileException(
          "the optimizer state has mechanism " + version + "; upgrade Nareva");
    }
    return version != null;
  }

  /** Returns the standard deviation of the noise in a weight, before thresholding. */
  public static double computeWeightNoise(FloatTensors state) throws InvalidTensorFileException {
    FeatureProgress features = FeatureProgress.readFrom(state);
    return features.rate() * Math.sqrt(features.noiseVariance());
  }

  /** Returns the next weights and state. Overwrites the values of {@code state}. */
  public Checkpoint applyStep(FloatTensors state, Step step, Turnout turnout)
      throws InvalidTensorFileException {
    float[] sums = state.values();
    Dimensions.requireMatch(sums, step.dimension());
    InterceptQuery query = InterceptQuery.readFrom(state);
    FeatureProgress previous = FeatureProgress.readFrom(state);
    long stepCount = (long) MetadataNumbers.parseNonNegative(state, STEP_COUNT) + 1;
    InterceptFilter filter =
        stepCount == 1
            ? new InterceptFilter(numericIndices)
            : InterceptFilter.readFrom(state, numericIndices);

    double responseUnit = step.unit() / (clipNorm * turnout.listedWeight());
    double noiseDeviation = responseUnit * step.noiseStandardDeviation();
    double response = responseUnit * step.aggregate()[0];
    filter.observeResponse(query, response, noiseDeviation);

    Map<Integer, Float> previousWeights = new HashMap<>();
    numericIndices.forEach(
        index -> previousWeights.put(index, previous.computeWeight(sums[index])));
    step.addTo(sums, Math.sqrt(query.getFeatureShare()));
    sums[0] = 0;
    double updateNorm = clipNorm * turnout.listedWeight() / step.rosterWeight();
    FeatureProgress next = addRound(previous, query.getFeatureShare(), updateNorm, noiseDeviation);
    filter.applyWeightChange(
        index ->
            next.computeWeight(sums[index]) - Objects.requireNonNull(previousWeights.get(index)),
        previous.computeShiftVariance(next, untrackedSquaredMeanNorm));

    double featureVariance =
        next.computeShiftVariance(
            addRound(next, 1, updateNorm, noiseDeviation),
            untrackedSquaredMeanNorm + filter.sumNumericVariances());
    InterceptQuery nextQuery =
        new InterceptSchedule(filter.getVariance(), featureVariance, noiseDeviation)
            .chooseQuery(
                stepCount - next.roundCount(), stepCount, turnout.remainingRounds(), plannedRounds);
    return createCheckpoint(sums, stepCount, next, filter, nextQuery);
  }

  private FeatureProgress addRound(
      FeatureProgress features, double featureShare, double updateNorm, double noiseDeviation) {
    return features.addRound(featureShare, updateNorm, noiseDeviation, serverRate, plannedRounds);
  }

  private static Checkpoint createCheckpoint(
      float[] sums,
      long stepCount,
      FeatureProgress features,
      InterceptFilter filter,
      InterceptQuery query) {
    float[] weights = new float[sums.length];
    for (int i = 0; i < sums.length; i++) {
      weights[i] = features.computeWeight(sums[i]);
    }
    weights[0] = (float) (filter.getIntercept() / EncodedRecord.INTERCEPT_VALUE);
    ServerOptimizer.requireFinite(weights);

    Map<String, String> weightMetadata = new HashMap<>(query.toMetadata());
    weightMetadata.putAll(
        RiskCalibration.assessVersion(filter.getVariance(), filter.hasTypicalEstimates(), features)
            .toMetadata());
    Map<String, String> stateMetadata = new HashMap<>(query.toMetadata());
    stateMetadata.put(MECHANISM, MECHANISM_VERSION);
    stateMetadata.put(STEP_COUNT, Long.toString(stepCount));
    stateMetadata.putAll(features.toMetadata());
    stateMetadata.putAll(filter.toMetadata());
    TensorLayout layout = ModelFile.createLayout(sums.length);
    return new Checkpoint(
        new FloatTensors(layout, weights, Map.copyOf(weightMetadata)),
        new FloatTensors(layout, sums, Map.copyOf(stateMetadata)));
  }
}
