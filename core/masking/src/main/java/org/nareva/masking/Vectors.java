package org.nareva.masking;

import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GT;
import static org.nareva.masking.Lanes.BYTES;
import static org.nareva.masking.Lanes.FLOATS;
import static org.nareva.masking.Lanes.INTS;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * SIMD scans, and in-place arithmetic on residues. Ranges within one array must not partly overlap.
 */
public final class Vectors {
  private static final VarHandle WORD_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private Vectors() {}

  /** Adds {@code count} residues of {@code source} to those of {@code target}. */
  public static void add(
      Modulus modulus, int[] target, int targetOffset, int[] source, int sourceOffset, int count) {
    Objects.checkFromIndexSize(targetOffset, count, target.length);
    Objects.checkFromIndexSize(sourceOffset, count, source.length);
    int q = modulus.getValue();
    int i = 0;
    for (; i <= count - INTS.length(); i += INTS.length()) {
      // The result is in [-q, q), where its sign selects the correction.
      IntVector result =
          IntVector.fromArray(INTS, source, sourceOffset + i)
              .add(-q)
              .add(IntVector.fromArray(INTS, target, targetOffset + i));
      result.add(result.lanewise(ASHR, 31).and(q)).intoArray(target, targetOffset + i);
    }
    for (; i < count; i++) {
      target[targetOffset + i] =
          modulus.reduce((long) target[targetOffset + i] + source[sourceOffset + i]);
    }
  }

  /** Returns the sum of {@code count} values, in whole blocks, from {@code offset}. */
  public static long computeSum(int[] values, int offset, int count) {
    long sum = 0;
    for (int block = 0; block < Ring.countBlocks(count); block++) {
      sum += computeBlockSum(values, offset + block * Ring.DEGREE);
    }
    return sum;
  }

  /** Returns the first index from {@code start} of a value above {@code limit}, or the length. */
  public static int findAbove(int[] values, int start, int limit) {
    int i = start;
    while (i <= values.length - INTS.length()
        && !IntVector.fromArray(INTS, values, i).compare(GT, limit).anyTrue()) {
      i += INTS.length();
    }
    while (i < values.length && values[i] <= limit) {
      i++;
    }
    return i;
  }

  /** Returns the exact squared norm of {@code values[0, count)}, mod 2^64. */
  public static long computeSquaredNorm(int[] values, int count) {
    long sum = 0;
    for (int start = 0; start < count; start += Ring.DEGREE) {
      sum += sumSquares(values, start, Math.min(start + Ring.DEGREE, count));
    }
    return sum;
  }

  /** Returns whether no value is NaN or infinite. */
  public static boolean isFinite(float[] values) {
    return isFinite(values, values.length);
  }

  /** As {@link #isFinite(float[])}, for the first {@code count} values. */
  public static boolean isFinite(float[] values, int count) {
    for (int start = 0; start < count; start += Ring.DEGREE) {
      if (!isRangeFinite(values, start, Math.min(start + Ring.DEGREE, count))) {
        return false;
      }
    }
    return true;
  }

  /** Copies {@code count} little-endian words. A buffer's bulk copy is a native call. */
  static void copyWords(byte[] source, int wordIndex, int[] target, int offset, int count) {
    int i = 0;
    for (; i <= count - INTS.length(); i += INTS.length()) {
      ByteVector.fromArray(BYTES, source, (wordIndex + i) * Integer.BYTES)
          .reinterpretAsInts()
          .intoArray(target, offset + i);
    }
    for (; i < count; i++) {
      target[offset + i] = (int) WORD_VIEW.get(source, (wordIndex + i) * Integer.BYTES);
    }
  }

  private static long sumSquares(int[] values, int start, int end) {
    long sum = 0;
    for (int i = start; i < end; i++) {
      sum += (long) values[i] * values[i];
    }
    return sum;
  }

  private static long computeBlockSum(int[] values, int first) {
    long sum = 0;
    for (int i = first; i < first + Ring.DEGREE; i++) {
      sum += values[i];
    }
    return sum;
  }

  /** {@code x - x} is zero for a finite x, and NaN otherwise. */
  private static boolean isRangeFinite(float[] values, int start, int end) {
    FloatVector sums = FloatVector.zero(FLOATS);
    int i = start;
    for (; i <= end - FLOATS.length(); i += FLOATS.length()) {
      FloatVector vector = FloatVector.fromArray(FLOATS, values, i);
      sums = sums.add(vector.sub(vector));
    }
    boolean finite = sums.reduceLanes(ADD) == 0;
    for (; i < end; i++) {
      finite &= Float.isFinite(values[i]);
    }
    return finite;
  }
}
