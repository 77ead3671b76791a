package org.nareva.aggregator.copies;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Which versions each region last reported or confirmed to this process. A silent region counts as
 * a copy of only those. Thread-safe.
 */
final class KnownCopies {
  private final Map<String, BitSet> numbersByRegion = new HashMap<>();

  synchronized void setStored(String regionId, int number, boolean isStored) {
    numbersByRegion.computeIfAbsent(regionId, _ -> new BitSet()).set(number, isStored);
  }

  synchronized boolean isStored(String regionId, int number) {
    BitSet numbers = numbersByRegion.get(regionId);
    return numbers != null && numbers.get(number);
  }
}
