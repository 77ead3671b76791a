package org.nareva.experiments.training;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.nareva.config.Settings;
import org.nareva.derivation.ServerStep;
import org.nareva.model.Checkpoint;
import org.nareva.model.copies.TrainingCopy;
import org.nareva.model.hospital.ReadmissionTrainer;
import org.nareva.privacy.Calibration;
import org.nareva.records.RecordSource;
import org.nareva.records.TimeBudget;
import org.nareva.tensors.FloatTensors;

/**
 * One federation's rounds, without masking or a network. Every site has weight 1. The noise is a
 * seeded, rounded Gaussian on the total, with the deviation of the product's releases.
 */
public final class SimulatedRun {
  /**
   * The sites of each round, drawn at random.
   *
   * @param listedCount sites in the aggregate
   * @param trainedCount how many of them train. Their mean stands for all, which adds variance.
   */
  public record Participation(int listedCount, int trainedCount) {}

  private final Settings settings;
  private final Calibration calibration;
  private final List<RecordSource> sites;
  private final SplittableRandom random;
  private Checkpoint checkpoint;
  private long round;

  /** {@code calibration} may have a larger dimension than {@code settings}. */
  public SimulatedRun(
      Settings settings, Calibration calibration, List<RecordSource> sites, long seed) {
    this.settings = settings;
    this.calibration = calibration;
    this.sites = new ArrayList<>(sites);
    random = new SplittableRandom(seed);
    checkpoint = settings.createBuiltInModel();
  }

  public FloatTensors getWeights() {
    return checkpoint.weights();
  }

  public Checkpoint getCheckpoint() {
    return checkpoint;
  }

  /**
   * Returns the weights as a site decodes them from a copy with a step of {@code stepDeviations}.
   */
  public FloatTensors quantizeWeights(double stepDeviations) throws IOException {
    Path file = Files.createTempFile("nareva-training-copy", ".bin");
    try {
      Files.write(
          file, TrainingCopy.encodeWithStep(checkpoint, settings.records(), stepDeviations));
      return TrainingCopy.read(file, settings.dimension());
    } finally {
      Files.delete(file);
    }
  }

  /** Runs a round in which the sites train from {@code model}. */
  public void runRound(FloatTensors model, Participation participation) throws IOException {
    round++;
    Collections.shuffle(sites, random);
    double[] sum = new double[settings.dimension()];
    for (RecordSource records : sites.subList(0, participation.trainedCount())) {
      var trainer =
          new ReadmissionTrainer(
              records, settings.records(), settings.training(), settings::clipNorm);
      addClippedUpdate(sum, trainer.computeUpdate(model, round, TimeBudget.createUnlimited()));
    }
    int listedCount = participation.listedCount();
    double scale = listedCount / (participation.trainedCount() * calibration.getUnit());
    double noise = calibration.getStandardDeviation(listedCount);
    int[] aggregate = new int[sum.length];
    for (int index = 0; index < sum.length; index++) {
      aggregate[index] = (int) Math.round(random.nextGaussian(scale * sum[index], noise));
    }
    checkpoint =
        ServerStep.createUnweighted(
                settings, calibration, aggregate, listedCount, settings.countRounds() - round)
            .apply(checkpoint.optimizerState());
  }

  /** {@code sum} is in clip norms. */
  private void addClippedUpdate(double[] sum, float[] update) {
    double squaredNorm = 0;
    for (float value : update) {
      squaredNorm += (double) value * value;
    }
    double scale = 1 / Math.max(settings.clipNorm(), Math.sqrt(squaredNorm));
    for (int index = 0; index < sum.length; index++) {
      sum[index] += scale * update[index];
    }
  }
}
