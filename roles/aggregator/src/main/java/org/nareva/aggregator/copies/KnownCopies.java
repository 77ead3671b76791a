package org.nareva.aggregator.copies;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nareva.aggregator.state.FileRetention;

/**
 * Which versions each region last reported or confirmed to this process, which decides whether a
 * silent region counts as a copy. It has no clock or I/O. Thread-safe.
 */
final class KnownCopies {
  private final Map<String, BitSet> numbersByRegion = new HashMap<>();

  /** The versions of which {@link FileRetention#COPY_COUNT} copies were once known. */
  private final BitSet locatedNumbers = new BitSet();

  synchronized void setStored(String regionId, int number, boolean isStored) {
    numbersByRegion.computeIfAbsent(regionId, _ -> new BitSet()).set(number, isStored);
    if (isStored
        && !locatedNumbers.get(number)
        && numbersByRegion.values().stream().filter(numbers -> numbers.get(number)).count()
            >= FileRetention.COPY_COUNT) {
      locatedNumbers.set(number);
    }
  }

  /**
   * Returns whether the silent {@code regionId} counts as a copy of version {@code number}. For a
   * version whose copies this process has never located, the rotation over {@code regionIds}
   * decides.
   */
  synchronized boolean isPresumedStored(String regionId, int number, List<String> regionIds) {
    BitSet numbers = numbersByRegion.get(regionId);
    return (numbers != null && numbers.get(number))
        || (!locatedNumbers.get(number)
            && FileRetention.orderRegions(regionIds, number).indexOf(regionId)
                < FileRetention.COPY_COUNT);
  }
}
