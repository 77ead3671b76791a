package org.nareva.model.heldout;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nareva.model.evaluation.PrivateEvaluation;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The published result of an evaluation. The audit reproduces its JSON bit for bit. */
public record EvaluationResult(List<Row> rows, List<String> notes) {
  static final String ALL_GROUP = "all";
  static final String RECORDS = "records";
  static final String OBSERVED_RATE = "observed_rate";
  static final String AUC = "auc";
  static final String AUC_DIFFERENCE = "auc_difference";
  static final String MEAN_RISK = "mean_risk";
  static final String CALIBRATION_SLOPE = "calibration_slope";
  static final String BRIER_SCORE = "brier_score";

  /** An estimate and its 95% interval. All three are null if it is too noisy. */
  public record Row(
      String statistic,
      String group,
      @Nullable Float estimate,
      @Nullable Float lower,
      @Nullable Float upper) {}

  private record Interval(float estimate, float lower, float upper) {
    /** Returns whether all of it is over the tolerated ratio from {@code [min, max]}. */
    boolean isOutside(double min, double max) {
      return PrivateEvaluation.areFarApart(lower, upper, min, max);
    }
  }

  /** Ignores the properties that every one-round task has. */
  public static EvaluationResult parse(JsonNode result) {
    return EvaluationRequest.JSON
        .readerFor(EvaluationResult.class)
        .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .readValue(result);
  }

  ObjectNode toJson() {
    return EvaluationRequest.JSON.valueToTree(this);
  }

  /** Returns the name of {@code statistic} for the request's model at {@code index}. */
  static String qualifyName(String statistic, int index) {
    return index == 0 ? statistic : "baseline_" + statistic;
  }

  public boolean hasMeasuredCalibration(int model) {
    return findInterval(qualifyName(MEAN_RISK, model)).isPresent();
  }

  /** Describes an error of over 25% in a model's mean risk or slope, beyond its 95% interval. */
  public Optional<String> findMiscalibration(int model) {
    Interval risk = findInterval(qualifyName(MEAN_RISK, model)).orElse(null);
    Interval rate = findInterval(OBSERVED_RATE).orElse(null);
    if (risk != null && rate != null && rate.isOutside(risk.lower, risk.upper)) {
      return Optional.of(PrivateEvaluation.describeMeanRisk(risk.estimate, rate.estimate));
    }
    return findInterval(qualifyName(CALIBRATION_SLOPE, model))
        .filter(slope -> slope.isOutside(1, 1))
        .map(slope -> String.format(Locale.ROOT, "the calibration slope is %.2f", slope.estimate));
  }

  /** Returns by how much a model's AUC is below the other's, if the 95% interval excludes 0. */
  public Optional<Float> findAucDeficit(int model) {
    return findInterval(AUC_DIFFERENCE)
        .filter(difference -> model == 0 ? difference.upper < 0 : difference.lower > 0)
        .map(difference -> Math.abs(difference.estimate));
  }

  private Optional<Interval> findInterval(String statistic) {
    for (Row row : rows) {
      if (row.statistic.equals(statistic)
          && row.group.equals(ALL_GROUP)
          && row.estimate != null
          && row.lower != null
          && row.upper != null) {
        return Optional.of(new Interval(row.estimate, row.lower, row.upper));
      }
    }
    return Optional.empty();
  }
}
