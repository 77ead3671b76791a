package org.nareva.model.patient;

import static org.nareva.model.copies.TrainingCopy.requireValid;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.nareva.model.copies.SparseCopy;
import org.nareva.records.FeatureMap;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.TensorInfo;

/**
 * The public values that the histogram rounds yield: which codes are frequent, each column's basis,
 * and the mean and scale of every feature. Sites and the server step derive the same from a model's
 * metadata. Immutable.
 *
 * <p>The <em>known</em> features are the intercept, the frequent codes and all features of numbers,
 * in ascending order. Any other code is rare, and has a mean and a variance of 0.
 */
public final class FeatureEncoding {
  public static final String METADATA_KEY = "feature_encoding";

  private static final double WHITENING_VARIANCE = 0.02;
  static final double RARE_SCALE = computeScale(0);
  private static final double PRESENCE_SCALE = 0.5;

  /** Higher degrees get less of a patient's norm, since their weights are smaller. */
  private static final double[] DEGREE_SCALES = {1, 0.4, 0.2, 0.1};

  /** In noise deviations. About one unused code in 3,000,000 exceeds it. */
  private static final double FREQUENCY_THRESHOLD = 5;

  private static final int MAX_FREQUENT_CODE_COUNT = 1 << 16;
  private static final int TOTAL_COUNT = 4;

  /**
   * The noised totals of all sites' training rows.
   *
   * @param rareCodeCount the mean number of a row's rare codes
   * @param patientSize the mean row count of a row's patient
   */
  public record Totals(float baseRate, float rowCount, float rareCodeCount, float patientSize) {}

  final RoundLayout layout;
  final Totals totals;
  final NumberBasis[] bases;
  private final int[] codes;

  /** Of each frequent code, and then of each column's presence. */
  private final float[] frequencies;

  // By known feature. Means and variances are those of the scaled features.
  final int[] features;
  final double[] scales;
  final double[] means;
  final double[] variances;

  /** The known features whose covariances a round sums, as positions in {@link #features}. */
  final int[] block;

  /** The norm of a typical row. A longer one gets a lower weight. */
  final double rowNorm;

  final double clipNorm;

  private FeatureEncoding(
      RoundLayout layout, Totals totals, int[] codes, float[] frequencies, NumberBasis[] bases) {
    this.layout = layout;
    this.totals = totals;
    this.codes = codes;
    this.frequencies = frequencies;
    this.bases = bases;
    features =
        IntStream.concat(
                IntStream.concat(IntStream.of(0), Arrays.stream(codes)),
                IntStream.range(1 + layout.codeCount, layout.featureCount))
            .toArray();
    scales = new double[features.length];
    means = new double[features.length];
    variances = new double[features.length];
    scales[0] = 1;
    variances[0] = 1;
    for (int position = 0; position < codes.length; position++) {
      describeIndicator(1 + position, frequencies[position], 1);
    }
    for (int rank = 0; rank < bases.length; rank++) {
      describeColumn(rank);
    }
    double squaredNorm = totals.rareCodeCount / WHITENING_VARIANCE;
    for (double variance : variances) {
      squaredNorm += variance;
    }
    rowNorm = Math.sqrt(squaredNorm);
    clipNorm = rowNorm * Math.sqrt(totals.patientSize);
    block =
        IntStream.range(0, features.length)
            .filter(position -> variances[position] > 0)
            .boxed()
            .sorted(
                Comparator.comparingDouble(
                    position -> position == 0 ? Double.NEGATIVE_INFINITY : -variances[position]))
            .limit(layout.maxBlockSize)
            .mapToInt(Integer::intValue)
            .toArray();
  }

