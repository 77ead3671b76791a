package org.nareva.site;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.nareva.model.FloatTensors;
import org.nareva.model.ModelFile;
import org.nareva.model.Trainer;
import org.nareva.privacy.Release;
import org.nareva.protocol.config.ConfigException;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.config.RecordsConfig;
import org.nareva.protocol.config.Settings;
import org.nareva.protocol.config.TrainerConfig;

/**
 * Runs a trainer before the site starts, at no cost in budget, and chooses the training duration.
 * The model is a local file and never a download: an aggregator could craft one that stops or slows
 * the site if it has a certain record.
 */
public final class TrainerTrial {
  static final long ROUND = 0;

  private static final Duration MIN_DURATION = Duration.ofSeconds(1);

  /** The start of a process can take seconds longer once its files have left the page cache. */
  private static final Duration MIN_COMMAND_DURATION = Duration.ofSeconds(4);

  /** Covers reading a CSV file of several hundred thousand records, and the trial. */
  private static final Duration MIN_START_UP_TIME = Duration.ofSeconds(8);

  private static final int SAFETY_FACTOR = 3;

  /** The first runs of an in-process trainer include JIT compilation. */
  private static final int MAX_RUN_COUNT = 5;

  private TrainerTrial() {}

  /**
   * Creates the site's trainer and runs its trial. The region sees how long a restart takes, so a
   * site with real records and its own cores returns only at the end of a {@link TimeBuckets
   * bucket}.
   */
  public static TrainingPlan runAtStartUp(NodeConfig config, boolean sharesCores)
      throws IOException {
    long startNanos = System.nanoTime();
    TrainingPlan plan = run(config, SiteNode.createTrainer(config), sharesCores);
    boolean hasRealRecords =
        config.getTrainer().isPresent() || config.getRecords() instanceof RecordsConfig.Csv;
    if (hasRealRecords && !sharesCores) {
      try {
        TimeBuckets.sleepUntilBucketEnd(
            startNanos, Comparators.max(MIN_START_UP_TIME, plan.duration()));
      } catch (InterruptedException _) {
        throw convertInterrupt();
      }
    }
    return plan;
  }

  /**
   * Returns the plan for {@code trainer}, with the policy's {@code training_duration} if it has
   * one.
   *
   * @throws ConfigException if the trainer fails, or would overrun in every round
   */
  public static TrainingPlan run(NodeConfig config, Trainer trainer, boolean sharesCores)
      throws IOException {
    Settings settings = config.getRoster().getSettings();
    FloatTensors model = readModel(config);
    Duration minimum = config.getTrainer().isPresent() ? MIN_COMMAND_DURATION : MIN_DURATION;
    Duration trialTime =
        measureTrainer(
            config, new TrainingPlan(trainer, model.layout(), minimum, sharesCores), model);
    Duration requested =
        Objects.requireNonNullElse(
            config.getPolicy().trainingDuration(), selectDuration(trialTime, minimum));
    Duration duration =
        ReleaseSchedule.limitDuration(requested, settings.schedule().deadline(), Duration.ZERO);
    Duration cutoff = ReleaseSchedule.create(duration, settings.dimension()).trainingCutoff();
    if (trialTime.compareTo(cutoff) > 0) {
      throw new ConfigException(
          "%s: the trainer's trial took %d ms, but a round cuts training off after %d ms; raise %s"
              .formatted(
                  config.getSelf().id(),
                  trialTime.toMillis(),
                  cutoff.toMillis(),
                  duration.equals(requested)
                      ? "training_duration in policy.toml"
                      : "the federation's deadline, or shorten the training"));
    }
    return new TrainingPlan(trainer, model.layout(), duration, sharesCores);
  }

  /** Returns the smallest {@code minimum * 4^k} that is at least 3 times {@code trialTime}. */
  static Duration selectDuration(Duration trialTime, Duration minimum) {
    return TimeBuckets.roundUp(trialTime.multipliedBy(SAFETY_FACTOR), minimum);
  }

  /** Returns the shortest time of the runs, which end once one fits the duration of the plan. */
  private static Duration measureTrainer(NodeConfig config, TrainingPlan plan, FloatTensors model)
      throws IOException {
    TrainerConfig command = config.getTrainer().orElse(null);
    Duration timeout =
        command == null ? TrainerConfig.DEFAULT_TRIAL_TIMEOUT : command.trialTimeout();
    int[] rounded = new int[Release.getLength(model.values().length)];
    Duration shortest = timeout;
    try (var training = new Training(config, plan)) {
      for (int count = 0; count < (command == null ? MAX_RUN_COUNT : 1); count++) {
        // A trainer may overwrite its model.
        var copy = new FloatTensors(model.layout(), model.values().clone(), model.metadata());
        shortest =
            Comparators.min(shortest, training.computeRoundedUpdate(copy, ROUND, rounded, timeout));
        if (selectDuration(shortest, plan.duration()).equals(plan.duration())) {
          break;
        }
      }
      return shortest;
    } catch (ExecutionException e) {
      throw new ConfigException(
          "%s: the trainer failed its start-up trial: %s%s"
              .formatted(
                  config.getSelf().id(),
                  Objects.requireNonNullElse(e.getCause(), e).getMessage(),
                  command == null
                      ? ""
                      : "; its output is in " + CommandTrainer.getLogFile(config, ROUND)),
          e);
    } catch (InterruptedException _) {
      throw convertInterrupt();
    }
  }

  private static InterruptedIOException convertInterrupt() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("the trainer's trial was interrupted");
  }

  private static FloatTensors readModel(NodeConfig config) throws IOException {
    int dimension = config.getRoster().getSettings().dimension();
    Path file = config.getTrainer().map(TrainerConfig::trialModel).orElse(null);
    if (file == null) {
      return config
          .readInitialModel()
          .orElseGet(() -> ModelFile.createTensors(new float[dimension]));
    }
    FloatTensors model = ModelFile.readFinite(file);
    if (model.values().length != dimension) {
      throw new ConfigException(
          "trainer.trial_model %s has %d values, but the federation's dimension is %d"
              .formatted(file, model.values().length, dimension));
    }
    return model;
  }
}
