package org.nareva.model;

import java.io.IOException;

/**
 * Adapts a model to local records, without clipping or noise. The result has no privacy guarantee
 * and must stay at the site.
 */
public final class FineTuning {
  /** For a federation's model. With hundreds of thousands of records, 0.3 is slightly better. */
  public static final double DEFAULT_PRIOR_DEVIATION = 0.2;

  private static final int MAX_PASS_COUNT = 50;
  private static final double FIRST_RATE = 0.5;

  private FineTuning() {}

  /**
   * Returns the most probable weights under a Gaussian prior centred on {@code model}. With a model
   * of zeros, this is ordinary L2-regularized training.
   *
   * @param priorDeviation how far each weight is expected to be from {@code model}, in log-odds
   */
  public static float[] fitWeights(float[] model, RecordSource records, double priorDeviation)
      throws IOException {
    if (!(priorDeviation >= 1e-4 && priorDeviation <= 100)) {
      throw new IllegalArgumentException(
          "the prior deviation must be in [0.0001, 100], got " + priorDeviation);
    }
    LogisticObjective objective =
        new LogisticObjective(
            model, records, recordCount -> 1 / (priorDeviation * priorDeviation * recordCount));
    float[] weights = Lbfgs.minimize(objective, FIRST_RATE, MAX_PASS_COUNT);
    for (int i = 0; i < weights.length; i++) {
      weights[i] += model[i];
    }
    return weights;
  }
}
