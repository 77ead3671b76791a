package org.nareva.privacy;

/** How large a site's sum over patients may be before it is clamped or projected. */
public enum SumRange {
  /**
   * That of the hospital unit, and of stored rounds without wide_sums. A large site's sums can
   * exceed it.
   */
  NARROW(0, 1),

  /**
   * That of stored rounds with wide_sums. Holds any statistics of 400,000 patients, and the
   * gradient of a site with 20 times the average number of records.
   */
  BUILT_IN_TRAINER(400_000, 20),

  /** That of stored rounds of own trainers with wide_sums. Holds any sum of 400,000 patients. */
  WIDE(400_000, 1),

  /**
   * That of the patient unit: each site has room for the {@link Rotation} of any sum of its {@link
   * SizeClasses size class}. Every round has the statistics query.
   */
  ROTATED(0, 1);

  private final int minStatisticsNorm;
  private final int gradientFactor;

  SumRange(int minStatisticsNorm, int gradientFactor) {
    this.minStatisticsNorm = minStatisticsNorm;
    this.gradientFactor = gradientFactor;
  }

  /** Returns the norm, in clip norms, up to which the statistics query projects no sum. */
  int getMinStatisticsNorm() {
    return minStatisticsNorm;
  }

  /** Returns the ratio of the gradient query's value limit to the range of an average site. */
  public int getGradientFactor() {
    return gradientFactor;
  }
}
