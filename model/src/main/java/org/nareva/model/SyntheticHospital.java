package org.nareva.model;

import static org.nareva.model.FeatureHash.combine;

import java.util.stream.LongStream;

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
  private static final long DIAGNOSES = combine(0, "diagnosis");
  private static final long MEDICATIONS = combine(0, "medication");
  private static final long SPECIALTIES = combine(0, "specialty");
  private static final long ATTRIBUTES = combine(0, "attribute");

  // A feature's id is the first id of its vocabulary plus its level or rank.
  private static final int MAX_LEVEL_COUNT = 8;
  private static final int FIRST_DIAGNOSIS_ID = LEVEL_COUNTS.length * MAX_LEVEL_COUNT;
  private static final int FIRST_MEDICATION_ID = FIRST_DIAGNOSIS_ID + (1 << DIAGNOSIS_OCTAVES);
  private static final int FIRST_SPECIALTY_ID = FIRST_MEDICATION_ID + (1 << MEDICATION_OCTAVES);
  private static final long[] FEATURE_HASHES = computeFeatureHashes();

  private final long effectSeed;
  private final long recordSeed;
  private final int firstSpecialtyId;
  private final double baseLogit;
  private final double[][] levelEffects = new double[LEVEL_COUNTS.length][];

  /** Per attribute, in (0, 1): higher values make low levels more frequent. */
  private final double[] levelSkews = new double[LEVEL_COUNTS.length];

  SyntheticHospital(long seed, int hospitalIndex) {
    effectSeed = combine(seed, "effects");
    long hospital = combine(combine(seed, "hospitals"), hospitalIndex);
    recordSeed = combine(hospital, "records");
    int specialty = (int) Long.remainderUnsigned(combine(hospital, "specialty"), SPECIALTY_COUNT);
    firstSpecialtyId = FIRST_SPECIALTY_ID + (specialty << SPECIALTY_OCTAVES);
    baseLogit = BASE_LOGIT + BASE_LOGIT_DEVIATION * convertToNormal(combine(hospital, "rate"));
    for (int attribute = 0; attribute < LEVEL_COUNTS.length; attribute++) {
      int levelCount = LEVEL_COUNTS[attribute];
      levelSkews[attribute] = convertToUniform(combine(hospital, attribute));
      levelEffects[attribute] = new double[levelCount];
      for (int level = 0; level < levelCount; level++) {
        long hash = FEATURE_HASHES[attribute * MAX_LEVEL_COUNT + level];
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
    addVocabulary(hashes, DIAGNOSES, 1 << DIAGNOSIS_OCTAVES);
    addVocabulary(hashes, MEDICATIONS, 1 << MEDICATION_OCTAVES);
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
      int code =
          (bits >>> 61) == 0
              ? selectCode(firstSpecialtyId, SPECIALTY_OCTAVES, bits)
              : selectCode(FIRST_DIAGNOSIS_ID, DIAGNOSIS_OCTAVES, bits);
      logit += DIAGNOSIS_EFFECT_DEVIATION * addCode(code, indicesById, record);
    }
    for (long remaining = 1 + ((countBits >>> 3) & 7); remaining > 0; remaining--) {
      int code = selectCode(FIRST_MEDICATION_ID, MEDICATION_OCTAVES, combine(seed, drawCount++));
      logit += MEDICATION_EFFECT_DEVIATION * addCode(code, indicesById, record);
    }
    record.setPositive(
        convertToUniform(combine(seed, drawCount)) < EncodedRecord.computeProbability(logit));
  }

  /** Adds a code and returns its effect, which has mean 0 and variance 1 over all codes. */
  private double addCode(int code, int[] indicesById, EncodedRecord record) {
    record.addIndexedFeature(indicesById[code], 1);
    return convertToNormal(combine(effectSeed, FEATURE_HASHES[code]));
  }

  /** Approximates Zipf's law: every octave of ranks, from [2, 4) up, is equally probable. */
  private static int selectCode(int firstId, int octaveCount, long bits) {
    int octave = 1 + (int) ((((bits >>> 32) & 0xffff) * (octaveCount - 1)) >>> 16);
    int firstRank = 1 << octave;
    return firstId + (firstRank | ((int) bits & (firstRank - 1)));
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
