package org.nareva.model.patient;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nareva.model.Checkpoint;
import org.nareva.model.ModelFile;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.evaluation.PrivateEvaluation;
import org.nareva.model.nesterov.FeatureStatistics;
import org.nareva.privacy.Calibration;
import org.nareva.records.EncodedRecord;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.MetadataNumbers;
import org.nareva.tensors.TensorLayout;

/**
 * The server step of the built-in model under the patient unit. A run starts with histogram rounds,
 * which yield its {@link FeatureEncoding}, and then takes a {@link NewtonStep} in each round. Every
 * round also evaluates the weights that it started from.
 *
 * <p>The step is reproducible bit for bit: it uses IEEE 754 arithmetic and {@link StrictMath} only.
 * Audits repeat it, so a change to it or to any constant of this package needs a new mechanism.
 */
public final class NewtonOptimizer {
  private static final String HISTOGRAM_SCALARS = "histogram_scalars";
  private static final int ROUNDS_PER_HISTOGRAM = 10;

  /** The histograms are accurate enough once they count this many patients for each deviation. */
  private static final double SUFFICIENT_PATIENT_COUNT = 20_000;

  private final RoundLayout layout;
  private final int[] aggregate;
  private final double unit;

  /** The deviation of each value of the aggregate, in clip norms. */
  private final double noise;

  private final long remainingRounds;

  private NewtonOptimizer(
      RoundLayout layout, int[] aggregate, double unit, double noise, long remainingRounds) {
    this.layout = layout;
    this.aggregate = aggregate;
    this.unit = unit;
    this.noise = noise;
    this.remainingRounds = remainingRounds;
  }

  /**
   * Returns the next weights and state, and may overwrite the values of {@code previous}. The state
   * of any other optimizer starts a run, and must begin with its published weights.
   *
   * @param aggregate the total without its rotation, in multiples of {@code unit} clip norms
   * @param schema null for synthetic records
   */
  public static Checkpoint applyStep(
      FloatTensors previous,
      int[] aggregate,
      double unit,
      Calibration calibration,
      int siteCount,
      long remainingRounds,
      @Nullable RecordSchema schema)
      throws InvalidTensorFileException {
    var optimizer =
        new NewtonOptimizer(
            new RoundLayout(calibration.dimension(), schema),
            aggregate,
            unit,
            calibration.getUnit() * calibration.getStandardDeviation(siteCount),
            remainingRounds);
    return previous.metadata().containsKey(NewtonState.METADATA_KEY)
        ? optimizer.applyNewtonRound(previous)
        : optimizer.applyHistogramRound(previous);
  }

  public static boolean ownsState(FloatTensors state) {
    return state.metadata().containsKey(NewtonState.METADATA_KEY)
        || state.metadata().containsKey(HISTOGRAM_SCALARS);
  }

  /** The state has the weights that the run started from, and the sum of the histograms. */
  private Checkpoint applyHistogramRound(FloatTensors previous) throws InvalidTensorFileException {
    int dimension = layout.dimension;
    float[] values = new float[dimension + layout.length];
    double[] scalars = new double[2]; // The round count, and the variance of the sum.
    boolean continuesRun = ownsState(previous);
    System.arraycopy(previous.values(), 0, values, 0, continuesRun ? values.length : dimension);
    if (continuesRun) {
      MetadataNumbers.parseInto(scalars, previous, HISTOGRAM_SCALARS);
    }
    scalars[0]++;
    scalars[1] += noise * noise;
    double[] counts = new double[layout.length];
    for (int index = 0; index < counts.length; index++) {
      values[dimension + index] += (float) (unit * aggregate[index]);
      counts[index] = values[dimension + index] / scalars[0];
    }
    double meanNoise = Math.sqrt(scalars[1]) / scalars[0];
    var start =
        new FloatTensors(
            ModelFile.createLayout(dimension),
            Arrays.copyOf(values, dimension),
            previous.metadata());
    FeatureMap startMap = FeatureMap.fromModel(start, layout.schema);
    boolean isTrained = IntStream.range(1, dimension).anyMatch(index -> values[index] != 0);
    // After the previous mechanism's step, sites have scored its iterate and not its model.
    boolean isEvaluated = isTrained && !FeatureStatistics.isAttached(previous);
    FeatureEncoding encoding = FeatureEncoding.estimate(layout, counts, meanNoise);
    double baseLogit = StrictMath.log(encoding.getBaseRate() / (1 - encoding.getBaseRate()));
    if (isHistogramComplete(counts, meanNoise, scalars[0]) && (remainingRounds > 0 || !isTrained)) {
      NewtonState state = NewtonState.create(encoding, /* hasPriorMeans= */ isTrained);
      state.values[state.weights] = (float) baseLogit;
      if (isTrained) {
        ModelWeights.adoptModel(encoding, state, start.values(), startMap);
        state.centerPrior();
      }
      return createCheckpoint(
          encoding,
          state,
          isEvaluated ? evaluateWeights(encoding, /* isNewtonRound= */ false, 1) : null);
    }
    if (!isTrained) {
      start.values()[0] = (float) (baseLogit / EncodedRecord.INTERCEPT_VALUE);
    }
    Map<String, String> metadata = new HashMap<>(startMap.toMetadata());
    PrivateEvaluation evaluation =
        isEvaluated ? evaluateWeights(encoding, /* isNewtonRound= */ false, 0) : null;
    if (evaluation != null) {
      metadata.putAll(evaluation.toMetadata());
    }
    var published = new FloatTensors(start.layout(), start.values(), Map.copyOf(metadata));
    metadata.put(HISTOGRAM_SCALARS, MetadataNumbers.formatArray(scalars));
    var tensors =
        new TensorLayout(
            List.of(
                new TensorLayout.Tensor("initial_weights", List.of(dimension)),
                new TensorLayout.Tensor("sums", List.of(layout.length))));
    return new Checkpoint(published, new FloatTensors(tensors, values, metadata));
  }

