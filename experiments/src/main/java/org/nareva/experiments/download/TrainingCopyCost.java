package org.nareva.experiments.download;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.experiments.training.SimulatedRun;
import org.nareva.model.copies.TrainingCopy;
import org.nareva.privacy.Calibration;
import org.nareva.records.synthetic.SyntheticRecords;

/**
 * Prints the size of the training copy, and the CPU time to encode and read it, under the noise of
 * the main workload. {@code SimulationMain --copy-step} measures its cost in model quality.
 */
public final class TrainingCopyCost {
  private static final int DIMENSION = 4_000_000;

  private TrainingCopyCost() {}

  /** Arguments: the number of rounds, then quantization steps in noise deviations. */
  public static void main(String[] arguments) throws IOException {
    var run =
        new SimulatedRun(
            Settings.create(DIMENSION, Settings.DEFAULT_BUDGET, 700, Schedule.DEFAULT),
            Calibration.compute(DIMENSION, 1400, 840, Settings.DEFAULT_BUDGET.getAllowance()),
            List.of(new SyntheticRecords(0, 0, 50_000, DIMENSION)),
            /* seed= */ 0);
    Path file = Files.createTempFile("nareva-training-copy", ".bin");
    file.toFile().deleteOnExit();
    float[] weights = new float[DIMENSION];
    System.out.println("version,step,bytes,encode_ms,read_ms");
    for (int version = 0; version <= Integer.parseInt(arguments[0]); version++) {
      for (String step : List.of(arguments).subList(1, arguments.length)) {
        long startMillis = getCpuMillis();
        byte[] copy =
            TrainingCopy.encodeWithStep(run.getCheckpoint(), null, Double.parseDouble(step));
        long encodeMillis = getCpuMillis() - startMillis;
        Files.write(file, copy);
        startMillis = getCpuMillis();
        var _ = TrainingCopy.read(file, weights);
        long readMillis = getCpuMillis() - startMillis;
        System.out.printf("%d,%s,%d,%d,%d%n", version, step, copy.length, encodeMillis, readMillis);
      }
      run.runRound(run.getWeights(), new SimulatedRun.Participation(1253, 1));
    }
  }

  private static long getCpuMillis() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1_000_000;
  }
}
