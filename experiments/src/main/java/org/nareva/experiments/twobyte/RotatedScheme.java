package org.nareva.experiments.twobyte;

import org.nareva.masking.Keystream;
import org.nareva.masking.Modulus;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Release;

/**
 * Rotates an update before the product's release of it. No coordinate then holds a whole update, so
 * a smaller modulus suffices where the signal, and not the noise, determines its size.
 *
 * @param calibration the product's calibration, for the rotated length
 */
public record RotatedScheme(HadamardRotation rotation, Calibration calibration, Modulus modulus) {
  private static final int TAIL_DEVIATIONS = 12;

  /** Selects the smallest modulus. A segment length of 1 yields the product's scheme. */
  public static RotatedScheme create(
      int dimension, HadamardRotation rotation, int rosterSize, int floor, long allowance) {
    int length = HadamardRotation.getRotatedLength(dimension, rotation.segmentLength());
    Calibration calibration =
        Calibration.compute(length, rosterSize, floor, allowance).withoutModulusSwitch();
    // A rotated coordinate of the signal is sub-Gaussian. Rounding adds under 1 grid unit a site.
    double maxRoundingError = (double) rosterSize / calibration.quantizationStep();
    double maxSignal = rosterSize * calibration.getBound() / calibration.quantizationStep();
    double deviation =
        Math.hypot(
            calibration.getStandardDeviation(rosterSize),
            maxSignal / Math.sqrt(rotation.segmentLength()));
    long range = (long) (2 * (TAIL_DEVIATIONS * deviation + maxRoundingError));
    int modulus =
        Math.min(calibration.modulus(), Modulus.findSmallestAbove(range).orElse(Integer.MAX_VALUE));
    return new RotatedScheme(rotation, calibration, Modulus.of(modulus));
  }

  /** Returns the release of {@code update}, which is clipped to norm 1. */
  public int[] createRelease(float[] update, Keystream random) {
    return Release.create(rotation.rotate(update), 1, 1, calibration, random);
  }

  /** Returns the estimate of the sum of the clipped updates, followed by padding. */
  public float[] decodeTotal(int[] total) {
    float[] sum = new float[calibration.dimension()];
    double unit = calibration.getUnit();
    for (int i = 0; i < sum.length; i++) {
      sum[i] = (float) (total[i] * unit);
    }
    rotation.rotateBack(sum);
    return sum;
  }
}
