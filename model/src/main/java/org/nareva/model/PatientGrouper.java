package org.nareva.model;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Reorders a CSV file's records so that each patient's are consecutive, in bounded memory. The rows
 * go to a scratch file, which is then read once for each partition of the patients.
 */
final class PatientGrouper {
  /** Bounds one patient's work. A record counts as its features plus 1; later ones are omitted. */
  static final int MAX_PATIENT_SIZE = 1 << 14;

  private static final long PARTITION_SIZE = 32 << 20;
  private static final int KEY_LENGTH = 4;

  /** A placeholder, or a number that a spreadsheet has rounded. Patients would share either. */
  private static final Pattern INVALID_ID =
      Pattern.compile("[^\\p{L}\\p{N}]*+|na|none|\\d(?:[.,]\\d++)?e\\+\\d++");

  private static final CellEncoding ID_ENCODING = CellEncoding.create(3, CodeSystem.INTEGER);

  /**
   * Each row is its label, its evaluation groups, and then each feature's index and the bits of its
   * value.
   */
  private static final class Patient {
    final List<int[]> rows = new ArrayList<>(1);
    long size;
  }

  private final ScratchFile scratchFile;
  private final MessageDigest digest;
  private final EncodedRecord record;
  private long patientCount;

  private PatientGrouper(ScratchFile scratchFile, int dimension) {
    this.scratchFile = scratchFile;
    record = new EncodedRecord(dimension);
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM has SHA-256", e);
    }
  }

  /**
   * Passes on each patient's records in file order, with the patient's number as their position.
   */
  static CsvSummary groupRecords(
      CsvRecords source, Path scratchDirectory, Consumer<EncodedRecord> consumer)
      throws IOException {
    try (var scratchFile = new ScratchFile(scratchDirectory)) {
      var grouper = new PatientGrouper(scratchFile, source.getDimension());
      CsvSummary summary = source.readPatientRows(grouper::appendRow);
      scratchFile.flush();
      long partitionCount = Math.ceilDiv(scratchFile.getAppendOffset(), PARTITION_SIZE);
      for (int partition = 0; partition < partitionCount; partition++) {
        for (Patient patient :
            grouper.readPartition(partition, partitionCount, summary.getRecordCount())) {
          grouper.emitPatient(patient, consumer);
          if (patient.size > MAX_PATIENT_SIZE) {
            summary.addTruncatedPatient();
          }
        }
      }
      return summary;
    }
  }

  /** Ignores case, surrounding white space and a number's leading zeros. */
  static String normalizeId(String cell) throws InvalidCellException {
    String id = ID_ENCODING.normalizeCategory(cell);
    if (INVALID_ID.matcher(id).matches()) {
      throw new InvalidCellException(
          "the patient id is missing, or a spreadsheet has rounded it as in 1.23E+11");
    }
    return id;
  }

  private void appendRow(EncodedRecord row, String patientId) {
    ByteBuffer key = ByteBuffer.wrap(digest.digest(patientId.getBytes(StandardCharsets.UTF_8)));
    try {
      for (int i = 0; i < KEY_LENGTH; i++) {
        scratchFile.appendInt(key.getInt());
      }
      scratchFile.appendInt(row.getFeatureCount());
      scratchFile.appendInt(row.isPositive() ? 1 : 0);
      scratchFile.appendInt(row.getEvaluationGroups());
      for (int feature = 0; feature < row.getFeatureCount(); feature++) {
        scratchFile.appendInt(row.getIndex(feature));
        scratchFile.appendInt(Float.floatToRawIntBits(row.getValue(feature)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Collection<Patient> readPartition(int partition, long partitionCount, long rowCount)
      throws IOException {
    Map<IntBuffer, Patient> patients = new LinkedHashMap<>();
    ScratchFile.Reader reader = scratchFile.createReader();
    for (long remaining = rowCount; remaining > 0; remaining--) {
      int[] key = readInts(reader, KEY_LENGTH);
      int featureCount = reader.readInt();
      int[] row = readInts(reader, 2 + 2 * featureCount);
      if (Integer.toUnsignedLong(key[0]) % partitionCount == partition) {
        Patient patient = patients.computeIfAbsent(IntBuffer.wrap(key), _ -> new Patient());
        patient.size += featureCount + 1;
        if (patient.size <= MAX_PATIENT_SIZE) {
          patient.rows.add(row);
        }
      }
    }
    return patients.values();
  }

  private void emitPatient(Patient patient, Consumer<EncodedRecord> consumer) throws IOException {
    for (int[] row : patient.rows) {
      record.reset(patientCount);
      record.setPositive(row[0] == 1);
      record.setEvaluationGroups(row[1]);
      for (int i = 2; i < row.length; i += 2) {
        record.addIndexedFeature(row[i], Float.intBitsToFloat(row[i + 1]));
      }
      consumer.accept(record);
    }
    patientCount++;
  }

  private static int[] readInts(ScratchFile.Reader reader, int count) throws IOException {
    int[] values = new int[count];
    for (int i = 0; i < count; i++) {
      values[i] = reader.readInt();
    }
    return values;
  }
}
