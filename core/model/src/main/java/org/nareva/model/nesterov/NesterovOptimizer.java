package org.nareva.model.nesterov;

import static org.nareva.model.nesterov.SecantPreconditioner.computeDotProduct;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nareva.model.Checkpoint;
import org.nareva.model.evaluation.PrivateEvaluation;
import org.nareva.model.patient.EvaluationQuery;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Query;
import org.nareva.privacy.SumRange;
import org.nareva.records.EncodedRecord;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;

/**
 * The server step of the built-in model under the patient unit. A statistics round refines the
 * {@link FeatureStatistics}. A gradient round takes a Nesterov step, preconditioned by the
 * features' variances, under a Gaussian prior that tightens with the noise. The published weights
 * are an average of the iterates, each weighted by its step number. Under a roster with wide_sums,
 * a {@link SecantPreconditioner} and its trust radius keep correlated features from diverging.
 *
 * <p>The step is reproducible bit for bit: it uses IEEE 754 arithmetic and {@link StrictMath} only.
 * Audits repeat it, so a change to it or to any of its constants needs a new mechanism version.
 * journal/privacy/patient-unit.md has the measurements.
 */
public final class NesterovOptimizer {
  private static final double PRIOR_VARIANCE = 0.09;
  private static final double RATE = 0.15;
  private static final double MOMENTUM = 0.7;
  private static final int FULL_RATE_STEP_COUNT = 20;

  /** Between two statistics rounds, which so get a tenth of the budget. */
  private static final int GRADIENT_ROUND_COUNT = 9;

  /** The share of an evaluation's records that a later one of the same weights must cover. */
  private static final double MIN_REEVALUATED_FRACTION = 0.9;

  /** Bounds a weight's change in one step. */
  private static final double MAX_CHANGE = 1;

  // A rare feature's noised count, in deviations of its noise. The step assumes more records
  // than it shows, and the prior fewer, since most weights belong to no feature.
  private static final int LEVELS_PER_DEVIATION = 4;
  private static final double RARE_COUNT_MARGIN = 1;
  private static final double RARE_COUNT_BIAS = 1;
  private static final double MIN_RARE_COUNT = 0.25;

  // The features whose gradients are tested for oscillation, beside the intercept.
  private static final double MIN_MONITORED_VARIANCE = 0.01;
  private static final double MIN_PRECONDITIONED_VARIANCE = 0.001;
  private static final int MAX_MONITORED_COUNT = 4096;

  private final NesterovState state;
  private final int[] aggregate;
  private final Calibration calibration;
  private final int siteCount;
  private final double unit;

  /** The deviation of each value of the aggregate, in clip norms. */
  private final double noise;

  /** The terms of the Newton step in one weight. */
  private record Coordinate(double gradientUnit, double curvature, double ridge) {}

  private record MonitoredWeight(int index, Coordinate coordinate, double mean, double variance) {}

  private NesterovOptimizer(
      NesterovState state, int[] aggregate, Calibration calibration, int siteCount) {
    this.state = state;
    this.aggregate = aggregate;
    this.calibration = calibration;
    this.siteCount = siteCount;
    unit = calibration.getUnit();
    noise = unit * calibration.getStandardDeviation(siteCount);
  }

