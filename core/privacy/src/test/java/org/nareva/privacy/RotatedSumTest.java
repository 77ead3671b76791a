package org.nareva.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.masking.Segment;

class RotatedSumTest {
  private static final long ALLOWANCE = new Budget(3, 1e-6, 20).getAllowance();

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {2048, 4096, 6144, 71_680, 1 << 20, (2 << 20) + 2048})
  void rotationSpreadsEvenTheLastValueAndIsUndone(int length) {
    var rotation = new Rotation(length);
    for (int index : new int[] {0, length / 2, length - 1}) {
      double[] values = new double[length];
      values[index] = 1;

      rotation.listSpans().forEach(span -> rotation.rotateSpan(span, values, span.start()));

      assertThat(computeNorm(values)).isCloseTo(1, withinPercentage(1e-10));
      assertThat(Arrays.stream(values).map(Math::abs).max().orElseThrow())
          .isLessThan(6 / Math.sqrt(Math.min(Segment.LENGTH, length / 2.0)));
      rotation.listSpans().forEach(span -> rotation.restoreSpan(span, values, span.start()));
      values[index] -= 1;
      assertThat(computeNorm(values)).isLessThan(1e-14);
    }
  }

  /** With 1,400 sites. A size of 0 declares none. */
  @ParameterizedTest
  @CsvSource({
    "4000000, 20, 80000, 22",
    "110000000, 20, 80000, 22",
    "110000000, 20, 5000, 18",
    "110000000, 2160, 50000, 18",
    "110000000, 2160, 0, 22",
    "110000000, 20, 0, 25"
  })
  void sizeClassesGiveNarrowUploadsWithoutExtraNoise(
      int dimension, int roundCount, int size, int expectedBits) {
    long allowance = new Budget(3, 1e-6, roundCount).getAllowance();

    Calibration calibration = createCalibration(dimension, 1400, size, allowance);

    assertThat(calibration.uploadBits()).isEqualTo(expectedBits);
    double neededNoise =
        Math.sqrt(Accountant.UNITS_PER_RHO / (2.0 * allowance * calibration.getHonestCount()));
    assertThat(calibration.getStandardDeviation(1) * calibration.getUnit() / neededNoise)
        .isBetween(1.0, 1.035);
  }

  /** All patients are aligned, and the whole norm is in one block. */
  @ParameterizedTest
  @CsvSource({
    "2000, 0, 400000",
    "3000000, 0, 400000",
    "3000000, 2000000, 2000000",
    "3000000, 50, 50"
  })
  void largestSumOfASizeClassKeepsItsWeight(int dimension, int size, int patientCount) {
    Calibration calibration = createCalibration(dimension, 1400, size, ALLOWANCE);
    double[] sum = drawVector(Math.min(dimension, Segment.LENGTH), patientCount * 0.999_999);

    double[] restored =
        Arrays.stream(createSum(sum).roundValues(calibration, size)).asDoubleStream().toArray();

    var rotation = new Rotation(restored.length);
    rotation.listSpans().forEach(span -> rotation.restoreSpan(span, restored, span.start()));
    double[] errors = new double[sum.length];
    Arrays.setAll(errors, index -> restored[index] / calibration.getGrid() - sum[index]);
    assertThat(createSum(sum).computeBounds(calibration, size).isProjected()).isFalse();
    assertThat(computeNorm(errors)).isLessThan(0.025 * patientCount);
    assertThat(computeNorm(restored) / calibration.getGrid()).isGreaterThan(0.995 * patientCount);
  }

  /** The other sites' classes determine the modulus, so this site's share is about one unit. */
  @ParameterizedTest
  @ValueSource(ints = {1, 50, 150})
  void smallClassAmongLargeOnesKeepsItsWeight(int size) {
    int[] sizes = new int[1400];
    Arrays.fill(sizes, 50_000);
    sizes[0] = size;
    Calibration calibration =
        Calibration.compute(
            Query.PATIENT_STATISTICS,
            SumRange.ROTATED,
            Segment.LENGTH - 1,
            SizeClasses.create(sizes),
            Calibration.computeFloor(8, 2.0 / 3, sizes.length),
            new Budget(3, 1e-6, 2160).getAllowance());

    long[] rounded =
        createSum(drawVector(calibration.dimension(), size)).roundValues(calibration, size);

    double norm = computeNorm(Arrays.stream(rounded).asDoubleStream().toArray());
    assertThat(norm / calibration.getGrid()).isCloseTo(size, withinPercentage(0.5));
  }

  /** The sums are rotations of vectors that the cube, the ball, or both cut. */
  @ParameterizedTest
  @CsvSource({"2000, 1", "2000, 300", "1100000, 300", "1100000, 8388608"})
  void clampingDoesNotRaiseTheSensitivity(int dimension, int size) {
    Calibration calibration = createCalibration(dimension, 8, size, ALLOWANCE);
    for (int valueCount : new int[] {1, 100, dimension}) {
      for (double norm : new double[] {0.3 * size, size, size + 5.0}) {
        double[] sum = unrotate(drawVector(valueCount, norm), dimension);
        double[] patient = drawVector(sum.length, 1);
        double[] neighbor = new double[sum.length];
        Arrays.setAll(neighbor, index -> sum[index] + patient[index]);

        long[] first = createSum(sum).roundValues(calibration, size);
        long[] second = createSum(neighbor).roundValues(calibration, size);

        Arrays.setAll(neighbor, index -> (double) (first[index] - second[index]));
        assertThat(computeNorm(neighbor)).isLessThanOrEqualTo(calibration.getBound());
      }
    }
  }

  /** Every site sends a sum far beyond its class, whose rotation has {@code valueCount} values. */
  @ParameterizedTest
  @CsvSource({
    "2000, 8, 0, 1",
    "2000, 1400, 0, 1",
    "2000, 1400, 0, 2048",
    "2000, 20000, 8388608, 2048",
    "2000, 8, 1, 2048",
    "1048575, 1400, 5000, 1",
    "1048575, 1400, 0, 1048576"
  })
  void largestSumsFitTheModulusAndPassTheNormCheckThatUniformValuesFail(
      int dimension, int siteCount, int size, int valueCount) {
    Calibration calibration = createCalibration(dimension, siteCount, size, ALLOWANCE);
    double[] rotated = new double[valueCount];
    Arrays.fill(rotated, -1e30);
    SiteSum sum = createSum(unrotate(rotated, dimension));
    long[] rounded = sum.roundValues(calibration, size);
    int[] remainders = new int[rounded.length];
    int[] quotients = new int[rounded.length];
    long step = calibration.quantizationStep();
    double deviation = calibration.getStandardDeviation(siteCount);

    sum.computeBounds(calibration, size)
        .splitValues(sum.rotateValues(calibration), 0, rounded.length, remainders, quotients);

    assertThat(
            IntStream.range(0, rounded.length)
                .mapToLong(i -> quotients[i] * step + remainders[i])
                .toArray())
        .isEqualTo(rounded);
    double signal = siteCount * ((double) rounded[0] / (double) step);
    assertThat(signal).isNegative();
    assertThat(-signal + 11.7 * deviation).isLessThan(calibration.modulus() / 2.0);
    int[] total =
        Arrays.stream(rounded)
            .mapToInt(
                value ->
                    (int)
                        random.nextGaussian(
                            siteCount * ((double) value / (double) step), deviation))
            .toArray();
    assertThat(calibration.getCost()).isBetween(1L, ALLOWANCE);
    assertThat(calibration.isWithinNormBound(total, siteCount)).isTrue();
    int[] uniform =
        random.ints(total.length, -calibration.modulus() / 2, calibration.modulus() / 2).toArray();
    assertThat(calibration.isWithinNormBound(uniform, siteCount)).isFalse();
  }

  @Test
  void unequalClassesShareTheRangeWithoutExceedingIt() {
    for (int trial = 0; trial < 300; trial++) {
      int[] sizes =
          random.ints(random.nextInt(8, 2000), 0, 24).map(bits -> (1 << bits) - 1).toArray();
      Calibration calibration =
          Calibration.compute(
              Query.PATIENT_STATISTICS,
              SumRange.ROTATED,
              1 << random.nextInt(27),
              SizeClasses.create(sizes),
              8,
              1L << random.nextInt(28, 42));

      double signal =
          Arrays.stream(sizes)
              .mapToDouble(size -> new SumBounds(calibration, size, 1, 1).roundValue(1e30))
              .sum();

      assertThat(
              signal / calibration.quantizationStep()
                  + 11.7 * calibration.getStandardDeviation(sizes.length))
          .isLessThan(calibration.modulus() / 2.0);
    }
  }

  @Test
  void classesThatNoModulusHoldsAreRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createCalibration(2000, 20_000, 1 << 23, 1L << 50))
        .withMessageContaining("max_patients");
  }

  private static Calibration createCalibration(
      int dimension, int siteCount, int size, long allowance) {
    int[] sizes = new int[siteCount];
    Arrays.fill(sizes, size);
    return Calibration.compute(
        Query.PATIENT_STATISTICS,
        SumRange.ROTATED,
        dimension,
        SizeClasses.create(sizes),
        Calibration.computeFloor(8, 2.0 / 3, siteCount),
        allowance);
  }

  /** Returns the vector whose rotation starts with {@code rotated}, and is otherwise zero. */
  private static double[] unrotate(double[] rotated, int dimension) {
    double[] values = Arrays.copyOf(rotated, Release.getLength(dimension));
    var rotation = new Rotation(values.length);
    rotation.listSpans().forEach(span -> rotation.restoreSpan(span, values, span.start()));
    return values;
  }

  private double[] drawVector(int length, double norm) {
    double[] values = IntStream.range(0, length).mapToDouble(_ -> random.nextGaussian()).toArray();
    double factor = norm / computeNorm(values);
    return Arrays.stream(values).map(value -> factor * value).toArray();
  }

  private static SiteSum createSum(double[] values) {
    return new SiteSum(IntStream.range(0, values.length).toArray(), values);
  }

  private static double computeNorm(double[] values) {
    return Math.sqrt(SumBounds.sumSquares(values, 0, values.length));
  }
}
