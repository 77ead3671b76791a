package org.nareva.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PatientSumTest {
  private static final int DIMENSION = 2000;
  private static final long ALLOWANCE = new Budget(3, 1e-6, 20).getAllowance();

  /** The sparse part cancels the center except at coordinate 2, which the site lacks. */
  @Test
  void cancellationDoesNotHideAnyOfTheNorm() {
    Calibration calibration =
        Calibration.compute(Query.PATIENT_GRADIENT, DIMENSION, 8, 8, ALLOWANCE);
    for (double factor = 1e-300; factor < Double.POSITIVE_INFINITY; factor *= 7) {
      double[] center = {3, 4, 1e-9};
      var sum = new PatientSum(new int[] {1, 0}, new int[] {0, 1, 2}, center);
      sum.addValue(0, factor * center[1]);
      sum.addValue(1, factor * center[0]);
      sum.subtractCenter(factor);
      sum.commitPatient();

      double[] squaredNorm = {0};
      sum.computeTotal()
          .roundValues(calibration, (_, value) -> squaredNorm[0] += Math.pow((double) value, 2));
      assertThat(Math.sqrt(squaredNorm[0])).isLessThanOrEqualTo(calibration.getBound());
    }
  }

  @Test
  void statisticsOf400000PatientsAreNotProjectedAndCostNoMore() {
    for (int siteCount : new int[] {8, 200, 1400, 20_000}) {
      for (long allowance : new long[] {ALLOWANCE / 100, ALLOWANCE, ALLOWANCE * 100_000}) {
        Query query = Query.PATIENT_STATISTICS;
        Calibration narrow = Calibration.compute(query, DIMENSION, siteCount, siteCount, allowance);
        Calibration wide =
            Calibration.compute(
                query, SumRange.BUILT_IN_TRAINER, DIMENSION, siteCount, siteCount, allowance);
        long[] rounded = new long[1];

        new SiteSum(new int[] {0}, new double[] {400_000})
            .roundValues(wide, (index, value) -> rounded[index] = value);

        assertThat(rounded).containsExactly(400_000L * wide.getGrid());
        assertThat(wide.getGrid()).isBetween(64, narrow.getGrid());
        assertThat(wide.getBound()).isEqualTo(narrow.getBound());
        assertThat(wide.getCost()).isEqualTo(narrow.getCost());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "PATIENT_GRADIENT, NARROW, 8, 1",
    "PATIENT_GRADIENT, NARROW, 1400, 1",
    "PATIENT_GRADIENT, NARROW, 3000, 2000",
    "PATIENT_STATISTICS, NARROW, 8, 1",
    "PATIENT_STATISTICS, NARROW, 1400, 2000",
    "PATIENT_GRADIENT, BUILT_IN_TRAINER, 8, 1",
    "PATIENT_GRADIENT, BUILT_IN_TRAINER, 1400, 1",
    "PATIENT_GRADIENT, BUILT_IN_TRAINER, 3000, 2000",
    "PATIENT_STATISTICS, BUILT_IN_TRAINER, 1400, 1",
    "PATIENT_STATISTICS, BUILT_IN_TRAINER, 20000, 2000",
    "PATIENT_STATISTICS, WIDE, 1400, 1"
  })
  void largestSumsFitTheModulusAndPassTheNormCheckThatUniformValuesFail(
      Query query, SumRange sumRange, int siteCount, int valueCount) {
    Calibration calibration =
        Calibration.compute(query, sumRange, DIMENSION, siteCount, siteCount, ALLOWANCE);
    float[] update = new float[DIMENSION];
    Arrays.fill(update, 0, valueCount, -Float.MAX_VALUE);
    var sum =
        new SiteSum(
            IntStream.range(0, DIMENSION).toArray(),
            IntStream.range(0, DIMENSION).mapToDouble(index -> update[index]).toArray());
    var trusted = new TrustedSum(calibration, 1, 1);
    int[] trustedRemainders = new int[DIMENSION];
    int[] trustedQuotients = new int[DIMENSION];
    double squaredNorm = trusted.computeSquaredNorm(update, DIMENSION);
    trusted.splitChunk(update, DIMENSION, squaredNorm, trustedRemainders, trustedQuotients);
    int[] remainders = new int[Release.getLength(DIMENSION)];
    int[] quotients = sum.splitValues(calibration, remainders);
    long step = calibration.quantizationStep();
    int[] total = new int[remainders.length];
    var random = new Random(1);
    double deviation = calibration.getStandardDeviation(siteCount);

    sum.roundValues(
        calibration,
        (index, value) -> {
          assertThat(quotients[index] * step + remainders[index]).isEqualTo(value);
          assertThat(trustedQuotients[index] * step + trustedRemainders[index]).isEqualTo(value);
          double signal = siteCount * ((double) value / (double) step);
          assertThat(Math.abs(signal) + 11.7 * deviation).isLessThan(calibration.modulus() / 2.0);
          total[index] = (int) random.nextGaussian(signal, deviation);
        });

    assertThat(quotients[0]).isNegative();
    assertThat(calibration.getCost()).isBetween(1L, ALLOWANCE);
    assertThat(calibration.isWithinNormBound(total, siteCount)).isTrue();
    int[] uniform =
        random.ints(total.length, -calibration.modulus() / 2, calibration.modulus() / 2).toArray();
    assertThat(calibration.isWithinNormBound(uniform, siteCount)).isFalse();
  }
}