  /**
   * Returns the next weights and state, and may overwrite the values of {@code previous}. A
   * statistics round can also follow a first version of the {@link ServerOptimizer}.
   *
   * @param schema null for synthetic records
   * @param mechanism that of the round's spec. 3 has another evaluation and schedule than 4, and 5
   *     evaluates the final model in the last two rounds, so that either may be refused.
   */
  public static Checkpoint applyStep(
      FloatTensors previous,
      int[] aggregate,
      Calibration calibration,
      int siteCount,
      long remainingRounds,
      @Nullable RecordSchema schema,
      int mechanism)
      throws InvalidTensorFileException {
    boolean isMechanism3 = mechanism == 3;
    int finalRoundCount = mechanism < 5 ? 1 : 2;
    boolean isNextRoundFinal = remainingRounds >= 1 && remainingRounds <= finalRoundCount;
    int dimension = calibration.dimension();
    var query = new StatisticsQuery(dimension, schema);
    NesterovState state = NesterovState.readFrom(previous, dimension, query.getLength());
    // A roster without wide_sums may have nodes of 0.4.2, which must obtain the same bytes.
    if (calibration.sumRange() != SumRange.NARROW) {
      state.preconditioner = SecantPreconditioner.readFrom(previous, dimension);
    }
    var optimizer = new NesterovOptimizer(state, aggregate, calibration, siteCount);
    if (calibration.query() == Query.PATIENT_STATISTICS) {
      boolean isTrained = !optimizer.isUntrained();
      // After a republished version the sites may have scored the iterate, and version 0 is
      // replaced.
      if (!NesterovState.hasTrainingCopy(previous) && isTrained) {
        query
            .findEvaluation()
            .ifPresent(
                evaluation -> optimizer.evaluateWeights(evaluation, query.getLength(), mechanism));
      }
      FeatureStatistics statistics = optimizer.addStatistics(query);
      state.isStatisticsDue =
          !isMechanism3
              && isTrained
              && isNextRoundFinal
              && optimizer.canEvaluate(query, statistics);
      return state.createCheckpoint(statistics);
    }
    FeatureStatistics statistics = FeatureStatistics.readFrom(previous, dimension);
    optimizer.applyGradient(statistics);
    if (state.evaluation != null) {
      state.evaluation =
          new PrivateEvaluation(
              state.evaluation.gradientRoundsSince() + 1, state.evaluation.groups());
    }
    boolean evaluatesLastModel = optimizer.canEvaluate(query, statistics);
    // The final rounds replace a periodic one just before them, which would score the same weights.
    boolean isPostponed =
        !isMechanism3 && evaluatesLastModel && remainingRounds == finalRoundCount + 1;
    state.isStatisticsDue =
        (evaluatesLastModel && isNextRoundFinal)
            || (state.stepCount % GRADIENT_ROUND_COUNT == 0 && !isPostponed);
    return state.createCheckpoint(statistics);
  }

  private boolean canEvaluate(StatisticsQuery query, FeatureStatistics statistics) {
    return query
        .findEvaluation()
        .filter(
            evaluation ->
                evaluation.isInformative(
                    siteCount * (double) statistics.recordCount(), statistics.baseRate(), noise))
        .isPresent();
  }

  private boolean isUntrained() {
    return IntStream.range(0, state.dimension).allMatch(index -> state.values[index] == 0);
  }

  private void evaluateWeights(EvaluationQuery query, int firstIndex, int mechanism) {
    double[] sums =
        Arrays.stream(aggregate, firstIndex, firstIndex + query.getHistogramLength())
            .mapToDouble(value -> unit * value)
            .toArray();
    PrivateEvaluation previous = state.evaluation;
    PrivateEvaluation next =
        query.estimateFromHistograms(sums, noise, /* isMechanism3= */ mechanism == 3);
    // The last rounds may have few sites, whose estimate of the same weights is noisier.
    boolean keepsPrevious =
        mechanism >= 5
            && previous != null
            && previous.gradientRoundsSince() == 0
            && next.groups().getFirst().recordCount()
                < MIN_REEVALUATED_FRACTION * previous.groups().getFirst().recordCount();
    state.evaluation = keepsPrevious ? previous : next;
  }

  private FeatureStatistics addStatistics(StatisticsQuery query) {
    float[] values = state.values;
    for (int index = 0; index < query.getLength(); index++) {
      values[state.statisticsOffset + index] += (float) (unit * aggregate[index]);
    }
    state.contributionCount += siteCount;
    state.noiseVariance += noise * noise;
    state.previousGradient = new double[0];
    FeatureStatistics statistics =
        query.estimateStatistics(
            Arrays.copyOfRange(values, state.statisticsOffset, state.velocityOffset),
            Math.sqrt(state.noiseVariance),
            state.contributionCount);
    if (isUntrained()) {
      double odds = statistics.baseRate() / (1.0 - statistics.baseRate());
      values[0] = (float) (StrictMath.log(odds) / EncodedRecord.INTERCEPT_VALUE);
      values[state.iterateOffset] = values[0];
    }
    return statistics;
  }

