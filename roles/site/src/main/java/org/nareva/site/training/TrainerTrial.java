package org.nareva.site.training;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.nareva.config.ConfigException;
import org.nareva.config.InitialModel;
import org.nareva.config.NodeConfig;
import org.nareva.config.RecordsConfig;
import org.nareva.config.Settings;
import org.nareva.config.TrainerConfig;
import org.nareva.model.ModelFile;
import org.nareva.model.Trainer;
import org.nareva.records.Snapshot;
import org.nareva.site.SiteNode;
import org.nareva.site.records.ImportRequiredException;
import org.nareva.site.records.SnapshotStore;
import org.nareva.site.records.SnapshotTrainer;
import org.nareva.site.release.ReleaseSchedule;
import org.nareva.storage.ExponentialBackoff;
import org.nareva.tensors.TensorFile;
import org.nareva.tensors.TensorInfo;
import org.nareva.tensors.TensorNames;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a trainer before the site starts, at no cost in budget, and chooses the training duration.
 * The model is a local file and never a download: an aggregator could craft one that stops or slows
 * the site if it has a certain record.
 */
public final class TrainerTrial {
  /**
   * A passed trial.
   *
   * @param trainerCutoff the time that the trainer gets in a round
   * @param latestStart the highest age of a round at which the site still trains
   */
  public record Result(
      TrainingPlan plan, Duration trialTime, Duration trainerCutoff, Duration latestStart) {
    /** Returns whether the duration has the safety factor of a derived one. */
    public boolean hasFullMargin() {
      return trialTime.multipliedBy(SAFETY_FACTOR).compareTo(plan.duration()) <= 0;
    }
  }

  static final long ROUND = 0;

  private static final Logger LOGGER = LoggerFactory.getLogger(TrainerTrial.class);
  private static final Duration MIN_DURATION = Duration.ofSeconds(1);

  /** A command can take many seconds longer than its trial, as when its files are not cached. */
  private static final Duration MIN_COMMAND_DURATION = Duration.ofSeconds(16);

  /** Covers reading a CSV file of several hundred thousand records, and the trial. */
  public static final Duration MIN_START_UP_TIME = Duration.ofSeconds(8);

  public static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(5);

  private static final Duration FIRST_RETRY_DELAY = Duration.ofSeconds(1);
  private static final int SAFETY_FACTOR = 3;

  /** The first runs of an in-process trainer include JIT compilation. */
  private static final int MAX_RUN_COUNT = 5;

  private TrainerTrial() {}

