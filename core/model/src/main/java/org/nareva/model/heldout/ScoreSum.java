package org.nareva.model.heldout;

import static org.nareva.model.heldout.ScoreLayout.DIFFERENCE_START;
import static org.nareva.model.heldout.ScoreLayout.DISTANCES;
import static org.nareva.model.heldout.ScoreLayout.MEAN_START;
import static org.nareva.model.heldout.ScoreLayout.OMITTED;
import static org.nareva.model.heldout.ScoreLayout.PAIRS;
import static org.nareva.model.heldout.ScoreLayout.RECORDS;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.nareva.privacy.PatientSum;
import org.nareva.privacy.SiteSum;
import org.nareva.records.HeldOutTable;

/**
 * A site's sum for an evaluation. {@link PatientSum} enforces the sensitivity, for any records and
 * scores of a patient. Not thread-safe.
 */
public final class ScoreSum {
  /** Of a clipped patient's counts of omitted records. */
  private static final double MAX_OMITTED_NORM = 0.6;

  private final ScoreLayout layout;
  private final PatientSum sum;

  // The current patient's vector and record counts, by block.
  private final double[][] blocks;
  private final int[] recordCounts;

  ScoreSum(ScoreLayout layout) {
    this.layout = layout;
    sum =
        new PatientSum(IntStream.range(0, layout.getLength()).toArray(), new int[0], new double[0]);
    blocks = new double[2 * layout.groupCount()][layout.getBlockLength()];
    recordCounts = new int[blocks.length];
  }

  /** Adds every patient of {@code table}. {@code scores} has each model's log-odds, by row. */
  public void addTable(HeldOutTable table, List<double[]> scores) {
    table.forEachPatient(
        row ->
            addRecord(
                row.groups(),
                row.isPositive(),
                scores.stream().mapToDouble(logits -> logits[row.index()]).toArray()),
        this::commitPatient);
  }

  /**
   * Adds a record of the current patient, unless a score is NaN.
   *
   * @param groups has a bit for each of the record's groups
   * @param logits each model's log-odds
   */
  void addRecord(int groups, boolean isPositive, double... logits) {
    if (Arrays.stream(logits).anyMatch(Double::isNaN)) {
      return;
    }
    double[] positions = Arrays.stream(logits).map(ScoreBasis::locateLogit).toArray();
    for (int remaining = groups; remaining != 0; remaining &= remaining - 1) {
      int block = ScoreLayout.getBlock(Integer.numberOfTrailingZeros(remaining), isPositive);
      double[] values = blocks[block];
      recordCounts[block]++;
      double meanWeight = layout.getWeight(block, MEAN_START) / positions.length;
      for (double position : positions) {
        ScoreBasis.addRecord(position, meanWeight, values, MEAN_START);
      }
      if (layout.isPaired()) {
        double weight = layout.getWeight(block, DIFFERENCE_START) / 2;
        ScoreBasis.addRecord(positions[0], weight, values, DIFFERENCE_START);
        ScoreBasis.addRecord(positions[1], -weight, values, DIFFERENCE_START);
        double distance = (positions[0] - positions[1]) / ScoreLayout.MAX_DISTANCE;
        values[DISTANCES] += layout.getWeight(block, DISTANCES) * Math.min(1, distance * distance);
      }
    }
  }

  /** Scales the current patient's vector to the clip norm, adds it, and starts the next patient. */
  void commitPatient() {
    int[] usedBlocks =
        IntStream.range(0, blocks.length).filter(block -> recordCounts[block] > 0).toArray();
    double squaredNorm = 0;
    double squaredCountNorm = 0;
    for (int block : usedBlocks) {
      double count = recordCounts[block];
      double[] values = blocks[block];
      values[RECORDS] = layout.getWeight(block, RECORDS) * count;
      values[PAIRS] =
          layout.getWeight(block, PAIRS)
              * count
              * Math.min(count - 1, layout.getMaxPairCount(block));
      squaredNorm += ScoreBasis.computeDot(values, values);
      double omitted = layout.getWeight(block, OMITTED) * count;
      squaredCountNorm += omitted * omitted;
    }
    double clipFactor = 1 / Math.max(1, Math.sqrt(squaredNorm));
    double keptFraction = clipFactor;
    double omittedFraction = 0;
    // The count of omitted records takes room, which omits further ones.
    for (int iteration = 0; iteration < 4; iteration++) {
      omittedFraction = Math.min(1 - keptFraction, MAX_OMITTED_NORM / Math.sqrt(squaredCountNorm));
      keptFraction =
          clipFactor * Math.sqrt(1 - omittedFraction * omittedFraction * squaredCountNorm);
    }
    for (int block : usedBlocks) {
      double[] values = blocks[block];
      int start = block * values.length;
      for (int offset = 0; offset < values.length; offset++) {
        sum.addValue(start + offset, keptFraction * values[offset]);
      }
      sum.addValue(
          start + OMITTED,
          layout.getWeight(block, OMITTED) * omittedFraction * recordCounts[block]);
      Arrays.fill(values, 0);
      recordCounts[block] = 0;
    }
    sum.commitPatient();
  }

  public SiteSum computeTotal() {
    return sum.computeTotal();
  }
}
