package org.nareva.records.synthetic;

import static org.nareva.records.FeatureHash.combine;

import java.io.IOException;
import java.util.function.Consumer;
import org.nareva.records.CompactRecords;
import org.nareva.records.EncodedRecord;
import org.nareva.records.RecordSource;
import org.nareva.tensors.Dimensions;

/**
 * Generated hospital records. Each is a pure function of the seed, the hospital and its index, so
 * the stream needs no storage.
 */
public final class SyntheticRecords implements RecordSource {
  private static final long TRAINING_STREAM = 0;
  private static final long HELD_OUT_STREAM = 1;
  private static final long VALIDATION_STREAM = 2;
  private static final int VALIDATION_HOSPITAL_COUNT = 1024;

  private final SyntheticHospital[] hospitals;
  private final long stream;
  private final int recordCount;
  private final int dimension;

  /** Creates the training records of one hospital. All hospitals must use the same seed. */
  public SyntheticRecords(long seed, int hospitalIndex, int recordCount, int dimension) {
    if (hospitalIndex < 0) {
      throw new IllegalArgumentException("hospitalIndex must be at least 0, got " + hospitalIndex);
    }
    this(
        new SyntheticHospital[] {new SyntheticHospital(seed, hospitalIndex)},
        TRAINING_STREAM,
        recordCount,
        dimension);
  }

  private SyntheticRecords(
      SyntheticHospital[] hospitals, long stream, int recordCount, int dimension) {
    if (recordCount < 0) {
      throw new IllegalArgumentException("recordCount must be at least 0, got " + recordCount);
    }
    this.hospitals = hospitals;
    this.stream = stream;
    this.recordCount = recordCount;
    this.dimension = Dimensions.requirePositive(dimension);
  }

  /** Creates records from many hospitals, none of which is a site of the federation. */
  public static SyntheticRecords createValidationSet(long seed, int count, int dimension) {
    SyntheticHospital[] hospitals = new SyntheticHospital[VALIDATION_HOSPITAL_COUNT];
    for (int i = 0; i < hospitals.length; i++) {
      hospitals[i] = new SyntheticHospital(seed, -1 - i);
    }
    return new SyntheticRecords(hospitals, VALIDATION_STREAM, count, dimension);
  }

  /** Returns further records of this hospital, independent of its training records. */
  public SyntheticRecords getHeldOut(int count) {
    return new SyntheticRecords(hospitals, HELD_OUT_STREAM, count, dimension);
  }

  @Override
  public int getDimension() {
    return dimension;
  }

  @Override
  public void forEach(Consumer<EncodedRecord> consumer) throws IOException {
    generateRecords(SyntheticVocabulary.getInstance(dimension).indicesById(), consumer);
  }

  @Override
  public CompactRecords toCompact() {
    SyntheticVocabulary vocabulary = SyntheticVocabulary.getInstance(dimension);
    return new CompactRecords(
        vocabulary.indicesBySlot(), consumer -> generateRecords(vocabulary.slotsById(), consumer));
  }

  /** Each record is a patient of its own. */
  @Override
  public boolean isGroupedByPatient() {
    return true;
  }

  private void generateRecords(int[] indicesById, Consumer<EncodedRecord> consumer)
      throws IOException {
    EncodedRecord record = new EncodedRecord(dimension);
    for (int index = 0; index < recordCount; index++) {
      record.reset(index);
      hospitals[index % hospitals.length].generateRecord(
          combine(stream, index), indicesById, record);
      consumer.accept(record);
    }
  }
}
