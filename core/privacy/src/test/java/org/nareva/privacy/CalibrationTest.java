package org.nareva.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.masking.Modulus;
import org.nareva.masking.ModulusSwitch;
import org.nareva.masking.Ring;

class CalibrationTest {
  @Property(tries = 300, seed = "1")
  void plannedRoundsFitTheCapWithMinimalSigmaModulusAndStep(
      @ForAll @IntRange(min = 1, max = 50_000_000) int dimension,
      @ForAll @IntRange(min = 8, max = 6000) int floor,
      @ForAll @DoubleRange(min = 1, max = 1000) double epsilon,
      @ForAll @IntRange(min = 1, max = 10_000) int rounds) {
    Budget budget = new Budget(epsilon, 1e-6, rounds);
    int rosterSize = 2 * floor;
    var calibration = Calibration.compute(dimension, rosterSize, floor, budget.getAllowance());
    int sigma = calibration.sigma();

    assertThat(calibration.getCost()).isEqualTo(computeReferenceCost(calibration, sigma));
    assertThat(calibration.getCost() * rounds).isLessThanOrEqualTo(budget.getCap());
    assertThat(Accountant.computeEpsilon(Accountant.convertUnitsToRho(budget.getCap()), 1e-6))
        .isBetween(epsilon - 1e-9, epsilon);
    if (sigma > 8) {
      assertThat(computeReferenceCost(calibration, sigma - 1)).isGreaterThan(budget.getAllowance());
    }
    assertThat(calibration.getMaxSquaredNorm())
        .isEqualTo(computeSquaredBound(calibration).longValue());
    int maxStep = 1;
    while (sigma >= 8.5 * (maxStep + 2)) {
      maxStep += 2;
    }
    assertThat(Modulus.findSmallestAbove((long) computeReferenceRange(calibration, maxStep)))
        .hasValue(calibration.modulus());
    int minStep = 1;
    while (computeReferenceRange(calibration, minStep) >= calibration.modulus()) {
      minStep += 2;
    }
    assertThat(calibration.quantizationStep()).isEqualTo(minStep).isLessThanOrEqualTo(maxStep);

    // docs/design/quantization.md derives the norm check's error probability from this ratio.
    Modulus modulus = Modulus.of(calibration.modulus());
    var modulusSwitch = new ModulusSwitch(modulus, calibration.uploadBits());
    double variance = Math.pow(calibration.withoutModulusSwitch().getStandardDeviation(1), 2);
    double normBound =
        rosterSize * calibration.getBound() / minStep
            + calibration.getStandardDeviation(rosterSize) * (Math.sqrt(Ring.DEGREE) + 12);
    assertThat(normBound / Math.sqrt(Ring.DEGREE) + modulusSwitch.getMaxError())
        .isLessThan(0.061 * calibration.modulus());

    assertThat(calibration.getStandardDeviation(1))
        .isLessThanOrEqualTo(1.022 * Math.sqrt(variance));
    double narrowerVariance =
        new ModulusSwitch(modulus, calibration.uploadBits() - 1).getErrorVariance();
    assertThat(Math.sqrt(1 + narrowerVariance / variance)).isGreaterThan(1.022);
  }

  @ParameterizedTest
  @CsvSource({
    "1400, 934, 3, 2160, 22230, 2587, 12289, 11",
    "1400, 700, 3, 2160, 25669, 2839, 12289, 11",
    "48, 32, 8, 5, 2457, 67, 12289, 9",
    "8, 8, 3, 2160, 243512, 1351, 12289, 7",
    "1400, 934, 8, 5, 449, 49, 249857, 16"
  })
  void matchesTheDocumentedExamples(
      int rosterSize,
      int floor,
      double epsilon,
      int rounds,
      int sigma,
      int step,
      int modulus,
      int uploadBits) {
    long allowance = new Budget(epsilon, 1e-6, rounds).getAllowance();
    assertThat(Calibration.compute(4_000_000, rosterSize, floor, allowance))
        .isEqualTo(new Calibration(4_000_000, rosterSize, floor, sigma, step, modulus, uploadBits));
  }

  /** The bound is 40 * 4096.5 / 67 + 36.673 * sqrt(40) * (sqrt(2048) + 12) = 15,725.3. */
  @Test
  void checksTheNormInUnitsOfTheStep() {
    var calibration = new Calibration(1, 48, 32, 2457, 67, 12289, 14);
    int[] aggregate = new int[Ring.DEGREE];
    aggregate[5] = -15_725;
    assertThat(calibration.isWithinNormBound(aggregate, 40)).isTrue();
    aggregate[5]--;
    assertThat(calibration.isWithinNormBound(aggregate, 40)).isFalse();
  }

