package org.nareva.model.hospital;

import static org.nareva.model.hospital.UpdateLayout.DEGREE_SCALES;
import static org.nareva.records.EncodedRecord.INTERCEPT_VALUE;

import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nareva.model.patient.NumberBasis;
import org.nareva.records.CompactRecords;
import org.nareva.records.EncodedRecord;
import org.nareva.records.FeatureMap;
import org.nareva.records.FeatureSlots;

/**
 * A site's records with the features that it trains: the model's codes, and for each numeric column
 * the polynomials of the site's own {@link NumberRange}. Used for one round, by one thread.
 *
 * <p>The slots are the intercept, the codes, and for each column a missing number and its degrees.
 */
final class LocalFeatures {
  /** Estimates a range's mean to 0.03 deviations. */
  private static final int SAMPLE_SIZE = 1024;

  private static final int SLOTS_PER_COLUMN = 1 + DEGREE_SCALES.length;

  private final CompactRecords records;
  private final float[] weights;
  private final FeatureMap featureMap;
  private final @Nullable UpdateLayout layout;

  /** By the records' slot: a code's slot here, or the complement of a number's rank. */
  private final int[] slots;

  private final int[] codeIndices;
  private final double[] codeWeights;
  private final float[][] knots;
  private final double[][] terms;

  /** The log-odds of a record with no code, in which every number is missing. */
  private final double baseLogit;

  private final float[][] samples;
  private final int[] sampleSizes;
  private final NumberRange[] ranges;
  private final NumberBasis[] bases;
  private double currentLogit;

  /** {@code records} are raw if there is a {@code layout}, and otherwise those of the model. */
  LocalFeatures(
      CompactRecords records,
      float[] weights,
      FeatureMap featureMap,
      @Nullable UpdateLayout layout) {
    this.records = records;
    this.weights = weights;
    this.featureMap = featureMap;
    this.layout = layout;
    if (layout == null) {
      slots = IntStream.range(0, records.indices().length).toArray();
      codeIndices = records.indices();
    } else {
      var codeSlots = new FeatureSlots();
      slots =
          Arrays.stream(records.indices())
              .map(
                  index ->
                      index >= weights.length
                          ? ~(index - weights.length)
                          : index == 0 ? 0 : codeSlots.assignSlot(FeatureMap.foldCodeIndex(index)))
              .toArray();
      codeIndices = codeSlots.copyIndices();
    }
    codeWeights = Arrays.stream(codeIndices).mapToDouble(index -> weights[index]).toArray();
    int columnCount = layout == null ? 0 : layout.getColumnCount();
    knots = new float[columnCount][];
    terms = new double[columnCount][];
    double logit = INTERCEPT_VALUE * weights[0];
    for (int rank = 0; rank < columnCount; rank++) {
      double missingTerm = weights[featureMap.getMissingIndex(rank)];
      int start = featureMap.getKnotIndex(rank, 0);
      knots[rank] = featureMap.getKnots(rank);
      terms[rank] = new double[knots[rank].length];
      Arrays.setAll(terms[rank], knot -> weights[start + knot] - missingTerm);
      logit += missingTerm;
    }
    baseLogit = logit;
    samples = new float[columnCount][SAMPLE_SIZE];
    sampleSizes = new int[columnCount];
    ranges = new NumberRange[columnCount];
    bases = new NumberBasis[columnCount];
  }

  /** The first pass, which also finds the ranges. */
  ScoreHistogram scoreRecords() throws IOException {
    var histogram = new ScoreHistogram();
    records
        .scan()
        .forEach(
            record -> {
              histogram.addRecord(computeLogit(record), record.isPositive());
              for (int feature = 0;
                  layout != null && feature < record.getFeatureCount();
                  feature++) {
                int rank = ~slots[record.getIndex(feature)];
                if (rank >= 0 && sampleSizes[rank] < SAMPLE_SIZE) {
                  samples[rank][sampleSizes[rank]++] = record.getValue(feature);
                }
              }
            });
    for (int rank = 0; layout != null && rank < ranges.length; rank++) {
      float[] sample = Arrays.copyOf(samples[rank], Math.max(1, sampleSizes[rank]));
      ranges[rank] = layout.grid.limitRange(NumberRange.fromSample(sample));
      bases[rank] = ranges[rank].createBasis();
    }
    return histogram;
  }

