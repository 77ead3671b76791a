package org.nareva.model.statistics;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;
import org.nareva.model.evaluation.Evaluation;

/**
 * An estimate from noised counts, and its 95% interval for the value without that noise.
 *
 * @param estimate null if the noise hides whether there is any value
 */
record Interval(@Nullable Double estimate, double lower, double upper) {
  /** {@code deviation} is that of each count's noise, here and below. */
  static Interval estimateCount(double count, double deviation) {
    double margin = computeMargin(deviation);
    return new Interval(
        Math.max(0, Math.rint(count)),
        Math.max(0, Math.floor(count - margin)),
        Math.max(0, Math.ceil(count + margin)));
  }

  /**
   * Estimates {@code min + (max - min) high / (low + high)}, with Fieller's interval. That is exact
   * for a ratio of Gaussians, however noisy the denominator.
   */
  static Interval estimateMean(double low, double high, double deviation, double min, double max) {
    double count = low + high;
    double squaredMargin = computeMargin(deviation) * computeMargin(deviation);
    // The fractions f with (high - f count)^2 <= squaredMargin (f^2 + (1 - f)^2).
    double leading = count * count - 2 * squaredMargin;
    if (count <= 0 || leading <= 0) {
      return new Interval(null, min, max);
    }
    double center = (high * count - squaredMargin) / leading;
    double radius = Math.sqrt(squaredMargin * (low * low + high * high - squaredMargin)) / leading;
    double range = max - min;
    BigDecimal margin = BigDecimal.valueOf(range * Math.min(radius, 1));
    int scale = margin.scale() - margin.precision() + 2; // Two digits of the margin.
    return new Interval(
        roundWithin(min + range * high / count, scale, RoundingMode.HALF_EVEN, min, max),
        roundWithin(min + range * (center - radius), scale, RoundingMode.FLOOR, min, max),
        roundWithin(min + range * (center + radius), scale, RoundingMode.CEILING, min, max));
  }

  /**
   * Estimates the first of {@code points} at which the cumulative count reaches {@code probability}
   * of the total. The interval spans the points that two one-sided tests at 2.5% do not reject.
   */
  static Interval estimateQuantile(
      double[] counts, double deviation, double probability, double[] points) {
    double total = 0;
    for (double count : counts) {
      total += count;
    }
    if (total <= computeMargin(deviation) * Math.sqrt(counts.length)) {
      return new Interval(null, points[0], points[points.length - 1]);
    }
    int first = -1;
    int last = 0;
    int best = 0;
    double excess = -probability * total;
    // Up to a constant, the quantile loss at the current point.
    double loss = 0;
    double minLoss = 0;
    for (int index = 0; index < counts.length - 1; index++) {
      excess += counts[index];
      double margin = computeRankMargin(deviation, probability, index + 1, counts.length);
      if (first < 0 && excess >= -margin) {
        first = index;
      }
      if (excess < margin) {
        last = index + 1;
      }
      loss += excess;
      if (loss < minLoss) {
        minLoss = loss;
        best = index + 1;
      }
    }
    return new Interval(points[best], points[first < 0 ? last : first], points[last]);
  }

  static double computeMargin(double deviation) {
    return Evaluation.NORMAL_QUANTILE * deviation;
  }

  /** Of the sum of the first {@code prefixLength} counts, less {@code probability} of all. */
  static double computeRankMargin(
      double deviation, double probability, int prefixLength, int length) {
    return computeMargin(deviation)
        * Math.sqrt(
            (1 - probability) * (1 - probability) * prefixLength
                + probability * probability * (length - prefixLength));
  }

  private static double roundWithin(
      double number, int scale, RoundingMode mode, double min, double max) {
    return Math.clamp(BigDecimal.valueOf(number).setScale(scale, mode).doubleValue(), min, max);
  }
}
