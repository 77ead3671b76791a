package org.nareva.aggregator.recovery;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.checkpoint.CheckpointClient;
import org.nareva.aggregator.checkpoint.Epoch;
import org.nareva.aggregator.copies.RegionUpdates;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.Signal;
import org.nareva.aggregator.signing.SignatureCollector;
import org.nareva.aggregator.state.Action;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.CheckpointPolicy;
import org.nareva.aggregator.state.CheckpointPolicy.PreparedVersion;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.ServedVersions;
import org.nareva.aggregator.state.StoredFiles;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.aggregator.v1.ServedPrefix;
import org.nareva.documents.Certificates;
import org.nareva.documents.HolderReports;
import org.nareva.documents.Versions;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Certificate;
import org.nareva.protocol.v1.ChainHead;
import org.nareva.protocol.v1.Checkpoint;
import org.nareva.protocol.v1.HolderReport;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReplicaSignature;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.storage.ExponentialBackoff;

/**
 * Keeps the key holders' checkpoint equal to the national leader's versions and controls, and marks
 * a version as served once 5 of them store its certificate. {@link CheckpointPolicy} decides.
 */
public final class Certifier {
  private static final Duration MIN_CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MAX_CHECK_INTERVAL = Duration.ofMinutes(1);
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(3);

  /** One leader's use of one epoch. Only the thread of {@link #certifyChanges} changes it. */
  private static final class Session {
    final long term;
    final Epoch epoch;
    final long rosterVersion;
    volatile Certificate certificate;
    long sequence;

    /** Without its sequence number. */
    Checkpoint stored = Checkpoint.getDefaultInstance();

    Session(long term, Epoch epoch, long rosterVersion) {
      this.term = term;
      this.epoch = epoch;
      this.rosterVersion = rosterVersion;
      certificate = epoch.certificate();
    }
  }

  private final LocalReplica replica;
  private final CheckpointClient holders;
  private final NationalRecovery recovery;
  private final SignatureCollector signatures;
  private final RegionUpdates regions;
  private final InvalidVersions invalidVersions;

  /** A cancelled action may still run when that of the next term starts. */
  private final Lock sessionLock = new ReentrantLock();

  private final AtomicReference<@Nullable Session> session = new AtomicReference<>();
  private volatile Optional<PreparedVersion> prepared = Optional.empty();
  private volatile String preparationFailure = "";
  private volatile String certificationFailure = "";

  public Certifier(
      LocalReplica replica,
      CheckpointClient holders,
      NationalRecovery recovery,
      SignatureCollector signatures,
      RegionUpdates regions,
      InvalidVersions invalidVersions) {
    this.replica = replica;
    this.holders = holders;
    this.recovery = recovery;
    this.signatures = signatures;
    this.regions = regions;
    this.invalidVersions = invalidVersions;
  }

  /** Returns the actions that a leader needs, whether or not its term is confirmed. */
  public Set<Action> decideActions(GroupState state) {
    Set<Action> actions = new HashSet<>(Set.of(new Action.Certify(replica.group.getTerm())));
    Session current = session.get();
    if (current == null || !replica.recovery.isConfirmed()) {
      return actions;
    }
    if (invalidVersions.hasNewRejection(state) || recovery.canRecordLoss(state)) {
      replica.recovery.revokeConfirmation();
      return actions;
    }
    actions.add(new Action.CheckHolders());
    CheckpointPolicy.findUncertifiedHead(state, Certificates.getCheckpoint(current.certificate))
        .or(() -> CheckpointPolicy.findRecordToPrepare(state))
        .ifPresent(
            record ->
                actions.add(new Action.PrepareVersion(record, replica.getRoster().getVersion())));
    if (state.getRecovery().getServed().getEpoch() > 0) {
      replica.getRoster().getRegionIds().forEach(id -> actions.add(new Action.UpdateRegion(id)));
      actions.add(new Action.CopyNewVersions());
      actions.add(new Action.ScanArchive());
    }
    return actions;
  }

  /** Returns why the last attempt to serve a version failed, or an empty string. */
  public String getFailure() {
    return preparationFailure.isEmpty() ? certificationFailure : preparationFailure;
  }

  /** The region's copy overlaps the replicas' derivations. */
  public void prepareVersion(Action.PrepareVersion action) throws InterruptedException {
    ByteString record = action.record();
    Optional<Thread> copy = Optional.empty();
    preparationFailure = "";
    try {
      if (StoredFiles.isDiscardable(replica.getState(), Versions.parse(record).getNumber())) {
        copy =
            Optional.of(
                Thread.ofVirtual()
                    .name("CopyVersion")
                    .start(
                        () ->
                            regions.copyVersion(record, failure -> preparationFailure = failure)));
      }
      List<ReplicaSignature> endorsements = signatures.collectEndorsements(record);
      if (copy.isPresent()) {
        copy.get().join();
      }
      prepared = Optional.of(new PreparedVersion(record, action.rosterVersion(), endorsements));
      preparationFailure = "";
      replica.applied.stateChanged.raise();
    } catch (RefusedException e) {
      preparationFailure = e.getRefusal().getDetail();
      throw e;
    } finally {
      copy.ifPresent(Thread::interrupt);
    }
  }