  private void applyGradient(FeatureStatistics statistics) {
    state.stepCount++;
    var scales = new GradientScales(statistics, calibration);
    var intercept =
        new Coordinate(
            unit / scales.computeInterceptScale(), siteCount * statistics.computeCurvature(1), 0);
    Coordinate[] rare = createRareCoordinates(statistics, scales);
    double levelsPerSum = LEVELS_PER_DEVIATION / Math.sqrt(state.noiseVariance);
    int[] indices = statistics.indices();
    var frequent = new Coordinate[indices.length];
    Arrays.setAll(
        frequent,
        position -> createCoordinate(statistics, scales, statistics.variances()[position]));

    int[] monitored = selectMonitoredPositions(statistics.variances());
    var weights = new MonitoredWeight[1 + monitored.length];
    weights[0] = new MonitoredWeight(0, intercept, 1, 1);
    for (int slot = 1; slot < weights.length; slot++) {
      int position = monitored[slot - 1];
      weights[slot] =
          new MonitoredWeight(
              indices[position],
              frequent[position],
              statistics.means()[position],
              statistics.variances()[position]);
    }
    double[] changes = computeMonitoredChanges(weights);

    double rate = computeRate();
    // The gradient is for centered features, and the weights are for the original ones.
    double interceptChange = changes[0];
    for (int index = 1, position = 0, slot = 1; index < state.dimension; index++) {
      boolean isFrequent = position < indices.length && indices[position] == index;
      int level =
          Math.clamp(
              (int) (levelsPerSum * state.values[state.statisticsOffset + index]),
              0,
              rare.length - 1);
      double change =
          slot < weights.length && weights[slot].index == index
              ? changes[slot++]
              : computeChange(index, isFrequent ? frequent[position] : rare[level], rate);
      if (isFrequent) {
        interceptChange -= statistics.means()[position++] * change;
      }
      applyChange(index, change);
    }
    applyChange(0, interceptChange / EncodedRecord.INTERCEPT_VALUE);
  }

  /** Returns ascending positions. The preconditioner gets those of the largest variances. */
  private int[] selectMonitoredPositions(float[] variances) {
    double minVariance =
        state.preconditioner == null ? MIN_MONITORED_VARIANCE : MIN_PRECONDITIONED_VARIANCE;
    Stream<Integer> positions =
        IntStream.range(0, variances.length)
            .filter(position -> variances[position] > minVariance)
            .boxed();
    if (state.preconditioner != null) {
      positions = positions.sorted(Comparator.comparingDouble(position -> -variances[position]));
    }
    return positions.limit(MAX_MONITORED_COUNT).mapToInt(Integer::intValue).sorted().toArray();
  }

  private double[] computeMonitoredChanges(MonitoredWeight[] weights) {
    SecantPreconditioner preconditioner = state.preconditioner;
    if (preconditioner != null) {
      return computePreconditionedChanges(weights, preconditioner);
    }
    dampOscillation(weights);
    double[] changes = new double[weights.length];
    Arrays.setAll(
        changes,
        slot -> computeChange(weights[slot].index, weights[slot].coordinate, computeRate()));
    return changes;
  }

  private double[] computePreconditionedChanges(
      MonitoredWeight[] weights, SecantPreconditioner preconditioner) {
    double[] scales = new double[weights.length];
    double[] gradient = new double[weights.length];
    double[] noiseVariances = new double[weights.length];
    for (int slot = 0; slot < weights.length; slot++) {
      Coordinate coordinate = weights[slot].coordinate;
      scales[slot] = Math.sqrt(coordinate.curvature + coordinate.ridge);
      gradient[slot] = computeGradient(weights[slot].index, coordinate) / scales[slot];
      double deviation = noise / unit * coordinate.gradientUnit / scales[slot];
      noiseVariances[slot] = deviation * deviation;
    }
    int[] indices = Arrays.stream(weights).mapToInt(MonitoredWeight::index).toArray();
    if (preconditioner.updateDirections(indices, gradient, noiseVariances)) {
      resetMomentum();
    } else {
      dampOscillation(weights);
    }

    double[] steps = preconditioner.multiplyVector(gradient);
    double[] changes = new double[weights.length];
    for (int slot = 0; slot < weights.length; slot++) {
      changes[slot] = applyMomentum(indices[slot], steps[slot] / scales[slot], computeRate());
    }
    double factor =
        Math.min(1, preconditioner.getTrustRadius() / estimateMaxDeviation(weights, changes));
    for (int slot = 0; slot < weights.length; slot++) {
      changes[slot] *= factor;
      state.values[state.velocityOffset + indices[slot]] *= (float) factor;
      steps[slot] = changes[slot] * scales[slot];
    }
    preconditioner.recordStep(steps);
    return changes;
  }

