package org.nareva.aggregator.group;

import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.nareva.aggregator.state.Page;

/**
 * An append-only multimap from a hash to positions in a list. Only the newest table is on the heap;
 * each full one becomes a page of buckets. It stores 42 bits of a hash, so the caller compares the
 * element at each position. Not thread-safe.
 */
final class HashIndex {
  private static final int BUCKET_COUNT = 1024;
  private static final int ENTRY_SIZE = 2 * Integer.BYTES;
  static final int TABLE_CAPACITY = 32 * BUCKET_COUNT;

  private final MappedPages store;
  private final List<Page> pages = new ArrayList<>();
  private final byte[][] buckets = new byte[BUCKET_COUNT][0];
  private int entryCount;

  HashIndex(MappedPages store) {
    this.store = store;
  }

  void addPosition(ByteString hash, int position) {
    long key = computeKey(hash);
    int index = getBucketIndex(key);
    int size = buckets[index].length;
    buckets[index] = Arrays.copyOf(buckets[index], size + ENTRY_SIZE);
    ByteBuffer.wrap(buckets[index], size, ENTRY_SIZE).putInt((int) key).putInt(position);
    if (++entryCount == TABLE_CAPACITY) {
      pages.add(
          Page.create(
              Arrays.stream(buckets).map(UnsafeByteOperations::unsafeWrap).toList(), store));
      Arrays.fill(buckets, new byte[0]);
      entryCount = 0;
    }
  }

  /** Returns the positions of {@code hash}, and rarely others, the last added first. */
  IntStream findPositions(ByteString hash) {
    long key = computeKey(hash);
    int index = getBucketIndex(key);
    ImmutableIntArray.Builder positions = ImmutableIntArray.builder();
    addMatches(ByteBuffer.wrap(buckets[index]), (int) key, positions);
    for (Page page : pages.reversed()) {
      addMatches(page.readElement(index).asReadOnlyByteBuffer(), (int) key, positions);
    }
    return positions.build().stream();
  }

  private static void addMatches(ByteBuffer bucket, int key, ImmutableIntArray.Builder positions) {
    for (int offset = bucket.limit() - ENTRY_SIZE; offset >= 0; offset -= ENTRY_SIZE) {
      if (bucket.getInt(offset) == key) {
        positions.add(bucket.getInt(offset + Integer.BYTES));
      }
    }
  }

  private static long computeKey(ByteString hash) {
    long key = 0;
    for (int index = 0; index < Math.min(Long.BYTES, hash.size()); index++) {
      key = key << Byte.SIZE | Byte.toUnsignedLong(hash.byteAt(index));
    }
    return key;
  }

  private static int getBucketIndex(long key) {
    return (int) (key >>> Integer.SIZE) & (BUCKET_COUNT - 1);
  }
}
