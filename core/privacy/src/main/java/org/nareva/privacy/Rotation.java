package org.nareva.privacy;

import java.util.ArrayList;
import java.util.List;
import org.nareva.masking.Keystream;
import org.nareva.masking.Segment;

/**
 * A public orthogonal map that spreads a vector's norm evenly over the values of each block: signs
 * from a fixed keystream, and then a Walsh-Hadamard transform. docs/design/patient-unit-proof.md
 * has its bounds.
 *
 * <p>A block is a segment, or in a shorter vector the largest power of 2 that fits. If values
 * remain, a last block ends with them and overlaps its predecessor, so that they are spread as
 * widely. The time depends on no value, and the result is the same on every JVM. Thread-safe.
 */
public final class Rotation {
  private static final String SIGN_LABEL = "nareva/rotation/v1";

  /** Blocks of this length fit the first-level cache. */
  private static final int CACHED_LENGTH = 2048;

  /** A range of the vector that is rotated independently of the rest. */
  public record Span(int start, int length) {}

  private final int length;
  private final int blockLength;

  /** {@code length} is that of a release. */
  public Rotation(int length) {
    this.length = length;
    blockLength = Math.min(Segment.LENGTH, Integer.highestOneBit(length));
  }

  /** Returns spans that cover the vector. Only the last can be longer than a segment. */
  public List<Span> listSpans() {
    List<Span> spans = new ArrayList<>();
    for (int block = 0; block < length / blockLength; block++) {
      spans.add(findSpan(block * blockLength));
    }
    return spans;
  }

  /** Returns the span that has the value at {@code index}, and so its whole segment. */
  public Span findSpan(int index) {
    int lastStart = (length / blockLength - 1) * blockLength;
    return index >= lastStart
        ? new Span(lastStart, length - lastStart)
        : new Span(index - index % blockLength, blockLength);
  }

  /** Rotates in place the span whose first value is {@code values[offset]}. */
  public void rotateSpan(Span span, double[] values, int offset) {
    rotateBlock(span.start, values, offset);
    int overhang = span.length - blockLength;
    if (overhang > 0) {
      rotateBlock(span.start + overhang, values, offset + overhang);
    }
  }

  /** The inverse of {@link #rotateSpan}. */
  public void restoreSpan(Span span, double[] values, int offset) {
    int overhang = span.length - blockLength;
    if (overhang > 0) {
      restoreBlock(span.start + overhang, values, offset + overhang);
    }
    restoreBlock(span.start, values, offset);
  }

  private void rotateBlock(int start, double[] values, int offset) {
    applySigns(start, values, offset);
    transformBlock(values, offset, blockLength);
  }

  private void restoreBlock(int start, double[] values, int offset) {
    transformBlock(values, offset, blockLength);
    applySigns(start, values, offset);
  }

  /** Also divides by the factor by which the transform lengthens a vector. */
  private void applySigns(int start, double[] values, int offset) {
    int[] words = new int[blockLength / Integer.SIZE];
    Keystream.fromSeed(new byte[32], SIGN_LABEL, start).fillInts(words, 0, words.length);
    double[] factors = {1 / Math.sqrt(blockLength), -1 / Math.sqrt(blockLength)};
    for (int word = 0; word < words.length; word++) {
      int bits = words[word];
      int first = offset + word * Integer.SIZE;
      for (int bit = 0; bit < Integer.SIZE; bit++) {
        values[first + bit] *= factors[(bits >>> bit) & 1];
      }
    }
  }

  /** Recurses, so that most passes stay in the cache. */
  private static void transformBlock(double[] values, int offset, int count) {
    if (count > CACHED_LENGTH) {
      int part = count / 8;
      for (int start = offset; start < offset + count; start += part) {
        transformBlock(values, start, part);
      }
      combineEighths(values, offset, part);
      return;
    }
    int stride = 1;
    for (; 8 * stride <= count; stride *= 8) {
      for (int start = offset; start < offset + count; start += 8 * stride) {
        combineEighths(values, start, stride);
      }
    }
    for (; stride < count; stride *= 2) {
      for (int start = offset; start < offset + count; start += 2 * stride) {
        combineHalves(values, start, stride);
      }
    }
  }

  private static void combineHalves(double[] values, int start, int stride) {
    for (int i = start; i < start + stride; i++) {
      double first = values[i];
      double second = values[i + stride];
      values[i] = first + second;
      values[i + stride] = first - second;
    }
  }

  /** Three levels of {@link #combineHalves} in one pass. */
  private static void combineEighths(double[] values, int start, int stride) {
    for (int i = start; i < start + stride; i++) {
      double a0 = values[i] + values[i + stride];
      double a1 = values[i] - values[i + stride];
      double a2 = values[i + 2 * stride] + values[i + 3 * stride];
      double a3 = values[i + 2 * stride] - values[i + 3 * stride];
      double a4 = values[i + 4 * stride] + values[i + 5 * stride];
      double a5 = values[i + 4 * stride] - values[i + 5 * stride];
      double a6 = values[i + 6 * stride] + values[i + 7 * stride];
      double a7 = values[i + 6 * stride] - values[i + 7 * stride];
      values[i] = (a0 + a2) + (a4 + a6);
      values[i + stride] = (a1 + a3) + (a5 + a7);
      values[i + 2 * stride] = (a0 - a2) + (a4 - a6);
      values[i + 3 * stride] = (a1 - a3) + (a5 - a7);
      values[i + 4 * stride] = (a0 + a2) - (a4 + a6);
      values[i + 5 * stride] = (a1 + a3) - (a5 + a7);
      values[i + 6 * stride] = (a0 - a2) - (a4 - a6);
      values[i + 7 * stride] = (a1 - a3) - (a5 - a7);
    }
  }
}
