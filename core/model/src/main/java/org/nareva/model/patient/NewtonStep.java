package org.nareva.model.patient;

import java.util.Arrays;

/**
 * One damped Newton step from the means of all rounds' totals and weights, under a Cauchy prior
 * whose scales are fitted to those totals, and whose center is the run's initial model. Features
 * outside the block, the <em>tail</em>, have only their own curvature. Used once.
 * journal/models/private-newton.md has the gain of each part.
 */
final class NewtonStep {
  private static final double PRIOR_FREEDOM = 1;
  private static final int PRIOR_ITERATION_COUNT = 2;

  /** How many weights the initial variance of a group's prior counts as. */
  private static final double INITIAL_PRIOR_WEIGHT = 0.25;

  private static final double MIN_TAIL_FACTOR = 2;

  /** All numbers in the tail can move together. This many do so at the full step. */
  private static final double TAIL_NUMBER_COUNT = 40;

  private static final double MAX_WEIGHT_CHANGE = 1.5;

  /** Bounds the root mean square of the change in the rows' log-odds. */
  private static final double MAX_LOGIT_CHANGE = 1;

  /** The means weight each round by about its step number to this power. */
  private static final double RECENCY_EXPONENT = 0.5;

  /**
   * Once a round's total curvature differs from the mean by this fraction, plus {@link
   * #DRIFT_DEVIATIONS}, the older totals are from too far away. The means then count as {@link
   * #DRIFTING_STEP_COUNT} steps, which still damps them.
   */
  private static final double MAX_CURVATURE_DRIFT = 0.03;

  private static final double DRIFT_DEVIATIONS = 4;
  private static final double DRIFTING_STEP_COUNT = 2;

  /** The most noise deviations by which the histograms may raise a measured curvature. */
  private static final double CURVATURE_DEVIATIONS = 3;

  private final FeatureEncoding encoding;
  private final RoundLayout layout;
  private final NewtonState state;
  private final float[] values;

  /** By feature: its position among the known features, or -1. */
  private final int[] positions;

  private final int[] blockFeatures;
  private final boolean[] isInBlock;
  private final double hessianUnit;
  private final float[] targets;
  private final double[] squareSums = new double[NewtonState.INITIAL_VARIANCES.size()];
  private final double[] freedomSums = new double[squareSums.length];
  private double gradientVariance;
  private double hessianDeviation;

  NewtonStep(FeatureEncoding encoding, NewtonState state) {
    this.encoding = encoding;
    this.state = state;
    layout = encoding.layout;
    values = state.values;
    positions = new int[layout.featureCount];
    Arrays.fill(positions, -1);
    for (int position = 0; position < encoding.features.length; position++) {
      positions[encoding.features[position]] = position;
    }
    blockFeatures =
        Arrays.stream(encoding.block).map(position -> encoding.features[position]).toArray();
    isInBlock = new boolean[layout.featureCount];
    Arrays.stream(blockFeatures).forEach(feature -> isInBlock[feature] = true);
    hessianUnit = encoding.clipNorm * encoding.clipNorm / NewtonQuery.HESSIAN_SCALE;
    targets = new float[layout.featureCount];
  }

  /** {@code aggregate} times {@code unit}, and its deviation {@code noise}, are in clip norms. */
  void apply(int[] aggregate, double unit, double noise) {
    updateMeans(aggregate, unit, noise);
    gradientVariance = state.noiseVariance * encoding.clipNorm * encoding.clipNorm;
    hessianDeviation = Math.sqrt(state.noiseVariance) * hessianUnit;
    int size = blockFeatures.length;
    double[] triangle = new double[size * (size + 1) / 2];
    Arrays.setAll(triangle, index -> hessianUnit * values[state.meanTriangle + index]);
    double[] diagonal = new double[size];
    double[] gradient = new double[size];
    for (int row = 0, index = 0; row < size; index += size - row++) {
      diagonal[row] = boundCurvature(blockFeatures[row], triangle[index]);
      gradient[row] = encoding.clipNorm * values[state.meanGradients + blockFeatures[row]];
    }
    var block = new HessianBlock(triangle, diagonal, hessianDeviation, gradientVariance);
    double[] shrunkGradient = block.shrinkGradient(gradient);
    float[] freedoms = new float[layout.featureCount];
    for (int iteration = 0; iteration < PRIOR_ITERATION_COUNT; iteration++) {
      solveBlock(block, shrunkGradient, freedoms);
      solveTail(freedoms);
      updatePrior(freedoms);
    }
    moveWeights(block, diagonal[0]);
  }

