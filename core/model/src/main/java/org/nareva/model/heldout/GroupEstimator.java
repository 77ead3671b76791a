package org.nareva.model.heldout;

import static org.nareva.model.heldout.ScoreBasis.LENGTH;
import static org.nareva.model.heldout.ScoreBasis.computeDot;

import java.util.Optional;
import org.nareva.model.evaluation.Evaluation;
import org.nareva.model.patient.EvaluationQuery;

/**
 * One group's estimates. An interval comes from the delta method, for the privacy noise and for the
 * sampling of patients. A possible bias b, from clipping or from ties within a bin, adds b^2 to the
 * variance, which keeps the coverage at 95%. An estimate is absent if its denominator is too noisy.
 */
final class GroupEstimator {
  /** In deviations. Below it, a ratio is too far from Gaussian for its interval. */
  private static final double MIN_DENOMINATOR = 4;

  /**
   * The omitted records' mean influence on an AUC or a slope, in root mean squares of all records'.
   * It is 0.6 in Diabetes 130, whose frequent patients have the highest scores.
   */
  private static final double RANK_BIAS_FACTOR = 0.8;

  private static final double[] ZEROS = new double[LENGTH];

  /** {@code margin} is half the width of a 95% interval. */
  record Estimate(double value, double margin) {}

  private interface RecordTerm {
    double computeTerm(int label, double risk);
  }

  /** By label: 0 for the negative records, and 1 for the positive ones. */
  private final NoisedBlock[] blocks;

  private final double count;
  private final double countVariance;

  private final boolean boundsClusters;

  GroupEstimator(ScoreLayout layout, int group, double[] total, double deviation) {
    this(layout, group, total, deviation, /* boundsClusters= */ true);
  }

  /** Without {@code boundsClusters}, it reproduces the intervals of release 0.5.0. */
  GroupEstimator(
      ScoreLayout layout, int group, double[] total, double deviation, boolean boundsClusters) {
    this.boundsClusters = boundsClusters;
    blocks =
        new NoisedBlock[] {
          new NoisedBlock(layout, ScoreLayout.getBlock(group, false), total, deviation),
          new NoisedBlock(layout, ScoreLayout.getBlock(group, true), total, deviation)
        };
    count = blocks[0].count + blocks[1].count;
    countVariance = blocks[0].countVariance + blocks[1].countVariance;
  }

  /** Returns the records that count, after clipping. */
  Estimate estimateRecordCount() {
    return createEstimate(count, countVariance);
  }

  /** Returns the larger of the labels' omitted fractions. */
  double estimateOmittedFraction() {
    double fraction = 0;
    for (NoisedBlock block : blocks) {
      fraction =
          Math.max(fraction, block.omittedCount / (Math.max(1, block.count) + block.omittedCount));
    }
    return hasBothLabels() ? fraction : 0;
  }

  Optional<Estimate> estimateObservedRate() {
    return estimateMean(0, (label, _) -> label);
  }

  Optional<Estimate> estimateMeanRisk(int model) {
    return estimateMean(model, (_, risk) -> risk);
  }

  Optional<Estimate> estimateBrierScore(int model) {
    return estimateMean(model, (label, risk) -> (label - risk) * (label - risk));
  }

  Optional<Estimate> estimateAuc(int model) {
    if (!hasBothLabels()) {
      return Optional.empty();
    }
    Linearization auc = linearizeAuc(model);
    return Optional.of(createEstimate(auc.value(), computeVariance(model, auc)));
  }

  Optional<Estimate> estimateSlope(int model) {
    if (!hasBothLabels()) {
      return Optional.empty();
    }
    return SlopeFit.fitSlope(blocks[0].histograms[model], blocks[1].histograms[model])
        .map(slope -> createEstimate(slope.value(), computeVariance(model, slope)));
  }

  /** Returns the first model's AUC minus the second's. Their ranks must not be opposed. */
  Optional<Estimate> estimateAucDifference() {
    if (!hasBothLabels()) {
      return Optional.empty();
    }
    Linearization first = linearizeAuc(0);
    Linearization second = linearizeAuc(1);
    double binningBias = Math.max(first.binningBias(), second.binningBias());
    double variance = binningBias * binningBias;
    // Two scores that are d bins apart differ in rank by about d times the fraction of tied pairs.
    double maxRankDistance =
        ScoreLayout.MAX_DISTANCE * Math.max(computeTieFraction(0), computeTieFraction(1));
    double[] meanSquares = new double[2];
    for (int label = 0; label < 2; label++) {
      NoisedBlock block = blocks[label];
      variance +=
          block.computeNoiseVariance(
              first.influences()[label],
              NoisedBlock.addMultiple(ZEROS, -1, second.influences()[label]));
      double unpaired = computeMeanSquare(0, first, label) + computeMeanSquare(1, second, label);
      double maxInfluence = maxRankDistance / block.count;
      double maxSquare = Math.max(2 * maxInfluence * maxInfluence, 1.5 * unpaired);
      meanSquares[label] = Math.min(unpaired, block.meanDistance * maxSquare);
    }
    // Both models lose the same records, so much of their bias cancels.
    variance += computeRecordsVariance(meanSquares, RANK_BIAS_FACTOR / 2);
    return Optional.of(createEstimate(first.value() - second.value(), variance));
  }

