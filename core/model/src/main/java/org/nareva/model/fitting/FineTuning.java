package org.nareva.model.fitting;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.nareva.model.evaluation.Evaluation;
import org.nareva.records.EncodedRecord;
import org.nareva.records.FeatureHash;
import org.nareva.records.RecordSource;

/**
 * Adapts a model to local records, without clipping or noise. The result has no privacy guarantee
 * and must stay at the site.
 */
public final class FineTuning {
  /** Of each outcome. Gives the intercept a standard error of about 0.2 in log-odds. */
  public static final int MIN_OUTCOME_COUNT = 25;

  /** For too few records to choose from. It barely moves the weights. */
  public static final double FALLBACK_PRIOR_DEVIATION = 0.02;

  private static final List<Double> PRIOR_DEVIATIONS =
      List.of(0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.4);
  private static final int FOLD_COUNT = 3;
  private static final int MAX_PASS_COUNT = 50;
  private static final double FIRST_RATE = 0.5;

  private FineTuning() {}

  /**
   * Returns {@code model} with the intercept under which the mean risk is the observed rate. A
   * prior that is centred on it needs no large deviation for a different base rate alone.
   *
   * @param records at least {@link #MIN_OUTCOME_COUNT} of each outcome
   */
  public static float[] fitIntercept(float[] model, RecordSource records) throws IOException {
    var evaluation = new Evaluation(model);
    records.forEach(evaluation::addRecord);
    return evaluation.fitIntercept().transformWeights(model);
  }

  /**
   * Returns the smallest prior deviation whose cross-validated log loss is within one standard
   * error of the best. It is valid only for {@link #fitWeights} with the same {@code model}.
   *
   * @param patientKeys by record position; equal for the records of one patient
   */
  public static double selectPriorDeviation(float[] model, RecordSource records, int[] patientKeys)
      throws IOException {
    List<double[]> losses = new ArrayList<>();
    int bestIndex = 0;
    for (int index = 0; index < PRIOR_DEVIATIONS.size(); index++) {
      losses.add(computeHeldOutLosses(model, records, patientKeys, PRIOR_DEVIATIONS.get(index)));
      if (Arrays.stream(losses.get(index)).sum() < Arrays.stream(losses.get(bestIndex)).sum()) {
        bestIndex = index;
      }
    }
    double[] best = losses.get(bestIndex);
    for (int index = 0; index < bestIndex; index++) {
      double[] excess = losses.get(index);
      Arrays.setAll(excess, position -> excess[position] - best[position]);
      if (Arrays.stream(excess).sum() / excess.length
          <= Math.sqrt(Evaluation.computeVarianceOfMean(excess))) {
        return PRIOR_DEVIATIONS.get(index);
      }
    }
    return PRIOR_DEVIATIONS.get(bestIndex);
  }

  private static double[] computeHeldOutLosses(
      float[] model, RecordSource records, int[] patientKeys, double priorDeviation)
      throws IOException {
    double[] losses = new double[patientKeys.length];
    for (int fold = 0; fold < FOLD_COUNT; fold++) {
      int heldOutFold = fold;
      Predicate<EncodedRecord> isHeldOut =
          record ->
              Math.floorMod(
                      FeatureHash.combine(0, patientKeys[(int) record.getPosition()]), FOLD_COUNT)
                  == heldOutFold;
      float[] weights = fitWeights(model, new Subset(records, isHeldOut.negate()), priorDeviation);
      new Subset(records, isHeldOut)
          .forEach(
              record ->
                  losses[(int) record.getPosition()] =
                      LogisticObjective.computeLoss(
                          record.computeLogit(weights), record.isPositive()));
    }
    return losses;
  }

  private record Subset(RecordSource source, Predicate<EncodedRecord> isSelected)
      implements RecordSource {
    @Override
    public int getDimension() {
      return source.getDimension();
    }

    @Override
    public void forEach(Consumer<EncodedRecord> consumer) throws IOException {
      source.forEach(
          record -> {
            if (isSelected.test(record)) {
              consumer.accept(record);
            }
          });
    }
  }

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
