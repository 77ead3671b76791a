package org.nareva.privacy;

import static org.nareva.privacy.PatientSum.MAX_PATIENT_COUNT;
import static org.nareva.privacy.SizeClasses.MIN_DEFAULT_PATIENT_COUNT;

import org.nareva.masking.Segment;

/**
 * How {@link SumRange#ROTATED} divides the modulus among the sites.
 * docs/design/patient-unit-proof.md has these formulas.
 *
 * @param step the quantization step
 * @param noiseBound of a value of the whole roster's sum, in units of a release
 */
record RotatedRange(int dimension, SizeClasses sizes, int step, double noiseBound) {
  /** A value is clamped at this many times the root mean square of the fullest possible block. */
  private static final double CLAMP_DEVIATIONS = 3;

  /**
   * In a vector of less than a segment, the root mean square is at most this fraction of the limit.
   * With few values, the norm check needs that margin, and its bytes matter little.
   */
  private static final double SHORT_NORM_FRACTION = 0.12;

  /** The norm check's proof for smaller moduli assumes a lower norm. */
  private static final long MIN_RANGE = 1 << 19;

  /** Sites that declare no size share what this leaves. It gives uploads of 22 bits a value. */
  private static final long DEFAULT_RANGE = 24_000_000;

  /** Returns the value that the modulus must exceed. */
  long computeSumRange() {
    double required = computeRangeFor(MIN_DEFAULT_PATIENT_COUNT);
    double preferred = Math.min(DEFAULT_RANGE, computeRangeFor(MAX_PATIENT_COUNT));
    return Math.clamp(
        (long) Math.ceil(Math.max(required, preferred)), MIN_RANGE, PatientParameters.MAX_RANGE);
  }

  /** Returns the clip norm in grid units: the largest unless {@code modulus} is too small. */
  int computeGrid(int modulus) {
    double grid = computeCapacity(modulus) / sizes.countPatients(MIN_DEFAULT_PATIENT_COUNT);
    return (int) Math.min(grid, PatientParameters.computeMaxGrid(dimension));
  }

  /** Returns the {@code max_patients} of a site that declares none. */
  int computeDefaultPatientCount(int modulus) {
    double remainingCount =
        computeCapacity(modulus) / computeGrid(modulus) - sizes.declaredPatientCount();
    return Math.clamp(
        (long) (remainingCount / Math.max(1, sizes.undeclaredSiteCount())),
        MIN_DEFAULT_PATIENT_COUNT,
        MAX_PATIENT_COUNT);
  }

  /** Returns the sum of all sites' norm limits, in clip norms. */
  long countPatients(int modulus) {
    return sizes.countPatients(computeDefaultPatientCount(modulus));
  }

  /** Returns the limit of a site's values before noise, in units of a release. */
  long computeValueLimit(int modulus, int maxPatientCount) {
    return Math.ceilDiv(computeSharedRange(modulus) * maxPatientCount, countPatients(modulus));
  }

  /** Returns the product of the grid and the patient count for which the limits suffice. */
  private double computeCapacity(int modulus) {
    return (double) computeSharedRange(modulus) * step / getValueFraction();
  }

  /** Reserves one unit for each site, whose limit is rounded up. */
  private long computeSharedRange(int modulus) {
    return modulus / 2 - (long) Math.ceil(noiseBound) - sizes.siteCount();
  }

  private double computeRangeFor(int defaultPatientCount) {
    double norm =
        (double) sizes.countPatients(defaultPatientCount)
            * PatientParameters.computeMaxGrid(dimension)
            / step;
    return 2 * (getValueFraction() * norm + noiseBound + sizes.siteCount() + 2);
  }

  /** Returns the ratio of a site's value limit to its norm limit. */
  private double getValueFraction() {
    int length = Release.getLength(dimension);
    return length < Segment.LENGTH
        ? 1 / (SHORT_NORM_FRACTION * Math.sqrt(length))
        : CLAMP_DEVIATIONS / Math.sqrt(Segment.LENGTH);
  }
}
