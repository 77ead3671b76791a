package org.nareva.tensors;

import java.io.IOException;

/** A writable {@link IntSource}. Threads may write disjoint ranges at once. */
public interface IntStore extends IntSource {
  /** Overwrites the values {@code [start, start + count)} from {@code source[offset]}. */
  void write(int start, int[] source, int offset, int count) throws IOException;

  /** Reads and writes {@code values} itself. */
  static IntStore wrap(int[] values) {
    return new IntStore() {
      @Override
      public int getLength() {
        return values.length;
      }

      @Override
      public void read(int start, int[] target, int offset, int count) {
        System.arraycopy(values, start, target, offset, count);
      }

      @Override
      public void write(int start, int[] source, int offset, int count) {
        System.arraycopy(source, offset, values, start, count);
      }
    };
  }
}
