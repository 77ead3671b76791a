package org.nareva.privacy;

import java.util.stream.IntStream;

/**
 * The totals of a roster's {@code max_patients}, by which the patient unit divides the modulus
 * among the sites. A site that declares none has the value 0.
 */
public record SizeClasses(int siteCount, long declaredPatientCount, int undeclaredSiteCount) {
  /** A site that declares nothing has room for at least this many patients. */
  public static final int MIN_DEFAULT_PATIENT_COUNT = 400_000;

  public static SizeClasses createUndeclared(int siteCount) {
    return new SizeClasses(siteCount, 0, siteCount);
  }

  public static SizeClasses create(int... maxPatientCounts) {
    return new SizeClasses(
        maxPatientCounts.length,
        IntStream.of(maxPatientCounts).asLongStream().sum(),
        (int) IntStream.of(maxPatientCounts).filter(count -> count == 0).count());
  }

  /** Returns the total, if each site that declares nothing has {@code defaultPatientCount}. */
  long countPatients(int defaultPatientCount) {
    return declaredPatientCount + (long) undeclaredSiteCount * defaultPatientCount;
  }
}
