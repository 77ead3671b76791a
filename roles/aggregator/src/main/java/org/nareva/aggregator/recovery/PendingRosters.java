package org.nareva.aggregator.recovery;

import java.io.IOException;
import java.util.Collection;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.RosterUpdates;
import org.nareva.aggregator.state.Rosters;
import org.nareva.aggregator.v1.CommittedRoster;
import org.nareva.config.Roster;
import org.nareva.storage.DurableFiles;

/** A pending roster waits for the round's end, which waits for a recovery and its witnesses. */
final class PendingRosters {
  private PendingRosters() {}

  /** Adopts one that renews, replaces or removes a region or a replica of {@code awaitedIds}. */
  static void adoptForAwaitedNodes(LocalReplica replica, Collection<String> awaitedIds)
      throws IOException {
    Roster current = replica.getRoster();
    CommittedRoster last = Rosters.getLast(replica.getState());
    if (last.getVersion() <= current.getVersion()) {
      return;
    }
    Roster pending = RosterUpdates.readRoster(replica, last);
    if (awaitedIds.stream()
        .anyMatch(
            id ->
                !pending.getReplicas(id).equals(current.getReplicas(id))
                    || !pending.findMember(id).equals(current.findMember(id)))) {
      replica.config.adoptRoster(pending.toBytes(), pending.getHash(), DurableFiles::write);
    }
  }
}
