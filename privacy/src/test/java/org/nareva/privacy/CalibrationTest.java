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
import org.nareva.masking.Modulus;

class CalibrationTest {
  @Property(tries = 300, seed = "1")
  void plannedRoundsFitTheCapWithMinimalSigmaAndModulus(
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
    double maxSum = rosterSize * calibration.getBound() + 12.0 * sigma * Math.sqrt(rosterSize);
    assertThat(Modulus.findSmallestAbove((long) (2 * maxSum))).hasValue(calibration.modulus());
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
    assertThat(new Calibration(1, 8, 8, 8, q).getHonestCount()).isEqualTo(7);
    assertThatIllegalArgumentException().isThrownBy(() -> new Calibration(1, 8, 8, 7, q));
    assertThatIllegalArgumentException().isThrownBy(() -> new Calibration(1, 8, 7, 8, q));
    assertThatIllegalArgumentException().isThrownBy(() -> new Calibration(0, 8, 8, 8, q));
    assertThatIllegalArgumentException().isThrownBy(() -> new Calibration(1, 80, 8, 8, q));
    assertThatIllegalArgumentException().isThrownBy(() -> Calibration.compute(1, 8, 8, 0));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Calibration.compute(1 << 30, 1400, 8, 1))
        .withMessageContaining("no modulus below 2^31");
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
