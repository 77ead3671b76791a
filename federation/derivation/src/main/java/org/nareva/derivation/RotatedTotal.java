package org.nareva.derivation;

import java.io.IOException;
import org.nareva.masking.Segment;
import org.nareva.privacy.Rotation;
import org.nareva.tensors.FloatSource;
import org.nareva.tensors.IntSource;
import org.nareva.tensors.SegmentPool;

/** Undoes the {@link Rotation} of a sum of the patient unit's releases. Thread-safe. */
final class RotatedTotal {
  /** The total's {@code values} times {@code factor}, a power of 2, are in units of a release. */
  @SuppressWarnings("ArrayRecordComponent") // Too large to copy, and never compared.
  record ScaledValues(int[] values, double factor) {}

  private static final int MAX_EXPONENT = 29;

  private final IntSource aggregate;
  private final Rotation rotation;

  RotatedTotal(IntSource aggregate) {
    this.aggregate = aggregate;
    rotation = new Rotation(aggregate.getLength());
  }

  /** Returns the total times {@code scale}. Only the values of {@code segment} can be read. */
  FloatSource restoreSegment(Segment segment, double scale) throws IOException {
    Rotation.Span span = rotation.findSpan(segment.start());
    double[] values = new double[span.length()];
    restoreSpan(span, values, 0);
    return new FloatSource() {
      @Override
      public int getLength() {
        return aggregate.getLength();
      }

      @Override
      public void read(int start, float[] target, int offset, int count) {
        int first = start - span.start();
        for (int index = 0; index < count; index++) {
          target[offset + index] = (float) (scale * values[first + index]);
        }
      }
    };
  }

  /** Returns the whole total. One value can have the norm of a block, and so exceed 32 bits. */
  ScaledValues restoreAll() throws IOException {
    double[] values = new double[aggregate.getLength()];
    SegmentPool.forEach(
        Segment.split(values.length),
        segment -> {
          Rotation.Span span = rotation.findSpan(segment.start());
          if (span.start() == segment.start()) {
            restoreSpan(span, values, span.start());
          }
        });
    double max = 0;
    for (double value : values) {
      max = Math.max(max, Math.abs(value));
    }
    int exponent = Math.max(0, Math.getExponent(max) - MAX_EXPONENT);
    double reciprocal = Math.scalb(1.0, -exponent);
    int[] rounded = new int[values.length];
    for (int index = 0; index < rounded.length; index++) {
      rounded[index] = (int) Math.rint(reciprocal * values[index]);
    }
    return new ScaledValues(rounded, Math.scalb(1.0, exponent));
  }

  private void restoreSpan(Rotation.Span span, double[] values, int offset) throws IOException {
    int[] chunk = new int[Math.min(Segment.CHUNK_LENGTH, span.length())];
    for (int position = 0; position < span.length(); position += chunk.length) {
      int count = Math.min(chunk.length, span.length() - position);
      aggregate.read(span.start() + position, chunk, 0, count);
      for (int index = 0; index < count; index++) {
        values[offset + position + index] = chunk[index];
      }
    }
    rotation.restoreSpan(span, values, offset);
  }
}