  private boolean isHistogramComplete(double[] counts, double meanNoise, double roundCount) {
    double patientCount = 0;
    for (int bin = 0; bin < RoundLayout.SIZE_BIN_COUNT; bin++) {
      patientCount += counts[layout.sizesStart + bin] / HistogramQuery.SIZE_VALUE;
    }
    return roundCount * ROUNDS_PER_HISTOGRAM >= roundCount + remainingRounds
        || patientCount > SUFFICIENT_PATIENT_COUNT * meanNoise * roundCount;
  }

  private Checkpoint applyNewtonRound(FloatTensors previous) throws InvalidTensorFileException {
    FeatureEncoding encoding = FeatureEncoding.readFrom(previous, layout);
    NewtonState state = NewtonState.readFrom(previous, encoding);
    // The plan's last round keeps the weights, so that the final model has its own evaluation.
    PrivateEvaluation evaluation = evaluateWeights(encoding, /* isNewtonRound= */ true, 0);
    if (remainingRounds > 0
        || state.stepCount == 0
        || evaluation == null
        || evaluation.groups().getFirst().auc() == null) {
      new NewtonStep(encoding, state).apply(aggregate, unit, noise);
      ModelWeights.pruneRareWeights(encoding, state);
      evaluation =
          state.stepCount == 1 ? null : evaluateWeights(encoding, /* isNewtonRound= */ true, 1);
    }
    return createCheckpoint(encoding, state, evaluation);
  }

  /** Only in a Newton round do sites know {@code encoding}, and with it the patient size. */
  private @Nullable PrivateEvaluation evaluateWeights(
      FeatureEncoding encoding, boolean isNewtonRound, int laterStepCount) {
    EvaluationQuery query = layout.findEvaluation().orElse(null);
    if (query == null) {
      return null;
    }
    double[] sums = new double[query.getLength()];
    Arrays.setAll(sums, index -> unit * aggregate[layout.evaluationStart + index]);
    double patientSize = encoding.totals.patientSize();
    PrivateEvaluation evaluation =
        (isNewtonRound ? query.withPatientSize(patientSize) : query)
            .estimateQuality(sums, noise, patientSize);
    return new PrivateEvaluation(laterStepCount, evaluation.groups(), evaluation.recordLimit());
  }

  private Checkpoint createCheckpoint(
      FeatureEncoding encoding, NewtonState state, @Nullable PrivateEvaluation evaluation) {
    float[] weights = ModelWeights.createModel(encoding, state);
    ServerOptimizer.requireFinite(weights);
    Map<String, String> metadata = new HashMap<>(encoding.toMetadata());
    if (evaluation != null) {
      metadata.putAll(evaluation.toMetadata());
    }
    var published =
        new FloatTensors(ModelFile.createLayout(layout.dimension), weights, Map.copyOf(metadata));
    return new Checkpoint(published, state.toTensors(metadata));
  }
}
