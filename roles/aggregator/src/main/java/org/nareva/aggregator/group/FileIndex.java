package org.nareva.aggregator.group;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.CopyTransitions;
import org.nareva.aggregator.state.Derivations;
import org.nareva.aggregator.state.FileRetention;
import org.nareva.aggregator.state.GroupTransitions;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.RecoveryTransitions;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.StoredFiles;
import org.nareva.aggregator.state.Tasks;
import org.nareva.aggregator.v1.CommittedRoster;
import org.nareva.aggregator.v1.FileChange;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.RecoveryState;
import org.nareva.client.Blobs;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;
import org.nareva.replication.PayloadArchive;
import org.nareva.storage.BlobId;

/**
 * The files of the applied state's versions, rosters and copies. The indexes only find the records
 * of a file, and each answer is computed from those records. One thread updates it.
 */
public final class FileIndex implements FileRetention.Files {
  final PayloadArchive archive =
      new PayloadArchive() {
        @Override
        public boolean contains(BlobId id) {
          return isStored(Blobs.toRef(id), /* mustBeRequired= */ false);
        }

        @Override
        public boolean isRequired(BlobId id) {
          return isStored(Blobs.toRef(id), /* mustBeRequired= */ true);
        }

        @Override
        public Iterator<BlobId> iterateIds() {
          return toIds(listAllFiles(state));
        }
      };

  private final MappedPages store;
  private volatile GroupState state = GroupTransitions.INITIAL_STATE;
  private final VersionFileIndex versionFiles;
  private final VersionFileIndex recordFiles;
  private volatile CopiedFileIndex copiedFiles;

  FileIndex(MappedPages store) {
    this.store = store;
    versionFiles = new VersionFileIndex(() -> Chains.listVersions(state), store);
    recordFiles = new VersionFileIndex(() -> Chains.listRecords(state.getCopies()), store);
    copiedFiles = new CopiedFileIndex(List.of(), store);
  }

  /** Returns the number of a version whose derivation yields {@code id}. */
  public Optional<Integer> findDerivingVersion(BlobId id) {
    BlobRef file = Blobs.toRef(id);
    GroupState current = state;
    Optional<Integer> lostNumber = Optional.empty();
    for (int number : findVersions(current, file).toList()) {
      if (Derivations.getDerivedFiles(parseVersion(current, number)).contains(file)) {
        if (RecoveryTransitions.hasFiles(current, number)) {
          return Optional.of(number);
        }
        lostNumber = Optional.of(number);
      }
    }
    return lostNumber;
  }

  /** Returns whether a version or a roster has {@code id}, even if it is lost. */
  public boolean contains(BlobId id) {
    return archive.contains(id) || findDerivingVersion(id).isPresent();
  }

  @Override
  public boolean isCopied(BlobRef file) {
    return copiedFiles.containsFile(file);
  }

  @Override
  public boolean isReplayFile(BlobRef file) {
    List<ByteString> records = Chains.listRecords(state.getCopies());
    return recordFiles
        .findNumbers(file)
        .anyMatch(
            number ->
                number < records.size()
                    && StoredFiles.listReplayFiles(records.get(number)).contains(file));
  }

  boolean isPublished(GroupState current, BlobId id) {
    return archive.isRequired(id)
        || Derivations.listPendingVersions(current).stream()
            .anyMatch(version -> Derivations.getInputFiles(version).contains(Blobs.toRef(id)))
        || findDerivingVersion(id)
            .filter(number -> RecoveryTransitions.hasFiles(current, number))
            .isPresent();
  }

  private boolean isStored(BlobRef file, boolean mustBeRequired) {
    GroupState current = state;
    return isCopied(file)
        || findVersions(current, file)
            .anyMatch(number -> isVersionFile(current, number, file, mustBeRequired))
        || listRosterFiles(current).contains(file);
  }

  private static boolean isVersionFile(
      GroupState state, int number, BlobRef file, boolean mustBeRequired) {
    if (!StoredFiles.listVersionFiles(state, number).contains(file)) {
      return false;
    }
    if (!mustBeRequired || isRequiredVersion(state, number)) {
      return true;
    }
    // The index has only the first of a roster's records.
    return parseVersion(state, number).getRoster().equals(file)
        && IntStream.range(number, Chains.countVersions(state))
            .filter(later -> isRequiredVersion(state, later))
            .limit(1)
            .anyMatch(later -> parseVersion(state, later).getRoster().equals(file));
  }

  /** Each replica derives a pending version itself, and keeps what it has of a missing one. */
  private static boolean isRequiredVersion(GroupState state, int number) {
    return RecoveryTransitions.hasFiles(state, number)
        && state.getPendingVersionsList().stream().noneMatch(each -> each.getNumber() == number);
  }

  private Stream<Integer> findVersions(GroupState current, BlobRef file) {
    return versionFiles.findNumbers(file).filter(number -> number < Chains.countVersions(current));
  }

