package org.nareva.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.masking.Keystream;
import org.nareva.masking.Mask;
import org.nareva.masking.Modulus;
import org.nareva.masking.Ring;
import org.nareva.masking.Vectors;

class ReleaseTest {
  private final Keystream random = Keystream.fromSeed(new byte[0], "test");

  @ParameterizedTest
  @CsvSource({
    "1, 8, 9223372036854775807, 3e38",
    "2049, 1400, 9223372036854775807, -3e38",
    "100, 1400, 85000000, 1",
    "100, 1400, 210000000000, 1",
    "1, 8, 5000, -1",
    "1, 8, 1065, -1"
  })
  void sumDoesNotWrapWhenEverySitePutsItsNormInOneCoordinate(
      int dimension, int siteCount, long allowance, float value) {
    var calibration = Calibration.compute(dimension, siteCount, siteCount, allowance);
    Modulus modulus = Modulus.of(calibration.modulus());
    Mask mask = new Mask(modulus, new byte[32]);
    float[] update = new float[dimension];
    update[0] = value;
    int[] sum = new int[Ring.getPaddedLength(dimension)];
    long[] expected = new long[sum.length];
    int[] keySum = new int[Ring.DEGREE];
    for (int site = 0; site < siteCount; site++) {
      int[] release = Release.create(update, 1, 1, calibration, random);
      Arrays.setAll(expected, i -> expected[i] + release[i]);
      int[] key = mask.sampleKey(random);
      mask.apply(release, key);
      Vectors.add(modulus, sum, 0, release, 0, sum.length);
      Vectors.add(modulus, keySum, 0, key, 0, keySum.length);
    }
    int[] wronglyUnmasked = sum.clone();
    mask.remove(sum, keySum);
    assertThat(Arrays.stream(sum).asLongStream().toArray()).isEqualTo(expected);
    assertThat((double) sum[0] * calibration.quantizationStep())
        .isCloseTo(
            Math.signum(value) * 4096.0 * siteCount,
            within(6.0 * calibration.sigma() * Math.sqrt(siteCount)));
    assertThat(calibration.isWithinNormBound(sum, siteCount)).isTrue();

    keySum[0] = modulus.reduce(keySum[0] + 1L);
    mask.remove(wronglyUnmasked, keySum);
    assertThat(calibration.isWithinNormBound(wronglyUnmasked, siteCount)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "10, 1, 1228.8",
    "5, 1, 2457.6",
    "1, 1, 2457.6",
    "1, 0.25, 614.4",
    "1e-320, 1, 2457.6"
  })
  void clipsScalesAndRoundsWithoutBias(double clipNorm, double weight, double expectedMean) {
    Calibration calibration = createCalibration(2);
    double sum = 0;
    for (int trial = 0; trial < 10_000; trial++) {
      sum -= roundUpdate(new float[] {-3, 4}, clipNorm, weight, calibration)[0];
    }
    assertThat(sum / 10_000).isCloseTo(expectedMean, within(0.025));
  }

  /** Coordinates near half-integers have the largest rounding variance and force retries. */
  @Test
  void roundedNormNeverExceedsTheBound() {
    float[] update = new float[4];
    Arrays.fill(update, 2047.5f);
    update[0] = 2049.5f;
    Calibration calibration = createCalibration(update.length);
    for (int trial = 0; trial < 2000; trial++) {
      int[] rounded = roundUpdate(update, 4096, 1, calibration);
      assertThat(computeNorm(rounded)).isLessThanOrEqualTo(calibration.getBound());
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, Double.MIN_VALUE})
  void addsFullNoiseToZeroUpdateAndPadding(double clipNorm) {
    Calibration calibration = createCalibration(1);
    int[] release = Release.create(new float[1], clipNorm, 1, calibration, random);
    assertThat(release).hasSize(Ring.DEGREE);
    assertThat(computeNorm(release) / Math.sqrt(Ring.DEGREE))
        .isCloseTo(
            (double) calibration.sigma() / calibration.quantizationStep(), withinPercentage(8));
  }

