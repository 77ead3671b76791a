package org.nareva.site.training;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.nareva.config.ConfigException;
import org.nareva.config.NodeConfig;
import org.nareva.config.Optimizer;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.Roster;
import org.nareva.config.Settings;
import org.nareva.documents.RoundSpec;
import org.nareva.model.Trainer;
import org.nareva.model.copies.TrainingCopy;
import org.nareva.model.hospital.InterceptQuery;
import org.nareva.model.patient.SumTrainer;
import org.nareva.privacy.Calibration;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;
import org.nareva.records.FeatureMap;
import org.nareva.records.TimeBudget;
import org.nareva.site.ledger.TrainingOutcome;
import org.nareva.site.release.Clipping;
import org.nareva.site.release.ReleaseSchedule;
import org.nareva.site.release.RoundedUpdate;
import org.nareva.tensors.DoubleSource;
import org.nareva.tensors.FloatSource;
import org.nareva.tensors.FrozenTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.TensorNames;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the trainer, and separates the two kinds of failure. A bad model is refused before any
 * record is read, so that refusal may be sent. Any later failure may depend on a record, so it is
 * an {@link ExecutionException}, which must change nothing that the region can observe. The patient
 * unit has no substitute for a result, so there an overrun is sent late and a failure is declined.
 */
public final class Training implements AutoCloseable {
  public static final Refusal LAYOUT_REFUSAL =
      RefusedException.createRefusal(
          Reason.INVALID_MODEL,
          "the model's tensor names, order or shapes differ from those of the trainer's trial model");

  public static final Refusal FAILURE_REFUSAL =
      RefusedException.createRefusal(Reason.REASON_UNSPECIFIED, "the site's trainer failed");

  private static final Logger LOGGER = LoggerFactory.getLogger(Training.class);
  private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(2);

  private final NodeConfig config;
  private final int dimension;

  /** Keeps a trainer that is slow to stop from running beside the next round's. */
  private final Semaphore trainerLock = new Semaphore(1);

  private volatile TrainingPlan plan;
  private volatile Duration minDuration = Duration.ZERO;
  private volatile boolean lastModelRefused;

  public record PatientResult(RoundedUpdate sum, TrainingOutcome outcome) {}

  private record TimedResult<T>(T value, Duration time) {}

  private interface Task<T> {
    T run(TimeBudget budget) throws Exception;
  }

  public Training(NodeConfig config, TrainingPlan plan) {
    this.config = config;
    this.plan = plan;
    this.dimension = config.getRoster().getSettings().dimension();
  }

  public Duration getDuration() {
    return Comparators.max(plan.duration(), minDuration);
  }

  public boolean sharesCores() {
    return plan.sharesCores();
  }

  public Trainer getTrainer() {
    return plan.trainer();
  }

  /**
   * Switches to {@code trainer} and its duration, if it passes its trial. May run during a round,
   * and returns once the previous trainer is idle.
   */
  public void replaceTrainer(Trainer trainer) throws IOException, InterruptedException {
    plan = TrainerTrial.run(config, trainer, plan.sharesCores());
    trainerLock.acquire();
    trainerLock.release();
  }

  /** Throws if the site's own trainer could not be started in a round, and still cannot. */
  public void probeTrainer() throws IOException {
    if (plan.trainer() instanceof CommandTrainer trainer) {
      trainer.probeSandbox();
    }
  }

  public boolean isLastModelRefused() {
    return lastModelRefused;
  }

  /**
   * Opens a finite model of the trainer's layout, or refuses it with {@code INVALID_MODEL}. Only a
   * trainer that needs it on the heap calls {@code buffer}.
   */
  public TrainingInput openModel(Path file, Supplier<float[]> buffer) throws IOException {
    lastModelRefused = true;
    try {
      TrainingInput model =
          plan.trainer() instanceof StreamingTrainer || plan.trainer() instanceof ModelEvaluator
              ? TrainingInput.open(file)
              : TrainingInput.wrap(TrainingCopy.read(file, buffer.get()));
      try {
        checkModel(model);
      } catch (IOException | RuntimeException failure) {
        model.close();
        throw failure;
      }
      lastModelRefused = false;
      return model;
    } catch (InvalidTensorFileException _) {
      throw new RefusedException(
          Reason.INVALID_MODEL, "the model is neither valid safetensors nor a training copy");
    }
  }

