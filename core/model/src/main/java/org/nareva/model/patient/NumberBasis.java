package org.nareva.model.patient;

import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.nareva.records.FeatureMap;

/**
 * A column's features: orthogonal polynomials of a number's normal score, tabulated at its distinct
 * quantiles and interpolated linearly between them. So no unit, skew or outlier changes their
 * scale.
 */
public final class NumberBasis {
  private static final int QUANTILE_COUNT = FeatureMap.MAX_KNOT_COUNT;
  private static final double MAX_SCORE = 3.2;

  final float[] quantiles;
  final float[] knots;

  /** By knot: the share of the numbers that it stands for. */
  final double[] masses;

  /** By degree minus 1, and knot. A column with few distinct values has fewer degrees. */
  final double[][] table;

  /** {@code quantiles} ascend, and are those of {@link #fromTree}. */
  NumberBasis(float[] quantiles) {
    this.quantiles = quantiles;
    float[] distinct = new float[QUANTILE_COUNT];
    double[] densities = new double[QUANTILE_COUNT];
    double[] scores = new double[QUANTILE_COUNT];
    double densitySum = 0;
    int count = 0;
    for (int index = 0; index < QUANTILE_COUNT; index++) {
      if (index == 0 || quantiles[index] > quantiles[index - 1]) {
        distinct[count++] = quantiles[index];
      }
      double density = computeDensity(getScore(index));
      densities[count - 1] += density;
      scores[count - 1] += density * getScore(index);
      densitySum += density;
    }
    knots = Arrays.copyOf(distinct, count);
    masses = new double[count];
    for (int knot = 0; knot < count; knot++) {
      scores[knot] /= densities[knot];
      masses[knot] = densities[knot] / densitySum;
    }
    table = createPolynomials(scores, Math.min(RoundLayout.MAX_DEGREE, count - 1));
  }

  static NumberBasis fromTree(NumberTree tree) {
    return fromScores(score -> tree.estimateQuantile(computeNormalProbability(score)));
  }

  /** {@code quantileByScore} gives the number at a normal score, and does not decrease. */
  public static NumberBasis fromScores(DoubleUnaryOperator quantileByScore) {
    float[] quantiles = new float[QUANTILE_COUNT];
    for (int index = 0; index < QUANTILE_COUNT; index++) {
      quantiles[index] = (float) quantileByScore.applyAsDouble(getScore(index));
    }
    return new NumberBasis(quantiles);
  }

  /** Evaluates a function that is tabulated by knot, at a result of {@link #locateNumber}. */
  public static double interpolate(double[] values, double position) {
    int lower = (int) position;
    double share = position - lower;
    return (1 - share) * values[lower] + share * values[Math.min(lower + 1, values.length - 1)];
  }

  public float[] copyKnots() {
    return knots.clone();
  }

  public int getDegreeCount() {
    return table.length;
  }

  public double locateNumber(float number) {
    return FeatureMap.locateValue(knots, number);
  }

  /** Evaluates the polynomial of degree {@code degreeIndex + 1}. */
  public double evaluatePolynomial(int degreeIndex, double position) {
    return interpolate(table[degreeIndex], position);
  }

  /** Returns by knot the sum of the polynomials, with {@code coefficients} from degree 1 on. */
  public double[] computeTerms(double[] coefficients) {
    double[] terms = new double[knots.length];
    for (int index = 0; index < table.length; index++) {
      for (int knot = 0; knot < terms.length; knot++) {
        terms[knot] += coefficients[index] * table[index][knot];
      }
    }
    return terms;
  }

  /** Returns the mean of the product of two functions, which are tabulated by knot. */
  public double computeMeanProduct(double[] first, double[] second) {
    double sum = 0;
    for (int knot = 0; knot < masses.length; knot++) {
      sum += masses[knot] * first[knot] * second[knot];
    }
    return sum;
  }

  /**
   * Gram-Schmidt. For 17 distinct knots the results are near the normalized Hermite polynomials.
   */
  private double[][] createPolynomials(double[] scores, int maxDegree) {
    double[][] polynomials = new double[maxDegree + 1][knots.length];
    Arrays.fill(polynomials[0], 1);
    for (int degree = 1; degree <= maxDegree; degree++) {
      double[] next = polynomials[degree];
      for (int knot = 0; knot < next.length; knot++) {
        next[knot] = polynomials[degree - 1][knot] * scores[knot] / Math.sqrt(degree);
      }
      for (double[] lower : Arrays.copyOf(polynomials, degree)) {
        double overlap = computeMeanProduct(next, lower) / computeMeanProduct(lower, lower);
        Arrays.setAll(next, knot -> next[knot] - overlap * lower[knot]);
      }
    }
    return IntStream.rangeClosed(1, maxDegree)
        .mapToObj(degree -> polynomials[degree])
        .toArray(double[][]::new);
  }

  private static double getScore(int index) {
    return MAX_SCORE * (2.0 * index / (QUANTILE_COUNT - 1) - 1);
  }

  private static double computeDensity(double score) {
    return StrictMath.exp(-score * score / 2) / Math.sqrt(2 * Math.PI);
  }

  /** Sums Marsaglia's series, which gives the same bits on every JVM. */
  private static double computeNormalProbability(double score) {
    double sum = 0;
    double term = score;
    for (int divisor = 3; sum + term != sum; divisor += 2) {
      sum += term;
      term *= score * score / divisor;
    }
    return 0.5 + computeDensity(score) * sum;
  }
}
