package org.nareva.experiments.twobyte;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.masking.Modulus;
import org.nareva.privacy.Budget;

class CoarseSchemeTest {
  private static final int DIMENSION = 16_000;
  private static final int SITE_COUNT = 1400;

  @ParameterizedTest
  @CsvSource({"3, 2160, 1, 14", "8, 5, 16384, 16"})
  void worstCaseTotalHasOnlyTheCalibratedError(
      double epsilon, int roundCount, int segmentLength, int expectedBitWidth) {
    CoarseScheme scheme = createScheme(epsilon, roundCount, segmentLength);
    var result = SimulatedRound.run(scheme, createUnitVector(), SITE_COUNT);

    double expectedError = scheme.fine().sigma() * Math.sqrt(SITE_COUNT) / scheme.fine().getGrid();
    assertThat(scheme.modulus().getBitWidth()).isEqualTo(expectedBitWidth);
    assertThat(result.rmsError()).isCloseTo(expectedError, withinPercentage(3));
    assertThat(result.maxError()).isLessThan(6 * expectedError);
  }

  @Test
  void theRotatedModulusWrapsWithoutRotation() {
    CoarseScheme unrotated = createScheme(8, 5, 1);
    Modulus modulus = createScheme(8, 5, 16_384).modulus();
    var scheme =
        new CoarseScheme(
            DIMENSION, unrotated.rotation(), unrotated.fine(), unrotated.step(), modulus);

    assertThat(SimulatedRound.run(scheme, createUnitVector(), SITE_COUNT).maxError())
        .isGreaterThan(SITE_COUNT / 2.0);
  }

  /** Computes the exact distribution of two rounded releases, for step 9 and two splits of 8. */
  @Test
  void coarseTotalDependsOnlyOnTheFineSumUnlessNoiseIsTooSmall() {
    assertThat(computeDistance(72)).isLessThan(1e-13);
    assertThat(computeDistance(2)).isGreaterThan(0.1);
  }

  private static double computeDistance(double sigma) {
    double[] first = computeTotalDistribution(4, 4, sigma);
    double[] second = computeTotalDistribution(0, 8, sigma);
    Arrays.setAll(first, i -> Math.abs(first[i] - second[i]));
    return Arrays.stream(first).sum() / 2;
  }

  private static double[] computeTotalDistribution(int left, int right, double sigma) {
    double[] masses = new double[501];
    for (int x = -1000; x <= 1000; x++) {
      for (int y = -1000; y <= 1000; y++) {
        int total = (int) (Math.round((left + x) / 9.0) + Math.round((right + y) / 9.0));
        masses[250 + total] += Math.exp(-(x * x + y * y) / (2 * sigma * sigma));
      }
    }
    double totalMass = Arrays.stream(masses).sum();
    return Arrays.stream(masses).map(mass -> mass / totalMass).toArray();
  }

  private static CoarseScheme createScheme(double epsilon, int roundCount, int segmentLength) {
    long allowance = new Budget(epsilon, 1e-6, roundCount).getAllowance();
    var rotation = new HadamardRotation(segmentLength, 1);
    return CoarseScheme.create(DIMENSION, rotation, SITE_COUNT, 934, allowance);
  }

  private static float[] createUnitVector() {
    float[] update = new float[DIMENSION];
    update[7] = 1;
    return update;
  }
}
