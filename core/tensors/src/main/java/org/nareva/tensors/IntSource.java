package org.nareva.tensors;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.nareva.masking.Segment;

/** Integers with random access, which may be larger than the heap. Thread-safe. */
public interface IntSource {
  int getLength();

  /** Copies the {@code count} values from index {@code start} to {@code target[offset]}. */
  void read(int start, int[] target, int offset, int count) throws IOException;

  /** Does not copy {@code values}. */
  static IntSource wrap(int[] values) {
    return new IntSource() {
      @Override
      public int getLength() {
        return values.length;
      }

      @Override
      public void read(int start, int[] target, int offset, int count) {
        System.arraycopy(values, start, target, offset, count);
      }

      @Override
      public int[] toArray() {
        return values;
      }
    };
  }

  default int getValue(int index) throws IOException {
    int[] value = new int[1];
    read(index, value, 0, 1);
    return value[0];
  }

  /** Writes all values as little-endian integers. */
  default void writeBytes(OutputStream output) throws IOException {
    int length = getLength();
    int[] values = new int[Math.min(Segment.CHUNK_LENGTH, length)];
    ByteBuffer chunk =
        ByteBuffer.allocate(values.length * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    for (int start = 0; start < length; start += values.length) {
      int count = Math.min(values.length, length - start);
      read(start, values, 0, count);
      chunk.asIntBuffer().put(values, 0, count);
      output.write(chunk.array(), chunk.arrayOffset(), count * Integer.BYTES);
    }
  }

  /** Returns all values on the heap. The caller must not modify them. */
  default int[] toArray() throws IOException {
    int[] values = new int[getLength()];
    read(0, values, 0, values.length);
    return values;
  }
}
