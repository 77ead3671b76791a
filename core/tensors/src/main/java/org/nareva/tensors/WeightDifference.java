package org.nareva.tensors;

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

  private WeightDifference() {}

  /**
   * Replaces {@code trained}, which has the layout of {@code model}, by its change. That of a
   * frozen tensor is zero, so it uses none of the clip norm.
   */
  public static void subtractModel(float[] trained, FloatTensors model)
      throws InvalidTensorFileException {
    float[] weights = model.values();
    int start = 0;
    for (TensorLayout.Tensor tensor : model.layout().tensors()) {
      int end = start + tensor.getValueCount();
      Rounding rounding = inferRounding(trained, weights, start, end);
      for (int index = start; index < end; index++) {
        trained[index] -= rounding.apply(weights[index]);
      }
      start = end;
    }
    clearFrozen(trained, model);
  }

  /** Sets the values of {@code update} to zero that belong to frozen tensors of {@code model}. */
  public static void clearFrozen(float[] update, FloatTensors model)
      throws InvalidTensorFileException {
    FrozenTensors.findIndices(model).stream().forEach(index -> update[index] = 0);
  }

  /** Rounds to nearest, ties to even. */
  public static short roundToBfloat16(float value) {
    int bits = Float.floatToRawIntBits(Math.clamp(value, -MAX_MAGNITUDE, MAX_MAGNITUDE));
    return (short) ((bits + 0x7fff + ((bits >>> Short.SIZE) & 1)) >>> Short.SIZE);
  }

  /** Returns the first rounding under which the most values in the range are unchanged. */
  private static Rounding inferRounding(float[] trained, float[] weights, int start, int end) {
    Rounding best = Rounding.NONE;
    int bestCount = 0;
    for (Rounding rounding : Rounding.values()) {
      int count = countUnchanged(rounding, trained, weights, start, end);
      if (count > bestCount) {
        best = rounding;
        bestCount = count;
      }
    }
    return best;
  }

  /** Returns 0 if {@code rounding} cannot produce some trained value. */
  private static int countUnchanged(
      Rounding rounding, float[] trained, float[] weights, int start, int end) {
    int count = 0;
    for (int index = start; index < end; index++) {
      if (rounding.apply(trained[index]) != trained[index]) {
        return 0;
      }
      count += rounding.apply(weights[index]) == trained[index] ? 1 : 0;
    }
    return count;
  }
}
