package org.nareva.aggregator.state;

import com.google.common.collect.Sets;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.config.Roster;

/**
 * Which regions must store a record before it is served, and which must answer a recovery. Every
 * read quorum has a region of every write quorum, also across a change of the roster's regions.
 *
 * @param previousIds the regions of the roster under which a record was last witnessed
 */
public record WitnessQuorum(Set<String> previousIds, Set<String> currentIds) {
  public static WitnessQuorum create(GroupState state, Roster roster) {
    return new WitnessQuorum(
        Set.copyOf(state.getRecovery().getWitnessed().getRegionIdsList()),
        Set.copyOf(roster.getRegionIds()));
  }

  /** Returns half of {@code regionCount}, rounded up, so that a majority is a read quorum. */
  public static int computeWriteSize(int regionCount) {
    return Math.max(1, Math.ceilDiv(regionCount, 2));
  }

  /**
   * A backup that has only the previous roster must learn of the current one. Removed regions are
   * stopped, so each of them is one of the answers that its recovery may lack.
   */
  public boolean isWriteQuorum(Set<String> regionIds) {
    return Sets.intersection(currentIds, regionIds).size() >= computeWriteSize(currentIds.size())
        && (previousIds.isEmpty()
            || previousIds.size() - Sets.difference(getRetainedIds(), regionIds).size()
                >= computeWriteSize(previousIds.size()));
  }

  public boolean isReadQuorum(Set<String> regionIds) {
    return intersectsWriteQuorums(regionIds, WitnessQuorum::computeWriteSize);
  }

  /** Format 2 served a record that a third of the regions stored. */
  boolean isFormat2ReadQuorum(Set<String> regionIds) {
    return intersectsWriteQuorums(
        regionIds, count -> count <= 2 ? 1 : Math.max(2, Math.ceilDiv(count, 3)));
  }

  private boolean intersectsWriteQuorums(Set<String> regionIds, IntUnaryOperator writeSize) {
    return Sets.difference(currentIds, regionIds).size() < writeSize.applyAsInt(currentIds.size())
        && Sets.difference(getRetainedIds(), regionIds).size()
            < writeSize.applyAsInt(previousIds.size());
  }

  private Set<String> getRetainedIds() {
    return Sets.intersection(previousIds, currentIds);
  }
}
