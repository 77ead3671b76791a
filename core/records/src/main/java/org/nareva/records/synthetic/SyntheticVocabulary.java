package org.nareva.records.synthetic;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.nareva.records.EncodedRecord;
import org.nareva.records.FeatureSlots;

/**
 * The weight index and the slot of every synthetic feature. All hospitals of a process share it, so
 * a synthetic site stores nothing.
 *
 * @param indicesById for each of {@link SyntheticHospital#computeFeatureHashes}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared; the arrays are not modified.
record SyntheticVocabulary(int dimension, int[] indicesById, int[] slotsById, int[] indicesBySlot) {
  private static volatile @Nullable SyntheticVocabulary cached;

  static SyntheticVocabulary getInstance(int dimension) {
    SyntheticVocabulary vocabulary = cached;
    if (vocabulary == null || vocabulary.dimension != dimension) {
      int[] indices =
          Arrays.stream(SyntheticHospital.computeFeatureHashes())
              .mapToInt(hash -> EncodedRecord.computeIndex(hash, dimension))
              .toArray();
      var slots = new FeatureSlots();
      int[] slotsById =
          Arrays.stream(indices).map(index -> index == 0 ? 0 : slots.assignSlot(index)).toArray();
      vocabulary = new SyntheticVocabulary(dimension, indices, slotsById, slots.copyIndices());
      cached = vocabulary;
    }
    return vocabulary;
  }
}
