package org.nareva.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.masking.Ring;

/** Checks the arithmetic, and the lemmas of docs/design/quantization.md on exact distributions. */
class QuantizerTest {
  private static final double ROUNDING_TOLERANCE = 1e-13;

  @Property(tries = 2000, seed = "1")
  void matchesExactDivisionAroundTies(
      @ForAll @IntRange(min = -(1 << 30), max = 1 << 30) int value,
      @ForAll @IntRange(min = 8, max = DiscreteGaussian.MAX_SIGMA) int sigma) {
    int step = Quantizer.computeMaxStep(sigma);
    int belowTie = value / step * step + step / 2;
    int[] values = {value, belowTie, belowTie + 1, -belowTie, -belowTie - 1};
    int[] expected = Arrays.stream(values).map(each -> divideToNearest(each, step)).toArray();

    applyQuantizer(values, step);
    assertThat(values).isEqualTo(expected);
  }

  /** Lemma 1, at the smallest sigma for each step. */
  @ParameterizedTest
  @CsvSource({"9, 1", "26, 3", "43, 5", "77, 9"})
  void releaseContainsIndependentNoiseOfScaleEight(int sigma, int step) {
    assertThat(Quantizer.computeMaxStep(sigma)).isEqualTo(step);
    double residualScale = Math.sqrt(sigma * sigma - 64.0 * step * step);
    for (int value = 0; value < step; value++) {
      Distribution expected =
          Distribution.createGaussian(residualScale, value)
              .quantizeValues(step)
              .addIndependent(Distribution.createGaussian(8, 0));
      assertThat(computeTotal(sigma, step, value).computeDistance(expected))
          .isLessThan(ROUNDING_TOLERANCE);
    }
  }

  /** Lemma 2. */
  @Property(tries = 20, seed = "1")
  void totalIsAPostProcessingOfOneGaussianMechanism(
      @ForAll @IntRange(min = 8, max = 100) int sigma,
      @ForAll @IntRange(min = -50, max = 50) int first,
      @ForAll @IntRange(min = -50, max = 50) int second,
      @ForAll @IntRange(min = -50, max = 50) int third) {
    int step = Quantizer.computeMaxStep(sigma);
    Distribution remainder = Distribution.create(-(step / 2), step / 2, _ -> 1);
    Distribution expected =
        Distribution.createGaussian(sigma * Math.sqrt(3), first + second + third)
            .addIndependent(remainder)
            .addIndependent(remainder)
            .quantizeValues(step);
    assertThat(computeTotal(sigma, step, first, second, third).computeDistance(expected))
        .isLessThan(ROUNDING_TOLERANCE);
  }

  @Test
  void totalRevealsMoreThanTheSumAtAnInadmissibleStep() {
    assertThat(computeTotal(2, 9, 4, 4).computeDistance(computeTotal(2, 9, 0, 8)))
        .isGreaterThan(0.1);
  }

  /** Lemma 3. */
  @ParameterizedTest
  @CsvSource({"8, 1, 5", "26, 3, 1", "77, 9, -4"})
  void errorIsUnbiasedAndSubGaussian(int sigma, int step, int value) {
    Distribution release = computeTotal(sigma, step, value);
    double deviation = new Quantizer(step).computeStandardDeviation(sigma);
    IntToDoubleFunction error = x -> (x - (double) value / step) / deviation;

    assertThat(release.computeMean(error)).isCloseTo(0, within(ROUNDING_TOLERANCE));
    assertThat(release.computeMean(x -> Math.pow(error.applyAsDouble(x), 2)))
        .isCloseTo(1, within(ROUNDING_TOLERANCE));
    for (double slope : new double[] {-4, -1, 1, 4}) {
      assertThat(Math.log(release.computeMean(x -> Math.exp(slope * error.applyAsDouble(x)))))
          .isLessThan(slope * slope / 2 + ROUNDING_TOLERANCE);
    }
  }

  /** The reference for {@link Quantizer}. */
  static int divideToNearest(int value, int step) {
    return BigDecimal.valueOf(value)
        .divide(BigDecimal.valueOf(step), 0, RoundingMode.HALF_EVEN)
        .intValueExact();
  }

  /** Returns the distribution of the sum of one release for each of {@code values}. */
  private static Distribution computeTotal(int sigma, int step, int... values) {
    return Arrays.stream(values)
        .mapToObj(value -> Distribution.createGaussian(sigma, value).quantizeValues(step))
        .reduce(Distribution::addIndependent)
        .orElseThrow();
  }

  /** A probability mass function on the integers in {@code [min, max]}. */
  private static final class Distribution {
    private final int min;
    private final int max;
    private final double[] masses;

    private Distribution(int min, int max) {
      this.min = min;
      this.max = max;
      masses = new double[max - min + 1];
    }

    static Distribution create(int min, int max, IntToDoubleFunction weight) {
      var result = new Distribution(min, max);
      double totalWeight = IntStream.rangeClosed(min, max).mapToDouble(weight).sum();
      Arrays.setAll(result.masses, i -> weight.applyAsDouble(min + i) / totalWeight);
      return result;
    }

    static Distribution createGaussian(double scale, int center) {
      int radius = (int) (13 * scale);
      return create(
          center - radius, center + radius, x -> Math.exp(-Math.pow((x - center) / scale, 2) / 2));
    }

    Distribution addIndependent(Distribution other) {
      var sum = new Distribution(min + other.min, max + other.max);
      for (int i = 0; i < masses.length; i++) {
        for (int j = 0; j < other.masses.length; j++) {
          sum.masses[i + j] += masses[i] * other.masses[j];
        }
      }
      return sum;
    }

    Distribution quantizeValues(int step) {
      int[] values = IntStream.rangeClosed(min, max).toArray();
      applyQuantizer(values, step);
      var result = new Distribution(values[0], values[values.length - 1]);
      for (int i = 0; i < values.length; i++) {
        result.masses[values[i] - result.min] += masses[i];
      }
      return result;
    }

    double computeMean(IntToDoubleFunction function) {
      return IntStream.rangeClosed(min, max)
          .mapToDouble(x -> getMass(x) * function.applyAsDouble(x))
          .sum();
    }

    /** Returns the total variation distance. */
    double computeDistance(Distribution other) {
      return IntStream.rangeClosed(min, max)
          .mapToDouble(x -> Math.max(0, getMass(x) - other.getMass(x)))
          .sum();
    }

    private double getMass(int value) {
      return value < min || value > max ? 0 : masses[value - min];
    }
  }

  private static void applyQuantizer(int[] values, int step) {
    int[] padded = Arrays.copyOf(values, Ring.getPaddedLength(values.length));
    int[] noise = new int[Ring.DEGREE];
    for (int start = 0; start < padded.length; start += Ring.DEGREE) {
      NoiseStream.addAndQuantizeBlock(padded, start, noise, 1.0 / step);
    }
    System.arraycopy(padded, 0, values, 0, values.length);
  }
}
