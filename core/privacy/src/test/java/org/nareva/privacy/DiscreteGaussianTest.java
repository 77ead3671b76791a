package org.nareva.privacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.assertj.core.api.Assertions.within;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.masking.Keystream;

class DiscreteGaussianTest {
  /** Bins are sigma / 8 wide; the two outer ones hold the tails beyond 4.5 sigma. */
  private static final int MAX_BIN = 36;

  /** Chi-square with 72 degrees of freedom exceeds this with probability about 1e-6. */
  private static final double MAX_CHI_SQUARE = 145;

  private final Keystream random = Keystream.fromSeed(new byte[0], "test");

  @ParameterizedTest
  @ValueSource(ints = {8, 9, 315, 316, 22_000, 3_000_001})
  void matchesDensityIncludingTails(int sigma) {
    assertThat(computeChiSquare(sampleValues(sigma, 8_000_000), sigma)).isLessThan(MAX_CHI_SQUARE);
  }

  @ParameterizedTest
  @CsvSource({"316, 319", "22000, 21900"})
  void chiSquareDetectsWrongSigma(int actualSigma, int expectedSigma) {
    assertThat(computeChiSquare(sampleValues(actualSigma, 8_000_000), expectedSigma))
        .isGreaterThan(MAX_CHI_SQUARE);
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 22_000, DiscreteGaussian.MAX_SIGMA})
  void matchesExactRejectionSampler(int sigma) {
    ReferenceGaussian reference = new ReferenceGaussian();
    int[] expected =
        IntStream.generate(() -> reference.sampleValue(sigma)).limit(300_000).toArray();
    long[] expectedCounts = countBins(expected, sigma);
    long[] actualCounts = countBins(sampleValues(sigma, expected.length), sigma);
    double chiSquare = 0;
    for (int bin = 0; bin < actualCounts.length; bin++) {
      double total = (double) Math.max(1, actualCounts[bin] + expectedCounts[bin]);
      chiSquare += Math.pow((double) (actualCounts[bin] - expectedCounts[bin]), 2) / total;
    }
    assertThat(chiSquare).isLessThan(MAX_CHI_SQUARE);
  }

  /** A histogram cannot resolve the slope inside a bucket, so fix the bucket and the offset. */
  @ParameterizedTest
  @CsvSource({"316, 2", "20200, 128", "42000000, 262144"})
  void acceptsLastOffsetInProportionToDensity(int sigma, int width) {
    DiscreteGaussian sampler = DiscreteGaussian.of(sigma);
    int bucket = 12 * sigma / width;
    int trialCount = 2_000_000;
    int acceptedCount = 0;
    var source = new ZeroSuffixSource(random);
    for (int trial = 0; trial < trialCount; trial++) {
      int offsetWord = (random.nextInt() & -width) | (width - 1);
      if (sampler.decideProposal(bucket, offsetWord, source) != DiscreteGaussian.NO_SAMPLE) {
        acceptedCount++;
      }
    }
    double start = (double) bucket * width;
    double expected = computeDensity(start + width - 1, sigma) / computeDensity(start, sigma);
    assertThat((double) acceptedCount / trialCount)
        .isCloseTo(expected, within(5 * Math.sqrt((1 - expected) / trialCount)));
  }

  /** Covers every column and trial prefix, both signs, the extreme offsets and alias ties. */
  @ParameterizedTest
  @ValueSource(ints = {8, 315, 316, 22_000, 3_000_001, DiscreteGaussian.MAX_SIGMA})
  void fastPathAcceptsOnlyWhatTheExactPathAcceptsWithoutMoreBits(int sigma) {
    DiscreteGaussian sampler = DiscreteGaussian.of(sigma);
    RandomGenerator noBits =
        () -> {
          throw new AssertionError("the fast path accepted a proposal that needs more bits");
        };
    int[] bucketWords = new int[AliasTable.SIZE];
    int[] offsetWords = new int[AliasTable.SIZE];
    int[] samples = new int[AliasTable.SIZE];
    long acceptedCount = 0;
    for (int highBits = 0; highBits < 4096; highBits++) {
      // Bit 30 is unused, so it selects the offset. A threshold prefix of 0 ties in a full column.
      int offsetWord = (highBits << 20) | ((highBits & 1024) == 0 ? 0 : 0xFFFFF);
      Arrays.fill(offsetWords, offsetWord);
      Arrays.setAll(bucketWords, i -> (random.nextInt() << (12 + random.nextInt(20))) | i);
      sampler.screenProposals(bucketWords, offsetWords, samples);
      for (int i = 0; i < samples.length; i++) {
        if (samples[i] != DiscreteGaussian.NO_SAMPLE) {
          acceptedCount++;
          int expected = sampler.decideProposal(bucketWords[i], offsetWord, noBits);
          if (samples[i] != expected) {
            fail("column %d, word %x: %d, expected %d", i, offsetWord, samples[i], expected);
          }
        }
      }
    }
    assertThat(acceptedCount).isGreaterThan(4096L * samples.length / 2);
  }

  @ParameterizedTest
  @CsvSource({"8, 1", "315, 1", "22000, 128", "67108864, 262144"})
  void fixedPointWeightsAreAccurateTo220Bits(int sigma, int width) {
    int bucketCount = Math.ceilDiv(13 * sigma, width);
    BigInteger[] weights = DiscreteGaussian.computeWeights(sigma, width, bucketCount);
    MathContext precision = new MathContext(120);
    for (int bucket : new int[] {1, bucketCount / 2, bucketCount - 1}) {
      BigDecimal exponent =
          BigDecimal.valueOf((long) bucket * width)
              .pow(2)
              .divide(BigDecimal.valueOf(2L * sigma * sigma), precision);
      BigDecimal exponential = BigDecimal.ONE;
      for (int k = 600; k >= 1; k--) {
        exponential =
            BigDecimal.ONE.add(
                exponential.multiply(exponent).divide(BigDecimal.valueOf(k), precision));
      }
      BigInteger expected = BigDecimal.TWO.pow(256).divide(exponential, precision).toBigInteger();
      assertThat(weights[bucket].subtract(expected).bitLength()).isLessThan(36);
    }
  }

  private int[] sampleValues(int sigma, int count) {
    int[] values = new int[Math.ceilDiv(count, 16) * 16];
    DiscreteGaussian.of(sigma)
        .fillSamples(values, new int[values.length], new int[values.length], random);
    return Arrays.copyOf(values, count);
  }

  private static double computeChiSquare(int[] samples, int sigma) {
    double[] masses = new double[2 * MAX_BIN + 1];
    int step = Math.max(1, sigma / 100_000);
    for (int x = -8 * sigma; x <= 8 * sigma; x += step) {
      masses[computeBin(x, sigma)] += computeDensity(x, sigma);
    }
    double scale = samples.length / Arrays.stream(masses).sum();
    long[] counts = countBins(samples, sigma);
    return IntStream.range(0, counts.length)
        .mapToDouble(i -> Math.pow((double) counts[i] - masses[i] * scale, 2) / (masses[i] * scale))
        .sum();
  }

  private static double computeDensity(double x, double sigma) {
    return Math.exp(-x * x / (2 * sigma * sigma));
  }

  private static long[] countBins(int[] samples, int sigma) {
    long[] counts = new long[2 * MAX_BIN + 1];
    for (int sample : samples) {
      counts[computeBin(sample, sigma)]++;
    }
    return counts;
  }

  private static int computeBin(int value, int sigma) {
    return MAX_BIN + Math.clamp(Math.floorDiv(8L * value, sigma), -MAX_BIN, MAX_BIN);
  }

  /** Leaves the alias table's tie-breaking bytes zero, so that a tie selects the column itself. */
  private record ZeroSuffixSource(Keystream random) implements RandomGenerator {
    @Override
    public long nextLong() {
      return random.nextLong();
    }

    @Override
    public void nextBytes(byte[] bytes) {
      Arrays.fill(bytes, (byte) 0);
    }
  }
}
