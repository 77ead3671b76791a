package org.nareva.experiments.twobyte;

import org.nareva.masking.Keystream;
import org.nareva.masking.Modulus;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Release;

/**
 * Rotates an update, draws the product's release of it, and then rounds that to multiples of {@code
 * step}. The noise is thus centered on a value that the coarse grid has not rounded, and the coarse
 * grid adds no sensitivity.
 *
 * @param fine the product's calibration, for the rotated length
 * @param step fine units in a coarse unit; odd, so that rounding has no ties
 */
public record CoarseScheme(
    int dimension, HadamardRotation rotation, Calibration fine, int step, Modulus modulus) {
  private static final int TAIL_DEVIATIONS = 12;

  /** Returns the product's scheme, as the case of step 1 without rotation. */
  public static CoarseScheme createDefault(Calibration calibration) {
    return new CoarseScheme(
        calibration.dimension(),
        new HadamardRotation(1, 0),
        calibration,
        1,
        Modulus.of(calibration.modulus()));
  }

  /** Selects the largest step that leaves a sigma of 8 coarse units, and the smallest modulus. */
  public static CoarseScheme create(
      int dimension, HadamardRotation rotation, int rosterSize, int floor, long allowance) {
    int length = HadamardRotation.getRotatedLength(dimension, rotation.segmentLength());
    Calibration fine = Calibration.compute(length, rosterSize, floor, allowance);
    int step = (fine.sigma() / Calibration.MIN_SIGMA - 1) | 1;
    double noiseVariance = rosterSize * (Math.pow((double) fine.sigma() / step, 2) + 1.0 / 12);
    double maxSignal = rosterSize * fine.getBound() / step;
    double bound = maxSignal + TAIL_DEVIATIONS * Math.sqrt(noiseVariance);
    // A rotated coordinate of the signal is sub-Gaussian. The fine rounding adds under 1 a site.
    double signalVariance = maxSignal * maxSignal / rotation.segmentLength();
    double rotatedBound =
        TAIL_DEVIATIONS * Math.sqrt(noiseVariance + signalVariance) + (double) rosterSize / step;
    long range = (long) (2 * Math.min(bound, rotatedBound)) + 1;
    Modulus modulus = Modulus.of(Modulus.findSmallestAbove(range).orElseThrow());
    return new CoarseScheme(dimension, rotation, fine, step, modulus);
  }

  /** Returns the coarse release of {@code update}, which is clipped to norm 1. */
  public int[] createRelease(float[] update, Keystream random) {
    int[] release = Release.create(rotation.rotate(update), 1, 1, fine, random);
    if (step > 1) {
      // Exact: an odd step keeps a quotient 0.5 / step from a tie.
      double reciprocal = 1.0 / step;
      for (int i = 0; i < release.length; i++) {
        release[i] = (int) Math.rint(release[i] * reciprocal);
      }
    }
    return release;
  }

  /** Returns the estimate of the sum of the clipped updates, followed by padding. */
  public float[] decodeTotal(int[] total) {
    float[] sum = new float[fine.dimension()];
    double unit = (double) step / fine.getGrid();
    for (int i = 0; i < sum.length; i++) {
      sum[i] = (float) (total[i] * unit);
    }
    rotation.rotateBack(sum);
    return sum;
  }
}
