package org.nareva.privacy;

import java.util.Arrays;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** A site's sparse sum of clipped patients' vectors, before noise. */
public final class SiteSum {
  private final int[] indices;
  private final double[] values;

  /** {@code values} are in clip norms, at the distinct coordinates {@code indices}. */
  SiteSum(int[] indices, double[] values) {
    this.indices = indices;
    this.values = values;
  }

  /** Returns the sum of this and {@code other}, which have no coordinate in common. */
  public SiteSum concatenate(SiteSum other) {
    return new SiteSum(
        IntStream.concat(Arrays.stream(indices), Arrays.stream(other.indices)).toArray(),
        DoubleStream.concat(Arrays.stream(values), Arrays.stream(other.values)).toArray());
  }

  /** Adds the unrounded values, in clip norms, to their coordinates of {@code target}. */
  public void addTo(double[] target) {
    for (int position = 0; position < indices.length; position++) {
      target[indices[position]] += values[position];
    }
  }

  /** {@code declaredPatientCount} is the site's {@code max_patients} in the roster, or 0. */
  public SumBounds computeBounds(Calibration calibration, int declaredPatientCount) {
    return new SumBounds(
        calibration, declaredPatientCount, 1, SumBounds.sumSquares(values, 0, values.length));
  }

  /** Returns the {@link Rotation} of this sum, as the values of a whole release. */
  public double[] rotateValues(Calibration calibration) {
    double[] rotated = new double[Release.getLength(calibration.dimension())];
    addTo(rotated);
    var rotation = new Rotation(rotated.length);
    rotation.listSpans().forEach(span -> rotation.rotateSpan(span, rotated, span.start()));
    return rotated;
  }

  /** Returns the integers to which a site adds its noise, in grid units. */
  public long[] roundValues(Calibration calibration, int declaredPatientCount) {
    SumBounds bounds = computeBounds(calibration, declaredPatientCount);
    return Arrays.stream(rotateValues(calibration))
        .mapToLong(value -> (long) bounds.roundValue(value))
        .toArray();
  }
}
