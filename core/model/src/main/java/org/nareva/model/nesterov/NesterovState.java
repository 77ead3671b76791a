package org.nareva.model.nesterov;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nareva.model.Checkpoint;
import org.nareva.model.ModelFile;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.evaluation.PrivateEvaluation;
import org.nareva.tensors.Dimensions;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.MetadataNumbers;
import org.nareva.tensors.TensorLayout;

/**
 * The state of the {@link NesterovOptimizer}: four tensors in one array, and scalars in the
 * metadata. Mutable.
 */
public final class NesterovState {
  private static final String SCALARS = "nesterov_scalars";
  private static final String PREVIOUS_GRADIENT = "previous_gradient";
  private static final String STATISTICS_DUE = "statistics_due";

  final int dimension;

  /** Starts with the average, which is the published model. */
  final float[] values;

  final int iterateOffset;
  final int statisticsOffset;
  final int velocityOffset;

  double stepCount;

  /** Halved whenever the iterate oscillates. */
  double rateFactor = 1;

  /** Of all statistics rounds. */
  double contributionCount;

  /** Of each value of the statistics tensor. */
  double noiseVariance;

  /** The last gradient at the coordinates that are tested for oscillation; may be empty. */
  double[] previousGradient = {};

  /** Null under a roster without wide_sums. */
  @Nullable SecantPreconditioner preconditioner;

  @Nullable PrivateEvaluation evaluation;

  /** Such a version has no training copy, so sites get the published weights to evaluate. */
  boolean isStatisticsDue;

  private NesterovState(int dimension, float[] values) {
    this.dimension = dimension;
    this.values = values;
    iterateOffset = dimension;
    statisticsOffset = 2 * dimension;
    velocityOffset = values.length - dimension;
  }

  /**
   * Shares the values of this optimizer's {@code state}, or starts from those of a first version.
   */
  static NesterovState readFrom(FloatTensors state, int dimension, int statisticsLength)
      throws InvalidTensorFileException {
    int valueCount = 3 * dimension + statisticsLength;
    if (!FeatureStatistics.isAttached(state)) {
      Dimensions.requireMatch(state.values(), dimension);
      var result = new NesterovState(dimension, Arrays.copyOf(state.values(), valueCount));
      System.arraycopy(state.values(), 0, result.values, result.iterateOffset, dimension);
      return result;
    }
    Dimensions.requireMatch(state.values(), valueCount);
    var result = new NesterovState(dimension, state.values());
    double[] scalars = new double[5];
    MetadataNumbers.parseInto(scalars, state, SCALARS);
    result.evaluation = PrivateEvaluation.find(state.metadata()).orElse(null);
    result.stepCount = scalars[0];
    result.rateFactor = scalars[1];
    result.contributionCount = scalars[2];
    result.noiseVariance = scalars[3];
    result.previousGradient = new double[Math.clamp((long) scalars[4], 0, dimension)];
    if (result.previousGradient.length > 0) {
      MetadataNumbers.parseInto(result.previousGradient, state, PREVIOUS_GRADIENT);
    }
    return result;
  }

  /** Returns whether sites get the iterate of {@code state}, which may be any optimizer's. */
  public static boolean hasTrainingCopy(FloatTensors state) {
    return FeatureStatistics.isAttached(state) && !state.metadata().containsKey(STATISTICS_DUE);
  }

  Checkpoint createCheckpoint(FeatureStatistics statistics) {
    float[] weights = Arrays.copyOf(values, dimension);
    ServerOptimizer.requireFinite(weights);
    Map<String, String> metadata = new HashMap<>(statistics.toMetadata());
    if (evaluation != null) {
      metadata.putAll(evaluation.toMetadata());
    }
    var published =
        new FloatTensors(ModelFile.createLayout(dimension), weights, Map.copyOf(metadata));
    if (isStatisticsDue) {
      metadata.put(STATISTICS_DUE, "true");
    }
    double[] scalars = {
      stepCount, rateFactor, contributionCount, noiseVariance, previousGradient.length
    };
    metadata.put(SCALARS, MetadataNumbers.formatArray(scalars));
    metadata.put(PREVIOUS_GRADIENT, MetadataNumbers.formatArray(previousGradient));
    if (preconditioner != null) {
      metadata.putAll(preconditioner.toMetadata());
    }
    var layout =
        new TensorLayout(
            List.of(
                new TensorLayout.Tensor("average", List.of(dimension)),
                new TensorLayout.Tensor("iterate", List.of(dimension)),
                new TensorLayout.Tensor("statistics", List.of(velocityOffset - statisticsOffset)),
                new TensorLayout.Tensor("velocity", List.of(dimension))));
    return new Checkpoint(published, new FloatTensors(layout, values, metadata));
  }
}
