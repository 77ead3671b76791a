package org.nareva.experiments.download;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.nareva.experiments.training.SimulatedRun;
import org.nareva.model.Evaluation;
import org.nareva.model.FloatTensors;
import org.nareva.model.RecordSource;
import org.nareva.model.SyntheticRecords;
import org.nareva.model.TrainingCopy;
import org.nareva.privacy.Budget;
import org.nareva.privacy.Calibration;
import org.nareva.protocol.config.Schedule;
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
    var budget = new Budget(8, 1e-6, roundCount);
    var run =
        new SimulatedRun(
            Settings.create(DIMENSION, budget, SITE_COUNT / 2, Schedule.DEFAULT),
            Calibration.compute(DIMENSION, SITE_COUNT, SITE_COUNT, budget.getAllowance()),
            IntStream.range(0, SITE_COUNT)
                .<RecordSource>mapToObj(
                    site -> new SyntheticRecords(seed, site, RECORD_COUNT, DIMENSION))
                .toList(),
            seed);
    Path file = Files.createTempFile("nareva-training-copy", ".bin");
    file.toFile().deleteOnExit();
    for (int round = 1; round <= roundCount; round++) {
      FloatTensors model = run.getWeights();
      if (usesCopy) {
        Files.write(file, TrainingCopy.encode(model).orElseThrow());
        model = TrainingCopy.read(file, DIMENSION);
      }
      run.runRound(model, new SimulatedRun.Participation(SITE_COUNT, SITE_COUNT));
    }
    return Evaluation.computeAuc(
        run.getWeights().values(),
        SyntheticRecords.createValidationSet(seed, VALIDATION_RECORD_COUNT, DIMENSION));
  }
}
