package org.nareva.tensors;

import java.io.IOException;

/** The counterpart of {@link FloatSource}. Thread-safe for ranges that do not overlap. */
@FunctionalInterface
public interface FloatSink {
  /** Overwrites the values {@code [start, start + count)} from {@code source[offset]}. */
  void write(int start, float[] source, int offset, int count) throws IOException;

  /** Returns a sink that writes to {@code values}. */
  static FloatSink wrap(float[] values) {
    return (start, source, offset, count) -> System.arraycopy(source, offset, values, start, count);
  }
}
