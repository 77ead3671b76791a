package org.nareva.site;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import org.nareva.masking.Keystream;
import org.nareva.masking.Vectors;
import org.nareva.model.FloatTensors;
import org.nareva.model.InterceptQuery;
import org.nareva.model.InvalidTensorFileException;
import org.nareva.model.TimeBudget;
import org.nareva.model.Trainer;
import org.nareva.model.TrainingCopy;
import org.nareva.privacy.Release;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the trainer, and separates the two kinds of failure. A bad model is refused before any
 * record is read, so that refusal may be sent. Any later failure may depend on a record, so it is
 * an {@link ExecutionException}, which must change nothing that the region can observe.
 */
final class Training implements AutoCloseable {
  static final Refusal LAYOUT_REFUSAL =
      RefusedException.createRefusal(
          Reason.INVALID_MODEL,
          "the model's tensor names or shapes differ from those of the trainer's trial model");

  private static final Logger LOGGER = LoggerFactory.getLogger(Training.class);
  private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(2);

  private final NodeConfig config;
  private final int dimension;

  /** Keeps a trainer that is slow to stop from running beside the next round's. */
  private final Semaphore trainerLock = new Semaphore(1);

  private volatile TrainingPlan plan;
  private volatile boolean lastModelRefused;

  Training(NodeConfig config, TrainingPlan plan) {
    this.config = config;
    this.plan = plan;
    this.dimension = config.getRoster().getSettings().dimension();
  }

  Duration getDuration() {
    return plan.duration();
  }

  Trainer getTrainer() {
    return plan.trainer();
  }

  /**
   * Switches to {@code trainer} and its duration, if it passes its trial. May run during a round,
   * and returns once the previous trainer is idle.
   */
  void replaceTrainer(Trainer trainer) throws IOException, InterruptedException {
    plan = TrainerTrial.run(config, trainer, plan.sharesCores());
    trainerLock.acquire();
    trainerLock.release();
  }

  boolean isLastModelRefused() {
    return lastModelRefused;
  }

  /** Reads a finite model of the trainer's layout, or refuses it with {@code INVALID_MODEL}. */
  FloatTensors readModel(Path file, float[] buffer) throws IOException {
    lastModelRefused = true;
    FloatTensors model = readCheckedModel(file, buffer);
    lastModelRefused = false;
    return model;
  }

  private FloatTensors readCheckedModel(Path file, float[] buffer) throws IOException {
    FloatTensors model;
    try {
      model = TrainingCopy.read(file, buffer);
    } catch (InvalidTensorFileException _) {
      throw new RefusedException(
          Reason.INVALID_MODEL, "the model is neither safetensors nor a training copy");
    }
    if (!isValid(model.values())) {
      throw new RefusedException(
          Reason.INVALID_MODEL, "the model does not consist of " + dimension + " finite values");
    }
    if (!model.layout().equals(plan.layout())) {
      throw new RefusedException(LAYOUT_REFUSAL);
    }
    // The server step would misread coordinate 0 of a command's update as a response.
    if (config.getTrainer().isPresent() && InterceptQuery.findIn(model).isPresent()) {
      throw new RefusedException(
          Reason.INVALID_MODEL,
          "[trainer] needs an averaging run: start one with 'nareva model publish', create the"
              + " federation with model.optimizer = \"averaging\", or remove [trainer]");
    }
    return model;
  }

  /**
   * Trains, and overwrites {@code rounded} with the clipped and rounded update. An interrupt or the
   * timeout interrupts the trainer, but does not wait for it: it may go on writing to both arrays.
   *
   * @return the time that counted toward the timeout
   */
  Duration computeRoundedUpdate(
      FloatTensors model, long round, int[] rounded, ReleaseSchedule schedule)
      throws ExecutionException, InterruptedException {
    return TimedTask.run(
        elapsed ->
            runTrainer(model, round, rounded, () -> schedule.trainerCutoff().minus(elapsed.get())),
        schedule.trainingTimeout(),
        /* excludesCoreWaits= */ plan.sharesCores() && config.getTrainer().isEmpty());
  }

  /** Waits until an interrupted command is killed and its files are deleted. */
  @Override
  public void close() {
    if (Uninterruptibles.tryAcquireUninterruptibly(trainerLock, CLEANUP_TIMEOUT)) {
      trainerLock.release();
    }
  }

  private void runTrainer(FloatTensors model, long round, int[] rounded, TimeBudget budget)
      throws Exception {
    trainerLock.acquire();
    try {
      float[] update = plan.trainer().computeUpdate(model, round, budget);
      if (budget.isExhausted()) {
        LOGGER.warn(
            "{}: the trainer reached its cutoff in round {}, and may have stopped early; see 'nareva doctor'",
            config.getSelf().id(),
            round);
      }
      if (!isValid(update)) {
        throw new IllegalStateException(
            "the update does not consist of " + dimension + " finite values");
      }
      Release.roundUpdate(
          rounded,
          update,
          config.getRoster().getSettings().clipNorm(),
          config.getSelf().weight(),
          Keystream.createSecret());
    } finally {
      trainerLock.release();
    }
  }

  private boolean isValid(float[] values) {
    return values.length == dimension && Vectors.isFinite(values);
  }
}
