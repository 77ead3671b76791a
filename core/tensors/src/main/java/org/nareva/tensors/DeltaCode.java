package org.nareva.tensors;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Quantizes a change of weights with error feedback, in about 2.6 bits a value.
 *
 * <p>A block's code is its step as an F32 and, unless that is 0, each value's multiple of the step
 * as one block of a {@link RiceCode}. The step is the mean magnitude of the block's targets, which
 * bounds the code's size for any distribution. A target is the update plus the previous rounding
 * error, so the weights stay within half a step of the sum of all updates.
 *
 * <p>Replicas, sites and audits must obtain the same bits, so a change needs a new mechanism.
 * journal/versions/weight-deltas.md derives the constants. An instance is for one thread.
 */
@SuppressWarnings("ByteBufferBackingArray") // Every code buffer is from allocateCode.
public final class DeltaCode {
  public static final int BLOCK_LENGTH = 4096;

  /** A block's feedback: its step as an F32, and each rounding error as an I8. */
  public static final int FEEDBACK_SIZE = Float.BYTES + BLOCK_LENGTH;

  /** The size of a verbatim block. A quantized one has at most about a byte a value. */
  public static final int MAX_BLOCK_SIZE = Float.BYTES + BLOCK_LENGTH * Float.BYTES;

  /** In place of a step, it precedes the block's new weights as F32. */
  private static final float VERBATIM_MARKER = -1;

  private static final float ERRORS_PER_STEP = 254;

  /** Adding and subtracting it rounds a float of magnitude under 2^22 to an integer. */
  private static final float ROUNDING_OFFSET = 0x1.8p23f;

  /** Keeps the inverse of a step finite, and all arithmetic away from subnormal numbers. */
  private static final float MIN_STEP = 0x1p-100f;

  /** A change of under 2^100 cannot make a finite weight infinite. */
  private static final float MAX_STEP = 0x1p80f;

  private final int[] levels = new int[BLOCK_LENGTH];
  private final float[] targets = new float[BLOCK_LENGTH];
  private final float[] partialSums = new float[BLOCK_LENGTH / 4];
  private final byte[] errors = new byte[BLOCK_LENGTH];

  /**
   * Encodes the {@code count} values of {@code update} from {@code start}, and adds the result to
   * the same range of {@code weights}.
   *
   * @param feedback has the block's previous feedback at its position, which this overwrites
   * @param code from {@link #allocateCode}, with {@link #MAX_BLOCK_SIZE} bytes remaining
   * @throws IllegalArgumentException if the update is not finite, or absurdly large
   */
  public void encodeBlock(
      float[] update, float[] weights, int start, int count, ByteBuffer feedback, ByteBuffer code) {
    int feedbackStart = feedback.position();
    float errorUnit = feedback.getFloat() / ERRORS_PER_STEP;
    feedback.get(errors);
    System.arraycopy(update, start, targets, 0, count);
    Arrays.fill(targets, count, BLOCK_LENGTH, 0);
    addErrors(targets, errors, errorUnit);
    float mean = sumMagnitudes(targets, partialSums) / count;
    if (!(mean <= MAX_STEP)) {
      throw new IllegalArgumentException("the update has a mean magnitude of " + mean);
    }
    float step = mean < MIN_STEP ? 0 : mean;
    float inverseStep = step == 0 ? 0 : 1 / step;
    roundTargets(targets, inverseStep, levels);
    roundErrors(targets, errors);
    feedback.position(feedbackStart).putFloat(step).put(errors);
    code.putFloat(step);
    if (step != 0) {
      code.position(RiceCode.encodeBlock(levels, 0, count, code.array(), code.position()));
      addLevels(levels, step, weights, start, count);
    }
  }

  /** As {@link #encodeBlock}, but the code has all of {@code weights} after the exact addition. */
  public static void encodeVerbatimBlock(
      float[] update, float[] weights, int start, int count, ByteBuffer code) {
    code.putFloat(VERBATIM_MARKER);
    for (int index = start; index < start + count; index++) {
      if (update[index] != 0) {
        weights[index] += update[index];
      }
      if (!Float.isFinite(weights[index])) {
        throw new IllegalArgumentException("the update makes a weight " + weights[index]);
      }
      code.putFloat(weights[index]);
    }
  }

  /** Returns a buffer for codes. {@link #applyBlock} reads beyond its limit of {@code size}. */
  public static ByteBuffer allocateCode(int size) {
    return ByteBuffer.allocate(size + 2 * Long.BYTES).limit(size).order(ByteOrder.LITTLE_ENDIAN);
  }

  /**
   * Adds the block at the position of {@code code} to {@code count} weights from {@code start}.
   *
   * @throws IllegalArgumentException if the code is truncated
   */
  public void applyBlock(ByteBuffer code, float[] weights, int start, int count) {
    if (code.remaining() < Float.BYTES) {
      throw new IllegalArgumentException("the code ends before a block's step");
    }
    float step = code.getFloat();
    if (step == VERBATIM_MARKER) {
      if (code.remaining() < count * Float.BYTES) {
        throw new IllegalArgumentException("the code ends inside a verbatim block");
      }
      code.asFloatBuffer().get(weights, start, count);
      code.position(code.position() + count * Float.BYTES);
    } else if (step != 0) {
      code.position(
          RiceCode.decodeBlock(code.array(), code.position(), code.limit(), levels, 0, count));
      addLevels(levels, step, weights, start, count);
    }
  }

  private static void addErrors(float[] targets, byte[] errors, float unit) {
    for (int index = 0; index < BLOCK_LENGTH; index++) {
      targets[index] += errors[index] * unit;
    }
  }

  /** Sums in a fixed order that the JIT can vectorize. */
  private static float sumMagnitudes(float[] values, float[] sums) {
    for (int index = 0; index < BLOCK_LENGTH / 4; index++) {
      sums[index] =
          (Math.abs(values[index]) + Math.abs(values[index + BLOCK_LENGTH / 4]))
              + (Math.abs(values[index + BLOCK_LENGTH / 2])
                  + Math.abs(values[index + 3 * BLOCK_LENGTH / 4]));
    }
    float sum = 0;
    for (int index = 0; index < BLOCK_LENGTH / 4; index += 4) {
      sum += (sums[index] + sums[index + 1]) + (sums[index + 2] + sums[index + 3]);
    }
    return sum;
  }

  /** Replaces each target by its rounding error, in steps. */
  private static void roundTargets(float[] targets, float inverseStep, int[] levels) {
    for (int index = 0; index < BLOCK_LENGTH; index++) {
      float scaled = targets[index] * inverseStep;
      float rounded = (scaled + ROUNDING_OFFSET) - ROUNDING_OFFSET;
      levels[index] = (int) rounded;
      targets[index] = scaled - rounded;
    }
  }

  private static void roundErrors(float[] fractions, byte[] errors) {
    for (int index = 0; index < BLOCK_LENGTH; index++) {
      errors[index] =
          (byte) (int) ((fractions[index] * ERRORS_PER_STEP + ROUNDING_OFFSET) - ROUNDING_OFFSET);
    }
  }

  /** Subtracts the negated change, so that level 0 keeps a weight of -0.0. */
  private static void addLevels(int[] levels, float step, float[] weights, int start, int count) {
    for (int index = 0; index < count; index++) {
      weights[start + index] -= -levels[index] * step;
    }
  }
}
