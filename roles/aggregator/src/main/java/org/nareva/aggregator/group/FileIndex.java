package org.nareva.aggregator.group;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.Derivations;
import org.nareva.aggregator.state.RecoveryTransitions;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.StoredFiles;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.PendingVersion;
import org.nareva.client.Blobs;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.replication.PayloadArchive;
import org.nareva.storage.BlobId;

/** The files of the applied state's versions and rosters, by hash. One thread updates it. */
public final class FileIndex {
  final PayloadArchive archive = new PayloadArchive();
  private volatile Map<BlobId, Integer> numbersByDerivedFile = new ConcurrentHashMap<>();

  /** Returns the number of a version whose derivation yields {@code id}. */
  public Optional<Integer> findDerivingVersion(BlobId id) {
    return Optional.ofNullable(numbersByDerivedFile.get(id));
  }

  /** Returns whether a version or a roster has {@code id}, even if it is lost. */
  public boolean contains(BlobId id) {
    return archive.contains(id) || numbersByDerivedFile.containsKey(id);
  }

  boolean isPublished(GroupState state, BlobId id) {
    return archive.isRequired(id)
        || Derivations.listPendingVersions(state).stream()
            .anyMatch(version -> Derivations.getInputFiles(version).contains(Blobs.toRef(id)))
        || findDerivingVersion(id)
            .filter(number -> RecoveryTransitions.hasFiles(state, number))
            .isPresent();
  }

  /** Reads the whole chain only after a recovery or a change of the roster. */
  void update(GroupState previous, GroupState next) {
    if (!StoredFiles.isExtension(previous, next)) {
      var index = new FileIndex();
      StoredFiles.listOtherFiles(next)
          .forEach(file -> index.archive.addPayload(Blobs.toId(file), /* isRequired= */ true));
      index.addVersions(next, 0);
      numbersByDerivedFile = index.numbersByDerivedFile;
      archive.replaceContent(index.archive);
    } else if (Chains.countVersions(previous) != Chains.countVersions(next)
        || previous.getPendingVersionsCount() != next.getPendingVersionsCount()) {
      addVersions(next, Derivations.getFirstPendingNumber(previous));
    }
  }

  private void addVersions(GroupState state, int firstNumber) {
    List<Long> pendingNumbers =
        state.getPendingVersionsList().stream().map(PendingVersion::getNumber).toList();
    for (int number = firstNumber; number < Chains.countVersions(state); number++) {
      boolean hasFiles = RecoveryTransitions.hasFiles(state, number);
      List<BlobRef> derivedFiles =
          Derivations.getDerivedFiles(Rounds.parseVersion(Chains.getVersion(state, number)));
      for (BlobRef file : derivedFiles) {
        numbersByDerivedFile.merge(
            Blobs.toId(file), number, (earlier, later) -> hasFiles ? later : earlier);
      }
      // Each replica derives a pending version itself, and keeps what it has of a missing one.
      boolean isPending = pendingNumbers.contains((long) number);
      for (BlobRef file : StoredFiles.listVersionFiles(state, number)) {
        archive.addPayload(Blobs.toId(file), hasFiles && !isPending);
      }
    }
  }
}
