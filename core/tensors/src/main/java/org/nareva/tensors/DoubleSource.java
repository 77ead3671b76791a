package org.nareva.tensors;

import java.io.IOException;

/** As {@link FloatSource}, for a sum of more terms than a float can resolve. Thread-safe. */
public interface DoubleSource {
  int getLength();

  /** Stores the values {@code [start, start + count)} at {@code target[offset]}. */
  void read(int start, double[] target, int offset, int count) throws IOException;

  /** Returns a view of {@code source}. */
  static DoubleSource widen(FloatSource source) {
    return new DoubleSource() {
      @Override
      public int getLength() {
        return source.getLength();
      }

      @Override
      public void read(int start, double[] target, int offset, int count) throws IOException {
        float[] chunk = new float[count];
        source.read(start, chunk, 0, count);
        for (int index = 0; index < count; index++) {
          target[offset + index] = chunk[index];
        }
      }
    };
  }
}
