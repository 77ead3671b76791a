package org.nareva.records.synthetic;

import static org.nareva.records.FeatureHash.combine;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.nareva.records.EncodedRecord;

/**
 * The distribution of one synthetic hospital's records.
 *
 * <p>The outcome follows a logistic model whose effects depend on the seed alone. Hospitals differ
 * in base rate, in case mix, in the specialty that supplies an eighth of their diagnoses, and in
 * the effects of their admission attributes.
 */
final class SyntheticHospital {
  private static final double BASE_LOGIT = -2.8;
  private static final double BASE_LOGIT_DEVIATION = 0.25;
  private static final double LOCAL_EFFECT_DEVIATION = 0.05;

  /** Age band, prior admissions, length of stay, admission type, discharge destination, sex. */
  private static final int[] LEVEL_COUNTS = {8, 5, 6, 4, 5, 2};

  /** Log-odds between the first and last level of each attribute. */
  private static final double[] LEVEL_SPANS = {1.0, 1.5, 0.7, 0.5, 0.9, 0.1};

  private static final int DIAGNOSIS_OCTAVES = 16;
  private static final int MEDICATION_OCTAVES = 12;
  private static final int SPECIALTY_OCTAVES = 8;
  private static final int SPECIALTY_COUNT = 24;
  private static final double DIAGNOSIS_EFFECT_DEVIATION = 0.36;
  private static final double MEDICATION_EFFECT_DEVIATION = 0.22;
  private static final long SPECIALTIES = combine(0, "specialty");
  private static final long ATTRIBUTES = combine(0, "attribute");

  // The first feature ids are those of the attributes' levels.
  private static final int MAX_LEVEL_COUNT = 8;
  private static final CodeSet DIAGNOSES =
      new CodeSet(
          combine(0, "diagnosis"), DIAGNOSIS_OCTAVES, LEVEL_COUNTS.length * MAX_LEVEL_COUNT);
  private static final CodeSet MEDICATIONS =
      new CodeSet(combine(0, "medication"), MEDICATION_OCTAVES, DIAGNOSES.getEndId());

  /** A code's feature id is {@code firstId} plus its rank. */
  private record CodeSet(long hash, int octaveCount, int firstId) {
    int getEndId() {
      return firstId + (1 << octaveCount);
    }

    /** Approximates Zipf's law: every octave of ranks, from [2, 4) up, is equally probable. */
    int selectRank(long bits) {
      int octave = 1 + (int) ((((bits >>> 32) & 0xffff) * (octaveCount - 1)) >>> 16);
      int firstRank = 1 << octave;
      return firstRank | ((int) bits & (firstRank - 1));
    }
  }

  private final long effectSeed;
  private final long recordSeed;
  private final CodeSet[] diagnosisSets = new CodeSet[8];
  private final double baseLogit;
  private final double[][] levelEffects = new double[LEVEL_COUNTS.length][];

  /** Per attribute, in (0, 1): higher values make low levels more frequent. */
  private final double[] levelSkews = new double[LEVEL_COUNTS.length];

  SyntheticHospital(long seed, int hospitalIndex) {
    effectSeed = combine(seed, "effects");
    long hospital = combine(combine(seed, "hospitals"), hospitalIndex);
    recordSeed = combine(hospital, "records");
    int specialty = (int) Long.remainderUnsigned(combine(hospital, "specialty"), SPECIALTY_COUNT);
    Arrays.fill(diagnosisSets, DIAGNOSES);
    diagnosisSets[0] = createSpecialty(specialty);
    baseLogit = BASE_LOGIT + BASE_LOGIT_DEVIATION * convertToNormal(combine(hospital, "rate"));
    for (int attribute = 0; attribute < LEVEL_COUNTS.length; attribute++) {
      int levelCount = LEVEL_COUNTS[attribute];
      levelSkews[attribute] = convertToUniform(combine(hospital, attribute));
      levelEffects[attribute] = new double[levelCount];
      for (int level = 0; level < levelCount; level++) {
        long hash = combine(combine(ATTRIBUTES, attribute), level);
        levelEffects[attribute][level] =
            LEVEL_SPANS[attribute] * (level / (levelCount - 1.0) - 0.3)
                + LOCAL_EFFECT_DEVIATION * convertToNormal(combine(hospital, hash));
      }
    }
  }

