package org.nareva.model;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.nareva.records.FeatureMap;
import org.nareva.tensors.Dimensions;
import org.nareva.tensors.FloatSource;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.FrozenTensors;
import org.nareva.tensors.IntSource;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.MetadataNumbers;
import org.nareva.tensors.RunPlan;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorFile;
import org.nareva.tensors.TensorInfo;
import org.nareva.tensors.TensorNames;

/**
 * The server step that adds the mean update to the model. It serves averaging runs from the
 * built-in zeros, and replays the supplied models of formats 1 to 4, which had no deltas.
 *
 * <p>The state holds the running sum of all steps and the variance of the privacy noise in it. The
 * published weights are that sum, soft-thresholded in proportion to the noise, which removes most
 * of the noise from rare features. Thresholding never changes the sum, so a small consistent signal
 * accumulates until it is published.
 *
 * <p>Both outputs are a function of the previous state and the step, bit for bit: the arithmetic is
 * IEEE 754 addition, multiplication, division and square root only.
 */
public final class ServerOptimizer {
  /** Starts the names of the tensors and the metadata of the models that an evaluation carries. */
  public static final String BUNDLE_PREFIX = "nareva.bundle/";

  private static final String NOISE_VARIANCE = "noise_variance";
  private static final String THRESHOLD_DEVIATIONS = "threshold_deviations";

  private static final double READMISSION_THRESHOLD_DEVIATIONS = 1;
  public static final double MAX_DEFAULT_RATE = 2;

  /**
   * One round's result.
   *
   * @param aggregate the sum of the releases; values from {@code dimension} on are padding
   * @param unit the weight change that one integer stands for
   * @param rosterWeight the total weight of all sites, listed or not
   * @param noiseStandardDeviation of each value of the aggregate, in integer units
   */
  @SuppressWarnings("ArrayRecordComponent") // Too large to copy, and never compared.
  public record Step(
      int[] aggregate,
      int dimension,
      double unit,
      double rosterWeight,
      double noiseStandardDeviation) {
    public Step {
      if (aggregate.length < Dimensions.requirePositive(dimension)) {
        throw new IllegalArgumentException(
            "aggregate has " + aggregate.length + " values, fewer than dimension " + dimension);
      }
      requirePositive("unit", unit);
      requirePositive("rosterWeight", rosterWeight);
      if (noiseStandardDeviation != 0) {
        requirePositive("noiseStandardDeviation", noiseStandardDeviation);
      }
    }

    /** Adds {@code rate} times the mean update to {@code sums}, and returns the noise deviation. */
    public double addTo(float[] sums, double rate) {
      return addTo(sums, rate, new BitSet());
    }

    private double addTo(float[] sums, double rate, BitSet frozenIndices) {
      double scale = rate * unit / rosterWeight;
      for (int start = frozenIndices.nextClearBit(0); start < sums.length; ) {
        int nextFrozen = frozenIndices.nextSetBit(start);
        int end = nextFrozen < 0 ? sums.length : nextFrozen;
        for (int i = start; i < end; i++) {
          sums[i] = (float) (sums[i] + scale * aggregate[i]);
        }
        start = frozenIndices.nextClearBit(end);
      }
      return scale * noiseStandardDeviation;
    }
  }

  private final double serverRate;

  public ServerOptimizer(double serverRate) {
    requirePositive("serverRate", serverRate);
    this.serverRate = serverRate;
  }

  /**
   * Returns the server rate for a federation that sets none. Under a fixed budget, the noise in the
   * last version is proportional to {@code clipNorm * serverRate * plannedRounds}, so the rate must
   * fall as rounds are added. Above the maximum, unclipped Newton steps overshoot.
   */
  public static double computeDefaultRate(double clipNorm, int siteCount, long plannedRounds) {
    // The distance that the weights may travel; an empirical fit (journal/models/model-tuning.md).
    double pathLength = StrictMath.pow(siteCount, 2.0 / 3) / 4;
    return Math.min(MAX_DEFAULT_RATE, pathLength / (clipNorm * plannedRounds));
  }

  /** Returns the first version of the readmission model: all zeros. */
  public static Checkpoint createInitial(int dimension) {
    return createCheckpoint(
        ModelFile.createTensors(new float[Dimensions.requirePositive(dimension)]),
        0,
        READMISSION_THRESHOLD_DEVIATIONS);
  }

  /**
   * Returns a first version from a supplied model, whose array the optimizer state shares. Its
   * later versions are not thresholded, because its weights are not known to be sparse.
   */
  public static Checkpoint createInitial(FloatTensors model) {
    Dimensions.requirePositive(model.values().length);
    return createCheckpoint(model, 0, 0);
  }

  /**
   * Returns the next weights and state, both with the tensor names and shapes of the state {@code
   * previous}, whose values it overwrites. {@link FrozenTensors} are unchanged.
   */
  public Checkpoint applyStep(FloatTensors previous, Step step) throws InvalidTensorFileException {
    float[] sums = previous.values();
    Dimensions.requireMatch(sums, step.dimension());
    double noise = step.addTo(sums, serverRate, FrozenTensors.findIndices(previous));
    return createCheckpoint(
        previous,
        MetadataNumbers.parseNonNegative(previous, NOISE_VARIANCE) + noise * noise,
        MetadataNumbers.parseNonNegative(previous, THRESHOLD_DEVIATIONS));
  }

