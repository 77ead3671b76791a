package org.nareva.tensors;

import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import org.nareva.masking.Segment;

/**
 * Subtracts a model from the weights that were trained from it, in the precision of the training.
 *
 * <p>A trainer that works in BF16 or F16 first rounds the model. That error is the same at every
 * site and can far exceed the clip norm, so it must not enter the update. A tensor's precision is
 * inferred from its values, since the trainer may have widened them to F32 again.
 */
public final class WeightDifference {
  /** Larger weights would round to infinity in BF16. */
  private static final float MAX_MAGNITUDE = Float.intBitsToFloat(0x7f7f_0000);

  private enum Rounding {
    NONE,
    BF16_NEAREST,
    F16_NEAREST,
    BF16_TOWARD_ZERO;

    float apply(float value) {
      int bits = Float.floatToRawIntBits(value);
      return switch (this) {
        case NONE -> value;
        case BF16_NEAREST -> Float.intBitsToFloat(roundToBfloat16(value) << Short.SIZE);
        case F16_NEAREST -> Float.float16ToFloat(Float.floatToFloat16(value));
        case BF16_TOWARD_ZERO -> Float.intBitsToFloat(bits & 0xffff_0000);
      };
    }
  }

  /** The part of a tensor that lies in one chunk of a segment. */
  private record Piece(int tensorIndex, int start, int count) {}

  private interface PieceConsumer {
    void accept(Piece piece, float[] trained, float[] weights) throws IOException;
  }

  private final FloatSource weights;
  private final FrozenTensors frozen;

  /** The index after each tensor's last value. */
  private final int[] tensorEnds;

  /** {@code weights} are the values of {@code model}. */
  public WeightDifference(TensorInfo model, FloatSource weights) throws InvalidTensorFileException {
    this.weights = weights;
    frozen = FrozenTensors.parse(model);
    tensorEnds =
        model.layout().tensors().stream()
            .mapToInt(TensorLayout.Tensor::getValueCount)
            .filter(count -> count > 0)
            .toArray();
    Arrays.parallelPrefix(tensorEnds, Integer::sum);
  }

  /**
   * Writes the change of {@code trained}, which has the model's layout, to {@code target}. The two
   * may be the same vector. A frozen tensor's change is zero, so it uses none of the clip norm.
   */
  public void subtractModel(FloatSource trained, FloatSink target) throws IOException {
    Rounding[] roundings = inferRoundings(trained);
    forEachPiece(
        trained,
        (piece, values, original) -> {
          subtractRange(values, original, piece.count(), roundings[piece.tensorIndex()]);
          frozen.clearValues(values, piece.start(), piece.count());
          target.write(piece.start(), values, 0, piece.count());
        });
  }

  /** Rounds to nearest, ties to even. */
  public static short roundToBfloat16(float value) {
    int bits = Float.floatToRawIntBits(Math.clamp(value, -MAX_MAGNITUDE, MAX_MAGNITUDE));
    return (short) ((bits + 0x7fff + ((bits >>> Short.SIZE) & 1)) >>> Short.SIZE);
  }

  /** Returns, for each tensor, the first rounding under which the most values are unchanged. */
  private Rounding[] inferRoundings(FloatSource trained) throws IOException {
    Rounding[] candidates = Rounding.values();
    var counts = new AtomicLongArray(tensorEnds.length * candidates.length);
    forEachPiece(
        trained,
        (piece, values, original) -> {
          for (int index = 0; index < candidates.length; index++) {
            counts.addAndGet(
                piece.tensorIndex() * candidates.length + index,
                countUnchanged(candidates[index], values, original, piece.count()));
          }
        });
    Rounding[] roundings = new Rounding[tensorEnds.length];
    Arrays.fill(roundings, Rounding.NONE);
    for (int tensor = 0; tensor < roundings.length; tensor++) {
      long bestCount = 0;
      for (int index = 0; index < candidates.length; index++) {
        long count = counts.get(tensor * candidates.length + index);
        if (count > bestCount) {
          roundings[tensor] = candidates[index];
          bestCount = count;
        }
      }
    }
    return roundings;
  }

  private void forEachPiece(FloatSource trained, PieceConsumer consumer) throws IOException {
    SegmentPool.forEach(
        Segment.split(weights.getLength()),
        segment -> {
          float[] values = new float[Segment.CHUNK_LENGTH];
          float[] original = new float[Segment.CHUNK_LENGTH];
          for (int start = segment.start(); start < segment.end(); ) {
            int found = Arrays.binarySearch(tensorEnds, start);
            int tensorIndex = found >= 0 ? found + 1 : -found - 1;
            int end = Math.min(segment.end(), tensorEnds[tensorIndex]);
            int count = Math.min(values.length, end - start);
            trained.read(start, values, 0, count);
            weights.read(start, original, 0, count);
            consumer.accept(new Piece(tensorIndex, start, count), values, original);
            start += count;
          }
        });
  }

  private static void subtractRange(
      float[] trained, float[] weights, int count, Rounding rounding) {
    for (int index = 0; index < count; index++) {
      trained[index] -= rounding.apply(weights[index]);
    }
  }

  /**
   * If {@code rounding} cannot produce some trained value, returns a number that makes the whole
   * tensor's sum negative.
   */
  private static int countUnchanged(
      Rounding rounding, float[] trained, float[] weights, int count) {
    int unchangedCount = 0;
    for (int index = 0; index < count; index++) {
      if (rounding.apply(trained[index]) != trained[index]) {
        return Integer.MIN_VALUE;
      }
      unchangedCount += rounding.apply(weights[index]) == trained[index] ? 1 : 0;
    }
    return unchangedCount;
  }
}
