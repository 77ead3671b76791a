package org.nareva.site.release;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.nareva.config.Member;
import org.nareva.masking.Keystream;
import org.nareva.masking.Mask;
import org.nareva.masking.Segment;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.RandomRounding;
import org.nareva.privacy.Release;
import org.nareva.privacy.Rotation;
import org.nareva.privacy.SiteSum;
import org.nareva.privacy.SumBounds;
import org.nareva.tensors.DoubleSource;
import org.nareva.tensors.FloatSource;
import org.nareva.tensors.SegmentPool;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds and rounds a trainer's result in passes over its segments. The time of these methods can
 * depend on the values, unlike that of reading what they return. The result must not change until
 * the release is built.
 */
public final class Clipping {
  private static final Logger LOGGER = LoggerFactory.getLogger(Clipping.class);
  private static final String DITHER_LABEL = "nareva/release-dither/v1";

  private interface ChunkNorm {
    double computeSquaredNorm(int start, int count) throws IOException;
  }

  private Clipping() {}

  /** The hospital unit's {@link Release#roundUpdate}, in bounded memory. */
  public static RoundedUpdate clipUpdate(FloatSource update, double clipNorm, double weight)
      throws IOException {
    int dimension = update.getLength();
    double squaredNorm =
        computeSquaredNorm(
            dimension,
            maxCount -> {
              float[] values = new float[maxCount];
              return (start, count) -> {
                update.read(start, values, 0, count);
                return Release.computeSquaredNorm(values, count);
              };
            });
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
      DoubleSource sum, Calibration calibration, double clipNorm, Member site) throws IOException {
    double squaredNorm =
        computeSquaredNorm(
            sum.getLength(),
            maxCount -> {
              double[] values = new double[maxCount];
              return (start, count) -> {
                sum.read(start, values, 0, count);
                return SumBounds.sumSquares(values, 0, count);
              };
            });
    var bounds =
        new SumBounds(calibration, site.maxPatientCount(), site.weight() / clipNorm, squaredNorm);
    var rotation = new Rotation(Release.getLength(sum.getLength()));
    return scanSum(
        segment -> {
          Rotation.Span span = rotation.findSpan(segment.start());
          double[] rotated = readSpan(sum, span);
          rotation.rotateSpan(span, rotated, 0);
          return (start, count, remainders, quotients) ->
              bounds.splitValues(rotated, start - span.start(), count, remainders, quotients);
        },
        sum.getLength(),
        bounds,
        site);
  }

  /** Stores a sparse sum densely, so that the time to read it does not depend on its sparsity. */
  public static RoundedUpdate projectSparseSum(SiteSum sum, Calibration calibration, Member site)
      throws IOException {
    SumBounds bounds = sum.computeBounds(calibration, site.maxPatientCount());
    double[] rotated = sum.rotateValues(calibration);
    RoundedUpdate.Reader reader =
        (start, count, remainders, quotients) ->
            bounds.splitValues(rotated, start, count, remainders, quotients);
    return scanSum(_ -> reader, calibration.dimension(), bounds, site);
  }

  private static RoundedUpdate scanSum(
      RoundedUpdate.Source source, int dimension, SumBounds bounds, Member site)
      throws IOException {
    if (bounds.isProjected()) {
      LOGGER.error(
          "{} scales its sum down, because the roster has room for only {} of its patients; ask the operator for 'nareva roster sign --max-patients'",
          site.id(),
          bounds.getMaxPatientCount());
    }
    return RoundedUpdate.scanSource(
        source, dimension, /* hasQuotients= */ true, Keystream.createSecret());
  }

  /** Reads zeros beyond the end of {@code source}. */
  private static double[] readSpan(DoubleSource source, Rotation.Span span) throws IOException {
    double[] values = new double[span.length()];
    int storedCount = Math.clamp(source.getLength() - span.start(), 0, values.length);
    for (int position = 0; position < storedCount; position += Segment.CHUNK_LENGTH) {
      int count = Math.min(Segment.CHUNK_LENGTH, storedCount - position);
      source.read(span.start() + position, values, position, count);
    }
    return values;
  }

  private static RoundedUpdate.Source createRounding(
      FloatSource update, double scale, Keystream random) {
    byte[] seed = new byte[32];
    random.nextBytes(seed);
    return segment -> {
      var rounding = new RandomRounding(Keystream.fromSeed(seed, DITHER_LABEL, segment.index()));
      float[] values = new float[Mask.GROUP_LENGTH];
      return (start, count, rounded, _) -> {
        readPadded(update, start, count, values);
        rounding.roundValues(values, count, scale, rounded);
      };
    };
  }

  /**
   * Throws IllegalStateException if a value is NaN or infinite. {@code chunkNorms} creates one
   * thread's function for chunks of at most the given length.
   */
  private static double computeSquaredNorm(int length, IntFunction<ChunkNorm> chunkNorms)
      throws IOException {
    double[] segmentNorms =
        SegmentPool.map(Segment.split(length), segment -> computeSquaredNorm(segment, chunkNorms))
            .stream()
            .mapToDouble(Double::doubleValue)
            .toArray();
    double squaredNorm = SumBounds.addPairwise(segmentNorms);
    // Neither floats nor a sum of clipped terms overflow a double.
    if (!Double.isFinite(squaredNorm)) {
      throw new IllegalStateException(
          "the update does not consist of " + length + " finite values");
    }
    return squaredNorm;
  }

  private static double computeSquaredNorm(Segment segment, IntFunction<ChunkNorm> chunkNorms)
      throws IOException {
    int maxCount = Math.min(Segment.CHUNK_LENGTH, segment.length());
    ChunkNorm chunkNorm = chunkNorms.apply(maxCount);
    double[] terms = new double[Math.ceilDiv(segment.length(), maxCount)];
    for (int chunk = 0; chunk < terms.length; chunk++) {
      int start = segment.start() + chunk * maxCount;
      terms[chunk] = chunkNorm.computeSquaredNorm(start, Math.min(maxCount, segment.end() - start));
    }
    return SumBounds.addPairwise(terms);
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
