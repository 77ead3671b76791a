package org.nareva.privacy;

import org.nareva.masking.Keystream;
import org.nareva.masking.Ring;

/** Discrete Gaussian noise for consecutive blocks of a release. Not thread-safe. */
public final class NoiseStream {
  private final DiscreteGaussian sampler;
  private final Quantizer quantizer;
  private final Keystream random;
  private final int[] bucketWords = new int[Ring.DEGREE];
  private final int[] offsetWords = new int[Ring.DEGREE];
  private final int[] samples = new int[Ring.DEGREE];

  /** {@code random} is secret. */
  public NoiseStream(Calibration calibration, Keystream random) {
    sampler = DiscreteGaussian.of(calibration.sigma());
    quantizer = new Quantizer(calibration.quantizationStep());
    this.random = random;
  }

  /**
   * Adds new noise to {@code rounded[0, count)} and quantizes the sums, in place. No branch or
   * address depends on their values.
   */
  public void addTo(int[] rounded, int count) {
    for (int start = 0; start < count; start += Ring.DEGREE) {
      int length = Math.min(Ring.DEGREE, count - start);
      sampler.fillSamples(samples, bucketWords, offsetWords, random);
      addRange(rounded, start, samples, length);
      quantizer.quantizeRange(samples, 0, length);
      System.arraycopy(samples, 0, rounded, start, length);
    }
  }

  private static void addRange(int[] source, int offset, int[] target, int count) {
    for (int i = 0; i < count; i++) {
      target[i] += source[offset + i];
    }
  }
}
