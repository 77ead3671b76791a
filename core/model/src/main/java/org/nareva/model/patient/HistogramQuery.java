package org.nareva.model.patient;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.nareva.privacy.PatientSum;
import org.nareva.privacy.SiteSum;
import org.nareva.records.EncodedRecord;
import org.nareva.records.FeatureMap;
import org.nareva.records.FeatureSlots;

/**
 * A site's counts, from which the national tier derives the {@link FeatureEncoding}. Each patient
 * adds one vector of norm 1: two size bins, and the rest for labels, codes and numbers. Used once.
 */
final class HistogramQuery implements PatientQuery {
  /** A patient's value in each of the two histograms of sizes. */
  static final double SIZE_VALUE = 0.2;

  private final RoundLayout layout;
  private final int[] rawIndices;

  /** By the records' slot: a code's slot in {@link #sum}. */
  private final int[] codeSlots;

  private final int firstDenseSlot;
  private final PatientSum sum;
  private int rowCount;
  private double codeCount;

  /** {@code rawIndices} are those of the records' slots. */
  HistogramQuery(RoundLayout layout, int[] rawIndices) {
    this.layout = layout;
    this.rawIndices = rawIndices;
    var slots = new FeatureSlots();
    codeSlots =
        Arrays.stream(rawIndices)
            .map(
                index ->
                    index == 0 || index >= layout.dimension
                        ? 0
                        : slots.assignSlot(FeatureMap.foldCodeIndex(index)))
            .toArray();
    int[] codeIndices = slots.copyIndices();
    firstDenseSlot = codeIndices.length;
    int[] indices =
        IntStream.concat(
                Arrays.stream(codeIndices),
                IntStream.range(layout.positiveCountIndex, layout.getTreeStart(layout.columnCount)))
            .toArray();
    sum = new PatientSum(indices, new int[0], new double[0]);
  }

  /** Returns a row's value in the counts of rows and of positive labels. */
  static double computeRowValue(int columnCount) {
    return Math.sqrt(1 + 0.3 * columnCount);
  }

  @Override
  public void addRecord(EncodedRecord record) {
    rowCount++;
    sum.addValue(0, computeRowValue(layout.columnCount));
    addDenseValue(
        layout.positiveCountIndex, record.isPositive() ? computeRowValue(layout.columnCount) : 0);
    for (int feature = 0; feature < record.getFeatureCount(); feature++) {
      int slot = record.getIndex(feature);
      float value = record.getValue(feature);
      if (rawIndices[slot] < layout.dimension) {
        sum.addValue(codeSlots[slot], value);
        codeCount += value * value;
      } else {
        int start = layout.getTreeStart(rawIndices[slot] - layout.dimension);
        NumberTree.visitNodes(value, layout.slotCount, offset -> addDenseValue(start + offset, 1));
      }
    }
  }

  @Override
  public void commitPatient() {
    if (rowCount == 0) {
      return;
    }
    sum.normalizePatient(Math.sqrt(1 - 2 * SIZE_VALUE * SIZE_VALUE));
    addDenseValue(layout.sizesStart + findSizeBin(rowCount), SIZE_VALUE);
    addDenseValue(
        layout.sizesStart + RoundLayout.SIZE_BIN_COUNT + findSizeBin(codeCount / rowCount),
        SIZE_VALUE);
    sum.commitPatient();
    rowCount = 0;
    codeCount = 0;
  }

  @Override
  public SiteSum computeTotal() {
    return sum.computeTotal();
  }

  /** Bin n is for the sizes nearest to 2^(n/2). */
  private static int findSizeBin(double size) {
    double squared = size * size;
    return Math.clamp(
        (Math.getExponent(squared * squared) + 1) / 2, 0, RoundLayout.SIZE_BIN_COUNT - 1);
  }

  private void addDenseValue(int index, double value) {
    sum.addValue(firstDenseSlot + index - layout.positiveCountIndex, value);
  }
}