  /**
   * Follows the applied state.
   *
   * @param isSuccessor whether {@code next} follows from the last state by one transition
   */
  void update(GroupState next, boolean isSuccessor) {
    GroupState previous = state;
    List<ByteString> changes = Chains.listFileChanges(next.getCopies());
    if (isSuccessor) {
      copiedFiles.setChanges(changes);
    } else {
      copiedFiles = new CopiedFileIndex(changes, store);
    }
    state = next;
    archive.recordChanges(
        toIds(
            isSuccessor
                ? listChangedFiles(previous, next)
                : Iterables.concat(listAllFiles(previous), listAllFiles(next))));
  }

  /** Returns the versions that only one of the states lists as missing. */
  private static List<Integer> listChangedLosses(RecoveryState previous, RecoveryState next) {
    List<Integer> numbers = new ArrayList<>();
    if (previous.getMissingVersionsList().equals(next.getMissingVersionsList())) {
      return numbers;
    }
    int previousIndex = 0;
    int nextIndex = 0;
    while (previousIndex < previous.getMissingVersionsCount()
        || nextIndex < next.getMissingVersionsCount()) {
      long previousNumber = getMissingNumber(previous, previousIndex);
      long nextNumber = getMissingNumber(next, nextIndex);
      previousIndex += previousNumber <= nextNumber ? 1 : 0;
      nextIndex += nextNumber <= previousNumber ? 1 : 0;
      if (previousNumber != nextNumber) {
        numbers.add((int) Math.min(previousNumber, nextNumber));
      }
    }
    return numbers;
  }

  private static long getMissingNumber(RecoveryState recovery, int index) {
    return index < recovery.getMissingVersionsCount()
        ? recovery.getMissingVersions(index)
        : Long.MAX_VALUE;
  }

  /** A task's next version stores its model if version {@code number} is missing. */
  private static List<BlobRef> listDependentFiles(GroupState state, int number) {
    if (number >= Chains.countVersions(state)) {
      return List.of();
    }
    List<Integer> numbers =
        Tasks.getIndex(state).getTask(parseVersion(state, number).getTask().getId()).numbers();
    return numbers.subList(Collections.binarySearch(numbers, number), numbers.size()).stream()
        .limit(2)
        .flatMap(each -> RecordChains.getFiles(Chains.getVersion(state, each)).stream())
        .toList();
  }

  private static Iterable<BlobRef> listChangedFiles(GroupState previous, GroupState next) {
    List<Iterable<BlobRef>> files = new ArrayList<>();
    List<BlobRef> copies = Lists.transform(listFileChanges(next), CopyTransitions::getFile);
    files.add(copies.subList(listFileChanges(previous).size(), copies.size()));
    files.add(listRosterFiles(next).subList(previous.getRostersCount(), next.getRostersCount()));
    int commonCount =
        RecordChains.countCommonRecords(Chains.listVersions(previous), Chains.listVersions(next));
    files.add(Iterables.concat(listVersionFiles(previous, commonCount)));
    files.add(
        Iterables.concat(
            listVersionFiles(
                next,
                previous.getPendingVersionsCount() == next.getPendingVersionsCount()
                        && commonCount == Chains.countVersions(next)
                    ? commonCount
                    : Math.min(commonCount, Derivations.getFirstPendingNumber(previous)))));
    files.add(
        Iterables.concat(
            Lists.transform(
                listChangedLosses(previous.getRecovery(), next.getRecovery()),
                number -> listDependentFiles(next, number))));
    return Iterables.concat(files);
  }

  private static Iterable<BlobRef> listAllFiles(GroupState state) {
    return Iterables.concat(
        Iterables.transform(
            Iterables.filter(rotateRandomly(listFileChanges(state)), each -> !each.getIsRemoval()),
            CopyTransitions::getFile),
        Iterables.concat(rotateRandomly(listVersionFiles(state, 0))),
        listRosterFiles(state));
  }

  private static List<List<BlobRef>> listVersionFiles(GroupState state, int firstNumber) {
    return Lists.transform(
        ContiguousSet.closedOpen(firstNumber, Chains.countVersions(state)).asList(),
        number -> StoredFiles.listVersionFiles(state, number));
  }

  private static List<FileChange> listFileChanges(GroupState state) {
    return Lists.transform(Chains.listFileChanges(state.getCopies()), CopyTransitions::parseChange);
  }

  private static List<BlobRef> listRosterFiles(GroupState state) {
    return Lists.transform(state.getRostersList(), CommittedRoster::getFile);
  }

  private static <T> Iterable<T> rotateRandomly(List<T> list) {
    int index = ThreadLocalRandom.current().nextInt(list.size() + 1);
    return Iterables.concat(list.subList(index, list.size()), list.subList(0, index));
  }

  private static Iterator<BlobId> toIds(Iterable<BlobRef> files) {
    return Iterators.transform(files.iterator(), Blobs::toId);
  }

  private static Version parseVersion(GroupState state, int number) {
    return Rounds.parseVersion(Chains.getVersion(state, number));
  }
}