  /** {@code counts} is a histogram round's total, in clip norms, with deviation {@code noise}. */
  static FeatureEncoding estimate(RoundLayout layout, double[] counts, double noise) {
    double weightedRows = Math.max(counts[0], 4 * noise);
    double rowTotal = weightedRows / HistogramQuery.computeRowValue(layout.columnCount);
    float[] codeCounts = new float[1 + layout.codeCount];
    for (int code = 1; code < codeCounts.length; code++) {
      codeCounts[code] = (float) Math.max(0, counts[code]);
    }
    double threshold =
        Math.max(
            FREQUENCY_THRESHOLD * noise,
            SparseCopy.findThreshold(codeCounts, 1, codeCounts.length, MAX_FREQUENT_CODE_COUNT));
    int[] codes =
        IntStream.range(1, codeCounts.length)
            .filter(code -> codeCounts[code] >= threshold)
            .toArray();
    float[] frequencies = new float[codes.length + layout.columnCount];
    double[] codeMoments = sumSizes(counts, layout.sizesStart + RoundLayout.SIZE_BIN_COUNT, noise);
    boolean hasCodes =
        layout.schema == null || layout.schema.listFeatureColumns().size() > layout.columnCount;
    double rareCodeCount = hasCodes ? codeMoments[1] / codeMoments[0] : 0;
    for (int position = 0; position < codes.length; position++) {
      frequencies[position] = (float) Math.min(1, codeCounts[codes[position]] / rowTotal);
      rareCodeCount -= frequencies[position];
    }
    var bases = new NumberBasis[layout.columnCount];
    for (int rank = 0; rank < bases.length; rank++) {
      int start = layout.getTreeStart(rank);
      bases[rank] = NumberBasis.fromTree(new NumberTree(counts, start, layout.slotCount, noise));
      frequencies[codes.length + rank] =
          (float) Math.min(1, Math.max(counts[start], noise) / rowTotal);
    }
    double[] rowMoments = sumSizes(counts, layout.sizesStart, noise);
    double baseRate = (counts[layout.positiveCountIndex] + noise) / weightedRows;
    var totals =
        new Totals(
            (float) Math.clamp(baseRate, 1e-4, 1 - 1e-4),
            (float) (Math.max(rowMoments[1], noise) / HistogramQuery.SIZE_VALUE),
            (float) Math.max(0, rareCodeCount),
            (float) (rowMoments[2] / rowMoments[1]));
    return new FeatureEncoding(layout, totals, codes, frequencies, bases);
  }

  public static boolean isAttached(FloatTensors tensors) {
    return tensors.metadata().containsKey(METADATA_KEY);
  }

  /** Reads the metadata of a model that may come from a dishonest aggregator. */
  public static FeatureEncoding readFrom(FloatTensors tensors, RoundLayout layout)
      throws InvalidTensorFileException {
    try {
      ByteBuffer input = decodeMetadata(tensors);
      Totals totals = readTotals(input);
      int codeCount = input.getInt();
      requireValid(codeCount >= 0 && codeCount <= MAX_FREQUENT_CODE_COUNT, METADATA_KEY);
      int[] codes = new int[codeCount];
      for (int position = 0; position < codeCount; position++) {
        codes[position] = input.getInt();
        int previous = position == 0 ? 0 : codes[position - 1];
        requireValid(
            codes[position] > previous && codes[position] <= layout.codeCount, METADATA_KEY);
      }
      float[] frequencies = new float[codeCount + layout.columnCount];
      for (int position = 0; position < frequencies.length; position++) {
        frequencies[position] = readFloat(input, 0, 1);
      }
      var bases = new NumberBasis[layout.columnCount];
      for (int rank = 0; rank < bases.length; rank++) {
        float[] quantiles = new float[FeatureMap.MAX_KNOT_COUNT];
        for (int index = 0; index < quantiles.length; index++) {
          quantiles[index] =
              readFloat(
                  input, index == 0 ? -Float.MAX_VALUE : quantiles[index - 1], Float.MAX_VALUE);
        }
        bases[rank] = new NumberBasis(quantiles);
      }
      requireValid(!input.hasRemaining(), METADATA_KEY);
      return new FeatureEncoding(layout, totals, codes, frequencies, bases);
    } catch (IllegalArgumentException | BufferUnderflowException _) {
      throw new InvalidTensorFileException("metadata " + METADATA_KEY + " is malformed");
    }
  }

  /** Returns nothing unless {@code model} has valid totals. */
  public static Optional<Totals> findTotals(TensorInfo model) {
    try {
      return Optional.of(readTotals(decodeMetadata(model)));
    } catch (InvalidTensorFileException | IllegalArgumentException | BufferUnderflowException _) {
      return Optional.empty();
    }
  }

  private static ByteBuffer decodeMetadata(TensorInfo model) {
    return ByteBuffer.wrap(
        Base64.getDecoder().decode(model.metadata().getOrDefault(METADATA_KEY, "")));
  }

  private static Totals readTotals(ByteBuffer input) throws InvalidTensorFileException {
    return new Totals(
        readFloat(input, 1e-5, 1 - 1e-5),
        readFloat(input, 0, 1e15),
        readFloat(input, 0, 1e5),
        readFloat(input, 1, 1e5));
  }

