package org.nareva.aggregator.state;

import java.util.Set;

/**
 * A {@link FailureDetector}'s classification of a group's children.
 *
 * @param silentIds children that are awaited only if a region's 8 sites or the floor depend on them
 * @param absentIds the subset of {@code silentIds} that a region does not await even then
 * @param startingIds children that have never been heard, and that the first round's spec awaits
 */
public record Liveness(Set<String> silentIds, Set<String> absentIds, Set<String> startingIds) {
  public static final Liveness ALL_LIVE = fromAbsent(Set.of());

  public static Liveness fromAbsent(Set<String> absentIds) {
    return new Liveness(absentIds, absentIds, Set.of());
  }
}
