package org.nareva.model.hospital;

import java.util.Arrays;
import org.nareva.model.patient.NumberBasis;

/**
 * The mean and the standard deviation of {@code sign(x) log(1 + |x|)} over a column's numbers x.
 */
record NumberRange(double mean, double deviation) {
  private static final double TAIL_FRACTION = 0.05;

  /** Keeps every number finite as a float. */
  private static final double MAX_LOGARITHM = 80;

  /** Limits outliers, such as a placeholder of 9999, and sorts {@code numbers}. */
  static NumberRange fromSample(float[] numbers) {
    Arrays.sort(numbers);
    int tailCount = (int) (TAIL_FRACTION * numbers.length);
    double lower = computeLogarithm(numbers[tailCount]);
    double upper = computeLogarithm(numbers[numbers.length - 1 - tailCount]);
    double margin = upper > lower ? upper - lower : Double.POSITIVE_INFINITY;
    double[] values = new double[numbers.length];
    Arrays.setAll(
        values,
        index -> Math.clamp(computeLogarithm(numbers[index]), lower - margin, upper + margin));
    double mean = Arrays.stream(values).average().orElseThrow();
    double variance =
        Arrays.stream(values).map(value -> (value - mean) * (value - mean)).average().orElseThrow();
    return new NumberRange(mean, Math.sqrt(variance));
  }

  /** Returns the patient unit's features for numbers whose logarithm is normal. */
  NumberBasis createBasis() {
    return NumberBasis.fromScores(
        score -> {
          double logarithm = Math.clamp(mean + score * deviation, -MAX_LOGARITHM, MAX_LOGARITHM);
          return Math.copySign(StrictMath.expm1(Math.abs(logarithm)), logarithm);
        });
  }

  private static double computeLogarithm(float number) {
    return Math.copySign(StrictMath.log1p(Math.abs(number)), number);
  }
}
