package org.nareva.aggregator.transfers;

import java.util.Deque;
import java.util.concurrent.LinkedBlockingDeque;

/**
 * A pool of byte arrays, each for one chunk at a time. It is LIFO, since the array that was
 * released last is still in a CPU cache. Thread-safe.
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