  @Test
  void quantizesEveryValueAfterAddingNoise() {
    float[] update = new float[5000];
    Arrays.fill(update, 0.01f);
    Calibration calibration = createCalibration(update.length);
    Keystream sameRandom = Keystream.fromSeed(new byte[0], "test");
    int[] expected = new int[Ring.getPaddedLength(update.length)];
    Release.roundUpdate(expected, update, 1, 1, sameRandom);
    int[] noise = new int[expected.length];
    int[] block = new int[Ring.DEGREE];
    for (int start = 0; start < noise.length; start += block.length) {
      DiscreteGaussian.of(calibration.sigma())
          .fillSamples(block, new int[block.length], new int[block.length], sameRandom);
      System.arraycopy(block, 0, noise, start, block.length);
    }
    Arrays.setAll(expected, index -> expected[index] + noise[index]);
    Arrays.setAll(
        expected, i -> QuantizerTest.divideToNearest(expected[i], calibration.quantizationStep()));

    assertThat(Release.create(update, 1, 1, calibration, random)).isEqualTo(expected);
  }

  /** Each value is an eighth of a unit, so quantizing before the noise would yield zero. */
  @Test
  void preservesTheMeanOfValuesBelowOneUnit() {
    float[] update = new float[200_000];
    Calibration calibration = createCalibration(update.length);
    Arrays.fill(update, (float) (calibration.getUnit() / 8));
    double sum = 0;
    for (int site = 0; site < 48; site++) {
      int[] release = Release.create(update, 1, 1, calibration, random);
      sum += Arrays.stream(release, 0, update.length).average().orElseThrow();
    }
    double standardError = calibration.getStandardDeviation(48) / Math.sqrt(update.length);
    assertThat(sum).isCloseTo(48.0 / 8, within(4 * standardError));
  }

  @ParameterizedTest
  @ValueSource(floats = {Float.NaN, Float.POSITIVE_INFINITY, Float.NEGATIVE_INFINITY})
  void rejectsNonFiniteInput(float invalid) {
    float[] update = new float[3000];
    assertRejected(update, invalid, 1);
    assertRejected(update, 1, invalid);
    update[2999] = invalid;
    assertRejected(update, 1, 1);
  }

  @Test
  void rejectsWrongLengthAndRange() {
    assertRejected(new float[2999], 1, 1);
    assertRejected(new float[4096], 1, 1);
    assertRejected(new float[3000], 0, 1);
    assertRejected(new float[3000], 1, 0);
    assertRejected(new float[3000], 1, 1.01);
  }

  private void assertRejected(float[] update, double clipNorm, double weight) {
    Calibration calibration = createCalibration(3000);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Release.create(update, clipNorm, weight, calibration, random));
  }

  private static Calibration createCalibration(int dimension) {
    return Calibration.compute(dimension, 48, 32, new Budget(8, 1e-6, 5).getAllowance());
  }

  private static double computeNorm(int[] values) {
    return Math.sqrt(Arrays.stream(values).mapToDouble(x -> (double) x * x).sum());
  }

  @Test
  void releaseDoesNotDependOnThePreviousContentOfItsArray() {
    float[] update = {-3, 4};
    int[] release = new int[Ring.DEGREE];
    Arrays.fill(release, 1_000_000);
    Keystream stream = Keystream.fromSeed(new byte[0], "test");
    Release.roundUpdate(release, update, 1, 1, stream);
    Release.addNoise(release, createCalibration(2), stream);

    assertThat(release).isEqualTo(Release.create(update, 1, 1, createCalibration(2), random));
  }

  private int[] roundUpdate(
      float[] update, double clipNorm, double weight, Calibration calibration) {
    int[] rounded = new int[Release.getLength(calibration.dimension())];
    Release.roundUpdate(rounded, update, clipNorm, weight, random);
    return rounded;
  }
}
