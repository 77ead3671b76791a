package org.nareva.privacy;

import static org.nareva.masking.Lanes.DOUBLES;
import static org.nareva.masking.Lanes.loadAsDoubles;

import jdk.incubator.vector.DoubleVector;
import org.nareva.masking.Keystream;
import org.nareva.masking.Lanes;
import org.nareva.masking.Ring;

/** Discrete Gaussian noise for consecutive blocks of a release. Not thread-safe. */
public final class NoiseStream {
  private final DiscreteGaussian sampler;
  private final double reciprocalStep;
  private final Keystream random;
  private final int[] bucketWords = new int[Ring.DEGREE];
  private final int[] offsetWords = new int[Ring.DEGREE];
  private final int[] samples = new int[Ring.DEGREE];

  /** {@code random} is secret. */
  public NoiseStream(Calibration calibration, Keystream random) {
    sampler = DiscreteGaussian.of(calibration.sigma());
    reciprocalStep = 1.0 / calibration.quantizationStep();
    this.random = random;
  }

  /**
   * Adds new noise to the whole blocks {@code rounded[0, count)} and quantizes the sums, in place.
   * No branch or address depends on their values.
   */
  public void addTo(int[] rounded, int count) {
    for (int start = 0; start < count; start += Ring.DEGREE) {
      sampler.fillSamples(samples, bucketWords, offsetWords, random);
      addAndQuantizeBlock(rounded, start, samples, reciprocalStep);
    }
  }

  /**
   * Applies the {@link Quantizer}, exactly: the product is within {@code 2^-20 / step} of the
   * quotient, which is at least {@code 0.5 / step} from a tie.
   */
  static void addAndQuantizeBlock(int[] values, int offset, int[] samples, double reciprocalStep) {
    for (int i = 0; i < Ring.DEGREE; i += DOUBLES.length()) {
      DoubleVector sum = loadAsDoubles(values, offset + i).add(loadAsDoubles(samples, i));
      Lanes.storeBiased(sum.fma(reciprocalStep, Lanes.ROUNDING_BIAS), values, offset + i);
    }
  }
}
