package org.nareva.model.heldout;

import static org.nareva.model.heldout.EvaluationResult.qualifyName;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nareva.model.analysis.Analysis;
import org.nareva.model.analysis.NoisedTotal;
import org.nareva.model.heldout.EvaluationResult.Row;
import org.nareva.model.heldout.GroupEstimator.Estimate;
import org.nareva.records.EvaluationSettings;
import org.nareva.records.RecordSchema;
import tools.jackson.databind.node.ObjectNode;

/** An evaluation on request. Immutable. */
public final class ModelEvaluation implements Analysis {
  private static final int DIGIT_COUNT = 4;

  /** A smaller omitted fraction gets no note. */
  private static final double MIN_NOTED_FRACTION = 0.1;

  /** A row of the result for each group. Its true value is in {@code [min, max]}. */
  private record Statistic(
      String name,
      double min,
      double max,
      Function<GroupEstimator, Optional<Estimate>> estimator) {}

  private final EvaluationRequest request;
  private final EvaluationSettings settings;
  private final ScoreLayout layout;

  /** {@code records} is the task's table, which must have an evaluation. */
  public ModelEvaluation(EvaluationRequest request, @Nullable RecordSchema records) {
    if (records == null || records.evaluation() == null) {
      throw new IllegalArgumentException("an evaluation needs records.evaluation");
    }
    this.request = request;
    settings = records.evaluation();
    layout =
        new ScoreLayout(
            settings.listGroupNames().size(),
            settings.countSubgroupsPerRecord(),
            /* isPaired= */ request.models().size() == 2,
            request.recordLimit(),
            request.outcomeRate());
  }

  public EvaluationRequest getRequest() {
    return request;
  }

  public ScoreSum createSum() {
    return new ScoreSum(layout);
  }

  @Override
  public int getLength() {
    return layout.getLength();
  }

  @Override
  public List<String> listColumns() {
    List<String> columns = new ArrayList<>(settings.subgroups().keySet());
    for (EvaluationRequest.Model model : request.models()) {
      if (model.records() != null) {
        columns.addAll(model.records().listFeatureColumns());
      }
    }
    return columns;
  }

  @Override
  public List<List<String>> forecastIntervals(double deviation) {
    return IntervalForecast.createTable(layout, settings, request.expectedRecordCount(), deviation);
  }

  @Override
  public ObjectNode estimateResult(NoisedTotal total) {
    List<GroupEstimator> groups =
        IntStream.range(0, layout.groupCount())
            .mapToObj(
                group ->
                    new GroupEstimator(
                        layout,
                        group,
                        total.values(),
                        total.deviation(),
                        /* boundsClusters= */ request.estimator() != null))
            .toList();
    List<String> names = settings.listGroupNames();
    List<Row> rows = new ArrayList<>();
    for (int group = 0; group < groups.size(); group++) {
      for (Statistic statistic : listStatistics()) {
        rows.add(createRow(statistic, names.get(group), groups.get(group)));
      }
    }
    return new EvaluationResult(rows, listNotes(groups.getFirst())).toJson();
  }

  private List<Statistic> listStatistics() {
    double max = 1e30;
    List<Statistic> statistics = new ArrayList<>();
    statistics.add(
        new Statistic(
            EvaluationResult.RECORDS, 0, max, group -> Optional.of(group.estimateRecordCount())));
    statistics.add(
        new Statistic(EvaluationResult.OBSERVED_RATE, 0, 1, GroupEstimator::estimateObservedRate));
    for (int index = 0; index < request.models().size(); index++) {
      int model = index;
      statistics.addAll(
          List.of(
              new Statistic(
                  qualifyName(EvaluationResult.AUC, model),
                  0,
                  1,
                  group -> group.estimateAuc(model)),
              new Statistic(
                  qualifyName(EvaluationResult.MEAN_RISK, model),
                  0,
                  1,
                  group -> group.estimateMeanRisk(model)),
              new Statistic(
                  qualifyName(EvaluationResult.CALIBRATION_SLOPE, model),
                  -max,
                  max,
                  group -> group.estimateSlope(model)),
              new Statistic(
                  qualifyName(EvaluationResult.BRIER_SCORE, model),
                  0,
                  1,
                  group -> group.estimateBrierScore(model))));
    }
    if (layout.isPaired()) {
      statistics.add(
          new Statistic(
              EvaluationResult.AUC_DIFFERENCE, -1, 1, GroupEstimator::estimateAucDifference));
    }
    return statistics;
  }

  private static Row createRow(Statistic statistic, String name, GroupEstimator group) {
    Estimate estimate = statistic.estimator().apply(group).orElse(null);
    if (estimate == null || !Double.isFinite(estimate.value() + estimate.margin())) {
      return new Row(statistic.name(), name, null, null, null);
    }
    double value = estimate.value();
    return new Row(
        statistic.name(),
        name,
        roundValue(value, statistic, RoundingMode.HALF_EVEN),
        roundValue(value - estimate.margin(), statistic, RoundingMode.FLOOR),
        roundValue(value + estimate.margin(), statistic, RoundingMode.CEILING));
  }

  private static float roundValue(double value, Statistic statistic, RoundingMode mode) {
    return new BigDecimal(Math.clamp(value, statistic.min(), statistic.max()))
        .round(new MathContext(DIGIT_COUNT, mode))
        .floatValue();
  }

  private List<String> listNotes(GroupEstimator all) {
    List<String> notes = new ArrayList<>();
    notes.add(
        layout.isPaired()
            ? "The candidate is %s, and the baseline is %s. auc_difference is the candidate's AUC minus the baseline's."
                .formatted(request.models().getFirst().name(), request.models().getLast().name())
            : "The model is " + request.models().getFirst().name() + ".");
    if (request.includesTrainingPatients()) {
      notes.add("No patient is held out, so the result flatters a model that was trained on them.");
    }
    double omittedFraction = all.estimateOmittedFraction();
    if (omittedFraction >= MIN_NOTED_FRACTION) {
      notes.add(
          String.format(
              Locale.ROOT,
              "The record limit of %.1f omits about %.0f%% or more of one outcome's records, which widens the intervals. A higher --record-limit gives frequent patients their full weight.",
              request.recordLimit(),
              100 * omittedFraction));
    }
    return notes;
  }
}