  private void updateMeans(int[] aggregate, double unit, double noise) {
    // The intercept's curvature is first in the triangle.
    double drift = Math.abs(unit * aggregate[layout.triangleStart] - values[state.meanTriangle]);
    if (drift > MAX_CURVATURE_DRIFT * values[state.meanTriangle] + DRIFT_DEVIATIONS * noise) {
      state.stepCount = Math.min(state.stepCount, DRIFTING_STEP_COUNT);
    }
    state.stepCount++;
    double share = (1 + RECENCY_EXPONENT) / (state.stepCount + RECENCY_EXPONENT);
    state.noiseVariance =
        (1 - share) * (1 - share) * state.noiseVariance + share * share * noise * noise;
    for (int feature = 0; feature < layout.featureCount; feature++) {
      updateMean(
          state.meanGradients + feature, share, unit * aggregate[layout.getGradientIndex(feature)]);
      updateMean(
          state.meanCurvatures + feature,
          share,
          unit * aggregate[layout.getCurvatureIndex(feature)]);
      updateMean(state.meanWeights + feature, share, values[state.weights + feature]);
    }
    for (int index = state.meanTriangle; index < values.length; index++) {
      updateMean(index, share, unit * aggregate[layout.triangleStart + index - state.meanTriangle]);
    }
  }

  private void updateMean(int index, double share, double value) {
    values[index] += (float) (share * (value - values[index]));
  }

  /** Sets the block's targets, and the share of each that the data determine. */
  private void solveBlock(HessianBlock block, double[] gradient, float[] freedoms) {
    double[] ridge = Arrays.stream(blockFeatures).mapToDouble(this::computeRidge).toArray();
    double[] slope = new double[ridge.length];
    Arrays.setAll(slope, row -> gradient[row] + ridge[row] * computeMeanOffset(blockFeatures[row]));
    double[] step = block.solveStep(slope, ridge);
    double[] variances = block.computePosteriorVariances(ridge);
    for (int row = 0; row < ridge.length; row++) {
      int feature = blockFeatures[row];
      targets[feature] = (float) (values[state.meanWeights + feature] - step[row]);
      freedoms[feature] = (float) Math.max(0, 1 - variances[row] * ridge[row]);
    }
  }

  private void solveTail(float[] freedoms) {
    int tailNumberCount = 0;
    for (int feature = 1 + layout.codeCount; feature < layout.featureCount; feature++) {
      tailNumberCount += isInBlock[feature] || computeExpectedCurvature(feature) == 0 ? 0 : 1;
    }
    double numberFactor = Math.max(state.tailFactor, tailNumberCount / TAIL_NUMBER_COUNT);
    for (int feature = 1; feature < layout.featureCount; feature++) {
      if (isInBlock[feature]) {
        continue;
      }
      double curvature =
          boundCurvature(feature, hessianUnit * values[state.meanCurvatures + feature]);
      double gain = curvature / (curvature + gradientVariance);
      double factor = feature > layout.codeCount ? numberFactor : state.tailFactor;
      double ridge = computeRidge(feature);
      double meanWeight = values[state.meanWeights + feature];
      double slope =
          gain * encoding.clipNorm * values[state.meanGradients + feature]
              + ridge * computeMeanOffset(feature);
      targets[feature] =
          (float) (meanWeight - slope / (gain * (factor * curvature + hessianDeviation) + ridge));
      freedoms[feature] = (float) (gain * curvature / (gain * curvature + ridge));
    }
  }

