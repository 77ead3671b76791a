package org.nareva.aggregator.versions;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.copies.RegionClients;
import org.nareva.aggregator.copies.RegionalCopies;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Derivations;
import org.nareva.aggregator.state.FileRetention;
import org.nareva.aggregator.state.RecoveryTransitions;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.ServedVersions;
import org.nareva.aggregator.state.StoredFiles;
import org.nareva.aggregator.state.Tasks;
import org.nareva.aggregator.v1.CopyCommand;
import org.nareva.aggregator.v1.FileList;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.Summary;
import org.nareva.client.Blobs;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.BlobId;
import org.nareva.storage.ExponentialBackoff;

/**
 * The end of a national replica's repair path. A file that no peer supplies is derived, or fetched
 * from a region. The leader records a version as lost once every peer and region has denied having
 * one of its files. Thread-safe.
 */
public final class FileRepair implements AutoCloseable {
  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(5);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(20);

  private final LocalReplica replica;
  private final VersionDeriver deriver;
  private final RegionalCopies regionalCopies;
  private final Thread retryThread;

  /** Whether a fetch has failed since the last search for lost files. */
  private final AtomicBoolean hasAbsentFile = new AtomicBoolean();

  private volatile boolean hasUnrecordedLoss;

  public FileRepair(LocalReplica replica, VersionDeriver deriver, RegionClients regions) {
    this.replica = replica;
    this.deriver = deriver;
    regionalCopies = new RegionalCopies(replica, regions);
    replica.getPayloads().setFallback(this::recoverFile);
    retryThread = Thread.ofPlatform().daemon().name("file-repair").start(this::retryLostVersions);
  }

  /**
   * Commits which versions have their files, as a step of a recovery. A backup may lack the files
   * of any version that its log has.
   *
   * @return the nodes that may have a missing file. Unless there is none, the check is incomplete.
   */
  public Set<String> checkVersions() throws IOException, InterruptedException {
    hasUnrecordedLoss = false;
    regionalCopies.discardListings();
    Set<Long> lostNumbers = new HashSet<>();
    Chains.listVersions(replica.getState())
        .forEach(record -> lostNumbers.addAll(Rounds.parseVersion(record).getLostVersionsList()));
    lostNumbers.retainAll(Set.copyOf(replica.getState().getRecovery().getMissingVersionsList()));
    // Ascending, since a derivation needs the previous version.
    for (int number = 0; number < Chains.countVersions(replica.getState()); number++) {
      if (!lostNumbers.contains((long) number) && !repairVersion(number).isEmpty()) {
        return recordLosses();
      }
    }
    return Set.of();
  }

  /** Returns whether this leader must run {@link #checkVersions}, since no node has some file. */
  public boolean hasUnrecordedLoss() {
    return hasUnrecordedLoss;
  }

  /**
   * Refuses the round in progress if no replica has one of its accepted summaries.
   *
   * @return the peers that may have a missing summary, in which case nothing is decided
   */
  public Set<String> checkRound() throws IOException, InterruptedException {
    Round round = replica.getRound();
    if (!Rounds.isInProgress(round)) {
      return Set.of();
    }
    List<BlobRef> absentFiles = obtainFiles(listPayloads(Derivations.getAcceptedSummaries(round)));
    Set<String> holderIds = findPossibleHolders(absentFiles, /* includesRegions= */ false);
    if (!absentFiles.isEmpty() && holderIds.isEmpty()) {
      replica.commit(
          Commands.createRefusal(
              round.getNumber(), Reason.ROUND_CLOSED, "a summary was lost in a restore"));
    }
    return holderIds;
  }

  @Override
  public void close() {
    retryThread.interrupt();
  }

  private void recoverFile(BlobId id) throws IOException, InterruptedException {
    if (!replica.applied.files.contains(id)) {
      return;
    }
    try {
      deriver.storeFile(Blobs.toRef(id));
    } catch (NoSuchFileException _) {
      // An input of the derivation is lost.
    } catch (RuntimeException e) {
      replica.listener.accept(new AggregatorEvent.StepFailed("DeriveVersion", e));
    }
    if (!replica.getPayloads().contains(id)) {
      regionalCopies.fetchFile(Blobs.toRef(id));
    }
    if (!replica.getPayloads().contains(id)) {
      hasAbsentFile.set(true);
    }
  }

  /** Includes the versions that were lost before: a later one may follow from their other files. */
  private Set<String> recordLosses() throws IOException, InterruptedException {
    for (int number = 0; number < Chains.countVersions(replica.getState()); number++) {
      List<BlobRef> absentFiles = repairVersion(number);
      Set<String> holderIds = findPossibleHolders(absentFiles, /* includesRegions= */ true);
      if (!holderIds.isEmpty()) {
        return holderIds;
      }
      if (!absentFiles.isEmpty() && RecoveryTransitions.hasFiles(replica.getState(), number)) {
        replica.commit(Commands.createRecovery(RecoveryCommand.newBuilder().setLoseFiles(number)));
      }
    }
    return Set.of();
  }

