package org.nareva.aggregator.state;

import com.google.common.collect.Sets;
import java.util.Set;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.protocol.config.Roster;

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

  /** Tolerates one region that is down from 2 regions on, and at a recovery from 3 on. */
  public static int computeWriteSize(int regionCount) {
    return regionCount <= 2 ? 1 : Math.max(2, Math.ceilDiv(regionCount, 3));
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
    return Sets.difference(currentIds, regionIds).size() < computeWriteSize(currentIds.size())
        && Sets.difference(getRetainedIds(), regionIds).size()
            < computeWriteSize(previousIds.size());
  }

  private Set<String> getRetainedIds() {
    return Sets.intersection(previousIds, currentIds);
  }
}
