package org.nareva.site;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nareva.client.RoundSubscription;
import org.nareva.config.Member;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.RoundTask;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SiteBudget;
import org.nareva.protocol.v1.Version;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.LedgerEntry;
import org.nareva.site.ledger.LedgerNote;
import org.nareva.site.ledger.ReleaseTerms;
import org.nareva.site.ledger.TrainingOutcome;
import org.nareva.site.records.RecordsState;
import org.nareva.site.release.DamagedReleaseException;
import org.nareva.site.release.ReleaseSchedule;
import org.nareva.site.storage.PlatformTask;
import org.nareva.site.training.Training;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Performs the actions of {@link SiteStateMachine} for one round, until it finishes or its thread
 * is interrupted. Any failure ends in a decline, whose text is never that of a local exception.
 */
final class RoundWorker implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RoundWorker.class);
  private static final Duration READ_RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_READ_FAILURE_COUNT = 30;

  private final SiteTasks tasks;
  private final RoundTask task;
  private final Member self;
  private SiteContext site;
  private SiteStateMachine stateMachine;
  private final long round;
  private final long firstRound;
  private final Set<LedgerNote.Kind> notes = EnumSet.noneOf(LedgerNote.Kind.class);
  private RoundProgress progress;
  private BlobRef modelFile = BlobRef.getDefaultInstance();
  private boolean payloadVerified;
  private boolean outcomeReported;
  private boolean hasDeclined;
  private boolean isOpeningReported;
  private volatile boolean delivering;
  private volatile @Nullable RoundView closedView;

  /** {@code firstRound} is the first round that this process saw. */
  RoundWorker(SiteTasks tasks, RoundTask task, long round, long firstRound) {
    this.firstRound = firstRound;
    this.tasks = tasks;
    this.task = task;
    this.site = tasks.getContext(task);
    this.self = site.config().getSelf();
    this.stateMachine = site.createStateMachine();
    this.round = round;
    this.progress = site.createProgress(round);
  }

  /** Returns whether a receipt may be in transit. */
  boolean isDelivering() {
    return delivering;
  }

  /**
   * Starts again under each new assignment, unless the site has declined or the round has closed.
   */
  @Override
  public void run() {
    try {
      awaitTask();
      boolean isMoved = true;
      while (isMoved) {
        long assignment = site.subscription().getView().getAssignment().getNumber();
        runAssignment();
        if (hasDeclined) {
          break;
        }
        var _ =
            site.subscription()
                .awaitView(
                    view ->
                        findClosedView(view).isPresent()
                            || view.getAssignment().getNumber() != assignment);
        isMoved = closedView == null;
        progress = isMoved ? site.createProgress(round) : progress;
      }
    } catch (InterruptedException _) {
      // The round has closed or the node is stopping. This thread ends in either case.
    }
    reportEnd();
  }

  /**
   * Returns the first view that showed this worker or its supervisor the round as closed. A move
   * can reopen the round after only one of them has seen that view.
   */
  Optional<RoundView> findClosedView(RoundView view) {
    if (closedView == null && SiteStateMachine.isClosed(round, view)) {
      closedView = view;
    }
    return Optional.ofNullable(closedView);
  }

  /**
   * The region waits for a site that prepares the task. A recorded release needs no preparation.
   */
  private void awaitTask() throws InterruptedException {
    if (site.taskReadiness() == Readiness.TASK_UNAVAILABLE
        && site.ledger().getLastKnownState().getLastRound() < round) {
      site = tasks.awaitContext(task);
      stateMachine = site.createStateMachine();
      progress = site.createProgress(round);
    }
  }

  private void runAssignment() throws InterruptedException {
    try {
      performActions();
    } catch (RefusedException refusal) {
      declineRound(refusal.getRefusal());
    } catch (DamagedReleaseException damage) {
      declineRound(
          RefusedException.createRefusal(
              Reason.INTEGRITY_FAILURE, "the payload failed the site's own check"));
      emitEvent(new SiteEvent.ReleaseDamaged(round, damage));
    } catch (IOException failure) {
      handleFailure(
          failure,
          Reason.STORAGE_FAILURE,
          "the site cannot use its data directory, or start its trainer");
    } catch (RuntimeException failure) {
      handleFailure(failure, Reason.REASON_UNSPECIFIED, "the site had an internal error");
    }
    recordNotes();
  }

  private void recordNotes() {
    notes.forEach(this::recordNote);
    notes.clear();
  }

  private void reportEnd() {
    recordNotes();
    RoundView view = site.subscription().getView();
    if (!outcomeReported && SiteStateMachine.isClosed(round, view)) {
      reportRefusal(
          view.getRound() == round && view.hasRefusal()
              ? view.getRefusal()
              : RefusedException.createRefusal(
                  Reason.ROUND_CLOSED, "round " + round + " closed before a receipt arrived"));
    }
  }

  private void performActions() throws IOException, InterruptedException {
    if (site.standby().findRunningThread().isPresent()) {
      outcomeReported = true;
      return;
    }
    if (!isOpeningReported) {
      isOpeningReported = true;
      emitEvent(new SiteEvent.RoundOpened(round));
    }
    if (site.storageMonitor().hasFailed()) {
      site.storageMonitor().probeStorage(); // A repaired site joins this round.
    }
    SpendRecovery.reconcileLedger(site, round);
    site.trialUpload().startIfPending(site);
    site.updateCheckIn();
    while (true) {
      checkInterrupt();
      RoundView view = site.subscription().getView();
      SpendRecovery.reconcileLedger(site, round);
      if (stateMachine.showsOtherProcess(
          site.ledger().getState(),
          view,
          Math.max(firstRound, site.standby().getLastForeignRound()))) {
        disconnectDuplicate(view.getHighestHeader());
        return;
      }
      progress = progress.withCondition(site.getRecordsState(), site.getReadiness());
      switch (stateMachine.decideAction(site.ledger().getState(), view, progress)) {
        case SiteAction.Adopt adopt -> adoptHeader(adopt.header());
        case SiteAction.Download download -> downloadModel(download);
        case SiteAction.AwaitSpec _ -> {
          if (!site.trialUpload().awaitFirstTrial()) {
            site.updateCheckIn();
            site.subscription().awaitView(next -> RoundSubscription.isLater(next, view));
          }
        }
        case SiteAction.Draw draw -> {
          try {
            drawRelease(draw);
          } finally {
            site.storageMonitor().suspendProbes(Duration.ZERO);
            site.subscription().updateNextHeartbeat(ChildReport.Builder::clearGrantRequest);
          }
          if (outcomeReported) {
            return;
          }
        }
        case SiteAction.Deliver deliver -> deliverRelease(deliver.entry());
        case SiteAction.Decline decline -> throw new RefusedException(decline.refusal());
        case SiteAction.Finish _ -> {
          if (!SiteStateMachine.isClosed(round, view)) {
            outcomeReported = true;
            site.subscription()
                .updateNextHeartbeat(report -> report.setFinishedRound(round).clearRefusal());
            site.updateCheckIn();
          }
          return;
        }
      }
    }
  }

  /** A decline would also cancel the other process's release, so this one falls silent. */
  private void disconnectDuplicate(Signed header) throws IOException {
    outcomeReported = true;
    site.standby().disconnectSite(site, SiteHeader.parse(header).getRound());
    if (site.ledger().getState().isBehind(SiteHeader.parse(header))) {
      PlatformTask.run(() -> site.ledger().adoptHeader(header));
    }
  }

  private void adoptHeader(Signed header) throws IOException, InterruptedException {
    PlatformTask.run(() -> site.ledger().adoptHeader(header));
    emitEvent(new SiteEvent.TotalAdopted(round, site.ledger().getState().totalSpent(), header));
    SpendRecovery.reconcileLedger(site, round);
  }

  private void downloadModel(SiteAction.Download download)
      throws IOException, InterruptedException {
    Version version = download.version();
    modelFile = site.selectModelFile(version, download.model());
    site.models().fetchModel(version, modelFile, ModelCache.createSource(site.upstream(), version));
    if (progress.checksModelFirst()) {
      try (var workspace = site.workspaces().acquire()) {
        site.openModel(modelFile, workspace).close();
      }
    }
    progress = progress.withModel(download.model());
    emitEvent(new SiteEvent.ModelDownloaded(round));
  }

  /**
   * Once training has started, returns or fails only at the end of the training duration, unless it
   * is interrupted.
   */
  private void drawRelease(SiteAction.Draw draw) throws IOException, InterruptedException {
    Optional<Path> snapshotDirectory = site.getSnapshotDirectory();
    var schedule =
        ReleaseSchedule.create(
            site.training().getDuration(), draw.spec().getCalibration().dimension());
    var release = new ScheduledRelease(site, draw, schedule);
    try (release) {
      Signed header = release.buildPayload(modelFile);
      PlatformTask.run(() -> site.outbox().syncPayload(round));
      site.storageMonitor().recordRelease();
      do {
        if (!awaitPermission(release, snapshotDirectory)) {
          return;
        }
      } while (!recordRelease(header, release, ReleaseTerms.create(site.config(), draw.spec())));
    } catch (IOException | RuntimeException failure) {
      release.awaitEnd();
      if (failure instanceof RefusedException refusal
          && refusal.getReason() == Reason.CONFLICTING_HEADER) {
        // Another copy of this site has paid under the round's only grant.
        outcomeReported = true;
        site.standby().disconnectSite(site, round);
        return;
      }
      throw failure;
    } finally {
      if (release.getOutcome() == TrainingOutcome.LATE && !payloadVerified) {
        notes.add(LedgerNote.Kind.TRAINING_FAILED);
        LOGGER.error(
            "{} overran its training duration and sent nothing in round {}, which is outside the privacy guarantee",
            getSiteId(),
            round);
      }
      if (release.hasUnfinishedOverrun()) {
        startRetrial();
      }
    }
    release.awaitEnd();
    // An earlier report would reveal when the payload was complete.
    SiteBudget budget = site.createBudgetReport();
    site.subscription().updateNextHeartbeat(report -> report.setBudget(budget));
  }

  /**
   * Returns true once the site has a valid grant and may still pay, or false if the round closed.
   */
  private boolean awaitPermission(ScheduledRelease release, Optional<Path> snapshotDirectory)
      throws InterruptedException {
    var _ = site.trialUpload().awaitFirstTrial();
    if (site.trialUpload().isPending(site.ledger().getLastKnownState())) {
      throw new RefusedException(SiteStateMachine.TRIAL_PENDING_REFUSAL);
    }
    while (true) {
      checkInterrupt();
      if (isRoundClosed()) {
        return false;
      }
      requireUnchangedConditions(snapshotDirectory);
      if (release.hasGrant()) {
        return true;
      }
      release.awaitGrant();
    }
  }

  private void requireUnchangedConditions(Optional<Path> snapshotDirectory) {
    if (site.getRecordsState() != RecordsState.CURRENT
        || !site.getSnapshotDirectory().equals(snapshotDirectory)) {
      throw new RefusedException(
          Reason.RECORDS_UNAVAILABLE, "the site's records changed during its training");
    }
    if (!site.policyMonitor().isPolicyPermitted()) {
      throw new RefusedException(SiteStateMachine.POLICY_OUTDATED_REFUSAL);
    }
    if (!tasks.isCurrent(site)) {
      throw new RefusedException(SiteStateMachine.TASK_REFUSAL);
    }
    if (!site.config().getSelf().equals(self)) {
      throw new RefusedException(
          Reason.INVALID_SPEC, "a new roster changed the site's keys or region during the round");
    }
    if (!site.isLedgerReconciled()) {
      throw new RefusedException(
          Reason.SPEND_IN_DOUBT, "the aggregators have lost rounds that the ledger may lack");
    }
  }

  /** Returns false if the grant expired before the ledger's commit could start. */
  private boolean recordRelease(Signed header, ScheduledRelease release, ReleaseTerms terms)
      throws IOException, InterruptedException {
    TrainingOutcome outcome = release.getOutcome();
    long cap = stateMachine.getCap();
    if (!PlatformTask.call(
        () -> site.ledger().recordReleaseIf(release::hasGrant, header, cap, outcome, terms))) {
      return false;
    }
    site.unpaidTrainingLimit().recordPayment();
    payloadVerified = true;
    emitEvent(new SiteEvent.Recorded(round, header));
    return true;
  }

  private void deliverRelease(LedgerEntry entry) throws IOException, InterruptedException {
    Receipt receipt = uploadPayload(entry);
    outcomeReported = true;
    progress = progress.withDelivery();
    recordDelivery(entry, receipt, site.ledger(), site.listener());
  }

  /** The release is paid, so a failed read is retried, and only a missing file counts as lost. */
  private Receipt uploadPayload(LedgerEntry entry) throws IOException, InterruptedException {
    Path file = site.outbox().getPath(round);
    for (int failureCount = 1; ; failureCount++) {
      try {
        if (!payloadVerified) {
          PlatformTask.run(() -> site.outbox().deleteIfCorrupt(entry.getHeader()));
        }
        delivering = true;
        return site.upstream().deliver(entry.createOffer(), file);
      } catch (RefusedException refusal) {
        reportRefusal(refusal.getRefusal());
        throw refusal;
      } catch (IOException failure) {
        checkInterrupt();
        LOGGER.warn(
            "{} cannot read its payload of round {}: {}", getSiteId(), round, failure.toString());
        if (Files.notExists(file)) {
          throw new RefusedException(
              Reason.PAYLOAD_LOST, "the payload of round " + round + " is missing or corrupt");
        }
        if (failureCount == MAX_READ_FAILURE_COUNT) {
          throw failure;
        }
        payloadVerified = false;
      } finally {
        delivering = false;
      }
      Thread.sleep(READ_RETRY_DELAY);
    }
  }

  static void recordDelivery(
      LedgerEntry entry, Receipt receipt, Ledger ledger, Consumer<SiteEvent> listener)
      throws IOException {
    try {
      // First the event: after a crash between the two, it is repeated instead of lost.
      listener.accept(new SiteEvent.Delivered(receipt));
    } finally {
      PlatformTask.run(() -> ledger.recordReceipt(entry, receipt));
    }
  }

  private void handleFailure(Exception failure, Reason reason, String detail)
      throws InterruptedException {
    checkInterrupt(); // An interrupt closes file channels, which is no storage failure.
    LOGGER.error("{} failed in round {}", getSiteId(), round, failure);
    if (reason == Reason.STORAGE_FAILURE) {
      site.storageMonitor().recordFailure(failure);
    }
    if (!outcomeReported) {
      declineRound(RefusedException.createRefusal(reason, detail));
    }
  }

  private void declineRound(Refusal refusal) {
    if (refusal.getReason() == Reason.ROUND_CLOSED || isRoundClosed()) {
      return;
    }
    outcomeReported = true;
    if (refusal.getReason() == Reason.RECORDS_UNAVAILABLE) {
      notes.add(LedgerNote.Kind.RECORDS_INVALID);
    } else if (refusal.equals(Training.LAYOUT_REFUSAL)) {
      notes.add(LedgerNote.Kind.LAYOUT_MISMATCH);
    } else if (refusal.equals(Training.FAILURE_REFUSAL)) {
      notes.add(LedgerNote.Kind.TRAINING_FAILED);
      // Not before the decline: a round that closes early must not show whether training had
      // failed.
      startRetrial();
    }
    hasDeclined = true;
    emitEvent(new SiteEvent.Declined(round, refusal));
    site.subscription().updateReport(report -> report.setFinishedRound(round).setRefusal(refusal));
  }

  private void startRetrial() {
    site.retrial().startTrials();
    SiteContext.withdrawCheckIn(site.subscription());
  }

  /** Follows the round's last message, whose time must not depend on the note's fsync. */
  private void recordNote(LedgerNote.Kind kind) {
    try {
      PlatformTask.run(() -> site.ledger().recordNote(round, kind));
    } catch (IOException failure) {
      LOGGER.warn("{} cannot record {} for round {}", getSiteId(), kind, round, failure);
    }
  }

  private void reportRefusal(Refusal refusal) {
    outcomeReported = true;
    emitEvent(new SiteEvent.Refused(round, refusal));
  }

  private boolean isRoundClosed() {
    return SiteStateMachine.isClosed(round, site.subscription().getView());
  }

  private void emitEvent(SiteEvent event) {
    site.listener().accept(event);
  }

  private String getSiteId() {
    return site.config().getSelf().id();
  }

  private static void checkInterrupt() throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
  }
}
