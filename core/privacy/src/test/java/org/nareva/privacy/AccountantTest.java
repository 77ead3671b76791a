package org.nareva.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.ValueSource;

class AccountantTest {
  @ParameterizedTest
  @CsvFileSource(resources = "/accounting-reference.csv", useHeadersInDisplayName = true)
  void matchesReferenceFigures(
      double noiseMultiplier,
      long rounds,
      double delta,
      double rho,
      double rdpEpsilon,
      double exactEpsilon) {
    assertThat(Accountant.computeRhoForNoise(noiseMultiplier, rounds))
        .isCloseTo(rho, withinPercentage(1e-9));
    double epsilon = Accountant.computeEpsilon(rho, delta);
    assertThat(epsilon).isGreaterThan(exactEpsilon).isCloseTo(rdpEpsilon, withinPercentage(0.01));
    assertThat(Accountant.computeNoiseMultiplier(Accountant.computeRho(epsilon, delta), rounds))
        .isCloseTo(noiseMultiplier, withinPercentage(1e-9));
  }

  @Test
  void reportsZeroForNegligibleRho() {
    assertThat(Accountant.computeEpsilon(0, 1e-6)).isZero();
    assertThat(Accountant.computeEpsilon(1e-20, 1e-6)).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {-1, Double.NaN, Double.POSITIVE_INFINITY})
  void rejectsInvalidNumber(double invalid) {
    assertThatIllegalArgumentException().isThrownBy(() -> Accountant.computeEpsilon(invalid, 0.1));
    assertThatIllegalArgumentException().isThrownBy(() -> Accountant.computeEpsilon(1, invalid));
    assertThatIllegalArgumentException().isThrownBy(() -> Accountant.computeRho(invalid, 0.1));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Accountant.computeRhoForNoise(invalid, 1));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Accountant.computeNoiseMultiplier(invalid, 1));
    assertThatIllegalArgumentException().isThrownBy(() -> new Budget(invalid, 1e-6, 1));
    assertThatIllegalArgumentException().isThrownBy(() -> new Budget(3, invalid, 1));
  }

  @Test
  void rejectsBudgetOutOfRange() {
    assertThatIllegalArgumentException().isThrownBy(() -> new Budget(3, 1e-6, 0));
    assertThatIllegalArgumentException().isThrownBy(() -> new Budget(3, 1e-6, Long.MAX_VALUE));
    assertThatIllegalArgumentException().isThrownBy(() -> new Budget(1e7, 1e-6, 1));
  }
}
