package org.nareva.aggregator.versions;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.recovery.RegionClients;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Derivations;
import org.nareva.aggregator.state.RecoveryTransitions;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.StoredFiles;
import org.nareva.aggregator.state.WitnessPolicy;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.Summary;
import org.nareva.client.Blobs;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.storage.BlobId;
import org.nareva.storage.ExponentialBackoff;

/**
 * The end of a national replica's repair path. A file that no peer supplies is derived, or fetched
 * from a region. The leader records the versions for which all three fail. Thread-safe.
 */
public final class FileRepair implements AutoCloseable {
  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(5);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(20);

  private final LocalReplica replica;
  private final VersionDeriver deriver;
  private final RegionalCopies regionalCopies;
  private final Thread retryThread;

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
   */
  public void checkVersions() throws IOException, InterruptedException {
    regionalCopies.discardListings();
    Set<Long> lostNumbers = new HashSet<>();
    replica
        .getState()
        .getVersionsList()
        .forEach(record -> lostNumbers.addAll(Rounds.parseVersion(record).getLostVersionsList()));
    // Ascending, since a derivation needs the previous version.
    for (int number = 0; number < replica.getState().getVersionsCount(); number++) {
      if (!lostNumbers.contains((long) number)
          || RecoveryTransitions.hasFiles(replica.getState(), number)) {
        replica.confirmation.setDetail("checking the files of version " + number);
        checkVersion(number);
      }
    }
  }

  /** Refuses the round in progress if no replica has one of its accepted summaries. */
  public void checkRound() throws IOException, InterruptedException {
    Round round = replica.getRound();
    if (Rounds.isInProgress(round)
        && !tryObtainFiles(listPayloads(Derivations.getAcceptedSummaries(round)))) {
      replica.commit(
          Commands.createRefusal(
              round.getNumber(), Reason.ROUND_CLOSED, "a summary was lost in a restore"));
    }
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
  }

  private void checkVersion(int number) throws IOException, InterruptedException {
    GroupState state = replica.getState();
    List<BlobRef> files = new ArrayList<>(StoredFiles.listVersionFiles(state, number));
    if (StoredFiles.isDiscardable(state, number)) {
      // No replica signs it without them.
      state.getPendingVersionsList().stream()
          .filter(pending -> pending.getNumber() == number)
          .forEach(pending -> files.addAll(listPayloads(pending.getSummariesList())));
    }
    boolean hasFiles = tryObtainFiles(files);
    if (hasFiles && !RecoveryTransitions.hasFiles(state, number)) {
      replica.commit(
          Commands.createRecovery(RecoveryCommand.newBuilder().setRestoreFiles(number)),
          files.stream().map(Blobs::toId).toList());
    } else if (!hasFiles && RecoveryTransitions.hasFiles(state, number)) {
      replica.commit(Commands.createRecovery(RecoveryCommand.newBuilder().setLoseFiles(number)));
    }
  }

  private boolean tryObtainFiles(List<BlobRef> files) throws IOException {
    try {
      for (BlobRef file : files) {
        if (!replica.getPayloads().contains(Blobs.toId(file))) {
          var _ = replica.getPayloads().getFile(Blobs.toId(file));
        }
      }
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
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
        // RollbackGuard would refuse to sign the record of a loss that has ended.
        if (replica.group.isLeader()
            && !state.getRecovery().getInProgress()
            && WitnessPolicy.isWitnessed(state, state.getVersionsCount() - 1L)) {
          retryVersions(state.getRecovery().getMissingVersionsList());
        }
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  private void retryVersions(List<Long> numbers) throws InterruptedException {
    regionalCopies.discardListings();
    try {
      for (long number : numbers) {
        checkVersion((int) number);
      }
    } catch (IOException | RefusedException e) {
      replica.listener.accept(new AggregatorEvent.StepFailed("RecoverFile", e));
    }
  }
}
