package org.nareva.model.hospital;

import static org.nareva.records.EncodedRecord.INTERCEPT_VALUE;

import java.io.IOException;
import java.util.Optional;
import java.util.function.DoubleSupplier;
import org.nareva.model.Trainer;
import org.nareva.model.TrainingSettings;
import org.nareva.model.fitting.Lbfgs;
import org.nareva.model.fitting.LogisticObjective;
import org.nareva.model.fitting.LogisticObjective.Point;
import org.nareva.records.RecordSource;
import org.nareva.records.TimeBudget;
import org.nareva.tensors.Dimensions;
import org.nareva.tensors.FloatTensors;

/**
 * Trains logistic regression on one site's records. Thread-safe, and deterministic unless its time
 * budget is exhausted: it then uses the passes that it has completed, or a part of the first.
 */
public final class ReadmissionTrainer implements Trainer {
  /** A prior precision on the update, so that a small site spends its norm on frequent features. */
  private static final double PRIOR_PRECISION = 12;

  /** A feature's change is halved when its squared z-score on the site's records is this. */
  private static final double SHRINKAGE_SQUARED_SCORE = 1;

  private final RecordSource records;
  private final TrainingSettings settings;
  private final DoubleSupplier clipNorm;

  /** {@code clipNorm} gives the current roster's value. */
  public ReadmissionTrainer(
      RecordSource records, TrainingSettings settings, DoubleSupplier clipNorm) {
    this.records = records;
    this.settings = settings;
    this.clipNorm = clipNorm;
  }

  @Override
  public float[] computeUpdate(float[] model, long round) throws IOException {
    return minimizeLoss(model, TimeBudget.createUnlimited());
  }

  /**
   * If {@code model} has an {@link InterceptQuery}, coordinate 0 of the update is the response, and
   * the features' change is clipped to the norm that the response leaves. A {@link SlopeQuery}
   * overrides it.
   */
  @Override
  public float[] computeUpdate(FloatTensors model, long round, TimeBudget budget)
      throws IOException {
    Optional<SlopeQuery> slopeQuery = SlopeQuery.findIn(model);
    if (slopeQuery.isPresent()) {
      Dimensions.requireMatch(model.values(), records.getDimension());
      double response =
          slopeQuery
              .get()
              .computeResponse(model.values(), records.toInterleaved().limitTime(budget));
      float[] update = new float[model.values().length];
      update[0] = (float) (clipNorm.getAsDouble() * response);
      return update;
    }
    Optional<InterceptQuery> query = InterceptQuery.findIn(model);
    if (query.isEmpty()) {
      return minimizeLoss(model.values(), budget);
    }
    var objective =
        new LogisticObjective(model.values(), records, this::computeRegularization, budget);
    Point base = objective.evaluateBase();
    if (base.recordCount() == 0) {
      return new float[model.values().length];
    }
    double maxNorm = clipNorm.getAsDouble();
    double response = query.get().computeResponse(estimateInterceptError(base));
    double[] update = new double[base.gradient().length];
    if (query.get().share() < 1) {
      update = Lbfgs.minimizeFrom(base, objective, settings.learningRate(), settings.localEpochs());
      shrinkFeatures(update, base);
      clipFeatures(update, maxNorm * Math.sqrt(1 - response * response));
    }
    update[0] = maxNorm * response;
    return objective.expandUpdate(update);
  }

  private float[] minimizeLoss(float[] model, TimeBudget budget) throws IOException {
    return Lbfgs.minimize(
        new LogisticObjective(model, records, _ -> settings.regularization(), budget),
        settings.learningRate(),
        settings.localEpochs());
  }

  private double computeRegularization(long recordCount) {
    return settings.regularization() + PRIOR_PRECISION / recordCount;
  }

  /** Approximates the change in log-odds that makes the mean prediction the observed rate. */
  private double estimateInterceptError(Point base) {
    double count = base.recordCount();
    double predictedCount = base.positiveCount() + count * base.gradient()[0] / INTERCEPT_VALUE;
    double observed = (base.positiveCount() + 0.5) / (count + 1);
    double predicted = (predictedCount + 0.5) / (count + 1);
    // The mean prediction moves less than a single one, by the ratio of their curvatures.
    double curvature =
        (count * base.interceptRow()[0] / (INTERCEPT_VALUE * INTERCEPT_VALUE) + 0.25) / (count + 1);
    return Math.log(observed * (1 - predicted) / (predicted * (1 - observed)))
        * (predicted * (1 - predicted) / curvature);
  }

  /** Removes sampling noise, which would use the clip norm, and restores the prior's scaling. */
  private void shrinkFeatures(double[] update, Point base) {
    double regularization = computeRegularization(base.recordCount());
    double gain = regularization / settings.regularization();
    for (int slot = 1; slot < update.length; slot++) {
      double mean = base.interceptRow()[slot] / base.diagonal()[0];
      double gradient = base.gradient()[slot] - mean * base.gradient()[0];
      double curvature = base.diagonal()[slot] - regularization - mean * base.interceptRow()[slot];
      double signal = base.recordCount() * gradient * gradient;
      double noise = SHRINKAGE_SQUARED_SCORE * Math.max(curvature, Float.MIN_NORMAL);
      update[slot] *= gain * signal / (signal + noise);
    }
  }

  private static void clipFeatures(double[] update, double maxNorm) {
    double squaredNorm = 0;
    for (int slot = 1; slot < update.length; slot++) {
      squaredNorm += update[slot] * update[slot];
    }
    if (squaredNorm > maxNorm * maxNorm) {
      double factor = maxNorm / Math.sqrt(squaredNorm);
      for (int slot = 1; slot < update.length; slot++) {
        update[slot] *= factor;
      }
    }
  }
}
