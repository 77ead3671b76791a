package org.nareva.bench.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of {@code dropouts}.
 *
 * @param count sites in each region; null if {@code fraction} applies
 * @param regions null for all regions
 * @param rounds null for all rounds
 */
public record Dropout(
    Phase phase,
    double fraction,
    @Nullable Integer count,
    @Nullable List<Integer> regions,
    @Nullable List<Integer> rounds) {
  /** The point at which a site falls silent. */
  public enum Phase {
    OFFLINE,
    AFTER_MASKING,
    MID_UPLOAD,
    AFTER_UPLOAD,
    LATE
  }

  /** Returns how many of the {@code siteCount} sites of a region this entry selects in a round. */
  int countSelectedSites(long round, int region, int siteCount) {
    if ((regions != null && !regions.contains(region))
        || (rounds != null && !rounds.contains((int) round))) {
      return 0;
    }
    return count != null ? count : (int) Math.round(fraction * siteCount);
  }
}
