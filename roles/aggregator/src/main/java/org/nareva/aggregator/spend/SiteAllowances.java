package org.nareva.aggregator.spend;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The highest allowance under which each site has been listed, up to each roster version. A roster
 * takes memory only for the sites whose allowance it raises. Thread-safe.
 */
final class SiteAllowances {
  private record Increase(long version, long allowance, @Nullable Increase previous) {}

  private final Map<String, Increase> increasesBySite = new HashMap<>();
  private long highestAllowance;

  /** {@code version} must exceed that of every earlier call. */
  synchronized void addRoster(long version, Iterable<String> siteIds, long allowance) {
    highestAllowance = Math.max(highestAllowance, allowance);
    for (String siteId : siteIds) {
      Increase last = increasesBySite.get(siteId);
      if (last == null || allowance > last.allowance()) {
        increasesBySite.put(siteId, new Increase(version, allowance, last));
      }
    }
  }

  /** Returns the highest of the rosters up to {@code version} that list the site, or 0. */
  synchronized long getAllowance(String siteId, long version) {
    Increase increase = increasesBySite.get(siteId);
    while (increase != null && increase.version() > version) {
      increase = increase.previous();
    }
    return increase == null ? 0 : increase.allowance();
  }

  synchronized long getHighestAllowance() {
    return highestAllowance;
  }
}
