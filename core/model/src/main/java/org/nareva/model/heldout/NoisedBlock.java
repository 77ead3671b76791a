package org.nareva.model.heldout;

import static org.nareva.model.heldout.ScoreBasis.LENGTH;
import static org.nareva.model.heldout.ScoreBasis.computeDot;
import static org.nareva.model.heldout.ScoreLayout.DIFFERENCE_START;
import static org.nareva.model.heldout.ScoreLayout.MEAN_START;

import java.util.Arrays;
import java.util.stream.DoubleStream;

/** The national total of one group and label, in records. Its histograms are unbiased. */
final class NoisedBlock {
  /** The weights of the coordinates whose sum is a histogram's total. */
  private static final double[] TOTAL_WEIGHTS =
      ScoreBasis.convertWeights(DoubleStream.generate(() -> 1).limit(LENGTH).toArray());

  private static final double SQUARED_TOTAL_NORM = computeDot(TOTAL_WEIGHTS, TOTAL_WEIGHTS);

  /** By model and bin. Each has the total {@link #count}. */
  final double[][] histograms;

  final double count;
  final double countVariance;

  /** An upper estimate of the factor by which patients' correlated records raise a variance. */
  final double designEffect;

  /** The bound that the pairs give, as far as the noisier direct count allows. */
  final double omittedCount;

  /** An upper estimate of the mean of {@link ScoreLayout#DISTANCES}. */
  final double meanDistance;

  private final ScoreLayout layout;
  private final int block;
  private final double[] values;
  private final double deviation;

  /** {@code total} and its noise {@code deviation} are in clip norms. */
  NoisedBlock(ScoreLayout layout, int block, double[] total, double deviation) {
    this.layout = layout;
    this.block = block;
    this.deviation = deviation;
    int length = layout.getBlockLength();
    values = Arrays.copyOfRange(total, block * length, (block + 1) * length);
    double[] mean = decodeHistogram(MEAN_START, readSum(ScoreLayout.RECORDS, 0));
    if (layout.isPaired()) {
      double[] difference = decodeHistogram(DIFFERENCE_START, 0);
      histograms =
          new double[][] {addMultiple(mean, 1, difference), addMultiple(mean, -1, difference)};
    } else {
      histograms = new double[][] {mean};
    }
    count = ScoreBasis.sumBins(mean);
    countVariance = computeVariance(MEAN_START, TOTAL_WEIGHTS);
    double divisor = Math.max(1, count);
    designEffect =
        1 + Math.clamp(readSum(ScoreLayout.PAIRS, 0.5) / divisor, 0, layout.getMaxPairCount(block));
    // A limit of k records omits at most 1 / (4 k - 2) of the pairs, and k is about 2/3 of their
    // cap.
    double maxOmitted = readSum(ScoreLayout.PAIRS, 0) / (2.5 * layout.getMaxPairCount(block));
    omittedCount =
        Math.max(
            0,
            Math.clamp(
                maxOmitted, readSum(ScoreLayout.OMITTED, -2), readSum(ScoreLayout.OMITTED, 2)));
    meanDistance = Math.max(0, readSum(ScoreLayout.DISTANCES, 1) / divisor);
  }

  /** Returns the noise variance of the sum of both models' bins under their weights. */
  double computeNoiseVariance(double[] firstWeights, double[] secondWeights) {
    double variance =
        computeVariance(
            MEAN_START, ScoreBasis.convertWeights(addMultiple(firstWeights, 1, secondWeights)));
    if (layout.isPaired()) {
      variance +=
          computeVariance(
              DIFFERENCE_START,
              ScoreBasis.convertWeights(addMultiple(firstWeights, -1, secondWeights)));
    }
    return variance;
  }

  static double[] addMultiple(double[] left, double factor, double[] right) {
    double[] sum = new double[left.length];
    Arrays.setAll(sum, index -> left[index] + factor * right[index]);
    return sum;
  }

  private double readSum(int offset, double deviationCount) {
    return (values[offset] + deviationCount * deviation) / layout.getWeight(block, offset);
  }

  /** Returns the least-squares bins, given a second measurement {@code total} of their sum. */
  private double[] decodeHistogram(int start, double total) {
    double weight = layout.getWeight(block, start);
    double[] coordinates =
        Arrays.stream(values, start, start + LENGTH).map(value -> value / weight).toArray();
    double residual = total - computeDot(TOTAL_WEIGHTS, coordinates);
    return ScoreBasis.decodeBins(
        addMultiple(coordinates, residual / computeResidualVariance(start), TOTAL_WEIGHTS));
  }

  private double computeVariance(int start, double[] weights) {
    double overlap = computeDot(weights, TOTAL_WEIGHTS);
    double unit = deviation / layout.getWeight(block, start);
    double squaredNorm =
        computeDot(weights, weights) - overlap * overlap / computeResidualVariance(start);
    return unit * unit * Math.max(0, squaredNorm);
  }

  /** In units of one coordinate's variance. The difference has a total of exactly 0. */
  private double computeResidualVariance(int start) {
    double ratio = layout.getWeight(block, start) / layout.getWeight(block, ScoreLayout.RECORDS);
    return SQUARED_TOTAL_NORM + (start == MEAN_START ? ratio * ratio : 0);
  }
}
