package org.nareva.model.evaluation;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.nareva.model.fitting.FineTuning;
import org.nareva.model.patient.FeatureStatistics;
import org.nareva.records.CsvRecords;
import org.nareva.records.CsvRow;
import org.nareva.records.EncodedRecord;
import org.nareva.records.Feature;
import org.nareva.records.RecordSchema;
import org.nareva.records.RowEncoder;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;

/**
 * Compares a site's file with the national statistics in a model, to find export errors that leave
 * every row valid. Its findings stay at the site.
 */
public final class RecordsComparison {
  private static final double MAX_ODDS_RATIO = 4;
  private static final double MIN_RATE_DEVIATIONS = 3;

  /** Of a logarithm's mean, in national standard deviations. */
  private static final double MAX_MEAN_SHIFT = 2;

  /** The part of a column's values that the national frequencies must account for. */
  private static final double MIN_OVERLAP = 0.2;

  /** One column's features. */
  private static final class Column {
    final Map<Integer, Integer> countsByIndex = new HashMap<>();
    final DoubleSummaryStatistics logarithms = new DoubleSummaryStatistics();
  }

  private final FeatureStatistics statistics;
  private final int dimension;
  private final Evaluation evaluation;
  private final Map<String, Column> columns = new LinkedHashMap<>();
  private final List<String> findings = new ArrayList<>();

  private RecordsComparison(FloatTensors model, RecordSchema schema)
      throws InvalidTensorFileException {
    dimension = model.values().length;
    statistics = FeatureStatistics.readFrom(model, dimension);
    evaluation = new Evaluation(model.values());
    schema.listFeatureColumns().forEach(name -> columns.put(name, new Column()));
  }

  /**
   * Returns one message for each large difference, or nothing if {@code model} has no statistics.
   */
  public static Optional<List<String>> compareFile(
      Path file, RecordSchema schema, FloatTensors model) throws IOException {
    if (!FeatureStatistics.isAttached(model)) {
      return Optional.empty();
    }
    var comparison = new RecordsComparison(model, schema);
    new CsvRecords(file, schema, comparison.dimension)
        .readRows(List.of(), comparison::addRow, (_, _) -> {});
    Evaluation.Report report = comparison.evaluation.createReport();
    comparison.compareLabel(schema.label(), report);
    comparison.columns.forEach(
        (name, column) -> comparison.compareColumn(name, column, report.recordCount()));
    return Optional.of(comparison.findings);
  }

  private void addRow(CsvRow row) {
    evaluation.addRecord(row.record());
    for (List<Feature> features : row.featuresByColumn()) {
      for (Feature feature : features) {
        Column column = Objects.requireNonNull(columns.get(feature.column()));
        if (feature.kind() == Feature.Kind.LOGARITHM) {
          column.logarithms.accept(feature.value());
        } else if (!feature.name().isEmpty()) {
          column.countsByIndex.merge(
              EncodedRecord.computeIndex(feature.hash(), dimension), 1, Integer::sum);
        }
      }
    }
  }

  private void compareLabel(String name, Evaluation.Report report) {
    double nationalRate = statistics.baseRate();
    double rate = (double) report.positiveCount() / report.recordCount();
    double oddsRatio = rate * (1 - nationalRate) / (nationalRate * (1 - rate));
    double deviation = Math.sqrt(nationalRate * (1 - nationalRate) / report.recordCount());
    if (Math.abs(Math.log(oddsRatio)) > Math.log(MAX_ODDS_RATIO)
        && Math.abs(rate - nationalRate) > MIN_RATE_DEVIATIONS * deviation) {
      addFinding(
          name,
          String.format(
              Locale.ROOT,
              "%.1f%% of the records are positive, and %.1f%% nationally; check the label's values",
              100 * rate,
              100 * nationalRate));
    } else if (report.aucMargin() != null
        && report.auc() + 2 * report.aucMargin() < 0.5
        && report.positiveCount() >= FineTuning.MIN_OUTCOME_COUNT) {
      addFinding(
          name,
          String.format(
              Locale.ROOT,
              "the national model has an AUC of %.2f here; the labels may be flipped",
              report.auc()));
    }
  }

  private void compareColumn(String name, Column column, int recordCount) {
    if (column.countsByIndex.isEmpty()) {
      addFinding(name, "every cell is missing");
    } else if (column.logarithms.getCount() > 0) {
      compareNumbers(name, column.logarithms.getAverage());
    } else {
      double codeCount = 0;
      double explainedCount = 0;
      for (Map.Entry<Integer, Integer> entry : column.countsByIndex.entrySet()) {
        codeCount += entry.getValue();
        explainedCount +=
            Math.min(entry.getValue(), recordCount * statistics.getMean(entry.getKey()));
      }
      if (explainedCount < MIN_OVERLAP * codeCount) {
        addFinding(
            name,
            String.format(
                Locale.ROOT,
                "national frequencies match only %.0f%% of its codes; unless nearly all codes are rare, check the code system",
                100 * explainedCount / codeCount));
      }
    }
  }

  /** The national moments count a missing number as 0. */
  private void compareNumbers(String name, double localMean) {
    int index = EncodedRecord.computeIndex(RowEncoder.hashColumn(name), dimension);
    int position = Arrays.binarySearch(statistics.indices(), index);
    if (position < 0) {
      return;
    }
    long missingHash = Feature.create(name, Feature.Kind.MISSING_NUMBER, "").hash();
    double presentFraction =
        1 - statistics.getMean(EncodedRecord.computeIndex(missingHash, dimension));
    double overallMean = statistics.getMean(index);
    double mean = overallMean / presentFraction;
    double variance =
        (statistics.variances()[position] + overallMean * overallMean) / presentFraction
            - mean * mean;
    if (Math.abs(localMean - mean) > MAX_MEAN_SHIFT * Math.sqrt(variance)) {
      addFinding(
          name,
          String.format(
              Locale.ROOT,
              "a typical value is %.3g, and %.3g nationally; check the unit",
              invertLogarithm(localMean),
              invertLogarithm(mean)));
    }
  }

  private static double invertLogarithm(double logarithm) {
    return Math.copySign(Math.expm1(Math.abs(logarithm)), logarithm);
  }

  private void addFinding(String column, String detail) {
    findings.add("column \"" + column + "\": " + detail);
  }
}