  /** Includes the knots that scoring needs. */
  public Map<String, String> toMetadata() {
    int valueCount =
        TOTAL_COUNT
            + 1
            + codes.length
            + frequencies.length
            + bases.length * FeatureMap.MAX_KNOT_COUNT;
    ByteBuffer output = ByteBuffer.allocate(Float.BYTES * valueCount);
    output
        .putFloat(totals.baseRate)
        .putFloat(totals.rowCount)
        .putFloat(totals.rareCodeCount)
        .putFloat(totals.patientSize)
        .putInt(codes.length);
    Arrays.stream(codes).forEach(output::putInt);
    writeFloats(output, frequencies);
    Arrays.stream(bases).forEach(basis -> writeFloats(output, basis.quantiles));
    Map<String, String> metadata = new HashMap<>(createFeatureMap().toMetadata());
    metadata.put(METADATA_KEY, Base64.getEncoder().encodeToString(output.array()));
    return metadata;
  }

  public double getBaseRate() {
    return totals.baseRate;
  }

  /**
   * Returns the mean count in a row of the code at a weight's {@code index}, or 0 if it is rare.
   */
  public double getCodeFrequency(int index) {
    int position = Arrays.binarySearch(codes, index);
    return position < 0 ? 0 : frequencies[position];
  }

  /** Returns a column's quantiles at the normal scores from -3.2 to 3.2, in steps of 0.4. */
  public float[] getQuantiles(int rank) {
    return bases[rank].quantiles.clone();
  }

  FeatureMap createFeatureMap() {
    float[][] knots = Arrays.stream(bases).map(basis -> basis.knots).toArray(float[][]::new);
    return FeatureMap.createWithKnots(layout.dimension, layout.schema, knots);
  }

  /** Returns the position in {@link #features} of a column's presence. Its polynomials follow. */
  int getColumnPosition(int rank) {
    return 1 + codes.length + RoundLayout.FEATURES_PER_COLUMN * rank;
  }

  /** Returns the curvature that the model without features has in a known feature's weight. */
  double computeExpectedCurvature(int position) {
    return (double) totals.rowCount * totals.baseRate * (1 - totals.baseRate) * variances[position];
  }

  private void describeColumn(int rank) {
    int position = getColumnPosition(rank);
    double presence = frequencies[codes.length + rank];
    describeIndicator(position, presence, PRESENCE_SCALE);
    double[][] table = bases[rank].table;
    for (int index = 0; index < DEGREE_SCALES.length; index++) {
      double scale = DEGREE_SCALES[index];
      scales[position + 1 + index] = scale;
      if (index < table.length) {
        variances[position + 1 + index] =
            presence * bases[rank].computeMeanProduct(table[index], table[index]) * scale * scale;
      }
    }
  }

  private void describeIndicator(int position, double frequency, double factor) {
    double variance = frequency * (1 - frequency);
    scales[position] = factor * computeScale(variance);
    means[position] = frequency * scales[position];
    variances[position] = variance * scales[position] * scales[position];
  }

  /** Gives a frequent indicator a variance near 1, and bounds the scale of a rare one. */
  private static double computeScale(double variance) {
    return Math.sqrt((1 + 4 * WHITENING_VARIANCE) / (variance + WHITENING_VARIANCE));
  }

  /** Returns the sums of the sizes' powers 0, 1 and 2, over the bins that exceed the noise. */
  private static double[] sumSizes(double[] counts, int start, double noise) {
    double[] moments = {1e-9, 1e-9, 1e-9};
    for (int bin = 0; bin < RoundLayout.SIZE_BIN_COUNT; bin++) {
      double count = counts[start + bin] > FREQUENCY_THRESHOLD * noise ? counts[start + bin] : 0;
      double squaredSize = Math.scalb(1.0, bin);
      moments[0] += count;
      moments[1] += count * Math.sqrt(squaredSize);
      moments[2] += count * squaredSize;
    }
    return moments;
  }

  private static float readFloat(ByteBuffer input, double min, double max)
      throws InvalidTensorFileException {
    float value = input.getFloat();
    requireValid(value >= min && value <= max, METADATA_KEY);
    return value;
  }

  private static void writeFloats(ByteBuffer output, float[] values) {
    for (float value : values) {
      output.putFloat(value);
    }
  }
}
