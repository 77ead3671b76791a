package org.nareva.site;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.nareva.masking.Vectors;
import org.nareva.model.FloatTensors;
import org.nareva.model.InvalidTensorFileException;
import org.nareva.model.Trainer;
import org.nareva.model.TrainingCopy;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;

/**
 * Runs the trainer, and separates the two kinds of failure. A bad model is refused before any
 * record is read, so that refusal may be sent. Any later failure may depend on a record, so it is
 * an {@link ExecutionException}, which must not change what the site sends.
 */
final class Training {
  private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(2);
  private static final SlowStart READING = new SlowStart(2);

  private final Trainer trainer;
  private final int dimension;

  /** Keeps a trainer that ignores its interrupt from running beside the next round's. */
  private final Semaphore trainerLock = new Semaphore(1);

  Training(Trainer trainer, int dimension) {
    this.trainer = trainer;
    this.dimension = dimension;
  }

  /**
   * Returns how long training may take when {@code elapsed} of the round's {@code deadline} has
   * passed. The last quarter of the deadline is left for the upload.
   */
  static Duration computeTimeout(Duration deadline, Duration elapsed) {
    Duration quarter = deadline.dividedBy(4);
    Duration remaining = deadline.minus(quarter).minus(elapsed);
    return Comparators.max(remaining, quarter);
  }

  /** Reads a finite model of the right dimension, or refuses it with {@code INVALID_MODEL}. */
  FloatTensors readModel(Path file, float[] buffer) throws IOException {
    return READING.call(() -> readCheckedModel(file, buffer));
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
    return model;
  }

  /** Returns a finite update. An interrupt or the timeout interrupts the trainer. */
  float[] computeUpdate(FloatTensors model, long round, Duration timeout)
      throws ExecutionException, InterruptedException {
    Future<float[]> result = PlatformTask.EXECUTOR.submit(() -> runTrainer(model, round));
    try {
      return result.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException _) {
      throw new ExecutionException(
          new TimeoutException("training exceeded its timeout of " + timeout.toMillis() + " ms"));
    } finally {
      // A command is killed and its files are deleted before the site writes a payload or exits.
      if (result.cancel(true)
          && Uninterruptibles.tryAcquireUninterruptibly(trainerLock, CLEANUP_TIMEOUT)) {
        trainerLock.release();
      }
    }
  }

  private float[] runTrainer(FloatTensors model, long round) throws Exception {
    trainerLock.acquire();
    try {
      float[] update = trainer.computeUpdate(model, round);
      if (!isValid(update)) {
        throw new IllegalStateException(
            "the update does not consist of " + dimension + " finite values");
      }
      return update;
    } finally {
      trainerLock.release();
    }
  }

  private boolean isValid(float[] values) {
    return values.length == dimension && Vectors.isFinite(values);
  }
}