  private void checkModel(TrainingInput model) throws IOException {
    TensorNames names = TensorNames.parseMetadata(model.metadata());
    var _ = FrozenTensors.parse(model); // A failure during training would cost budget.
    int length = config.getRoster().countModelValues();
    if (model.getValues().getLength() != length || !model.isFinite()) {
      throw new RefusedException(
          Reason.INVALID_MODEL, "the model does not consist of " + length + " finite values");
    }
    if (plan.trainer() instanceof ModelEvaluator evaluator) {
      evaluator.checkBundle(model);
      return;
    }
    if (!model.layout().equals(plan.layout()) || names.findDifference(plan.names()).isPresent()) {
      throw new RefusedException(LAYOUT_REFUSAL);
    }
    if (!(plan.trainer() instanceof StreamingTrainer)) {
      var _ = FeatureMap.fromModel(model.loadTensors(), config.getRoster().getSettings().records());
    }
    // The server step would misread coordinate 0 of a command's update as a response.
    if (config.getTrainer().isPresent() && InterceptQuery.findIn(model).isPresent()) {
      throw new RefusedException(
          Reason.INVALID_MODEL,
          "[trainer] needs an averaging run: start one with 'nareva model publish', create the"
              + " federation with model.optimizer = \"averaging\", or remove [trainer]");
    }
  }

  /**
   * Trains, and returns the clipped and rounded update. An interrupt or the timeout interrupts the
   * trainer, but does not wait for it: it may go on writing to the model's array.
   */
  public RoundedUpdate computeRoundedUpdate(
      TrainingInput model, long round, ReleaseSchedule schedule)
      throws ExecutionException, InterruptedException {
    return runTask(budget -> clipUpdate(model, round, budget), schedule, schedule.trainingTimeout())
        .value();
  }

  /** Does a round's work on {@code model} under the roster's unit, and returns its time. */
  Duration runTrial(TrainingInput model, ReleaseSchedule schedule)
      throws ExecutionException, InterruptedException {
    Roster roster = config.getRoster();
    Optional<SumTrainer> trainer = plan.trainer().findSumTrainer();
    Task<?> task;
    if (roster.getSettings().unit() == PrivacyUnit.HOSPITAL) {
      task = budget -> clipUpdate(model, TrainerTrial.ROUND, budget);
    } else if (plan.trainer() instanceof ModelEvaluator evaluator) {
      task =
          _ -> {
            evaluator.runTrial();
            return true;
          };
    } else if (trainer.isPresent()) {
      task =
          _ -> {
            trainer.get().runTrial(model.loadTensors());
            return true;
          };
    } else {
      task =
          _ ->
              computeTrustedSum(
                  model,
                  TrainerTrial.ROUND,
                  RoundSpec.computeCalibration(roster, dimension, roster.getSites().size()));
    }
    return runTask(task, schedule, schedule.trainingTimeout()).time();
  }

  /**
   * Sums over the patients, for as long as the round lasts, and bounds the sum. An overrun
   * lengthens the duration of later rounds.
   */
  public PatientResult computePatientSum(
      TrainingInput model, RoundSpec spec, ReleaseSchedule schedule)
      throws IOException, InterruptedException {
    Calibration calibration = spec.getCalibration();
    Duration deadline = config.getRoster().getSettings().schedule().deadline();
    Optional<SumTrainer> checker = plan.trainer().findSumTrainer();
    if (checker.isPresent() && !checker.get().acceptsModel(model.loadTensors())) {
      throw new RefusedException(
          Reason.INVALID_MODEL, "the model has a malformed feature encoding");
    }
    Task<RoundedUpdate> task =
        _ -> {
          if (plan.trainer() instanceof ModelEvaluator evaluator) {
            return Clipping.projectSparseSum(
                evaluator.computeSum(model, spec.getRound()), calibration, config.getSelf());
          }
          Optional<SumTrainer> trainer = plan.trainer().findSumTrainer();
          return trainer.isPresent()
              ? Clipping.projectSparseSum(
                  trainer.get().computeSum(model.loadTensors()), calibration, config.getSelf())
              : computeTrustedSum(model, spec.getRound(), calibration);
        };
    try {
      TimedResult<RoundedUpdate> result = runTask(task, schedule, deadline);
      boolean isLate = result.time().compareTo(schedule.trainingTimeout()) > 0;
      if (isLate) {
        lengthenDuration(deadline);
      }
      return new PatientResult(
          result.value(), isLate ? TrainingOutcome.LATE : TrainingOutcome.SUCCEEDED);
    } catch (ExecutionException failure) {
      LOGGER.error(
          "{} declines round {}, because its training failed: {}",
          config.getSelf().id(),
          spec.getRound(),
          failure.getMessage());
      throw new RefusedException(FAILURE_REFUSAL);
    }
  }

