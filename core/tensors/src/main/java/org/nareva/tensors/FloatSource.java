package org.nareva.tensors;

import java.io.IOException;

/** A vector that need not fit the heap. Thread-safe. */
public interface FloatSource {
  int getLength();

  /** Stores the values {@code [start, start + count)} at {@code target[offset]}. */
  void read(int start, float[] target, int offset, int count) throws IOException;

  /** Returns a view of {@code values}. */
  static FloatSource wrap(float[] values) {
    return new FloatSource() {
      @Override
      public int getLength() {
        return values.length;
      }

      @Override
      public void read(int start, float[] target, int offset, int count) {
        System.arraycopy(values, start, target, offset, count);
      }
    };
  }
}
