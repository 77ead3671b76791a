package org.nareva.experiments.twobyte;

import java.util.List;
import java.util.Locale;
import org.nareva.privacy.Budget;

/** Compares the schemes at the size of workloads/main.json. Arguments: epsilon, planned rounds. */
public final class Comparison {
  private static final int DIMENSION = 4_000_000;
  private static final int ROSTER_SIZE = 1400;
  private static final int FLOOR = 934;

  private Comparison() {}

  public static void main(String[] arguments) {
    if (arguments.length != 2) {
      throw new IllegalArgumentException("expected two arguments: epsilon and planned rounds");
    }
    long allowance =
        new Budget(Double.parseDouble(arguments[0]), 1e-6, Integer.parseInt(arguments[1]))
            .getAllowance();
    float[] update = new float[DIMENSION];
    update[0] = 1;
    System.out.println("segment  step  modulus  bytes/value  site ms  rms error  max error  range");
    for (RotatedScheme scheme :
        List.of(createScheme(1, allowance), createScheme(1 << 14, allowance))) {
      SimulatedRound.Result result = SimulatedRound.run(scheme, update, ROSTER_SIZE);
      System.out.printf(
          Locale.ROOT,
          "%7d %5d %8s %12.3f %8.1f %10.3f %10.1f %6.2f%n",
          scheme.rotation().segmentLength(),
          scheme.calibration().quantizationStep(),
          scheme.modulus(),
          (double) result.payloadSize() / DIMENSION,
          result.siteCpuMs(),
          result.rmsError(),
          result.maxError(),
          result.rangeFraction());
    }
  }

  private static RotatedScheme createScheme(int segmentLength, long allowance) {
    var rotation = new HadamardRotation(segmentLength, 1);
    return RotatedScheme.create(DIMENSION, rotation, ROSTER_SIZE, FLOOR, allowance);
  }
}
