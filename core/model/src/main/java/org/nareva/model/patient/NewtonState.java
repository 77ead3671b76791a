package org.nareva.model.patient;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.nareva.tensors.Dimensions;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.MetadataNumbers;
import org.nareva.tensors.TensorLayout;

/**
 * The state of the {@link NewtonStep}: six or seven vectors by feature and the block's triangle in
 * one array, and scalars in the metadata. Means weight later rounds more. Mutable.
 */
final class NewtonState {
  static final String METADATA_KEY = "newton_scalars";

  /** The prior's variance of an unscaled weight: for codes, presences, and each degree. */
  static final List<Double> INITIAL_VARIANCES = List.of(0.04, 0.04, 0.04, 0.004, 0.004, 0.004);

  private static final double INITIAL_TAIL_FACTOR = 64;
  private static final int SCALAR_COUNT = 3;

  final float[] values;

  // The offsets of the vectors in `values`.
  final int meanCurvatures;
  final int meanGradients;
  final int meanWeights;

  /** Each feature's last change outside the block, times its expected deviation. */
  final int previousChanges;

  final int priorVariances;

  /** Of the scaled and centered features. */
  final int weights;

  /** Only a run from a trained model has this vector. Otherwise the offset is that of the next. */
  private final int priorMeans;

  final int meanTriangle;

  /** The steps that the means count as. It is 0 and 1 only at the start of a run. */
  double stepCount;

  /** Of each mean total, in clip norms. */
  double noiseVariance;

  /** Divides the step outside the block, where correlations are unknown. */
  double tailFactor = INITIAL_TAIL_FACTOR;

  final double[] groupVariances = INITIAL_VARIANCES.stream().mapToDouble(value -> value).toArray();

  private NewtonState(int featureCount, float[] values, boolean hasPriorMeans) {
    this.values = values;
    meanCurvatures = 0;
    meanGradients = featureCount;
    meanWeights = 2 * featureCount;
    previousChanges = 3 * featureCount;
    priorVariances = 4 * featureCount;
    weights = 5 * featureCount;
    priorMeans = 6 * featureCount;
    meanTriangle = priorMeans + (hasPriorMeans ? featureCount : 0);
  }

  /** Creates the state of a model of zeros. {@link #centerPrior} needs {@code hasPriorMeans}. */
  static NewtonState create(FeatureEncoding encoding, boolean hasPriorMeans) {
    RoundLayout layout = encoding.layout;
    var state =
        new NewtonState(
            layout.featureCount, new float[countValues(encoding, hasPriorMeans)], hasPriorMeans);
    for (int feature = 0; feature < layout.featureCount; feature++) {
      state.values[state.priorVariances + feature] =
          (float) state.groupVariances[getGroup(layout, feature)];
    }
    return state;
  }

  /** Shares the values of {@code tensors}. */
  static NewtonState readFrom(FloatTensors tensors, FeatureEncoding encoding)
      throws InvalidTensorFileException {
    boolean hasPriorMeans = tensors.values().length > countValues(encoding, false);
    Dimensions.requireMatch(tensors.values(), countValues(encoding, hasPriorMeans));
    var state = new NewtonState(encoding.layout.featureCount, tensors.values(), hasPriorMeans);
    double[] scalars = new double[SCALAR_COUNT + state.groupVariances.length];
    MetadataNumbers.parseInto(scalars, tensors, METADATA_KEY);
    state.stepCount = scalars[0];
    state.noiseVariance = scalars[1];
    state.tailFactor = scalars[2];
    Arrays.setAll(state.groupVariances, group -> scalars[SCALAR_COUNT + group]);
    return state;
  }

  /** Returns the index in {@link #groupVariances} of the prior of {@code feature}. */
  static int getGroup(RoundLayout layout, int feature) {
    return feature <= layout.codeCount
        ? 0
        : 1 + (feature - layout.codeCount - 1) % RoundLayout.FEATURES_PER_COLUMN;
  }

  /** Makes later steps shrink toward the current weights, which noise then does not erase. */
  void centerPrior() {
    System.arraycopy(values, weights, values, priorMeans, meanTriangle - priorMeans);
  }

  float getPriorMean(int feature) {
    return priorMeans < meanTriangle ? values[priorMeans + feature] : 0;
  }

  /** Adds the scalars to {@code metadata}. */
  FloatTensors toTensors(Map<String, String> metadata) {
    double[] scalars =
        Arrays.copyOf(
            new double[] {stepCount, noiseVariance, tailFactor},
            SCALAR_COUNT + groupVariances.length);
    System.arraycopy(groupVariances, 0, scalars, SCALAR_COUNT, groupVariances.length);
    metadata.put(METADATA_KEY, MetadataNumbers.formatArray(scalars));
    return new FloatTensors(TensorLayout.ofVector("newton", values.length), values, metadata);
  }

  private static int countValues(FeatureEncoding encoding, boolean hasPriorMeans) {
    int blockSize = encoding.block.length;
    return (hasPriorMeans ? 7 : 6) * encoding.layout.featureCount + blockSize * (blockSize + 1) / 2;
  }
}