  /** Recovers, and then certifies each change, until the thread is interrupted. */
  public void certifyChanges(long term) throws IOException, InterruptedException {
    sessionLock.lockInterruptibly();
    try {
      while (true) {
        Signal.Subscription change = replica.applied.stateChanged.subscribe();
        Session current = session.get();
        long rosterVersion = replica.getRoster().getVersion();
        // A new roster may renew the keys that signed the epoch's grants.
        if (current == null
            || current.term != term
            || current.rosterVersion != rosterVersion
            || replica.recovery.findEpoch().isEmpty()) {
          session.set(null);
          session.set(new Session(term, recovery.recoverGroup(term), rosterVersion));
          replica.applied.stateChanged.raise();
        } else if (!certifyChange(current)) {
          change.await(MAX_CHECK_INTERVAL);
        }
      }
    } finally {
      sessionLock.unlock();
    }
  }

  /** Returns false if the holders are up to date. */
  private boolean certifyChange(Session current) throws IOException, InterruptedException {
    GroupState state = replica.getState();
    Optional<PreparedVersion> version = prepared;
    Optional<Checkpoint> next =
        CheckpointPolicy.createCheckpoint(
                state,
                replica.getRoster(),
                Certificates.getCheckpoint(current.certificate),
                version)
            .filter(checkpoint -> !checkpoint.equals(current.stored));
    if (next.isEmpty()) {
      return false;
    }
    List<ByteString> chain =
        Chains.listVersions(state).subList(0, (int) next.get().getRecordCount());
    try {
      current.certificate =
          holders.signCheckpoint(
              current.epoch,
              next.get().toBuilder().setSequence(++current.sequence).build(),
              current.certificate,
              chain,
              version.map(PreparedVersion::endorsements).orElse(List.of()));
      Certificate proof = holders.storeCertificate(current.certificate);
      commitServed(next.get(), signatures.collectSignatures(chain.getLast(), proof));
    } catch (RefusedException e) {
      certificationFailure = e.getRefusal().getDetail();
      if (e.getReason() == Reason.STALE_EPOCH) {
        endSession(current);
      }
      throw e;
    }
    certificationFailure = "";
    current.stored = next.get();
    return true;
  }

  private void commitServed(Checkpoint checkpoint, SignedVersion head)
      throws IOException, InterruptedException {
    BlobRef rosterFile =
        replica.getState().getRostersList().stream()
            .filter(roster -> roster.getVersion() == head.getRosterVersion())
            .findAny()
            .orElseThrow(
                () ->
                    new IOException("roster " + head.getRosterVersion() + " is not committed yet"))
            .getFile();
    ServedPrefix.Builder served =
        ServedPrefix.newBuilder()
            .setEpoch(checkpoint.getEpoch())
            .setCount(checkpoint.getRecordCount())
            .setControlRevision(checkpoint.getControls().getRevision())
            .setRosterVersion(head.getRosterVersion())
            .setHead(ChainHead.newBuilder().setVersion(head).setRoster(rosterFile));
    replica.commit(Commands.createRecovery(RecoveryCommand.newBuilder().setSetServed(served)));
  }

  /** Claims a new epoch whenever a holder is empty or has a later one. Runs until interrupted. */
  public void checkHolders() throws InterruptedException {
    var backoff = new ExponentialBackoff(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL);
    List<String> previousIds = List.of();
    while (true) {
      backoff.sleep();
      Session current = session.get();
      if (current == null || recovery.isJoiningHolders()) {
        continue;
      }
      List<String> holderIds =
          holders.fetchReports().stream()
              .filter(
                  report ->
                      HolderReports.isEmpty(report) || report.getEpoch() > current.epoch.number())
              .map(HolderReport::getHolderId)
              .toList();
      if (!holderIds.isEmpty()) {
        endSession(current);
      }
      // A holder that a claim does not repair must not cause one at every check.
      if (holderIds.isEmpty() || !holderIds.equals(previousIds)) {
        backoff.reset();
      }
      previousIds = holderIds;
    }
  }

  /** Returns record {@code number} once it is served, or else refuses with BUSY. */
  public ByteString awaitServed(long number) throws InterruptedException {
    if (!replica.applied.stateChanged.waitUntil(
        () -> ServedVersions.isServed(replica.getState(), number), WAIT_TIMEOUT)) {
      throw new RefusedException(
          Reason.BUSY, "version %d is not served yet; %s".formatted(number, getFailure()));
    }
    return Chains.getVersion(replica.getState(), (int) number);
  }

  /** Refuses with BUSY if a version after {@code state} could not be served now. */
  public void requireAvailable(GroupState state) throws InterruptedException {
    if (!replica.recovery.isConfirmed() || !ServedVersions.mayExtendChain(state)) {
      throw new RefusedException(
          Reason.BUSY, "an earlier version is not served yet; " + getFailure());
    }
    var _ = holders.fetchServedBound(Long.MAX_VALUE);
    if (!regions.reachesRegions(1, WAIT_TIMEOUT)) {
      throw new RefusedException(
          Reason.BUSY, "no region answers that could store a version's files");
    }
  }

  private void endSession(Session ended) {
    session.compareAndSet(ended, null);
    replica.applied.stateChanged.raise();
  }
}
