package org.nareva.aggregator;

import java.util.Deque;
import java.util.concurrent.LinkedBlockingDeque;

/**
 * Lends byte arrays for one chunk at a time. The array that was released last is lent first, since
 * it is still in a cache. Thread-safe.
 */
final class ArrayPool {
  private static final int MAX_IDLE_COUNT = 32;

  private final Deque<byte[]> idleArrays = new LinkedBlockingDeque<>(MAX_IDLE_COUNT);
  private final int arraySize;

  ArrayPool(int arraySize) {
    this.arraySize = arraySize;
  }

  /** Returns an array with arbitrary content. */
  byte[] acquire() {
    byte[] array = idleArrays.pollFirst();
    return array != null ? array : new byte[arraySize];
  }

  void release(byte[] array) {
    idleArrays.offerFirst(array);
  }
}
