package org.nareva.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class PatientSumTest {
  private static final int DIMENSION = 2000;
  private static final long ALLOWANCE = new Budget(3, 1e-6, 20).getAllowance();

  /** The sparse part cancels the center except at coordinate 2, which the site lacks. */
  @Test
  void cancellationDoesNotHideAnyOfTheNorm() {
    Calibration calibration =
        Calibration.compute(Query.PATIENT_STATISTICS, SumRange.ROTATED, DIMENSION, 8, 8, ALLOWANCE);
    for (double factor = 1e-300; factor < Double.POSITIVE_INFINITY; factor *= 7) {
      double[] center = {3, 4, 1e-9};
      var sum = new PatientSum(new int[] {1, 0}, new int[] {0, 1, 2}, center);
      sum.addValue(0, factor * center[1]);
      sum.addValue(1, factor * center[0]);
      sum.subtractCenter(factor);
      sum.commitPatient();

      long[] rounded = sum.computeTotal().roundValues(calibration, 0);
      assertThat(Math.sqrt(Arrays.stream(rounded).asDoubleStream().map(v -> v * v).sum()))
          .isLessThanOrEqualTo(calibration.getBound());
    }
  }
}
