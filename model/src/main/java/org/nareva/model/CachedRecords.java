package org.nareva.model;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Encoded records in memory, for an algorithm that makes many passes: parsing a CSV row costs far
 * more than training on it. If the records exceed the size limit, every pass reads the source.
 */
public final class CachedRecords implements RecordSource {
  /** An upper bound on the bytes of an entry and its list slot, apart from its features. */
  private static final int ENTRY_OVERHEAD = 80;

  @SuppressWarnings("ArrayRecordComponent") // Never compared; the array is not modified.
  private record Entry(long position, boolean positive, long[] features) {}

  private final RecordSource source;
  private final long maxByteCount;
  private final List<Entry> entries = new ArrayList<>();
  private long byteCount;
  private long recordCount;

  /** Reads {@code source} once, and keeps its records if they fit in {@code maxByteCount}. */
  public CachedRecords(RecordSource source, long maxByteCount) throws IOException {
    this.source = source;
    this.maxByteCount = maxByteCount;
    source.forEach(this::addRecord);
  }

  public long getRecordCount() {
    return recordCount;
  }

  @Override
  public int getDimension() {
    return source.getDimension();
  }

  @Override
  public void forEach(Consumer<EncodedRecord> consumer) throws IOException {
    if (byteCount > maxByteCount) {
      source.forEach(consumer);
      return;
    }
    EncodedRecord record = new EncodedRecord(getDimension());
    for (Entry entry : entries) {
      record.reset(entry.position());
      record.setPositive(entry.positive());
      for (long feature : entry.features()) {
        record.addIndexedFeature((int) feature, Float.intBitsToFloat((int) (feature >>> 32)));
      }
      consumer.accept(record);
    }
  }

  private void addRecord(EncodedRecord record) {
    recordCount++;
    byteCount += ENTRY_OVERHEAD + (long) Long.BYTES * record.getFeatureCount();
    if (byteCount > maxByteCount) {
      entries.clear();
      return;
    }
    // Each element holds a value's bits above its index.
    long[] features = new long[record.getFeatureCount()];
    for (int i = 0; i < features.length; i++) {
      features[i] = (long) Float.floatToRawIntBits(record.getValue(i)) << 32 | record.getIndex(i);
    }
    entries.add(new Entry(record.getPosition(), record.isPositive(), features));
  }
}