  /**
   * Writes the state that {@link #applyStep} yields from an unthresholded one, in bounded memory.
   * The last three parameters are those of {@link Step}.
   */
  public void writeNextState(
      OutputStream output,
      TensorFile previous,
      IntSource aggregate,
      double unit,
      double rosterWeight,
      double noiseStandardDeviation)
      throws IOException {
    double scale = serverRate * unit / rosterWeight;
    double noise = scale * noiseStandardDeviation;
    FrozenTensors frozen = FrozenTensors.parse(previous);
    var sums =
        new FloatSource() {
          @Override
          public int getLength() {
            return previous.getLength();
          }

          @Override
          public void read(int start, float[] target, int offset, int count) throws IOException {
            int[] integers = new int[count];
            float[] trainableFlags = new float[count];
            Arrays.fill(trainableFlags, 1);
            frozen.clearValues(trainableFlags, start, count);
            aggregate.read(start, integers, 0, count);
            previous.read(start, target, offset, count);
            for (int index = 0; index < count; index++) {
              if (trainableFlags[index] != 0) {
                target[offset + index] = (float) (target[offset + index] + scale * integers[index]);
              }
            }
          }
        };
    double variance = MetadataNumbers.parseNonNegative(previous, NOISE_VARIANCE) + noise * noise;
    Safetensors.writeFloats(output, previous.layout(), createMetadata(previous, variance, 0), sums);
  }

  /** Returns one noise deviation for the readmission model, and 0 for a supplied model. */
  public static double computeThreshold(FloatTensors state) throws InvalidTensorFileException {
    return MetadataNumbers.parseNonNegative(state, THRESHOLD_DEVIATIONS)
        * Math.sqrt(MetadataNumbers.parseNonNegative(state, NOISE_VARIANCE));
  }

  /** Returns whether {@code state} is this optimizer's, and equals its published weights. */
  public static boolean isUnthresholded(TensorInfo state) {
    return Double.toString(0).equals(state.metadata().get(THRESHOLD_DEVIATIONS));
  }

  /** Returns {@code model} with only the metadata that passes from version to version. */
  public static TensorInfo inheritInfo(TensorInfo model) {
    Map<String, String> inherited = new HashMap<>(model.metadata());
    Set<String> keys =
        Set.of(
            TensorNames.TIES_KEY,
            TensorNames.ORDER_KEY,
            FrozenTensors.METADATA_KEY,
            RunPlan.METADATA_KEY,
            FeatureMap.METADATA_KEY);
    inherited.keySet().removeIf(key -> !keys.contains(key) && !key.startsWith(BUNDLE_PREFIX));
    return TensorInfo.of(model.layout(), inherited);
  }

  /** Returns the metadata of the state in {@link #createInitial(FloatTensors)}. */
  public static Map<String, String> createInitialMetadata(TensorInfo model) {
    return createMetadata(model, 0, 0);
  }

  private static Map<String, String> createMetadata(
      TensorInfo source, double noiseVariance, double thresholdDeviations) {
    Map<String, String> metadata = new HashMap<>(inheritInfo(source).metadata());
    metadata.put(NOISE_VARIANCE, Double.toString(noiseVariance));
    metadata.put(THRESHOLD_DEVIATIONS, Double.toString(thresholdDeviations));
    return metadata;
  }

  private static Checkpoint createCheckpoint(
      FloatTensors source, double noiseVariance, double thresholdDeviations) {
    float[] sums = source.values();
    requireFinite(sums);
    Map<String, String> inherited = inheritInfo(source).metadata();
    Map<String, String> metadata = createMetadata(source, noiseVariance, thresholdDeviations);
    float threshold = (float) (thresholdDeviations * Math.sqrt(noiseVariance));
    // Only a supplied model freezes tensors. Its threshold of 0 would still turn -0.0 into 0.0.
    float[] weights =
        inherited.containsKey(FrozenTensors.METADATA_KEY)
            ? sums.clone()
            : applyThreshold(sums, threshold);
    return new Checkpoint(
        new FloatTensors(source.layout(), weights, inherited),
        new FloatTensors(source.layout(), sums, metadata));
  }

  private static float[] applyThreshold(float[] sums, float threshold) {
    float[] weights = new float[sums.length];
    for (int i = 0; i < sums.length; i++) {
      weights[i] = sums[i] - Math.max(-threshold, Math.min(threshold, sums[i]));
    }
    return weights;
  }

  public static void requireFinite(float[] weights) {
    for (int i = 0; i < weights.length; i++) {
      if (!Float.isFinite(weights[i])) {
        throw new IllegalArgumentException("weight " + i + " is " + weights[i]);
      }
    }
  }

  private static void requirePositive(String name, double value) {
    if (!(value > 0 && Double.isFinite(value))) {
      throw new IllegalArgumentException(name + " must be positive and finite, got " + value);
    }
  }
}