  /**
   * Creates the site's trainer, and repeats its trial for as long as that is too slow. The region
   * sees how long a restart takes, so a site with real records and its own cores returns only at
   * the end of a {@link TimeBuckets bucket}, which covers all attempts. A site that has lost its
   * records first waits for an import.
   */
  public static TrainingPlan runAtStartUp(NodeConfig config, boolean sharesCores)
      throws IOException {
    try {
      for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
        try {
          return runInBucket(config, sharesCores);
        } catch (ImportRequiredException e) {
          if (isFirstAttempt) {
            LOGGER.error("{} takes part in no round: {}", config.getSelf().id(), e.getMessage());
          }
          Thread.sleep(FIRST_RETRY_DELAY);
        }
      }
    } catch (InterruptedException _) {
      throw convertInterrupt();
    }
  }

  private static TrainingPlan runInBucket(NodeConfig config, boolean sharesCores)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    TrainingPlan plan = runWithRetries(config, SiteNode.createTrainer(config), sharesCores);
    if (hasRealRecords(config) && !sharesCores) {
      TimeBuckets.sleepUntilBucketEnd(
          startNanos, Comparators.max(MIN_START_UP_TIME, plan.duration()));
    }
    return plan;
  }

  public static boolean hasRealRecords(NodeConfig config) {
    return config.getTrainer().isPresent() || config.getRecords() instanceof RecordsConfig.Csv;
  }

  /** Returns the plan of {@link #measureTrial}. */
  public static TrainingPlan run(NodeConfig config, Trainer trainer, boolean sharesCores)
      throws IOException {
    return measureTrial(config, trainer, sharesCores).plan();
  }

  /**
   * Runs the trial. The plan has the policy's {@code training_duration} if there is one.
   *
   * @throws ConfigException if the trainer fails
   * @throws SlowTrialException if it would overrun in a round
   */
  public static Result measureTrial(NodeConfig config, Trainer trainer, boolean sharesCores)
      throws IOException {
    Settings settings = config.getRoster().getSettings();
    Optional<Path> modelFile = findModelFile(config);
    TensorInfo model;
    try (TrainingInput input = openModel(config, modelFile)) {
      model = TensorInfo.of(input.layout(), input.metadata());
    }
    TensorNames names = TensorNames.parseMetadata(model.metadata());
    Duration configured = config.getPolicy().trainingDuration();
    Duration limit = ReleaseSchedule.getMaxDuration(settings.schedule().deadline());
    Duration maximum = configured == null ? limit : Comparators.min(configured, limit);
    Duration minimum =
        Objects.requireNonNullElse(
            configured, config.getTrainer().isPresent() ? MIN_COMMAND_DURATION : MIN_DURATION);
    Duration trialTime =
        measureTrainer(
            config,
            new TrainingPlan(trainer, model.layout(), names, minimum, sharesCores),
            modelFile,
            createTrialSchedule(config, maximum));
    Duration duration = Comparators.min(selectDuration(trialTime, minimum), maximum);
    var schedule = ReleaseSchedule.create(duration, settings.dimension());
    if (trialTime.compareTo(schedule.trainingTimeout()) > 0) {
      throw new SlowTrialException(
          "%s: the trainer's trial took %d ms, but a round stops training after %d ms; raise %s"
              .formatted(
                  config.getSelf().id(),
                  trialTime.toMillis(),
                  schedule.trainingTimeout().toMillis(),
                  duration.equals(limit)
                      ? "the federation's deadline, or shorten the training"
                      : "training_duration in policy.toml"));
    }
    return new Result(
        new TrainingPlan(trainer, model.layout(), names, duration, sharesCores),
        trialTime,
        schedule.trainerCutoff(),
        schedule.getLatestStart(settings.schedule().deadline()));
  }

  /** Returns the smallest {@code minimum * 4^k} that is at least 3 times {@code trialTime}. */
  public static Duration selectDuration(Duration trialTime, Duration minimum) {
    return TimeBuckets.roundUp(trialTime.multipliedBy(SAFETY_FACTOR), minimum);
  }

  static TrainingPlan runWithRetries(NodeConfig config, Trainer initialTrainer, boolean sharesCores)
      throws IOException, InterruptedException {
    Trainer trainer = initialTrainer;
    var backoff = new ExponentialBackoff(FIRST_RETRY_DELAY, MAX_RETRY_DELAY);
    while (true) {
      try {
        return run(config, trainer, sharesCores);
      } catch (SlowTrialException e) {
        LOGGER.error(
            "{}; the trial is retried in {} s", e.getMessage(), backoff.getDelay().toSeconds());
        backoff.sleep();
        trainer = reloadChangedRecords(config, trainer);
      }
    }
  }

  /** Keeps {@code trainer} if the new export is rejected. */
  private static Trainer reloadChangedRecords(NodeConfig config, Trainer trainer)
      throws IOException {
    if (!(trainer instanceof SnapshotTrainer previous)) {
      return trainer;
    }
    Trainer reloaded;
    try {
      Snapshot snapshot = new SnapshotStore(config).openSnapshot();
      if (snapshot.equals(previous.getSnapshot())) {
        return trainer;
      }
      reloaded = SnapshotTrainer.load(config, snapshot);
    } catch (IOException e) {
      LOGGER.error("{} cannot reload its records: {}", config.getSelf().id(), e.getMessage());
      return trainer;
    }
    previous.close();
    return reloaded;
  }

  /** Tells the trainer the latest cutoff that a round could have, but waits for a slower one. */
  private static ReleaseSchedule createTrialSchedule(NodeConfig config, Duration maxDuration) {
    Duration timeout =
        config
            .getTrainer()
            .map(TrainerConfig::trialTimeout)
            .orElse(TrainerConfig.DEFAULT_TRIAL_TIMEOUT);
    var longest =
        ReleaseSchedule.create(
            Comparators.min(maxDuration, timeout), config.getRoster().getSettings().dimension());
    return new ReleaseSchedule(longest.trainerCutoff(), timeout, timeout, timeout);
  }

  /** Returns the shortest time of the runs, which end once one fits the duration of the plan. */
  private static Duration measureTrainer(
      NodeConfig config, TrainingPlan plan, Optional<Path> modelFile, ReleaseSchedule schedule)
      throws IOException {
    boolean isCommand = config.getTrainer().isPresent();
    Duration shortest = schedule.trainingTimeout();
    try (var training = new Training(config, plan)) {
      for (int count = 0; count < (isCommand ? 1 : MAX_RUN_COUNT); count++) {
        try (TrainingInput input = openModel(config, modelFile)) {
          // As in a round, loading the model precedes the timed part.
          TrainingInput model =
              plan.trainer() instanceof StreamingTrainer
                  ? input
                  : TrainingInput.wrap(input.loadTensors());
          shortest = Comparators.min(shortest, training.runTrial(model, schedule));
        }
        if (selectDuration(shortest, plan.duration()).equals(plan.duration())) {
          break;
        }
      }
      return shortest;
    } catch (ExecutionException e) {
      String message =
          "%s: the trainer failed its start-up trial: %s%s"
              .formatted(
                  config.getSelf().id(),
                  Objects.requireNonNullElse(e.getCause(), e).getMessage(),
                  isCommand
                      ? "; its output is in " + CommandTrainer.getLogFile(config, ROUND)
                      : "");
      if (e.getCause() instanceof TimeoutException) {
        throw new SlowTrialException(message);
      }
      throw new ConfigException(message, e);
    } catch (InterruptedException _) {
      throw convertInterrupt();
    }
  }

  private static InterruptedIOException convertInterrupt() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("the trainer's trial was interrupted");
  }

  private static TrainingInput openModel(NodeConfig config, Optional<Path> file)
      throws IOException {
    return file.isPresent()
        ? TrainingInput.open(file.get())
        : TrainingInput.createZeros(config.getRoster().getSettings().dimension());
  }

  /** Returns the checked file of the trial's model, or nothing for the built-in model of zeros. */
  private static Optional<Path> findModelFile(NodeConfig config) throws IOException {
    if (config.getRoster().getTaskKind().isOneRound()) {
      return Optional.empty();
    }
    int dimension = config.getRoster().getSettings().dimension();
    Path file = config.getTrainer().map(TrainerConfig::trialModel).orElse(null);
    if (file == null) {
      return config.readInitialModel().map(InitialModel::file);
    }
    try (TensorFile model = ModelFile.openFinite(file)) {
      if (model.getLength() != dimension) {
        throw new ConfigException(
            "trainer.trial_model %s has %d values, but the federation's dimension is %d"
                .formatted(file, model.getLength(), dimension));
      }
    }
    return Optional.of(file);
  }
}
