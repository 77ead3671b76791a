package org.nareva.records;

import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A stream of records that can be read repeatedly, by several threads at once. */
public interface RecordSource {
  /** Returns the records of all {@code sources}, which have one dimension. */
  static RecordSource concatenate(List<RecordSource> sources) {
    return new RecordSource() {
      @Override
      public int getDimension() {
        return sources.getFirst().getDimension();
      }

      @Override
      public void forEach(Consumer<EncodedRecord> consumer) throws IOException {
        for (RecordSource source : sources) {
          source.forEach(consumer);
        }
      }
    };
  }

  /** Returns the length of the weight vector that the records' features index. */
  int getDimension();

  /**
   * Passes each record to {@code consumer}. The record is reused, so it is valid during that call
   * only.
   *
   * @throws java.io.InterruptedIOException if the thread is interrupted, which it remains
   */
  void forEach(Consumer<EncodedRecord> consumer) throws IOException;

  /**
   * Returns the form that training uses. A source that has it ready saves a pass and the lookups.
   */
  default CompactRecords toCompact() throws IOException {
    return CompactRecords.create(this::forEach);
  }

  /** As {@link #toCompact}, in an order whose every prefix is an even sample of the records. */
  default CompactRecords toInterleaved() throws IOException {
    return toCompact();
  }

  /** Returns the records that {@code transformer} writes to its second argument for these. */
  default RecordSource transformRecords(
      int newDimension, BiConsumer<EncodedRecord, EncodedRecord> transformer) {
    RecordSource source = this;
    return new RecordSource() {
      @Override
      public int getDimension() {
        return newDimension;
      }

      @Override
      public void forEach(Consumer<EncodedRecord> consumer) throws IOException {
        var target = new EncodedRecord(newDimension);
        source.forEach(
            record -> {
              transformer.accept(record, target);
              consumer.accept(target);
            });
      }
    };
  }

  /** Returns whether each patient's records are consecutive, and alone have their position. */
  default boolean isGroupedByPatient() {
    return false;
  }
}
