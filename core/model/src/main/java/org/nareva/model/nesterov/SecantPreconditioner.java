package org.nareva.model.nesterov;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.MetadataNumbers;

/**
 * Shortens the steps of the {@link NesterovOptimizer} along directions of high curvature, which
 * correlated features have and their variances do not show. It finds them from the difference of
 * consecutive gradients, as Shor's r-algorithm does. Mutable.
 *
 * <p>Vectors have one value for each of {@code indices}, scaled so that the Hessian's diagonal is
 * 1. The matrix is the identity minus the outer product of each of {@code directions} with itself,
 * and is positive definite.
 */
final class SecantPreconditioner {
  private static final String SCALARS = "secant_scalars";
  private static final String INDICES = "secant_indices";
  private static final String GRADIENT = "secant_gradient";
  private static final String STEP = "secant_step";
  private static final String DIRECTION = "secant_direction_";

  /** The Nesterov step is unstable above a curvature of 9.4. */
  private static final double MAX_CURVATURE = 8;

  /** At this curvature, a step without velocity reaches the minimum. */
  private static final double TARGET_CURVATURE = 4;

  private static final double MIN_SHRINK_FACTOR = 0.01;

  /** By which a gradient difference's squared norm must exceed the mean under noise alone. */
  private static final double NOISE_DEVIATIONS = 4;

  /** Keeps the metadata under 2 MB, which is half of the limit of a safetensors header. */
  private static final int MAX_DIRECTION_COUNT = 16;

  private static final double MIN_TRUST_RADIUS = 0.5;
  private static final double DEFAULT_TRUST_RADIUS = 2;

  /** The radius exceeds the default only after steps along which the loss kept half its slope. */
  private static final double MAX_TRUST_RADIUS = 64;

  private int[] indices = {};
  private final List<double[]> directions = new ArrayList<>();
  private double[] previousGradient = {};
  private double[] previousStep = {};
  private double trustRadius = MIN_TRUST_RADIUS;

  /** Returns the identity if {@code state} has no preconditioner. */
  static SecantPreconditioner readFrom(FloatTensors state, int dimension)
      throws InvalidTensorFileException {
    var result = new SecantPreconditioner();
    if (!state.metadata().containsKey(SCALARS)) {
      return result;
    }
    double[] scalars = parseVector(state, SCALARS, 3);
    int length = Math.clamp((long) scalars[0], 0, dimension);
    for (int index = 0; index < scalars[1]; index++) {
      result.directions.add(parseVector(state, DIRECTION + index, length));
    }
    result.trustRadius = scalars[2];
    result.indices =
        Arrays.stream(parseVector(state, INDICES, length)).mapToInt(index -> (int) index).toArray();
    result.previousGradient = parseVector(state, GRADIENT, length);
    result.previousStep = parseVector(state, STEP, length);
    return result;
  }

  /** Is empty before the first {@link #recordStep}. */
  Map<String, String> toMetadata() {
    Map<String, String> metadata = new HashMap<>();
    if (previousStep.length == 0) {
      return metadata;
    }
    double[] scalars = {indices.length, directions.size(), trustRadius};
    metadata.put(SCALARS, MetadataNumbers.formatArray(scalars));
    metadata.put(
        INDICES, MetadataNumbers.formatArray(Arrays.stream(indices).asDoubleStream().toArray()));
    metadata.put(GRADIENT, MetadataNumbers.formatArray(previousGradient));
    metadata.put(STEP, MetadataNumbers.formatArray(previousStep));
    for (int index = 0; index < directions.size(); index++) {
      metadata.put(DIRECTION + index, MetadataNumbers.formatArray(directions.get(index)));
    }
    return metadata;
  }

  /**
   * Adds a direction if the previous step overshot along it, and returns whether it did. Also
   * updates the trust radius. {@link #recordStep} must follow.
   *
   * @param currentIndices ascending; a statistics round may change them
   * @param noiseVariances of each value of {@code gradient}
   */
  boolean updateDirections(int[] currentIndices, double[] gradient, double[] noiseVariances) {
    double[] previous = previousGradient;
    previousGradient = gradient;
    if (!Arrays.equals(indices, currentIndices)) {
      directions.replaceAll(direction -> selectValues(direction, currentIndices));
      indices = currentIndices;
      return false;
    }
    double[] difference = new double[gradient.length];
    Arrays.setAll(difference, index -> gradient[index] - previous[index]);
    double[] direction = multiplyVector(difference);
    double squaredNorm = computeDotProduct(difference, direction);
    double curvature = squaredNorm / computeDotProduct(difference, previousStep);
    double noiseVariance = 0;
    for (double variance : noiseVariances) {
      noiseVariance += variance;
    }
    double noiseMargin =
        NOISE_DEVIATIONS * Math.sqrt(2 * computeDotProduct(noiseVariances, noiseVariances));
    boolean hasOvershot =
        curvature > MAX_CURVATURE
            && squaredNorm > 2 * (noiseVariance + noiseMargin)
            && computeDotProduct(gradient, direction) > 0;
    boolean isDescending =
        computeDotProduct(gradient, previousStep) < 0.5 * computeDotProduct(previous, previousStep);
    if (hasOvershot) {
      trustRadius = MIN_TRUST_RADIUS;
    } else if (isDescending) {
      trustRadius = Math.min(MAX_TRUST_RADIUS, 4 * trustRadius);
    } else if (trustRadius < DEFAULT_TRUST_RADIUS) {
      trustRadius = Math.min(DEFAULT_TRUST_RADIUS, 2 * trustRadius);
    }
    if (!hasOvershot || directions.size() >= MAX_DIRECTION_COUNT) {
      return false;
    }
    double shrinkFactor = Math.max(MIN_SHRINK_FACTOR, TARGET_CURVATURE / curvature);
    double scale = Math.sqrt((1 - shrinkFactor) / squaredNorm);
    directions.add(Arrays.stream(direction).map(value -> scale * value).toArray());
    return true;
  }

  double[] multiplyVector(double[] vector) {
    double[] product = vector.clone();
    for (double[] direction : directions) {
      double projection = computeDotProduct(direction, vector);
      Arrays.setAll(product, index -> product[index] - projection * direction[index]);
    }
    return product;
  }

  /** Returns the bound on the standard deviation of the next step's change in log-odds. */
  double getTrustRadius() {
    return trustRadius;
  }

  void recordStep(double[] step) {
    previousStep = step;
  }

  static double computeDotProduct(double[] left, double[] right) {
    double sum = 0;
    for (int i = 0; i < left.length; i++) {
      sum += left[i] * right[i];
    }
    return sum;
  }

  private double[] selectValues(double[] vector, int[] selectedIndices) {
    return Arrays.stream(selectedIndices)
        .map(index -> Arrays.binarySearch(indices, index))
        .mapToDouble(position -> position < 0 ? 0 : vector[position])
        .toArray();
  }

  private static double[] parseVector(FloatTensors state, String key, int length)
      throws InvalidTensorFileException {
    double[] vector = new double[length];
    MetadataNumbers.parseInto(vector, state, key);
    return vector;
  }
}
