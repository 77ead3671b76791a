package org.nareva.records;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Reorders a CSV file's records so that each patient's are consecutive, in bounded memory. The rows
 * are sorted by a hash of the patient id.
 */
final class PatientGrouper {
  /** Bounds one patient's work. A record counts as its features plus 1; later ones are omitted. */
  static final int MAX_PATIENT_SIZE = 1 << 14;

  /** In bytes of heap, which the sites of one process may all need at once. */
  private static final long MAX_RUN_SIZE = 2 << 20;

  // A row is its key, its label, its evaluation groups, and each feature's index and value bits.
  private static final int KEY_LENGTH = 4;
  private static final int LABEL_INDEX = KEY_LENGTH;
  private static final int GROUPS_INDEX = KEY_LENGTH + 1;
  private static final int FEATURES_INDEX = KEY_LENGTH + 2;

  /** As {@link CsvRecords#readPatientRows}. */
  interface PatientRows {
    CsvSummary readPatientRows(BiConsumer<EncodedRecord, String> rows) throws IOException;
  }

  private final EncodedRecord record;
  private final Consumer<EncodedRecord> consumer;
  private int[] previousRow = {};
  private long patientIndex = -1;
  private long patientSize;

  private PatientGrouper(int dimension, Consumer<EncodedRecord> consumer) {
    this.consumer = consumer;
    record = new EncodedRecord(dimension);
  }

  /** Returns a SHA-256 of {@code patientId}, whose first 128 bits identify the patient. */
  static ByteBuffer hashId(String patientId) {
    try {
      return ByteBuffer.wrap(
          MessageDigest.getInstance("SHA-256").digest(patientId.getBytes(StandardCharsets.UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM has SHA-256", e);
    }
  }

  /**
   * Passes on each patient's records in file order, with the patient's number as their position.
   */
  static CsvSummary groupRecords(
      PatientRows source, int dimension, Path scratchDirectory, Consumer<EncodedRecord> consumer)
      throws IOException {
    var grouper = new PatientGrouper(dimension, consumer);
    try (var sorter =
        new ExternalSorter(scratchDirectory, PatientGrouper::compareKeys, MAX_RUN_SIZE)) {
      CsvSummary summary =
          source.readPatientRows(
              (record, patientId) -> {
                try {
                  sorter.addRow(createRow(record, patientId));
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
      sorter.visitRows(row -> grouper.emitRow(row, summary));
      return summary;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static int compareKeys(int[] left, int[] right) {
    return Arrays.compare(left, 0, KEY_LENGTH, right, 0, KEY_LENGTH);
  }

  private static int[] createRow(EncodedRecord source, String patientId) {
    int[] row = new int[FEATURES_INDEX + 2 * source.getFeatureCount()];
    hashId(patientId).asIntBuffer().get(row, 0, KEY_LENGTH);
    row[LABEL_INDEX] = source.isPositive() ? 1 : 0;
    row[GROUPS_INDEX] = source.getEvaluationGroups();
    for (int feature = 0; feature < source.getFeatureCount(); feature++) {
      row[FEATURES_INDEX + 2 * feature] = source.getIndex(feature);
      row[FEATURES_INDEX + 2 * feature + 1] = Float.floatToRawIntBits(source.getValue(feature));
    }
    return row;
  }

  private void emitRow(int[] row, CsvSummary summary) throws IOException {
    if (patientIndex < 0 || compareKeys(row, previousRow) != 0) {
      patientIndex++;
      patientSize = 0;
    }
    previousRow = row;
    if (patientSize > MAX_PATIENT_SIZE) {
      return;
    }
    patientSize += (row.length - FEATURES_INDEX) / 2 + 1;
    if (patientSize > MAX_PATIENT_SIZE) {
      summary.addTruncatedPatient();
      return;
    }
    record.reset(patientIndex);
    record.setPositive(row[LABEL_INDEX] == 1);
    record.setEvaluationGroups(row[GROUPS_INDEX]);
    for (int i = FEATURES_INDEX; i < row.length; i += 2) {
      record.addIndexedFeature(row[i], Float.intBitsToFloat(row[i + 1]));
    }
    consumer.accept(record);
  }
}
