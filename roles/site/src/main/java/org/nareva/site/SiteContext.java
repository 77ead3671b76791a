package org.nareva.site;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.nareva.client.RoundSubscription;
import org.nareva.client.Upstream;
import org.nareva.config.NodeConfig;
import org.nareva.config.Settings;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.CheckIn;
import org.nareva.protocol.v1.SiteBudget;
import org.nareva.protocol.v1.Version;
import org.nareva.site.ledger.BudgetStatus;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.LedgerState;
import org.nareva.site.records.RecordsState;
import org.nareva.site.records.SnapshotWatcher;
import org.nareva.site.release.Outbox;
import org.nareva.site.release.ReleaseSchedule;
import org.nareva.site.release.Workspace;
import org.nareva.site.release.WorkspacePool;
import org.nareva.site.storage.PlatformTask;
import org.nareva.site.storage.SiteStorage;
import org.nareva.site.storage.StorageMonitor;
import org.nareva.site.training.TrainerRetrial;
import org.nareva.site.training.Training;
import org.nareva.site.training.TrainingInput;
import org.nareva.site.training.UnpaidTrainingLimit;

/**
 * The parts of a site that outlive a round, for one task.
 *
 * @param taskReadiness unless it is {@code READY}, the other parts are those of the first task
 */
record SiteContext(
    NodeConfig config,
    Readiness taskReadiness,
    PolicyMonitor policyMonitor,
    Ledger ledger,
    SiteStorage storage,
    StorageMonitor storageMonitor,
    Outbox outbox,
    ModelCache models,
    Training training,
    TrainerRetrial retrial,
    WorkspacePool workspaces,
    Standby standby,
    TrialUpload trialUpload,
    Optional<SnapshotWatcher> snapshotWatcher,
    UnpaidTrainingLimit unpaidTrainingLimit,
    Upstream upstream,
    RoundSubscription subscription,
    Consumer<SiteEvent> listener) {
  /** Returns the context of the task that {@code taskConfig} selects. */
  SiteContext withTask(
      NodeConfig taskConfig,
      ModelCache taskModels,
      Training taskTraining,
      Optional<SnapshotWatcher> watcher,
      SiteProcess process) {
    return new SiteContext(
        taskConfig,
        Readiness.READY,
        policyMonitor,
        ledger,
        new SiteStorage(taskConfig, process),
        storageMonitor,
        outbox,
        taskModels,
        taskTraining,
        new TrainerRetrial(taskConfig, taskTraining),
        workspaces,
        standby,
        trialUpload,
        watcher,
        unpaidTrainingLimit,
        upstream,
        subscription,
        listener);
  }

  /**
   * Returns a context that declines every round for {@code cause}, but delivers a recorded release.
   */
  SiteContext withoutTask(Readiness cause) {
    return new SiteContext(
        config,
        cause,
        policyMonitor,
        ledger,
        storage,
        storageMonitor,
        outbox,
        models,
        training,
        retrial,
        workspaces,
        standby,
        trialUpload,
        snapshotWatcher,
        unpaidTrainingLimit,
        upstream,
        subscription,
        listener);
  }

  SiteStateMachine createStateMachine() {
    return new SiteStateMachine(config.getSelf().id(), config.getRoster(), config.getPolicy());
  }

  /** Returns the site's present condition, as at the start of {@code round}. */
  RoundProgress createProgress(long round) {
    return new RoundProgress(
        round,
        getRecordsState(),
        getReadiness(),
        unpaidTrainingLimit.allowsTraining(System.nanoTime()),
        training.isLastModelRefused(),
        null);
  }

  /** Tells the region whether the site would draw a release for the next spec. */
  void updateCheckIn() throws IOException {
    CheckIn checkIn =
        isLedgerReconciled() && !trialUpload.isPending(ledger.getState())
            ? createStateMachine().createCheckIn(ledger.getState(), createProgress(Long.MAX_VALUE))
            : CheckIn.getDefaultInstance();
    long deliveredRound = ledger.getDeliveredRound();
    SiteBudget budget = createBudgetReport();
    // Read under the report's lock, so that this update cannot undo a concurrent withdrawal.
    subscription.updateReport(
        report ->
            report
                .setCheckIn(storageMonitor.hasFailed() ? CheckIn.getDefaultInstance() : checkIn)
                .setDeliveredRound(deliveredRound)
                .setBudget(budget));
  }

  static void withdrawCheckIn(RoundSubscription subscription) {
    subscription.updateReport(report -> report.setCheckIn(CheckIn.getDefaultInstance()));
  }

  SiteBudget createBudgetReport() throws IOException {
    LedgerState state = ledger.getState();
    long totalSpent = state.totalSpent();
    NodeConfig first = config.selectFirstTask();
    return SiteBudget.newBuilder()
        .setTotalSpent(totalSpent)
        .setMaxTotalSpent(state.getOpenDoubt() == null ? 0 : state.getMaxTotal())
        .setDelta(config.getPolicy().budget().delta())
        .setRemainingReleases(
            BudgetStatus.countRemainingReleases(
                first.getPolicy().budget(), first.getRoster().getSettings(), totalSpent))
        .build();
  }

  boolean isLedgerReconciled() {
    return ledger.isReconciled(subscription.getView().getLastLostRound());
  }

  Readiness getReadiness() {
    if (taskReadiness != Readiness.READY) {
      return taskReadiness;
    }
    if (!policyMonitor.isPolicyPermitted()) {
      return Readiness.POLICY_OUTDATED;
    }
    if (storageMonitor.hasFailed() || !storage.canStoreRound()) {
      return Readiness.STORAGE_UNAVAILABLE;
    }
    if (retrial.findRunningThread().isPresent()) {
      return Readiness.TRAINER_FAILED;
    }
    if (trialUpload.isOverdue(ledger.getLastKnownState())) {
      return Readiness.TRIAL_UPLOAD_PENDING;
    }
    Settings settings = config.getRoster().getSettings();
    return ReleaseSchedule.create(training.getDuration(), settings.dimension())
            .fitsRound(Duration.ZERO, settings.schedule().deadline())
        ? Readiness.READY
        : Readiness.DURATION_TOO_LONG;
  }

  RecordsState getRecordsState() {
    return snapshotWatcher.map(SnapshotWatcher::getState).orElse(RecordsState.CURRENT);
  }

  /** Identifies the records that the site last accepted. It is empty if they are not monitored. */
  Optional<Path> getSnapshotDirectory() {
    return snapshotWatcher.map(SnapshotWatcher::getSnapshotDirectory);
  }

  /** Returns the file to train on, in a round whose model is {@code roundModel}. */
  BlobRef selectModelFile(Version version, BlobRef roundModel) {
    return version.hasDelta() || config.getTrainer().isPresent()
        ? version.getWeights()
        : roundModel;
  }

  /** Opens and checks the downloaded {@code model}. */
  TrainingInput openModel(BlobRef model, Workspace workspace) throws IOException {
    int dimension = config.getRoster().getSettings().dimension();
    return PlatformTask.call(
        () -> training.openModel(models.getPath(model), () -> workspace.getModelBuffer(dimension)));
  }
}