  /** MacKay's update of each group's variance, and then of each weight's own. */
  private void updatePrior(float[] freedoms) {
    Arrays.fill(squareSums, 0);
    Arrays.fill(freedomSums, 0);
    for (int position = 1; position < encoding.features.length; position++) {
      int feature = encoding.features[position];
      int group = NewtonState.getGroup(layout, feature);
      if (encoding.variances[position] > 0) {
        squareSums[group] +=
            computeSquaredTarget(feature)
                * state.groupVariances[group]
                / values[state.priorVariances + feature];
        freedomSums[group] += freedoms[feature];
      }
    }
    Arrays.setAll(
        state.groupVariances,
        group ->
            (squareSums[group] + INITIAL_PRIOR_WEIGHT * NewtonState.INITIAL_VARIANCES.get(group))
                / (freedomSums[group] + INITIAL_PRIOR_WEIGHT));
    for (int feature = 1; feature < layout.featureCount; feature++) {
      double groupVariance = state.groupVariances[NewtonState.getGroup(layout, feature)];
      values[state.priorVariances + feature] =
          (float)
              ((PRIOR_FREEDOM * groupVariance + computeSquaredTarget(feature))
                  / (PRIOR_FREEDOM + freedoms[feature]));
    }
  }

  private void moveWeights(HessianBlock block, double interceptCurvature) {
    double[] blockChange = Arrays.stream(blockFeatures).mapToDouble(this::computeChange).toArray();
    double tailSquares = 0;
    double previousSquares = 0;
    double products = 0;
    for (int feature : encoding.features) {
      if (!isInBlock[feature]) {
        double change = Math.sqrt(computeExpectedCurvature(feature)) * computeChange(feature);
        double previous = values[state.previousChanges + feature];
        tailSquares += change * change;
        previousSquares += previous * previous;
        products += change * previous;
        values[state.previousChanges + feature] = (float) change;
      }
    }
    // Correlated features in the tail overshoot, which reverses their next change.
    boolean isOscillating = products < -0.5 * Math.sqrt(tailSquares * previousSquares);
    state.tailFactor = Math.max(MIN_TAIL_FACTOR, state.tailFactor * (isOscillating ? 4 : 0.5));
    double logitChange =
        Math.sqrt((block.computeQuadraticForm(blockChange) + tailSquares) / interceptCurvature);
    double rate = 1 / Math.max(1, logitChange / MAX_LOGIT_CHANGE);
    for (int feature = 0; feature < layout.featureCount; feature++) {
      values[state.weights + feature] += (float) (rate * computeChange(feature));
    }
  }

  private double computeChange(int feature) {
    double limit = MAX_WEIGHT_CHANGE / getScale(feature);
    return Math.clamp(targets[feature] - values[state.weights + feature], -limit, limit);
  }

  /** Noise must not make a step longer than twice what the histograms suggest. */
  private double boundCurvature(int feature, double measured) {
    double expected = computeExpectedCurvature(feature);
    double floor = (expected > 0 ? expected : hessianDeviation) / 2;
    return Math.max(
        measured, Math.min(floor, Math.max(0, measured) + CURVATURE_DEVIATIONS * hessianDeviation));
  }

  private double computeExpectedCurvature(int feature) {
    return positions[feature] < 0 ? 0 : encoding.computeExpectedCurvature(positions[feature]);
  }

  /** Returns the prior's precision of a scaled weight. The intercept has no prior. */
  private double computeRidge(int feature) {
    double scale = getScale(feature);
    return feature == 0 ? 0 : scale * scale / values[state.priorVariances + feature];
  }

  /** Returns the mean weight's distance from the prior's mean. */
  private double computeMeanOffset(int feature) {
    return values[state.meanWeights + feature] - state.getPriorMean(feature);
  }

  private double computeSquaredTarget(int feature) {
    double unscaled = (targets[feature] - state.getPriorMean(feature)) * getScale(feature);
    return unscaled * unscaled;
  }

  private double getScale(int feature) {
    return positions[feature] < 0
        ? FeatureEncoding.RARE_SCALE
        : encoding.scales[positions[feature]];
  }
}
