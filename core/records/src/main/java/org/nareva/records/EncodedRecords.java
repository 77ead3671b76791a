package org.nareva.records;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * An immutable snapshot of a CSV file's valid records. Parsing a row costs far more than training
 * on it, so it happens once. The heap holds only the distinct features, whose count is limited.
 *
 * <p>The scratch file has, for each record, its feature count and flags, its evaluation groups if
 * it is held out, and each feature's slot. A feature whose value is not 1 has the complement of its
 * slot, and its value.
 */
public final class EncodedRecords implements RecordSource, Closeable {
  /** Bounds the heap of encoding and training. */
  public static final int MAX_FEATURE_COUNT = 1_000_000;

  /** Parsing a file can take a quarter of this many bytes of heap, mostly for cached cells. */
  private static final long HEAP_SIZE_PER_PARSER = 128 << 20;

  /** Admits as many of a process's sites at once as the heap allows. */
  private static final Semaphore PARSER_PERMITS =
      new Semaphore(
          Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_SIZE_PER_PARSER, 1, Integer.MAX_VALUE),
          /* fair= */ true);

  private static final int RECORDS_PER_BLOCK = 128;
  private static final int POSITIVE_FLAG = 1;
  private static final int SAME_PATIENT_FLAG = 2;
  private static final int HELD_OUT_FLAG = 4;
  private static final int FLAG_COUNT = 3;

  /** The scratch file's offset at each block's start, and at the last block's end. */
  private final List<Long> blockOffsets = new ArrayList<>();

  private final ScratchFile scratchFile;
  private final int dimension;
  private final CsvSummary summary;
  private final int[] indices;
  private final boolean groupedByPatient;
  private final ReadMode mode;
  private long omittedCount;
  private long lastPosition = -1;
  private long appendedCount;

  private EncodedRecords(
      CsvRecords source,
      ScratchFile scratchFile,
      Path scratchDirectory,
      boolean groupedByPatient,
      ReadMode mode)
      throws IOException {
    this.groupedByPatient = groupedByPatient;
    this.mode = mode;
    this.scratchFile = scratchFile;
    dimension = source.getDimension();
    var slots = new FeatureSlots();
    try {
      Consumer<EncodedRecord> appender = record -> appendRecord(record, slots, source.getFile());
      summary =
          groupedByPatient
              ? PatientGrouper.groupRecords(
                  source::readPatientRows, dimension, scratchDirectory, appender)
              : mode == ReadMode.ATTENDED
                  ? source.readRecords(appender, _ -> {})
                  : source.readUnattended(appender);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    blockOffsets.add(scratchFile.getAppendOffset());
    scratchFile.flush();
    indices = slots.copyIndices();
  }

  /**
   * Validates and encodes {@code source}, into an unlinked file in {@code scratchDirectory}.
   *
   * @throws InvalidRecordsException if the file is unusable, or exceeds {@link #MAX_FEATURE_COUNT}
   */
  public static EncodedRecords encodeFile(CsvRecords source, Path scratchDirectory)
      throws IOException {
    return encodeFile(source, scratchDirectory, /* groupedByPatient= */ false);
  }

  /**
   * With {@code groupedByPatient}, only a wrong header rejects the file, since no patient may
   * affect the others. The summary then has the other problems.
   */
  public static EncodedRecords encodeFile(
      CsvRecords source, Path scratchDirectory, boolean groupedByPatient) throws IOException {
    return encodeFile(source, scratchDirectory, groupedByPatient, ReadMode.ATTENDED);
  }

  /**
   * If {@code mode} is unattended, no row rejects the file: records that are not grouped end at
   * {@link #MAX_FEATURE_COUNT}.
   */
  public static EncodedRecords encodeFile(
      CsvRecords source, Path scratchDirectory, boolean groupedByPatient, ReadMode mode)
      throws IOException {
    try {
      PARSER_PERMITS.acquire();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted before parsing " + source.getFile());
    }
    try {
      return parseFile(source, scratchDirectory, groupedByPatient, mode);
    } finally {
      PARSER_PERMITS.release();
    }
  }

  private static EncodedRecords parseFile(
      CsvRecords source, Path scratchDirectory, boolean groupedByPatient, ReadMode mode)
      throws IOException {
    var scratchFile = new ScratchFile(scratchDirectory);
    try {
      return new EncodedRecords(source, scratchFile, scratchDirectory, groupedByPatient, mode);
    } catch (IOException | RuntimeException e) {
      scratchFile.close();
      throw e;
    }
  }

  /** Returns the count of valid records below the one that reached {@link #MAX_FEATURE_COUNT}. */
  public long getOmittedCount() {
    return omittedCount;
  }

  public CsvSummary getSummary() {
    return summary;
  }

  @Override
  public int getDimension() {
    return dimension;
  }

  @Override
  public boolean isGroupedByPatient() {
    return groupedByPatient;
  }

  /** A record's position is its index, or its patient's if the records are grouped. */
  @Override
  public void forEach(Consumer<EncodedRecord> consumer) throws IOException {
    toCompact().scan().mapIndices(slot -> indices[slot]).forEach(consumer);
  }

  @Override
  public CompactRecords toCompact() {
    return new CompactRecords(indices, this::scanRecords);
  }

  @Override
  public CompactRecords toInterleaved() {
    return new CompactRecords(indices, this::scanInterleavedBlocks);
  }

  /** Frees the disk space. A pass in progress fails. */
  @Override
  public void close() throws IOException {
    scratchFile.close();
  }

  private void appendRecord(EncodedRecord record, FeatureSlots slots, Path file) {
    if (slots.getCount() > MAX_FEATURE_COUNT && !groupedByPatient && mode == ReadMode.UNATTENDED) {
      omittedCount++;
      return;
    }
    if (appendedCount++ % RECORDS_PER_BLOCK == 0) {
      blockOffsets.add(scratchFile.getAppendOffset());
    }
    try {
      int flags =
          (record.getPosition() == lastPosition ? SAME_PATIENT_FLAG : 0)
              | (record.isPositive() ? POSITIVE_FLAG : 0)
              | (record.getEvaluationGroups() != 0 ? HELD_OUT_FLAG : 0);
      lastPosition = record.getPosition();
      scratchFile.appendInt((record.getFeatureCount() << FLAG_COUNT) | flags);
      if (record.getEvaluationGroups() != 0) {
        scratchFile.appendInt(record.getEvaluationGroups());
      }
      for (int feature = 0; feature < record.getFeatureCount(); feature++) {
        int slot = slots.assignSlot(record.getIndex(feature));
        if (slot > MAX_FEATURE_COUNT && !groupedByPatient && mode == ReadMode.ATTENDED) {
          throw new InvalidRecordsException(
              file.toString(),
              record.getPosition(),
              "the file exceeds the limit of %d distinct categories and codes; check that no column of categorical or code_lists holds identifiers or free text"
                  .formatted(MAX_FEATURE_COUNT));
        }
        float value = record.getValue(feature);
        scratchFile.appendInt(value == 1 ? slot : ~slot);
        if (value != 1) {
          scratchFile.appendInt(Float.floatToRawIntBits(value));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void scanRecords(Consumer<EncodedRecord> consumer) throws IOException {
    ScratchFile.Reader reader = scratchFile.createReader();
    var record = new EncodedRecord(indices.length);
    for (long index = 0; index < appendedCount; index++) {
      readRecord(reader, record, index == 0 ? 0 : record.getPosition() + 1);
      consumer.accept(record);
    }
  }

  /** Visits the blocks in bit-reversed order, since a file may be sorted by date or outcome. */
  private void scanInterleavedBlocks(Consumer<EncodedRecord> consumer) throws IOException {
    ScratchFile.Reader reader = scratchFile.createReader();
    var record = new EncodedRecord(indices.length);
    int blockCount = blockOffsets.size() - 1;
    int shift = Integer.numberOfLeadingZeros(blockCount);
    for (int step = 0; step < 2 * Integer.highestOneBit(blockCount); step++) {
      int block = Integer.reverse(step) >>> shift;
      if (block < blockCount) {
        reader.seekRange(blockOffsets.get(block), blockOffsets.get(block + 1));
        long endIndex = Math.min(appendedCount, (block + 1L) * RECORDS_PER_BLOCK);
        for (long index = (long) block * RECORDS_PER_BLOCK; index < endIndex; index++) {
          readRecord(reader, record, index);
          consumer.accept(record);
        }
      }
    }
  }

  private static void readRecord(ScratchFile.Reader reader, EncodedRecord record, long nextPosition)
      throws IOException {
    int header = reader.readInt();
    record.reset((header & SAME_PATIENT_FLAG) == 0 ? nextPosition : record.getPosition());
    record.setPositive((header & POSITIVE_FLAG) != 0);
    record.setEvaluationGroups((header & HELD_OUT_FLAG) == 0 ? 0 : reader.readInt());
    for (int remaining = header >> FLAG_COUNT; remaining > 0; remaining--) {
      int slot = reader.readInt();
      if (slot >= 0) {
        record.addIndexedFeature(slot, 1);
      } else {
        record.addIndexedFeature(~slot, Float.intBitsToFloat(reader.readInt()));
      }
    }
  }
}
