package org.nareva.site;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.nareva.client.RoundSubscription;
import org.nareva.client.Upstream;
import org.nareva.config.ConfigException;
import org.nareva.config.NodeConfig;
import org.nareva.config.Optimizer;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.RecordsConfig;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.model.ModelDescription;
import org.nareva.model.ModelFile;
import org.nareva.model.Trainer;
import org.nareva.model.hospital.ReadmissionTrainer;
import org.nareva.model.patient.PatientTrainer;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.RoundTask;
import org.nareva.protocol.v1.RoundView;
import org.nareva.records.RecordSource;
import org.nareva.records.Snapshot;
import org.nareva.records.synthetic.SyntheticRecords;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.LedgerOwner;
import org.nareva.site.ledger.LedgerState;
import org.nareva.site.records.RecordsState;
import org.nareva.site.records.SnapshotStore;
import org.nareva.site.records.SnapshotTrainer;
import org.nareva.site.records.SnapshotWatcher;
import org.nareva.site.records.StatisticsTrainer;
import org.nareva.site.release.Outbox;
import org.nareva.site.release.ReleaseWarmUp;
import org.nareva.site.storage.PlatformTask;
import org.nareva.site.storage.SiteStorage;
import org.nareva.site.storage.StorageMonitor;
import org.nareva.site.training.CommandTrainer;
import org.nareva.site.training.ModelEvaluator;
import org.nareva.site.training.StreamingTrainer;
import org.nareva.site.training.TrainerRetrial;
import org.nareva.site.training.Training;
import org.nareva.site.training.TrainingPlan;
import org.nareva.site.training.UnpaidTrainingLimit;
import org.nareva.storage.DirectoryLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running site. It has four virtual threads: the subscription, the {@link StorageMonitor}, a
 * worker for the open round or else the {@link ModelPrefetcher}, and a supervisor that ends each
 * worker before it deletes that round's payload and starts the next. A platform thread watches its
 * records, if it has one.
 */