  /** Each term is in [0, 1], which bounds the variance of a record. */
  private Optional<Estimate> estimateMean(int model, RecordTerm function) {
    if (!isMeasurable(count, countVariance)) {
      return Optional.empty();
    }
    double[][] terms = new double[2][LENGTH];
    double mean = 0;
    for (int label = 0; label < 2; label++) {
      for (int bin = 0; bin < LENGTH; bin++) {
        double risk = EvaluationQuery.computeProbability(ScoreBasis.getLogit(bin));
        terms[label][bin] = function.computeTerm(label, risk);
      }
      mean += computeDot(terms[label], blocks[label].histograms[model]) / count;
    }
    for (double[] influences : terms) {
      for (int bin = 0; bin < LENGTH; bin++) {
        influences[bin] = (influences[bin] - mean) / count;
      }
    }
    var linearization = new Linearization(mean, terms, /* binningBias= */ 0);
    double[] meanSquares = {
      computeMeanSquare(model, linearization, 0), computeMeanSquare(model, linearization, 1)
    };
    double boundedMean = Math.clamp(mean, 0, 1);
    double maxSamplingVariance =
        Math.max(blocks[0].designEffect, blocks[1].designEffect)
            * boundedMean
            * (1 - boundedMean)
            / count;
    // Frequent patients can have twice the others' odds.
    double bias =
        (blocks[0].omittedCount + blocks[1].omittedCount) / count * boundedMean * (1 - boundedMean);
    return Optional.of(
        createEstimate(
            mean,
            computeNoiseVariance(model, linearization)
                + Math.max(
                    maxSamplingVariance + bias * bias, computeRecordsVariance(meanSquares, 1))));
  }

  /** Ties count half. */
  private Linearization linearizeAuc(int model) {
    double[][] influences = new double[2][LENGTH];
    double negativesBelow = 0;
    double positivesAbove = 1;
    for (int bin = 0; bin < LENGTH; bin++) {
      double negatives = blocks[0].histograms[model][bin] / blocks[0].count;
      double positives = blocks[1].histograms[model][bin] / blocks[1].count;
      influences[0][bin] = positivesAbove - positives / 2;
      influences[1][bin] = negativesBelow + negatives / 2;
      negativesBelow += negatives;
      positivesAbove -= positives;
    }
    double auc = computeDot(influences[1], blocks[1].histograms[model]) / blocks[1].count;
    for (int label = 0; label < 2; label++) {
      for (int bin = 0; bin < LENGTH; bin++) {
        influences[label][bin] = (influences[label][bin] - auc) / blocks[label].count;
      }
    }
    // The bias of a smooth distribution's AUC is quadratic in the bins' width.
    double tieFraction = computeTieFraction(model);
    double bias = tieFraction * tieFraction / 2;
    if (boundsClusters) {
      // Such pairs can have any order, so the margin must be half of their fraction.
      bias = Math.max(bias, computeClusterFraction(model) / 2 / Evaluation.NORMAL_QUANTILE);
    }
    return new Linearization(auc, influences, bias);
  }

  /**
   * Returns the fraction of pairs that are at most one bin apart, beyond what the pairs at a
   * distance of two predict. It is near 0 for smooth scores, and counts the clamped and the nearly
   * equal ones.
   */
  private double computeClusterFraction(int model) {
    double pairCount = 0;
    for (int bin = 0; bin < LENGTH; bin++) {
      for (int other = Math.max(0, bin - 2); other < Math.min(LENGTH, bin + 3); other++) {
        double weight = Math.abs(other - bin) == 2 ? -1.5 : 1;
        pairCount += weight * blocks[0].histograms[model][bin] * blocks[1].histograms[model][other];
      }
    }
    return Math.clamp(pairCount / (blocks[0].count * blocks[1].count), 0, 1);
  }

  private double computeTieFraction(int model) {
    double tieCount = computeDot(blocks[0].histograms[model], blocks[1].histograms[model]);
    return Math.clamp(tieCount / (blocks[0].count * blocks[1].count), 0, 1);
  }

  private double computeVariance(int model, Linearization statistic) {
    double[] meanSquares = {
      computeMeanSquare(model, statistic, 0), computeMeanSquare(model, statistic, 1)
    };
    return computeNoiseVariance(model, statistic)
        + computeRecordsVariance(meanSquares, RANK_BIAS_FACTOR)
        + statistic.binningBias() * statistic.binningBias();
  }

  private double computeNoiseVariance(int model, Linearization statistic) {
    double variance = 0;
    for (int label = 0; label < 2; label++) {
      double[] influences = statistic.influences()[label];
      variance +=
          blocks[label].computeNoiseVariance(
              model == 0 ? influences : ZEROS, model == 0 ? ZEROS : influences);
    }
    return variance;
  }

  /** Returns the mean squared influence of a record with {@code label}. */
  private double computeMeanSquare(int model, Linearization statistic, int label) {
    double[] influences = statistic.influences()[label];
    double sum = 0;
    for (int bin = 0; bin < LENGTH; bin++) {
      sum += blocks[label].histograms[model][bin] * influences[bin] * influences[bin];
    }
    return Math.max(0, sum) / Math.max(1, blocks[label].count);
  }

  /** Returns the sampling variance, plus the squared bias from the omitted records. */
  private double computeRecordsVariance(double[] meanSquares, double biasFactor) {
    double variance = 0;
    double bias = 0;
    for (int label = 0; label < 2; label++) {
      NoisedBlock block = blocks[label];
      variance += block.designEffect * Math.max(1, block.count) * meanSquares[label];
      bias = Math.max(bias, biasFactor * block.omittedCount * Math.sqrt(meanSquares[label]));
    }
    return variance + bias * bias;
  }

  private boolean hasBothLabels() {
    return isMeasurable(blocks[0].count, blocks[0].countVariance)
        && isMeasurable(blocks[1].count, blocks[1].countVariance);
  }

  private static boolean isMeasurable(double count, double variance) {
    return count >= MIN_DENOMINATOR * Math.sqrt(variance + Math.max(1, count));
  }

  private static Estimate createEstimate(double value, double variance) {
    return new Estimate(value, Evaluation.NORMAL_QUANTILE * Math.sqrt(variance));
  }
}
