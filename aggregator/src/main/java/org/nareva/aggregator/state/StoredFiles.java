package org.nareva.aggregator.state;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChainHead;

/** The files of versions and rosters that a group keeps and serves. */
public final class StoredFiles {
  private StoredFiles() {}

  /** Returns false for most commands, in constant time. */
  public static boolean mayDiffer(GroupState previous, GroupState next) {
    return previous.getVersionsCount() != next.getVersionsCount()
        || previous.getRostersCount() != next.getRostersCount()
        || !previous.getWitness().equals(next.getWitness())
        || !previous.getRecovery().equals(next.getRecovery());
  }

  public static List<BlobRef> listFiles(GroupState state) {
    List<BlobRef> files = new ArrayList<>(state.getWitness().getFilesList());
    for (int number = 0; number < state.getVersionsCount(); number++) {
      if (RecoveryTransitions.hasFiles(state, number)) {
        files.addAll(RecordChains.getFiles(state.getVersions(number)));
      }
    }
    state.getRostersList().forEach(roster -> files.add(roster.getFile()));
    Stream.of(state.getWitness().getHead(), state.getRecovery().getRecoveredHead())
        .filter(ChainHead::hasRoster)
        .forEach(head -> files.add(head.getRoster()));
    return files;
  }
}