  /** At 9 bits m is 12: 2,445.7 + sqrt(40 (36.673^2 + 48.36)) (sqrt(2048) + 12) + 12 sqrt(2048). */
  @Test
  void normBoundAndDeviationIncludeTheSwitchingError() {
    var calibration = new Calibration(1, 48, 32, 2457, 67, 12289, 9);
    int[] aggregate = new int[Ring.DEGREE];
    aggregate[5] = 16_505;
    assertThat(calibration.isWithinNormBound(aggregate, 40)).isTrue();
    aggregate[5]++;
    assertThat(calibration.isWithinNormBound(aggregate, 40)).isFalse();
    assertThat(calibration.getStandardDeviation(1)).isBetween(37.32, 37.33);
  }

  @ParameterizedTest
  @CsvSource({"0", "8", "10", "15"})
  void rejectsUploadBitsOtherThanDerivedOrFull(int uploadBits) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Calibration(1, 48, 32, 2457, 67, 12289, uploadBits))
        .withMessageContaining("uploadBits must be 9 or 14");
  }

  @ParameterizedTest
  @CsvSource({"8, 3", "25, 3", "42, 5", "1000, 2", "1000, 0", "1000, -1"})
  void rejectsInadmissibleStep(int sigma, int step) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Calibration(1, 8, 8, sigma, step, 249_857, 18))
        .withMessageContaining("quantizationStep");
  }

  @Test
  void computesFloorWithoutBinaryRoundingError() {
    for (int checkedIn = 0; checkedIn <= 10_000; checkedIn++) {
      assertThat(Calibration.computeFloor(0, 2.0 / 3, checkedIn))
          .isEqualTo(Math.max(8, Math.ceilDiv(2 * checkedIn, 3)));
      assertThat(Calibration.computeFloor(20, 0.07, checkedIn))
          .isEqualTo(Math.max(20, Math.ceilDiv(7 * checkedIn, 100)));
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Calibration.computeFloor(8, Double.NaN, 10));
  }

  @Test
  void growsGridWithDimension() {
    assertThat(Calibration.compute(1, 8, 8, 1L << 40).getGrid()).isEqualTo(4096);
    assertThat(Calibration.compute(40_000_000, 8, 8, 1L << 40).getGrid()).isEqualTo(12_650);
  }

  @Test
  void rejectsUnsafeParameters() {
    int q = Calibration.compute(1, 8, 8, Long.MAX_VALUE).modulus();
    int bits = Modulus.of(q).getBitWidth();
    assertThat(new Calibration(1, 8, 8, 8, 1, q, bits).getHonestCount()).isEqualTo(7);
    assertThatIllegalArgumentException().isThrownBy(() -> new Calibration(1, 8, 8, 7, 1, q, bits));
    assertThatIllegalArgumentException().isThrownBy(() -> new Calibration(1, 8, 7, 8, 1, q, bits));
    assertThatIllegalArgumentException().isThrownBy(() -> new Calibration(0, 8, 8, 8, 1, q, bits));
    assertThatIllegalArgumentException().isThrownBy(() -> new Calibration(1, 80, 8, 8, 1, q, bits));
    assertThatIllegalArgumentException().isThrownBy(() -> Calibration.compute(1, 8, 8, 0));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Calibration.compute(1 << 30, 1400, 8, 1))
        .withMessageContaining("exceeds the limit of 2^26");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Calibration.compute(1 << 30, 20_000, 8, Long.MAX_VALUE))
        .withMessageContaining("no modulus below 2^31");
  }

  private static double computeReferenceRange(Calibration calibration, int step) {
    int siteCount = calibration.rosterSize();
    double variance = Math.pow(calibration.sigma(), 2) + (Math.pow(step, 2) - 1) / 12;
    return 2 * (siteCount * calibration.getBound() + 12 * Math.sqrt(siteCount * variance)) / step;
  }

  private static BigDecimal computeSquaredBound(Calibration calibration) {
    BigDecimal grid = BigDecimal.valueOf(calibration.getGrid());
    BigDecimal quarterDimension = BigDecimal.valueOf(calibration.dimension() / 4.0);
    return grid.pow(2)
        .add(quarterDimension)
        .add(grid)
        .add(quarterDimension.sqrt(new MathContext(60)));
  }

  private static long computeReferenceCost(Calibration calibration, long sigma) {
    long honestCount =
        calibration.floor() - Math.max(1, (long) Math.ceil(calibration.floor() / 10.0));
    return computeSquaredBound(calibration)
        .multiply(new BigDecimal("4e12"))
        .divide(BigDecimal.valueOf(2 * honestCount * sigma * sigma), 0, RoundingMode.CEILING)
        .longValueExact();
  }
}
