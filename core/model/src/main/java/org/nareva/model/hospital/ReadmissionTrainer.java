package org.nareva.model.hospital;

import java.io.IOException;
import java.util.Optional;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import org.nareva.model.ModelFile;
import org.nareva.model.Trainer;
import org.nareva.model.TrainingSettings;
import org.nareva.model.fitting.Lbfgs;
import org.nareva.model.fitting.LogisticObjective;
import org.nareva.model.fitting.LogisticObjective.Point;
import org.nareva.records.CompactRecords;
import org.nareva.records.EncodedRecord;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSchema;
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

  /** Features whose squared means add up to less than this are left nearly uncentered. */
  private static final double MIN_SQUARED_MEAN_NORM = 0.05;

  /** The loss's curvature at a rate of 11%, for which the regularization is stated. */
  private static final double TYPICAL_CURVATURE = 0.1;

  private final RecordSource records;
  private final @Nullable RecordSchema schema;
  private final TrainingSettings settings;
  private final DoubleSupplier clipNorm;

  /**
   * @param records {@linkplain FeatureMap#createRaw raw}, or synthetic with no {@code schema}
   * @param clipNorm gives the current roster's value
   */
  public ReadmissionTrainer(
      RecordSource records,
      @Nullable RecordSchema schema,
      TrainingSettings settings,
      DoubleSupplier clipNorm) {
    this.records = records;
    this.schema = schema;
    this.settings = settings;
    this.clipNorm = clipNorm;
  }

  @Override
  public float[] computeUpdate(float[] model, long round) throws IOException {
    return computeUpdate(ModelFile.createTensors(model), round, TimeBudget.createUnlimited());
  }

  /**
   * If {@code model} has an {@link InterceptQuery}, coordinate 0 of the update is the response, and
   * the last coordinate that to its {@link SlopeQuery}, if any. The features' change is clipped to
   * the norm that the responses leave.
   */
  @Override
  public float[] computeUpdate(FloatTensors model, long round, TimeBudget budget)
      throws IOException {
    float[] weights = model.values();
    Dimensions.requireMatch(weights, records.getDimension());
    FeatureMap featureMap = FeatureMap.fromModel(model, schema);
    InterceptQuery query = InterceptQuery.findIn(model).orElse(null);
    if (query == null) {
      return Lbfgs.minimize(
          new LogisticObjective(
              weights,
              convertRecords(featureMap, budget),
              () -> 0,
              _ -> settings.regularization(),
              budget),
          settings.learningRate(),
          settings.localEpochs());
    }
    UpdateLayout layout =
        featureMap.hasKnots() ? UpdateLayout.find(weights.length, schema).orElse(null) : null;
    var features =
        new LocalFeatures(
            layout == null
                ? convertRecords(featureMap, budget)
                : records.toInterleaved().limitTime(budget),
            weights,
            featureMap,
            layout);
    ScoreHistogram scores = features.scoreRecords();
    if (scores.getRecordCount() == 0) {
      return new float[weights.length];
    }
    Optional<SlopeQuery> slopeQuery = SlopeQuery.findIn(model);
    double interceptResponse = query.computeResponse(scores.estimateInterceptError());
    double slopeResponse =
        slopeQuery
            .map(slope -> slope.toResponseCurve().computeResponse(scores.estimateSlopeError()))
            .orElse(0.0);
    double maxNorm = clipNorm.getAsDouble();
    double[] change = new double[features.getSlotCount()];
    if (query.share() + slopeQuery.map(SlopeQuery::share).orElse(0.0) < 1) {
      change = trainFeatures(features, scores, slopeQuery, budget);
      double responseShare = interceptResponse * interceptResponse + slopeResponse * slopeResponse;
      clipFeatures(change, maxNorm * Math.sqrt(1 - responseShare));
    }
    float[] update = features.expandUpdate(change);
    if (slopeQuery.isPresent()) {
      update[update.length - 1] = (float) (maxNorm * slopeResponse);
    }
    update[0] = (float) (maxNorm * interceptResponse);
    return update;
  }

  /** Returns the records with the model's features, as an even sample if the time ends. */
  private CompactRecords convertRecords(FeatureMap featureMap, TimeBudget budget)
      throws IOException {
    CompactRecords raw = records.toInterleaved().limitTime(budget);
    return featureMap.getColumnCount() == 0 && !featureMap.hasKnots()
        ? raw
        : featureMap.convertCompact(raw);
  }

  /** Starts from the weights without the gain, and the intercept that fits them at this site. */
  private double[] trainFeatures(
      LocalFeatures features,
      ScoreHistogram scores,
      Optional<SlopeQuery> slopeQuery,
      TimeBudget budget)
      throws IOException {
    double slope = 1 / slopeQuery.map(SlopeQuery::gain).orElse(1.0);
    double intercept = scores.fitIntercept(slope);
    double rate = scores.estimateRate();
    // A rare outcome has small gradients and curvatures, and would leave the clip norm unused.
    double unit = Math.min(1, rate * (1 - rate) / TYPICAL_CURVATURE);
    double regularization =
        unit * settings.regularization() + PRIOR_PRECISION / scores.getRecordCount();
    var objective =
        new LogisticObjective(
            new float[1],
            new CompactRecords(new int[features.getSlotCount()], features.createScan()),
            () -> intercept + slope * features.getCurrentLogit(),
            _ -> regularization,
            budget);
    Point base = objective.evaluateBase();
    double[] change =
        Lbfgs.minimizeFrom(base, objective, settings.learningRate(), settings.localEpochs());
    shrinkFeatures(
        change, base, regularization, regularization / (unit * settings.regularization()));
    if (slopeQuery.isPresent()) {
      centerFeatures(change, base);
    }
    return change;
  }

  /** Removes sampling noise, which would use the clip norm, and restores the prior's scaling. */
  private void shrinkFeatures(double[] update, Point base, double regularization, double gain) {
    for (int slot = 1; slot < update.length; slot++) {
      double mean = base.interceptRow()[slot] / base.diagonal()[0];
      double gradient = base.gradient()[slot] - mean * base.gradient()[0];
      double curvature = base.diagonal()[slot] - regularization - mean * base.interceptRow()[slot];
      double signal = base.recordCount() * gradient * gradient;
      double noise = SHRINKAGE_SQUARED_SCORE * Math.max(curvature, Float.MIN_NORMAL);
      update[slot] *= gain * signal / (signal + noise);
    }
  }

  /**
   * Removes the part of {@code update} that would move the mean log-odds, as a lower weight for a
   * code that nearly every record has does. The server would have to find that shift from
   * responses.
   */
  private static void centerFeatures(double[] update, Point base) {
    double[] means = base.interceptRow();
    double unitMean = base.diagonal()[0] / EncodedRecord.INTERCEPT_VALUE;
    double product = 0;
    double squaredNorm = MIN_SQUARED_MEAN_NORM * unitMean * unitMean;
    for (int slot = 1; slot < update.length; slot++) {
      product += means[slot] * update[slot];
      squaredNorm += means[slot] * means[slot];
    }
    for (int slot = 1; slot < update.length; slot++) {
      update[slot] -= means[slot] * product / squaredNorm;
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