  private void lengthenDuration(Duration deadline) {
    Duration current = getDuration();
    minDuration =
        Comparators.min(
            TimeBuckets.roundUp(current.plusNanos(1), current),
            ReleaseSchedule.getMaxDuration(deadline));
    LOGGER.error(
        "{} overran its training duration and sends late, which is outside the privacy guarantee; the duration is now {} s",
        config.getSelf().id(),
        minDuration.toSeconds());
  }

  /** Sets no cutoff, since one patient's work would then decide whether others are summed. */
  private RoundedUpdate computeTrustedSum(TrainingInput model, long round, Calibration calibration)
      throws Exception {
    Settings settings = config.getRoster().getSettings();
    if (!config.getPolicy().trustsTrainerClipping()
        || settings.optimizer() != Optimizer.AVERAGING) {
      throw new ConfigException(
          "under the patient unit, an own trainer needs model.optimizer \"averaging\", and trust_trainer_clipping = true in policy.toml");
    }
    return Clipping.projectTrustedSum(
        plan.trainer() instanceof CommandTrainer command
            ? command.streamSum(model, round)
            : DoubleSource.widen(computeUpdate(model, round, TimeBudget.createUnlimited())),
        calibration,
        settings.clipNorm(),
        config.getSelf());
  }

  private <T> TimedResult<T> runTask(Task<T> task, ReleaseSchedule schedule, Duration timeout)
      throws ExecutionException, InterruptedException {
    var value = new AtomicReference<T>();
    Duration time =
        TimedTask.run(
            elapsed -> {
              trainerLock.acquire();
              try {
                value.set(task.run(() -> schedule.trainerCutoff().minus(elapsed.get())));
              } finally {
                trainerLock.release();
              }
            },
            timeout,
            /* excludesCoreWaits= */ plan.sharesCores() && config.getTrainer().isEmpty());
    return new TimedResult<>(Objects.requireNonNull(value.get()), time);
  }

  /** Waits until an interrupted command is killed and its files are deleted. */
  @Override
  public void close() {
    if (Uninterruptibles.tryAcquireUninterruptibly(trainerLock, CLEANUP_TIMEOUT)) {
      trainerLock.release();
    }
  }

  private FloatSource computeUpdate(TrainingInput model, long round, TimeBudget budget)
      throws Exception {
    Trainer trainer = plan.trainer();
    FloatSource update =
        trainer instanceof StreamingTrainer streaming
            ? streaming.streamUpdate(model, round, budget)
            : FloatSource.wrap(trainer.computeUpdate(model.loadTensors(), round, budget));
    if (budget.isExhausted()) {
      LOGGER.warn(
          "{}: the trainer reached its cutoff in round {}, and may have stopped early; see 'nareva doctor'",
          config.getSelf().id(),
          round);
    }
    if (update.getLength() != dimension) {
      throw new IllegalStateException(
          "the update does not consist of " + dimension + " finite values");
    }
    return update;
  }

  private RoundedUpdate clipUpdate(TrainingInput model, long round, TimeBudget budget)
      throws Exception {
    Roster roster = config.getRoster();
    return Clipping.clipUpdate(
        computeUpdate(model, round, budget),
        roster.getSettings().clipNorm(),
        roster.getTaskKind().isOneRound() ? 1 : config.getSelf().weight());
  }
}
