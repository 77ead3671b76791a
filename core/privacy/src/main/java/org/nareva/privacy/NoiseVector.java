package org.nareva.privacy;

import org.nareva.masking.Keystream;
import org.nareva.masking.Ring;

/**
 * The discrete Gaussian noise of one release, in grid units. It may be drawn before the update
 * exists, and can be added once. Not thread-safe.
 */
public final class NoiseVector {
  private final int sigma;
  private final int[] samples;
  private boolean consumed;

  /** Overwrites {@code storage}, whose length is the release's. {@code random} is secret. */
  public NoiseVector(int sigma, int[] storage, Keystream random) {
    this.sigma = sigma;
    samples = storage;
    DiscreteGaussian.of(sigma).fillSamples(samples, random);
  }

  public int getSigma() {
    return sigma;
  }

  /**
   * Adds the noise to {@code rounded} and quantizes the sum, in place. No branch or address depends
   * on its values.
   *
   * @throws IllegalStateException if the noise was added before, or has another sigma or length
   */
  public void addTo(int[] rounded, Calibration calibration) {
    if (consumed || sigma != calibration.sigma() || samples.length != rounded.length) {
      throw new IllegalStateException(
          "expected unused noise of sigma %d and length %d, got sigma %d, length %d, consumed %b"
              .formatted(calibration.sigma(), rounded.length, sigma, samples.length, consumed));
    }
    consumed = true;
    var quantizer = new Quantizer(calibration.quantizationStep());
    for (int start = 0; start < rounded.length; start += Ring.DEGREE) {
      int end = Math.min(start + Ring.DEGREE, rounded.length);
      addRange(rounded, samples, start, end);
      quantizer.quantizeRange(rounded, start, end);
    }
  }

  private static void addRange(int[] values, int[] samples, int start, int end) {
    for (int i = start; i < end; i++) {
      values[i] += samples[i];
    }
  }
}
