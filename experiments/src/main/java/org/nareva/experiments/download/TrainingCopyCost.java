package org.nareva.experiments.download;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.nareva.model.Checkpoint;
import org.nareva.model.Evaluation;
import org.nareva.model.FloatTensors;
import org.nareva.model.ReadmissionTrainer;
import org.nareva.model.Safetensors;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.SyntheticRecords;
import org.nareva.model.TrainingCopy;
import org.nareva.model.TrainingSettings;
import org.nareva.privacy.Budget;
import org.nareva.privacy.Calibration;
import org.nareva.protocol.config.Settings;

/**
 * Trains one federation twice in memory: from the published weights, and from their training copy.
 * Both runs use the same records and the same seeded noise, so only the copy's rounding differs.
 */
public final class TrainingCopyCost {
  private static final int DIMENSION = 4_000_000;
  private static final int SITE_COUNT = 48;
  private static final int RECORD_COUNT = 50_000;
  private static final int VALIDATION_RECORD_COUNT = 200_000;
  private static final double CLIP_NORM = Settings.DEFAULT_CLIP_NORM;

  private TrainingCopyCost() {}

  /** Arguments: the number of rounds, and the number of seeds. */
  public static void main(String[] arguments) throws IOException {
    int roundCount = Integer.parseInt(arguments[0]);
    for (int seed = 0; seed < Integer.parseInt(arguments[1]); seed++) {
      double exactAuc = computeFinalAuc(seed, roundCount, false);
      double copyAuc = computeFinalAuc(seed, roundCount, true);
      System.out.printf(
          "seed %d: AUC %.6f from F32, %.6f from the training copy (%+.1e)%n",
          seed, exactAuc, copyAuc, copyAuc - exactAuc);
    }
  }

  private static double computeFinalAuc(int seed, int roundCount, boolean usesCopy)
      throws IOException {
    long allowance = new Budget(8, 1e-6, roundCount).getAllowance();
    Calibration calibration = Calibration.compute(DIMENSION, SITE_COUNT, SITE_COUNT, allowance);
    double unit = CLIP_NORM * calibration.getUnit();
    double noise = calibration.getStandardDeviation(SITE_COUNT);
    var optimizer =
        new ServerOptimizer(ServerOptimizer.computeDefaultRate(CLIP_NORM, SITE_COUNT, roundCount));
    var random = new SplittableRandom(seed);
    Path file = Files.createTempFile("nareva-training-copy", ".bin");
    file.toFile().deleteOnExit();
    Checkpoint checkpoint = ServerOptimizer.createInitial(DIMENSION);
    for (int round = 1; round <= roundCount; round++) {
      FloatTensors model = checkpoint.weights();
      if (usesCopy) {
        Files.write(file, TrainingCopy.encode(model).orElseThrow());
        model = TrainingCopy.read(file, DIMENSION);
      }
      double[] sum = sumClippedUpdates(seed, round, model.values());
      int[] aggregate =
          IntStream.range(0, DIMENSION)
              .map(index -> (int) Math.round(random.nextGaussian(sum[index] / unit, noise)))
              .toArray();
      try (OutputStream state = Files.newOutputStream(file)) {
        Safetensors.writeFloats(state, checkpoint.optimizerState());
      }
      checkpoint =
          optimizer.applyStep(
              file, new ServerOptimizer.Step(aggregate, DIMENSION, unit, SITE_COUNT, noise));
    }
    return Evaluation.computeAuc(
        checkpoint.weights().values(),
        SyntheticRecords.createValidationSet(seed, VALIDATION_RECORD_COUNT, DIMENSION));
  }

  private static double[] sumClippedUpdates(int seed, int round, float[] model) throws IOException {
    double[] sum = new double[DIMENSION];
    for (int site = 0; site < SITE_COUNT; site++) {
      var records = new SyntheticRecords(seed, site, RECORD_COUNT, DIMENSION);
      float[] update =
          new ReadmissionTrainer(records, TrainingSettings.DEFAULT).computeUpdate(model, round);
      double squaredNorm = 0;
      for (float value : update) {
        squaredNorm += (double) value * value;
      }
      double scale = Math.min(1, CLIP_NORM / Math.sqrt(squaredNorm));
      for (int index = 0; index < DIMENSION; index++) {
        sum[index] += scale * update[index];
      }
    }
    return sum;
  }
}
