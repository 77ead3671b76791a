package org.nareva.experiments.twobyte;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.masking.Modulus;
import org.nareva.privacy.Budget;

class RotatedSchemeTest {
  private static final int DIMENSION = 16_000;
  private static final int SITE_COUNT = 1400;

  @ParameterizedTest
  @CsvSource({"3, 2160, 1, 14", "8, 5, 16384, 16"})
  void worstCaseTotalHasOnlyTheCalibratedError(
      double epsilon, int roundCount, int segmentLength, int expectedBitWidth) {
    RotatedScheme scheme = createScheme(epsilon, roundCount, segmentLength);
    var result = SimulatedRound.run(scheme, createUnitVector(), SITE_COUNT);

    double expectedError =
        scheme.calibration().sigma() * Math.sqrt(SITE_COUNT) / scheme.calibration().getGrid();
    assertThat(scheme.modulus().getBitWidth()).isEqualTo(expectedBitWidth);
    assertThat(result.rmsError()).isCloseTo(expectedError, withinPercentage(3));
    assertThat(result.maxError()).isLessThan(6 * expectedError);
  }

  @Test
  void theRotatedModulusWrapsWithoutRotation() {
    RotatedScheme unrotated = createScheme(8, 5, 1);
    Modulus modulus = createScheme(8, 5, 16_384).modulus();
    var scheme = new RotatedScheme(unrotated.rotation(), unrotated.calibration(), modulus);

    assertThat(SimulatedRound.run(scheme, createUnitVector(), SITE_COUNT).maxError())
        .isGreaterThan(SITE_COUNT / 2.0);
  }

  private static RotatedScheme createScheme(double epsilon, int roundCount, int segmentLength) {
    long allowance = new Budget(epsilon, 1e-6, roundCount).getAllowance();
    var rotation = new HadamardRotation(segmentLength, 1);
    return RotatedScheme.create(DIMENSION, rotation, SITE_COUNT, 934, allowance);
  }

  private static float[] createUnitVector() {
    float[] update = new float[DIMENSION];
    update[7] = 1;
    return update;
  }
}