  /**
   * Returns the deviation of the change in log-odds if the features are as correlated as they can
   * be. Only as many can move together as one record has.
   */
  private static double estimateMaxDeviation(MonitoredWeight[] weights, double[] changes) {
    double absoluteSum = 0;
    double squaredSum = 0;
    double featuresPerRecord = 0;
    for (int slot = 0; slot < weights.length; slot++) {
      double deviation = Math.abs(changes[slot]) * Math.sqrt(weights[slot].variance);
      absoluteSum += deviation;
      squaredSum += deviation * deviation;
      featuresPerRecord += Math.min(1, Math.abs(weights[slot].mean));
    }
    return Math.min(absoluteSum, Math.sqrt(featuresPerRecord * squaredSum));
  }

  private double computeRate() {
    return RATE * state.rateFactor * Math.min(1, FULL_RATE_STEP_COUNT / state.stepCount);
  }

  private Coordinate createCoordinate(
      FeatureStatistics statistics, GradientScales scales, double variance) {
    double curvature = siteCount * statistics.computeCurvature(variance);
    return createCoordinate(scales.computeFeatureScale(variance), curvature, curvature);
  }

  /** Returns a rare feature's terms at each level of its noised count. */
  private Coordinate[] createRareCoordinates(FeatureStatistics statistics, GradientScales scales) {
    double curvaturePerDeviation = siteCount * statistics.computeNoiseCurvature();
    var coordinates = new Coordinate[LEVELS_PER_DEVIATION * StatisticsQuery.FREQUENCY_THRESHOLD];
    for (int level = 0; level < coordinates.length; level++) {
      double count = (double) level / LEVELS_PER_DEVIATION;
      coordinates[level] =
          createCoordinate(
              scales.computeFeatureScale(0),
              curvaturePerDeviation * (count + RARE_COUNT_MARGIN),
              curvaturePerDeviation * Math.max(MIN_RARE_COUNT, count - RARE_COUNT_BIAS));
    }
    return coordinates;
  }

  private Coordinate createCoordinate(double scale, double maxCurvature, double likelyCurvature) {
    double noiseVariance = noise * noise / (scale * scale * state.stepCount);
    return new Coordinate(
        unit / scale, maxCurvature, (1 + noiseVariance / likelyCurvature) / PRIOR_VARIANCE);
  }

  private double computeGradient(int index, Coordinate coordinate) {
    return coordinate.gradientUnit * aggregate[index]
        + coordinate.ridge * state.values[state.iterateOffset + index];
  }

  /** Returns the gradient in deviations of its noise. */
  private double normalizeGradient(int index, Coordinate coordinate) {
    return computeGradient(index, coordinate) / coordinate.gradientUnit * unit / noise;
  }

  /** Halves the rate if a gradient well above the noise has reversed its direction. */
  private void dampOscillation(MonitoredWeight[] weights) {
    double[] gradient =
        Arrays.stream(weights)
            .mapToDouble(weight -> normalizeGradient(weight.index, weight.coordinate))
            .toArray();
    double[] previous = state.previousGradient;
    state.previousGradient = gradient;
    if (previous.length == gradient.length
        && computeDotProduct(gradient, previous) < -0.5 * computeDotProduct(previous, previous)
        && computeDotProduct(gradient, gradient) > 4.0 * gradient.length) {
      state.rateFactor /= 2;
      resetMomentum();
    }
  }

  private void resetMomentum() {
    state.previousGradient = new double[0];
    Arrays.fill(state.values, state.velocityOffset, state.values.length, 0);
  }

  /** Also updates the velocity. */
  private double computeChange(int index, Coordinate coordinate, double rate) {
    double step = computeGradient(index, coordinate) / (coordinate.curvature + coordinate.ridge);
    return applyMomentum(index, step, rate);
  }

  /** Adds {@code step} to the velocity, and returns the weight's change. */
  private double applyMomentum(int index, double step, double rate) {
    double velocity = MOMENTUM * state.values[state.velocityOffset + index] + step;
    state.values[state.velocityOffset + index] = (float) velocity;
    return Math.clamp(-rate * (step + MOMENTUM * velocity), -MAX_CHANGE, MAX_CHANGE);
  }

  private void applyChange(int index, double change) {
    float[] values = state.values;
    double iterate = values[state.iterateOffset + index] + change;
    values[state.iterateOffset + index] = (float) iterate;
    values[index] += (float) (2 / (state.stepCount + 1) * (iterate - values[index]));
  }
}
