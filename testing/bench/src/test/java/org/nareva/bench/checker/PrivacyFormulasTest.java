package org.nareva.bench.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.bench.history.HistoryEvent.SpecInfo;
import org.nareva.privacy.Budget;
import org.nareva.privacy.Calibration;

/** The checker's formulas agree with the product's, well within the checker's tolerances. */
class PrivacyFormulasTest {
  @ParameterizedTest
  @CsvSource({"0.01, 1e-9", "0.5, 1e-3", "3, 1e-6", "8, 1e-6", "1000, 0.1"})
  void convertsTheCapBackToEpsilon(double epsilon, double delta) {
    long cap = new Budget(epsilon, delta, 1).getCap();

    assertThat(PrivacyFormulas.computeEpsilon(cap, delta))
        .isCloseTo(epsilon, withinPercentage(5e-5));
  }

  @ParameterizedTest
  @CsvSource({"1, 8", "5000, 11", "4000000, 934", "4200000, 20", "40000000, 140"})
  void computesTheCostOfARelease(int dimension, int floor) {
    var calibration =
        Calibration.compute(dimension, 1400, floor, new Budget(8, 1e-6, 3).getAllowance());
    var spec =
        new SpecInfo(
            "",
            1,
            dimension,
            floor,
            calibration.sigma(),
            calibration.quantizationStep(),
            calibration.modulus(),
            calibration.uploadBits(),
            calibration.query().hasPatientUnit());

    assertThat(PrivacyFormulas.computeCost(spec))
        .isCloseTo((double) calibration.getCost(), withinPercentage(0.05));
  }
}
