package org.nareva.aggregator.recovery;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.checkpoint.CheckpointClient;
import org.nareva.aggregator.checkpoint.Epoch;
import org.nareva.aggregator.copies.RegionClients;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.CheckpointPolicy;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.RecoveryPolicy;
import org.nareva.aggregator.state.Rosters;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.ServedVersions;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.unmasking.KeyHolders;
import org.nareva.aggregator.v1.FinishRecovery;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.aggregator.v1.RestoreRecords;
import org.nareva.aggregator.versions.FileRepair;
import org.nareva.aggregator.watermarks.NationalWatermarks;
import org.nareva.client.Blobs;
import org.nareva.config.Roster;
import org.nareva.documents.Certificates;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Checkpoint;
import org.nareva.protocol.v1.Reason;
import org.nareva.replication.Futures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Claims an epoch for a national leader, and adds what the key holders have certified and its log
 * lacks. A failover and a restore take the same steps, each of which is safe to repeat.
 */
public final class NationalRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(NationalRecovery.class);
  private static final Duration ROSTER_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration FILE_RETRY_DELAY = Duration.ofSeconds(1);

  @FunctionalInterface
  private interface FileCheck {
    /** Returns the nodes that may have a missing file, or none once the check is complete. */
    Set<String> checkFiles() throws IOException, InterruptedException;
  }

  private final LocalReplica replica;
  private final CheckpointClient holders;
  private final KeyHolders keyHolders;
  private final Seeding seeding;
  private final FileRepair files;
  private final InvalidVersions invalidVersions;

  private volatile Future<?> join = CompletableFuture.completedFuture(null);

  public NationalRecovery(
      LocalReplica replica,
      CheckpointClient holders,
      KeyHolders keyHolders,
      RegionClients regions,
      FileRepair files,
      InvalidVersions invalidVersions) {
    this.replica = replica;
    this.holders = holders;
    this.keyHolders = keyHolders;
    this.files = files;
    this.invalidVersions = invalidVersions;
    seeding = new Seeding(replica, holders, regions);
  }

  /** Returns the new epoch once {@code term} is confirmed in it. */
  public Epoch recoverGroup(long term) throws IOException, InterruptedException {
    boolean isRestart = !replica.recovery.hasConfirmedTerm();
    Epoch epoch = claimEpoch();
    // A join transfers the whole chain, possibly over a slow link.
    join = Futures.startTask(() -> joinHolders(epoch));
    // Compares the log with its watermark, and records a loss.
    NationalWatermarks.awaitStored(replica);
    Checkpoint certified = Certificates.getCheckpoint(epoch.certificate());
    GroupState before = replica.getState();
    awaitRosterCommit();
    adoptCertifiedRecords(certified);
    if (epoch.followsSeeding()) {
      certified = seeding.adoptRegionalRecords(certified);
    }
    invalidVersions.discardRejected();
    // A replica that has been running has repaired its files, or asks its peers when it needs one.
    boolean checksFiles =
        isRestart || replica.getState().getRecovery().getInProgress() || files.hasUnrecordedLoss();
    if (checksFiles) {
      replica.recovery.revokeConfirmation();
      replica.recovery.setProgress("checking the files of every version");
      repeatFileCheck(files::checkVersions);
    }
    boolean hasLostEntries = replica.getState().getWatermarks().getHasLostEntries();
    FinishRecovery finish =
        RecoveryPolicy.planFinish(
                replica.getState(), certified, epoch.getKeyRound(), hasLostEntries)
            .setEpoch(epoch.number())
            .setTerm(term)
            .setIsInterrupted(isRestart)
            .build();
    replica.commit(
        Commands.createRecovery(RecoveryCommand.newBuilder().setFinish(finish)),
        finish.getRestoredVersionsList().stream()
            .flatMap(record -> RecordChains.getFiles(record).stream())
            .map(Blobs::toId)
            .distinct()
            .toList());
    if (checksFiles) {
      repeatFileCheck(files::checkRound);
    }
    replica.recovery.confirmTerm(term, epoch);
    if (finish.getUsedRound() > 0
        || !Chains.listVersions(before).equals(Chains.listVersions(replica.getState()))) {
      LOGGER.warn(
          "the national group was behind the key holders: it had {} versions and now has {}, of"
              + " which {} have lost their files; the next round is {}",
          Chains.countVersions(before),
          Chains.countVersions(replica.getState()),
          finish.getRestoredVersionsList().stream()
              .mapToInt(record -> Rounds.parseVersion(record).getLostVersionsCount())
              .sum(),
          Math.max(finish.getUsedRound(), before.getRound().getNumber()) + 1);
    }
    return epoch;
  }

  /** Returns whether a recovery should record a lost file now. It would refuse an open round. */
  boolean canRecordLoss(GroupState state) {
    return files.hasUnrecordedLoss()
        && !Rounds.isInProgress(state.getRound())
        && ServedVersions.isServed(state, Chains.countVersions(state) - 1L);
  }

  /** Returns whether the empty holders of the last claim are still receiving the others' state. */
  boolean isJoiningHolders() {
    return !join.isDone();
  }

  private Epoch joinHolders(Epoch epoch) throws InterruptedException {
    try {
      holders.joinHolders(epoch);
    } catch (RefusedException e) {
      replica.listener.accept(new AggregatorEvent.StepFailed("JoinHolders", e));
    }
    return epoch;
  }

  private Epoch claimEpoch() throws IOException, InterruptedException {
    try {
      try {
        return holders.claimEpoch(List.of());
      } catch (RefusedException e) {
        if (!seeding.seedHolders()) {
          throw e;
        }
        return holders.claimEpoch(List.of());
      }
    } catch (RefusedException e) {
      replica.recovery.setProgress(e.getRefusal().getDetail());
      var _ = keyHolders.exchangeRosters(KeyHolders.KEY_TIMEOUT);
      throw e;
    }
  }

  private void adoptCertifiedRecords(Checkpoint certified) throws InterruptedException {
    long servedCount = ServedVersions.getCount(Tier.NATIONAL, replica.getState());
    if (!CheckpointPolicy.containsCheckpoint(replica.getState(), certified)) {
      replica.recovery.revokeConfirmation();
      // Only a reseed can leave a certificate that conflicts with a served record.
      replica.recovery.setProgress(
          "adopting their %d versions, which must extend the %d that were served; if this lasts, see 'A region has another history' in the recovery guide"
              .formatted(certified.getRecordCount(), servedCount));
      restoreRecords(
          replica,
          holders.fetchRecords(
              certified, RecoveryPolicy.getFirstMissingNumber(replica.getState(), certified)));
    }
    replica.commit(
        Commands.createRecovery(
            RecoveryCommand.newBuilder().setSetCertifiedCount(certified.getRecordCount())));
  }

  static void restoreRecords(LocalReplica replica, List<ByteString> records)
      throws InterruptedException {
    for (int index = 0; index < records.size(); ) {
      List<ByteString> page = RecordChains.getPage(records, index);
      replica.commit(
          Commands.createRecovery(
              RecoveryCommand.newBuilder()
                  .setRestoreRecords(RestoreRecords.newBuilder().addAllRecords(page))));
      index += page.size();
    }
  }

  private void repeatFileCheck(FileCheck check) throws IOException, InterruptedException {
    for (Set<String> ids = check.checkFiles(); !ids.isEmpty(); ids = check.checkFiles()) {
      replica.recovery.setAwaitedNodes(ids, "a missing file");
      Thread.sleep(FILE_RETRY_DELAY);
    }
  }

  /** Any 5 holders include one with each published roster, which {@code RosterUpdates} commits. */
  private void awaitRosterCommit() throws IOException, InterruptedException {
    if (keyHolders.exchangeRosters(Duration.ZERO) < Roster.KEY_THRESHOLD) {
      throw new RefusedException(Reason.BUSY, "too few key holders reported their rosters");
    }
    replica.applied.viewChanged.raise();
    long version = replica.config.getRosters().getState().published().roster().getVersion();
    if (!replica.applied.stateChanged.waitUntil(
        () -> Rosters.getLast(replica.getState()).getVersion() >= version, ROSTER_TIMEOUT)) {
      throw new IOException("roster " + version + " is not committed yet");
    }
  }
}
