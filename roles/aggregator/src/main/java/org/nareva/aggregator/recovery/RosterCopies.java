package org.nareva.aggregator.recovery;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.v1.WitnessCommand;
import org.nareva.aggregator.v1.WitnessState;
import org.nareva.client.Blobs;
import org.nareva.client.GroupClient;
import org.nareva.config.Roster;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.storage.BlobId;

/**
 * A region's copy of a roster that is published but not active yet. It is listed among the
 * versions' files, so that it needs no new kind of log entry.
 */
public final class RosterCopies {
  private RosterCopies() {}

  /** Commits a copy of the roster {@code file}, without adopting it. */
  static void copyRoster(LocalReplica replica, BlobRef file, GroupClient national)
      throws IOException, InterruptedException {
    if (!replica.getState().getWitness().getFilesList().contains(file)) {
      Roster roster = ChainHeads.fetchRoster(replica, file, national);
      BlobId id = replica.getPayloads().put(roster.toBytes()::writeTo);
      replica.commit(
          Commands.createWitness(WitnessCommand.newBuilder().setAddFile(Blobs.toRef(id))),
          List.of(id));
    }
  }

  /** Returns the highest listed roster, if it is above that of the head of {@code witness}. */
  public static Optional<BlobRef> findPendingRoster(LocalReplica replica, WitnessState witness)
      throws IOException {
    Set<BlobRef> candidates = new HashSet<>(witness.getFilesList());
    for (int number = witness.getRecordsCount() - 1;
        number >= 0 && !candidates.isEmpty();
        number--) {
      RecordChains.getFiles(witness.getRecords(number)).forEach(candidates::remove);
    }
    Optional<BlobRef> pending = Optional.empty();
    long highestVersion = witness.getHead().getVersion().getRosterVersion();
    for (BlobRef file : candidates) {
      long version = readRosterVersion(replica, file);
      if (version > highestVersion) {
        highestVersion = version;
        pending = Optional.of(file);
      }
    }
    return pending;
  }

  /** Returns 0 for a lost file, or one of a discarded version. */
  private static long readRosterVersion(LocalReplica replica, BlobRef file) throws IOException {
    if (file.getSize() > ChainHeads.MAX_ROSTER_SIZE) {
      return 0;
    }
    try {
      return ChainHeads.readRoster(replica, file).getVersion();
    } catch (NoSuchFileException | RefusedException _) {
      return 0;
    }
  }
}