  int getSlotCount() {
    return getColumnSlot(ranges.length);
  }

  /** Returns the model's log-odds for the record that {@link #createScan} passes at this moment. */
  double getCurrentLogit() {
    return currentLogit;
  }

  /** Returns the records in this class's slots. Follows {@link #scoreRecords}. */
  CompactRecords.Scan createScan() {
    var target = new EncodedRecord(getSlotCount());
    boolean[] isPresent = new boolean[ranges.length];
    return consumer ->
        records
            .scan()
            .forEach(
                record -> {
                  currentLogit = computeLogit(record);
                  consumer.accept(
                      layout == null ? record : convertRecord(record, isPresent, target));
                });
  }

  /** Converts an update by slot to one of the model's dimension, which has the same norm. */
  float[] expandUpdate(double[] update) {
    float[] expanded = new float[weights.length];
    for (int slot = 0; slot < codeIndices.length; slot++) {
      expanded[codeIndices[slot]] = (float) update[slot];
    }
    for (int rank = 0; layout != null && rank < ranges.length; rank++) {
      expanded[featureMap.getMissingIndex(rank)] = (float) update[getColumnSlot(rank)];
      RangeGrid.Pulse pulse = layout.grid.encodeRange(ranges[rank]);
      for (int index = 0; index < DEGREE_SCALES.length; index++) {
        int start = layout.getStart(rank, index);
        double change = update[getColumnSlot(rank) + 1 + index];
        if (index >= UpdateLayout.TABLE_COUNT) {
          expanded[start] = (float) change;
          continue;
        }
        for (int tap = 0; tap < pulse.cells().length; tap++) {
          expanded[start + pulse.cells()[tap]] = (float) (change * pulse.values()[tap]);
        }
      }
    }
    return expanded;
  }

  private double computeLogit(EncodedRecord record) {
    double logit = baseLogit;
    for (int feature = 0; feature < record.getFeatureCount(); feature++) {
      int slot = slots[record.getIndex(feature)];
      float value = record.getValue(feature);
      logit +=
          slot >= 0
              ? codeWeights[slot] * value
              : NumberBasis.interpolate(terms[~slot], FeatureMap.locateValue(knots[~slot], value));
    }
    return logit;
  }

  private EncodedRecord convertRecord(
      EncodedRecord raw, boolean[] isPresent, EncodedRecord target) {
    target.copyHeader(raw);
    Arrays.fill(isPresent, false);
    for (int feature = 0; feature < raw.getFeatureCount(); feature++) {
      int slot = slots[raw.getIndex(feature)];
      if (slot >= 0) {
        target.addIndexedFeature(slot, raw.getValue(feature));
        continue;
      }
      isPresent[~slot] = true;
      NumberBasis basis = bases[~slot];
      double position = basis.locateNumber(raw.getValue(feature));
      for (int index = 0; index < basis.getDegreeCount(); index++) {
        target.addIndexedFeature(
            getColumnSlot(~slot) + 1 + index,
            (float) (DEGREE_SCALES[index] * basis.evaluatePolynomial(index, position)));
      }
    }
    for (int rank = 0; rank < isPresent.length; rank++) {
      if (!isPresent[rank]) {
        target.addIndexedFeature(getColumnSlot(rank), 1);
      }
    }
    return target;
  }

  private int getColumnSlot(int rank) {
    return codeIndices.length + SLOTS_PER_COLUMN * rank;
  }
}
