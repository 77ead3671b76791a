package org.nareva.records;

import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/**
 * Records whose features are numbered by consecutive slots, so that the optimizer's memory follows
 * the records and not the model's dimension.
 *
 * @param indices the weight index of each slot; slot 0 is the intercept
 * @param scan streams records that have slots in place of weight indices
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared; the array is not modified.
public record CompactRecords(int[] indices, Scan scan) {
  /** As {@link RecordSource#forEach}. */
  @FunctionalInterface
  public interface Scan {
    void forEach(Consumer<EncodedRecord> consumer) throws IOException;

    /** Returns the same records with {@code mapping} applied to each feature's index. */
    default Scan mapIndices(IntUnaryOperator mapping) {
      return consumer ->
          forEach(
              record -> {
                record.mapIndices(mapping);
                consumer.accept(record);
              });
    }
  }

  private static final int RECORDS_PER_BUDGET_CHECK = 4096;

  /** Ends a scan from inside its consumer. */
  private static final class ScanStoppedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ScanStoppedException() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  /** Returns the same records, with scans that end early once {@code budget} is exhausted. */
  public CompactRecords limitTime(TimeBudget budget) {
    return new CompactRecords(
        indices,
        consumer -> {
          long[] recordCount = {0};
          try {
            scan.forEach(
                record -> {
                  consumer.accept(record);
                  if (++recordCount[0] % RECORDS_PER_BUDGET_CHECK == 0 && budget.isExhausted()) {
                    throw new ScanStoppedException();
                  }
                });
          } catch (ScanStoppedException _) {
            // The consumer has received a prefix of the records.
          }
        });
  }

  /** Assigns the slots in one pass over {@code source}. Each later pass looks them up again. */
  static CompactRecords create(Scan source) throws IOException {
    var slots = new FeatureSlots();
    Scan scan = source.mapIndices(slots::assignSlot);
    scan.forEach(_ -> {});
    return new CompactRecords(slots.copyIndices(), scan);
  }

  /**
   * Scans records that are {@linkplain RecordSource#isGroupedByPatient grouped by patient}, and
   * runs {@code patientEnd} after each patient's last one.
   */
  public void forEachPatient(Consumer<EncodedRecord> consumer, Runnable patientEnd)
      throws IOException {
    long[] position = {-1};
    scan.forEach(
        record -> {
          if (position[0] >= 0 && position[0] != record.getPosition()) {
            patientEnd.run();
          }
          position[0] = record.getPosition();
          consumer.accept(record);
        });
    if (position[0] >= 0) {
      patientEnd.run();
    }
  }
}
