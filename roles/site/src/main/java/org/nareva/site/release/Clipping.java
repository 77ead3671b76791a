package org.nareva.site.release;

import java.io.IOException;
import java.util.Arrays;
import org.nareva.masking.Keystream;
import org.nareva.masking.Mask;
import org.nareva.masking.Segment;
import org.nareva.masking.Vectors;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.RandomRounding;
import org.nareva.privacy.Release;
import org.nareva.privacy.SiteSum;
import org.nareva.privacy.TrustedSum;
import org.nareva.tensors.FloatSource;
import org.nareva.tensors.SegmentPool;

/**
 * Bounds and rounds a trainer's result in passes over its segments. The time of these methods can
 * depend on the values, unlike that of reading what they return. The result must not change until
 * the release is built.
 */
public final class Clipping {
  private static final String DITHER_LABEL = "nareva/release-dither/v1";

  private interface ChunkNorm {
    double computeSquaredNorm(float[] values, int count);
  }

  private Clipping() {}

  /** The hospital unit's {@link Release#roundUpdate}, in bounded memory. */
  public static RoundedUpdate clipUpdate(FloatSource update, double clipNorm, double weight)
      throws IOException {
    int dimension = update.getLength();
    double squaredNorm = computeSquaredNorm(update, Release::computeSquaredNorm);
    double scale = Release.computeScale(dimension, squaredNorm, clipNorm, weight);
    Keystream random = Keystream.createSecret();
    while (true) {
      RoundedUpdate rounded =
          RoundedUpdate.scanSource(
              createRounding(update, scale, random), dimension, /* hasQuotients= */ false, random);
      if (Release.isWithinBound(dimension, rounded.getSquaredNorm())) {
        return rounded;
      }
    }
  }

  /**
   * Returns the substitute for a failed training: a zero update, and the whole clip norm in the
   * failure coordinate. That norm is below B, so the release costs the same as any other. Reading
   * it rounds {@code model} times zero, which takes as long as reading an update.
   */
  public static RoundedUpdate encodeFailure(FloatSource model, Calibration calibration) {
    int dimension = calibration.dimension();
    int grid = calibration.getGrid();
    RoundedUpdate.Source zeros = createRounding(model, 0, Keystream.createSecret());
    RoundedUpdate.Source source =
        segment -> {
          RoundedUpdate.Reader reader = zeros.openSegment(segment);
          return (start, count, values, quotients) -> {
            reader.readGroup(start, count, values, quotients);
            Arrays.fill(values, 0); // An overrunning trainer may write NaN to the model.
            if (start <= dimension && dimension < start + count) {
              values[dimension - start] = grid;
            }
          };
        };
    long[] squaredNorms = new long[dimension / Segment.LENGTH + 1];
    squaredNorms[dimension / Segment.LENGTH] = (long) grid * grid;
    return new RoundedUpdate(source, /* hasQuotients= */ false, squaredNorms, new byte[0]);
  }

  /** Bounds the sum of an own trainer that is trusted to have clipped each patient's term. */
  public static RoundedUpdate projectTrustedSum(
      FloatSource sum, Calibration calibration, double clipNorm, double weight) throws IOException {
    var kernels = new TrustedSum(calibration, clipNorm, weight);
    double squaredNorm =
        computeSquaredNorm(
            sum,
            (values, count) ->
                Vectors.isFinite(values, count)
                    ? kernels.computeSquaredNorm(values, count)
                    : Double.NaN);
    RoundedUpdate.Source source =
        _ -> {
          float[] values = new float[Mask.GROUP_LENGTH];
          return (start, count, remainders, quotients) -> {
            readPadded(sum, start, count, values);
            kernels.splitChunk(values, count, squaredNorm, remainders, quotients);
          };
        };
    return RoundedUpdate.scanSource(
        source, sum.getLength(), /* hasQuotients= */ true, Keystream.createSecret());
  }

  /** Stores a sparse sum densely, so that the time to read it does not depend on its sparsity. */
  public static RoundedUpdate projectSparseSum(SiteSum sum, Calibration calibration)
      throws IOException {
    int[] allRemainders = new int[Release.getLength(calibration.dimension())];
    int[] allQuotients = sum.splitValues(calibration, allRemainders);
    RoundedUpdate.Reader reader =
        (start, count, remainders, quotients) -> {
          System.arraycopy(allRemainders, start, remainders, 0, count);
          System.arraycopy(allQuotients, start, quotients, 0, count);
        };
    return RoundedUpdate.scanSource(
        _ -> reader, calibration.dimension(), /* hasQuotients= */ true, Keystream.createSecret());
  }

  private static RoundedUpdate.Source createRounding(
      FloatSource update, double scale, Keystream random) {
    byte[] seed = new byte[32];
    random.nextBytes(seed);
    return segment -> {
      Keystream dither = Keystream.fromSeed(seed, DITHER_LABEL, segment.index());
      float[] values = new float[Mask.GROUP_LENGTH];
      return (start, count, rounded, _) -> {
        readPadded(update, start, count, values);
        RandomRounding.roundValues(values, count, scale, rounded, dither);
      };
    };
  }

  /** Throws IllegalStateException if a value is NaN or infinite. */
  private static double computeSquaredNorm(FloatSource source, ChunkNorm chunkNorm)
      throws IOException {
    double[] segmentNorms =
        SegmentPool.map(
                Segment.split(source.getLength()),
                segment -> computeSquaredNorm(source, segment, chunkNorm))
            .stream()
            .mapToDouble(Double::doubleValue)
            .toArray();
    double squaredNorm = TrustedSum.addPairwise(segmentNorms);
    // No sum of squared floats overflows a double.
    if (!Double.isFinite(squaredNorm)) {
      throw new IllegalStateException(
          "the update does not consist of " + source.getLength() + " finite values");
    }
    return squaredNorm;
  }

  private static double computeSquaredNorm(FloatSource source, Segment segment, ChunkNorm chunkNorm)
      throws IOException {
    float[] values = new float[Math.min(Segment.CHUNK_LENGTH, segment.length())];
    double[] chunkNorms = new double[Math.ceilDiv(segment.length(), values.length)];
    for (int chunk = 0; chunk < chunkNorms.length; chunk++) {
      int start = segment.start() + chunk * values.length;
      int count = Math.min(values.length, segment.end() - start);
      source.read(start, values, 0, count);
      chunkNorms[chunk] = chunkNorm.computeSquaredNorm(values, count);
    }
    return TrustedSum.addPairwise(chunkNorms);
  }

  /** Reads zeros beyond the end of {@code source}. */
  private static void readPadded(FloatSource source, int start, int count, float[] target)
      throws IOException {
    int storedCount = Math.clamp(source.getLength() - start, 0, count);
    if (storedCount > 0) {
      source.read(start, target, 0, storedCount);
    }
    Arrays.fill(target, storedCount, count, 0);
  }
}