public final class SiteNode implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SiteNode.class);

  /**
   * The last acceptance seals a round, so the view can show the seal before the receipt arrives.
   */
  private static final Duration RECEIPT_GRACE = Duration.ofSeconds(1);

  /** These graces cover a national failover. */
  private static final int MAX_RECEIPT_GRACE_COUNT = 10;

  private static final Duration CONNECTED_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration INTERRUPT_INTERVAL = Duration.ofMillis(200);

  private final SiteContext site;
  private final SiteTasks tasks;
  private final ModelPrefetcher prefetcher;
  private final String siteId;
  private final DirectoryLock lock;

  private final Thread supervisorThread;
  private final Thread storageThread;
  private final Optional<Thread> watcherThread;

  private SiteNode(SiteContext site, SiteProcess process, DirectoryLock lock) {
    this.site = site;
    this.siteId = site.config().getSelf().id();
    this.lock = lock;
    tasks = new SiteTasks(site, process);
    prefetcher = new ModelPrefetcher(site, tasks);

    supervisorThread = Thread.ofVirtual().name(siteId).unstarted(this::superviseRounds);
    storageThread = Thread.ofVirtual().name(siteId + "-storage").unstarted(site.storageMonitor());
    watcherThread =
        site.snapshotWatcher()
            .map(Thread.ofPlatform().daemon().name(siteId + "-records")::unstarted);
  }

  /**
   * Starts a site on its data directory. The caller closes {@code upstream}, after the node.
   *
   * @throws IOException if the data directory is in use, or its ledger is unreadable
   */
  public static SiteNode start(
      NodeConfig config,
      SiteProcess process,
      TrainingPlan plan,
      Upstream upstream,
      Consumer<SiteEvent> listener)
      throws IOException {
    String siteId = config.getSelf().id();
    Path directory = config.getDataDirectory();
    DirectoryLock lock = DirectoryLock.acquire(directory);
    try {
      LedgerOwner.requireOwnFiles(config);
      var outbox = new Outbox(directory);
      ReleaseWarmUp.runAtStartUp(config, outbox, process.getSiteCount());
      var models = new ModelCache(directory);
      Roster roster = config.getRoster();
      if (roster.getSettings().initialModelSha256() != null) {
        models.seedWeights(
            config.getInitialModelFile(),
            new ModelDescription(
                roster.getFederation(),
                ModelDescription.Privacy.PUBLIC,
                roster.getSettings().records()));
      }
      if (!(plan.trainer() instanceof StreamingTrainer)) {
        process.getWorkspaces().allocateNextBuffer(roster.getSettings().dimension());
      }
      var training = new Training(config, plan);
      Optional<SnapshotWatcher> snapshotWatcher =
          SnapshotWatcher.create(config, training, process.getReloadPermit());
      Ledger ledger = Ledger.open(directory, siteId);
      var subscription = new RoundSubscription(config, upstream, () -> {});
      var storageMonitor =
          new StorageMonitor(
              siteId,
              process.getProbeTiming(),
              List.of(
                  outbox::probeFile,
                  outbox::syncDirectory,
                  ledger::probeLog,
                  ledger::probeDatabase,
                  ledger::probeMark,
                  () -> snapshotWatcher.ifPresent(SnapshotWatcher::probeFileSystem),
                  () -> CommandTrainer.probeDirectory(config),
                  training::probeTrainer,
                  models::probeDirectory),
              () -> SiteContext.withdrawCheckIn(subscription));
      var site =
          new SiteContext(
              config,
              Readiness.READY,
              new PolicyMonitor(config),
              ledger,
              new SiteStorage(config, process),
              storageMonitor,
              outbox,
              models,
              training,
              new TrainerRetrial(config, training),
              process.getWorkspaces(),
              new Standby(),
              new TrialUpload(),
              snapshotWatcher,
              new UnpaidTrainingLimit(
                  () -> config.getRoster().getSettings().schedule(), System.nanoTime()),
              upstream,
              subscription,
              listener);
      var node = new SiteNode(site, process, lock);
      site.subscription().start();
      node.supervisorThread.start();
      node.storageThread.start();
      node.watcherThread.ifPresent(Thread::start);
      return node;
    } catch (IOException | RuntimeException failure) {
      lock.close();
      throw failure;
    }
  }

  /**
   * Returns the site's own command, or else the readmission trainer on its records.
   *
   * @throws IOException if the site's records are invalid. They are read now, because a failure
   *     during a round would cost budget.
   */
  public static Trainer createTrainer(NodeConfig config) throws IOException {
    return createTrainer(config, new SnapshotStore(config));
  }

  /** As {@link #createTrainer(NodeConfig)}, on the snapshot that {@code store} provides. */
  public static Trainer createTrainer(NodeConfig config, SnapshotStore store) throws IOException {
    return switch (config.getRoster().getTaskKind()) {
      case TRAINING -> createModelTrainer(config, store);
      case STATISTICS -> StatisticsTrainer.load(config, store);
      case EVALUATION -> new ModelEvaluator(config, store);
    };
  }

  private static Trainer createModelTrainer(NodeConfig config, SnapshotStore store)
      throws IOException {
    if (config.getTrainer().isPresent()) {
      if (config.getRoster().getSettings().optimizer() == Optimizer.CALIBRATED) {
        LOGGER.warn(
            "model.optimizer is \"calibrated\", so a site with [trainer] declines rounds, at no cost, unless 'nareva model publish' has started an averaging run");
      }
      return new CommandTrainer(config, config.getTrainer().get(), store);
    }
    if (!config
        .readInitialModel()
        .map(model -> ModelFile.isBuiltIn(model.tensors()))
        .orElse(true)) {
      throw new ConfigException(
          "the federation has its own model, so " + config.getFile() + " needs a [trainer] table");
    }
    if (config.getRecords() instanceof RecordsConfig.Csv
        && config.getRoster().getSettings().records() == null) {
      throw new ConfigException(
          "the task has no [records] table, so its rule in policy.toml needs a trainer");
    }
    int dimension = config.getRoster().getSettings().dimension();
    return switch (config.getRecords()) {
      case RecordsConfig.Synthetic(long seed, int hospitalIndex, int recordCount) ->
          createBuiltInTrainer(
              config, new SyntheticRecords(seed, hospitalIndex, recordCount, dimension));
      case RecordsConfig.Csv _ -> SnapshotTrainer.load(config, store.openSnapshot());
    };
  }

  public static Trainer createBuiltInTrainer(NodeConfig config, RecordSource records) {
    Settings settings = config.getRoster().getSettings();
    if (settings.optimizer() == Optimizer.NEWTON) {
      return new PatientTrainer(records, settings.records());
    }
    if (settings.unit() == PrivacyUnit.PATIENT) {
      throw new ConfigException(
          "under the patient unit with model.optimizer \"averaging\", "
              + config.getFile()
              + " needs a [trainer] table");
    }
    return new ReadmissionTrainer(
        records,
        settings.records(),
        settings.training(),
        () -> config.getRoster().getSettings().clipNorm());
  }

  /**
   * Does no I/O. Another process's resolution of a doubt shows after the next check-in or probe.
   */
  public LedgerState getLedgerState() {
    return site.ledger().getLastKnownState();
  }

  /** Returns the state at the last poll of the records, without I/O. */
  public RecordsState getRecordsState() {
    return site.snapshotWatcher().map(SnapshotWatcher::getPolledState).orElse(RecordsState.CURRENT);
  }

  /** Returns false while a disk that fails, hangs or is full prevents a check-in. Does no I/O. */
  public boolean isStorageAvailable() {
    return !site.storageMonitor().hasFailed() && site.storage().hasPassedLastCheck();
  }

  /** Returns whether the records in use come from an export with an invalid row. */
  public boolean hasInvalidRows() {
    return SnapshotWatcher.findSnapshot(site.training().getTrainer())
        .map(Snapshot::manifest)
        .filter(manifest -> manifest.skippedRowCount() > 0 || manifest.problem() != null)
        .isPresent();
  }

  /** Returns whether the region's leader has answered a heartbeat in the last 20 s. */
  public boolean isConnected() {
    return site.subscription().isConnected(CONNECTED_TIMEOUT);
  }

  /** Stops the site. A recorded release stays in the outbox for the next start. */
  @Override
  public void close() {
    stopThread(supervisorThread);
    prefetcher.stop();
    tasks.close();
    stopThread(storageThread);
    site.trialUpload().findRunningThread().ifPresent(SiteNode::stopThread);
    site.standby().findRunningThread().ifPresent(SiteNode::stopThread);
    site.subscription().close();
    watcherThread.ifPresent(SiteNode::stopThread);
    site.retrial().findRunningThread().ifPresent(SiteNode::stopThread);
    site.training().close();
    site.storageMonitor().awaitTermination();
    try (lock) {
      site.ledger().close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void superviseRounds() {
    RoundView closed = RoundView.getDefaultInstance();
    long firstRound = Long.MAX_VALUE;
    try {
      while (true) {
        reconcileBetweenRounds(closed.getRound());
        awaitViewAfter(closed);
        RoundView view = site.subscription().getView();
        firstRound = Math.min(firstRound, view.getRound());
        if (!SiteStateMachine.isClosed(view.getRound(), view)) {
          deletePayloads(view.getRound() - 1);
          RoundTask task = view.getTask();
          view = runRound(view.getRound(), task, firstRound);
          deleteEndedTasks(task);
        }
        closed = view;
        deletePayloads(SiteStateMachine.getLastSettledRound(closed));
      }
    } catch (InterruptedException _) {
      LOGGER.debug("{} stopped", siteId);
    }
  }

  /** Keeps the check-in current meanwhile, since the records or the roster can change. */
  private void awaitViewAfter(RoundView closed) throws InterruptedException {
    long closedRound = closed.getRound();
    Predicate<RoundView> isLater =
        view -> view.getRound() > 0 && RoundSubscription.isLater(view, closed);
    do {
      prefetcher.start();
      try {
        SpendRecovery.reconcileLedger(site, closedRound);
        site.trialUpload().startIfPending(site);
        tasks.leaveRefusedTasks();
        tasks.getContext(site.subscription().getView().getTask()).updateCheckIn();
      } catch (IOException | RuntimeException _) {
        // The next round's worker reports the failure.
        SiteContext.withdrawCheckIn(site.subscription());
      }
    } while (!isLater.test(
        site.subscription().awaitView(isLater, Schedule.IDLE_HEARTBEAT_INTERVAL)));
  }

  /** Returns a view of {@code round} that shows it closed, once its worker has ended. */
  private RoundView runRound(long round, RoundTask task, long firstRound)
      throws InterruptedException {
    prefetcher.stop();
    var worker = new RoundWorker(tasks, task, round, firstRound);
    Thread thread = Thread.ofVirtual().name(siteId + "-round-" + round).start(worker);
    try {
      RoundView latest =
          site.subscription().awaitView(view -> worker.findClosedView(view).isPresent());
      RoundView closed = worker.findClosedView(latest).orElseThrow();
      // A receipt waits for the national log, and so does the end of a sealed regional round.
      for (int count = 0; count < MAX_RECEIPT_GRACE_COUNT && worker.isDelivering(); count++) {
        RoundView view = site.subscription().getView();
        if (thread.join(RECEIPT_GRACE)
            || view.getRound() > round
            || view.getPhase() != Phase.PHASE_SEALED) {
          break;
        }
      }
      return closed.getRound() == round
          ? closed
          : RoundView.newBuilder().setRound(round).setPhase(Phase.PHASE_ENDED).build();
    } finally {
      stopThread(thread);
    }
  }

  /** Training may be paused or finished, and the ledger must still show the whole spend. */
  private void reconcileBetweenRounds(long closedRound) throws InterruptedException {
    try {
      SpendRecovery.reconcileLedger(site, closedRound);
      if (closedRound > 0) {
        PlatformTask.run(() -> site.ledger().recordClosedRound(closedRound));
      }
    } catch (IOException | RuntimeException failure) {
      LOGGER.warn(
          "{} cannot update its ledger until the next round: {}", siteId, failure.toString());
    }
  }

  private void deleteEndedTasks(RoundTask task) {
    try {
      tasks.leaveRefusedTasks();
      if (task.getOpenTaskIdsCount() > 0) {
        tasks.retainTasks(task.getOpenTaskIdsList());
      }
    } catch (IOException | UncheckedIOException failure) {
      LOGGER.warn("{} cannot delete the files of an ended task", siteId, failure);
    }
  }

  private void deletePayloads(long lastRound) {
    try {
      PlatformTask.run(() -> site.outbox().deletePayloads(lastRound));
    } catch (IOException | UncheckedIOException | DirectoryIteratorException failure) {
      LOGGER.warn("{} cannot delete the payloads up to round {}", siteId, lastRound, failure);
    }
  }

  /** Interrupts {@code thread} until it ends, in case a listener swallows an interrupt. */
  static void stopThread(Thread thread) {
    while (thread.isAlive()) {
      thread.interrupt();
      Uninterruptibles.joinUninterruptibly(thread, INTERRUPT_INTERVAL);
    }
  }
}