  private Set<String> findPossibleHolders(List<BlobRef> files, boolean includesRegions)
      throws IOException, InterruptedException {
    Set<String> holderIds = new HashSet<>();
    for (BlobRef file : files) {
      holderIds.addAll(replica.getPayloads().findPossibleHolders(Blobs.toId(file)));
      if (includesRegions) {
        holderIds.addAll(regionalCopies.findPossibleHolders(file));
      }
    }
    holderIds.removeAll(replica.recovery.getWaivedIds());
    return holderIds;
  }

  /** Returns the files of version {@code number} that this replica could not obtain. */
  private List<BlobRef> repairVersion(int number) throws IOException, InterruptedException {
    GroupState state = replica.getState();
    regionalCopies.setNextVersion(number);
    List<BlobRef> files = new ArrayList<>(StoredFiles.listVersionFiles(state, number));
    if (StoredFiles.isDiscardable(state, number)) {
      // No replica signs it without them.
      state.getPendingVersionsList().stream()
          .filter(pending -> pending.getNumber() == number)
          .forEach(pending -> files.addAll(listPayloads(pending.getSummariesList())));
    }
    List<BlobRef> absentFiles = obtainFiles(files);
    if (!absentFiles.isEmpty()) {
      obtainApprovedModel(number);
    }
    if (absentFiles.isEmpty() && !RecoveryTransitions.hasFiles(state, number)) {
      replica.commit(
          Commands.createRecovery(RecoveryCommand.newBuilder().setRestoreFiles(number)),
          files.stream().map(Blobs::toId).toList());
    }
    return absentFiles;
  }

  /**
   * Every region keeps an approved model, which is served even if its version's inputs are lost.
   */
  private void obtainApprovedModel(int number) throws IOException, InterruptedException {
    GroupState state = replica.getState();
    Version version = Rounds.parseVersion(Chains.getVersion(state, number));
    if (Tasks.getIndex(state)
        .findApproval(version.getTask().getId())
        .filter(approval -> approval.getApprovedVersion() == number)
        .isEmpty()) {
      return;
    }
    for (BlobRef file : FileRetention.listModelFiles(version)) {
      boolean isListed = replica.applied.files.isCopied(file);
      if (obtainFiles(List.of(file)).isEmpty()) {
        if (!isListed) {
          replica.commit(
              Commands.createCopy(CopyCommand.newBuilder().setAddFile(file)),
              List.of(Blobs.toId(file)));
        }
      } else if (isListed
          && findPossibleHolders(List.of(file), /* includesRegions= */ true).isEmpty()) {
        replica.commit(
            Commands.createCopy(
                CopyCommand.newBuilder().setRemoveFiles(FileList.newBuilder().addFiles(file))));
      }
    }
  }

  /** Tries each of {@code files}, and returns those that are still absent. */
  private List<BlobRef> obtainFiles(List<BlobRef> files) throws IOException {
    List<BlobRef> absentFiles = new ArrayList<>();
    for (BlobRef file : files) {
      try {
        if (!replica.getPayloads().contains(Blobs.toId(file))) {
          var _ = replica.getPayloads().getFile(Blobs.toId(file));
        }
      } catch (NoSuchFileException _) {
        absentFiles.add(file);
      }
    }
    return absentFiles;
  }

  private static List<BlobRef> listPayloads(List<Summary> summaries) {
    return summaries.stream().map(Summary::getPayload).toList();
  }

  /** A region or a peer that has the files may have been down during the recovery. */
  private void retryLostVersions() {
    try {
      var backoff = new ExponentialBackoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
      while (true) {
        backoff.sleep();
        GroupState state = replica.getState();
        boolean isLeader = replica.group.isLeader();
        hasUnrecordedLoss &= isLeader;
        if (state.getRecovery().getMissingVersionsCount() == 0
            && !(isLeader && hasAbsentFile.get())) {
          backoff.reset();
          continue;
        }
        // No replica would endorse the record of a loss that has ended.
        if (isLeader
            && !state.getRecovery().getInProgress()
            && ServedVersions.isServed(state, Chains.countVersions(state) - 1L)) {
          retryVersions(state.getRecovery().getMissingVersionsList());
        }
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  /** A recovery stops training until each node has answered, so none starts while one is silent. */
  private void searchForLosses() throws IOException, InterruptedException {
    boolean hasLoss = false;
    GroupState state = replica.getState();
    for (int number = 0; number < Chains.countVersions(state); number++) {
      regionalCopies.setNextVersion(number);
      List<BlobRef> absentFiles = obtainFiles(StoredFiles.listVersionFiles(state, number));
      if (!findPossibleHolders(absentFiles, /* includesRegions= */ true).isEmpty()) {
        hasUnrecordedLoss = false;
        return;
      }
      hasLoss |= !absentFiles.isEmpty() && RecoveryTransitions.hasFiles(replica.getState(), number);
    }
    hasUnrecordedLoss = hasLoss;
    replica.applied.stateChanged.raise();
  }

  private void retryVersions(List<Long> numbers) throws InterruptedException {
    regionalCopies.discardListings();
    try {
      for (long number : numbers) {
        var _ = repairVersion((int) number);
      }
      if (hasAbsentFile.getAndSet(false)) {
        searchForLosses();
      }
    } catch (IOException | RuntimeException e) {
      replica.listener.accept(new AggregatorEvent.StepFailed("RecoverFile", e));
    }
  }
}
