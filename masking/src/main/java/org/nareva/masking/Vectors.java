package org.nareva.masking;

import java.util.Objects;

/** In-place arithmetic on ranges of residues. Ranges within one array must not partly overlap. */
public final class Vectors {
  private static final int CHUNK_LENGTH = 2048;

  private Vectors() {}

  /** Adds {@code count} residues of {@code source} to those of {@code target}. */
  public static void add(
      Modulus modulus, int[] target, int targetOffset, int[] source, int sourceOffset, int count) {
    combineRanges(modulus, target, targetOffset, source, sourceOffset, count, false);
  }

  /** Subtracts {@code count} residues of {@code source} from those of {@code target}. */
  public static void subtract(
      Modulus modulus, int[] target, int targetOffset, int[] source, int sourceOffset, int count) {
    combineRanges(modulus, target, targetOffset, source, sourceOffset, count, true);
  }

  /** Copies chunks to index 0: C2 does not vectorize over two int arrays at different offsets. */
  private static void combineRanges(
      Modulus modulus,
      int[] target,
      int targetOffset,
      int[] source,
      int sourceOffset,
      int count,
      boolean isSubtraction) {
    Objects.checkFromIndexSize(targetOffset, count, target.length);
    Objects.checkFromIndexSize(sourceOffset, count, source.length);
    int q = modulus.getValue();
    int[] left = new int[Math.min(count, CHUNK_LENGTH)];
    int[] right = new int[left.length];
    for (int start = 0; start < count; start += CHUNK_LENGTH) {
      int length = Math.min(CHUNK_LENGTH, count - start);
      System.arraycopy(target, targetOffset + start, left, 0, length);
      System.arraycopy(source, sourceOffset + start, right, 0, length);
      combineChunks(left, right, q, isSubtraction ? -1 : 1, isSubtraction ? 0 : -q);
      System.arraycopy(left, 0, target, targetOffset + start, length);
    }
  }

  /** {@code bias} moves the result into {@code [-q, q)}, where its sign selects the correction. */
  private static void combineChunks(int[] left, int[] right, int q, int sign, int bias) {
    for (int i = 0; i < left.length; i++) {
      int result = left[i] + bias + sign * right[i];
      left[i] = result + ((result >> 31) & q);
    }
  }
}