  /** Returns the {@link FeatureHash} of each feature id. */
  static long[] computeFeatureHashes() {
    LongStream.Builder hashes = LongStream.builder();
    for (int attribute = 0; attribute < LEVEL_COUNTS.length; attribute++) {
      addVocabulary(hashes, combine(ATTRIBUTES, attribute), MAX_LEVEL_COUNT);
    }
    addVocabulary(hashes, DIAGNOSES.hash, 1 << DIAGNOSIS_OCTAVES);
    addVocabulary(hashes, MEDICATIONS.hash, 1 << MEDICATION_OCTAVES);
    for (int specialty = 0; specialty < SPECIALTY_COUNT; specialty++) {
      addVocabulary(hashes, combine(SPECIALTIES, specialty), 1 << SPECIALTY_OCTAVES);
    }
    return hashes.build().toArray();
  }

  private static void addVocabulary(LongStream.Builder hashes, long vocabulary, int size) {
    LongStream.range(0, size).forEach(rank -> hashes.add(combine(vocabulary, rank)));
  }

  /** Fills an empty {@code record} with the one that {@code recordKey} identifies. */
  void generateRecord(long recordKey, int[] indicesById, EncodedRecord record) {
    long seed = combine(recordSeed, recordKey);
    int drawCount = 0;
    double logit = baseLogit;
    for (int attribute = 0; attribute < LEVEL_COUNTS.length; attribute++) {
      double uniform = convertToUniform(combine(seed, drawCount++));
      double skewed = uniform * (1 - levelSkews[attribute] * (1 - uniform));
      int level = (int) (skewed * LEVEL_COUNTS[attribute]);
      record.addIndexedFeature(indicesById[attribute * MAX_LEVEL_COUNT + level], 1);
      logit += levelEffects[attribute][level];
    }
    long countBits = combine(seed, drawCount++);
    for (long remaining = 2 + (countBits & 7); remaining > 0; remaining--) {
      long bits = combine(seed, drawCount++);
      CodeSet codes = diagnosisSets[(int) (bits >>> 61)];
      logit += DIAGNOSIS_EFFECT_DEVIATION * addCode(codes, bits, indicesById, record);
    }
    for (long remaining = 1 + ((countBits >>> 3) & 7); remaining > 0; remaining--) {
      long bits = combine(seed, drawCount++);
      logit += MEDICATION_EFFECT_DEVIATION * addCode(MEDICATIONS, bits, indicesById, record);
    }
    record.setPositive(
        convertToUniform(combine(seed, drawCount)) < EncodedRecord.computeProbability(logit));
  }

  /** Adds a code and returns its effect, which has mean 0 and variance 1 over all codes. */
  private double addCode(CodeSet codes, long bits, int[] indicesById, EncodedRecord record) {
    int rank = codes.selectRank(bits);
    record.addIndexedFeature(indicesById[codes.firstId + rank], 1);
    return convertToNormal(combine(effectSeed, combine(codes.hash, rank)));
  }

  private static CodeSet createSpecialty(int index) {
    return new CodeSet(
        combine(SPECIALTIES, index),
        SPECIALTY_OCTAVES,
        MEDICATIONS.getEndId() + (index << SPECIALTY_OCTAVES));
  }

  private static double convertToUniform(long bits) {
    return (bits >>> 32) * 0x1p-32;
  }

  /** Approximates a standard normal value by the sum of three uniform values. */
  private static double convertToNormal(long bits) {
    long sum = (bits & 0x1fffff) + ((bits >>> 21) & 0x1fffff) + (bits >>> 43);
    return sum * 0x1p-20 - 3;
  }
}
