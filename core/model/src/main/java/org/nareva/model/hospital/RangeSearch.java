package org.nareva.model.hospital;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nareva.model.hospital.RangeGrid.Pulse;

/**
 * Decodes a column's range from the noised sum of its pulses: it weighs every range of the grid by
 * its prior probability and its likelihood. Immutable.
 */
final class RangeSearch {
  private static final double MAX_TYPICAL_MEAN = 6;

  /** What a known range adds to its log-probability. It exceeds the logarithm of any prior. */
  private static final double KNOWN_RANGE_SCORE = 24;

  /** Ranges with this much less log-probability than the best are ignored. */
  private static final double SCORE_SPAN = 15;

  /** The most probable range, and the posterior probability that it is about right. */
  record Finding(NumberRange range, double probability) {}

  private record Candidate(NumberRange range, Pulse pulse, double logPrior) {}

  private final RangeGrid grid;
  private final List<Candidate> candidates;

  RangeSearch(RangeGrid grid) {
    this.grid = grid;
    candidates =
        grid.listRanges().stream()
            .map(range -> new Candidate(range, grid.encodeRange(range), computeLogPrior(range)))
            .toList();
  }

  /**
   * @param starts of the tables in {@code sums} that have multiples of the same pulse
   * @param precisions by table: the log-likelihood of a projection is this times half its square
   */
  Finding findRange(
      float[] sums, int[] starts, double[] precisions, @Nullable NumberRange knownRange) {
    Pulse known = knownRange == null ? null : grid.encodeRange(knownRange);
    double[] scores = new double[candidates.size()];
    int best = 0;
    for (int index = 0; index < scores.length; index++) {
      Candidate candidate = candidates.get(index);
      scores[index] = candidate.logPrior;
      scores[index] +=
          known == null ? 0 : KNOWN_RANGE_SCORE * candidate.pulse.computeOverlap(known);
      for (int table = 0; table < starts.length; table++) {
        double projection = candidate.pulse.project(sums, starts[table]);
        scores[index] += precisions[table] * projection * projection / 2;
      }
      best = scores[index] > scores[best] ? index : best;
    }
    double totalMass = 0;
    double mass = 0;
    double meanSum = 0;
    double logDeviationSum = 0;
    for (int index = 0; index < scores.length; index++) {
      if (scores[index] < scores[best] - SCORE_SPAN) {
        continue;
      }
      Candidate candidate = candidates.get(index);
      double weight = StrictMath.exp(scores[index] - scores[best]);
      totalMass += weight;
      if (candidate.pulse.resembles(candidates.get(best).pulse)) {
        mass += weight;
        meanSum += weight * candidate.range.mean();
        logDeviationSum += weight * StrictMath.log(candidate.range.deviation());
      }
    }
    var range = new NumberRange(meanSum / mass, StrictMath.exp(logDeviationSum / mass));
    return new Finding(grid.limitRange(range), mass / totalMass);
  }

  /** Most columns are counts, or measurements under 400 that vary by at least a hundredth. */
  private static double computeLogPrior(NumberRange range) {
    double deviation = range.deviation();
    double levelWeight =
        deviation > 1.6
            ? 0.1
            : deviation > 0.2 ? 1 : deviation > 0.005 ? 0.3 : deviation > 0.001 ? 0.02 : 0.002;
    double score = range.mean() / deviation;
    double density = 0.05 / (RangeGrid.MAX_MEAN - RangeGrid.MIN_MEAN);
    density += score >= -0.5 && score <= 2 ? (deviation > 0.2 ? 0.4 : 0.1) / (2.5 * deviation) : 0;
    density += score > 0 && range.mean() < MAX_TYPICAL_MEAN ? 0.6 / MAX_TYPICAL_MEAN : 0;
    // The candidates' means are a multiple of their deviation apart.
    return StrictMath.log(levelWeight * density * deviation);
  }
}
