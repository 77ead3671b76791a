package org.nareva.model.evaluation;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.DoubleStream;
import org.nareva.model.fitting.FineTuning;
import org.nareva.model.patient.FeatureEncoding;
import org.nareva.model.patient.RoundLayout;
import org.nareva.records.CsvRecords;
import org.nareva.records.CsvRow;
import org.nareva.records.EncodedRecord;
import org.nareva.records.Feature;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;

/**
 * Compares a site's file with the national statistics in a model, to find export errors that leave
 * every row valid. Its findings stay at the site.
 */
public final class RecordsComparison {
  private static final double MAX_ODDS_RATIO = 4;
  private static final double MIN_RATE_DEVIATIONS = 3;

  /** The national quantiles of 5.5% and 94.5%, between which a site's median is expected. */
  private static final int LOW_QUANTILE = 4;

  private static final int MEDIAN_QUANTILE = 8;
  private static final int HIGH_QUANTILE = 12;

  /** The part of a column's values that the national frequencies must account for. */
  private static final double MIN_OVERLAP = 0.2;

  /** One column's features. */
  private static final class Column {
    final Map<Integer, Integer> countsByIndex = new HashMap<>();
    final DoubleStream.Builder numbers = DoubleStream.builder();
  }

  private final FeatureEncoding encoding;
  private final FeatureMap featureMap;
  private final EncodedRecord scored;
  private final Evaluation evaluation;
  private final Map<String, Column> columns = new LinkedHashMap<>();
  private final List<String> findings = new ArrayList<>();

  private RecordsComparison(FloatTensors model, RecordSchema schema)
      throws InvalidTensorFileException {
    int dimension = model.values().length;
    encoding = FeatureEncoding.readFrom(model, new RoundLayout(dimension, schema));
    featureMap = FeatureMap.fromModel(model, schema);
    scored = new EncodedRecord(dimension);
    evaluation = new Evaluation(model.values());
    schema.listFeatureColumns().forEach(name -> columns.put(name, new Column()));
  }

  /**
   * Returns one message for each large difference, or nothing if {@code model} has no statistics.
   */
  public static Optional<List<String>> compareFile(
      Path file, RecordSchema schema, FloatTensors model) throws IOException {
    if (!FeatureEncoding.isAttached(model)) {
      return Optional.empty();
    }
    var comparison = new RecordsComparison(model, schema);
    new CsvRecords(file, schema, FeatureMap.createRaw(model.values().length, schema))
        .readRows(List.of(), comparison::addRow, (_, _) -> {});
    Evaluation.Report report = comparison.evaluation.createReport();
    comparison.compareLabel(schema.label(), report);
    comparison.columns.forEach(
        (name, column) -> comparison.compareColumn(name, column, report.recordCount()));
    return Optional.of(comparison.findings);
  }

  private void addRow(CsvRow row) {
    featureMap.convertRecord(row.record(), index -> index, scored);
    evaluation.addRecord(scored);
    for (List<Feature> features : row.featuresByColumn()) {
      for (Feature feature : features) {
        Column column = Objects.requireNonNull(columns.get(feature.column()));
        if (feature.kind() == Feature.Kind.NUMBER) {
          column.numbers.add(feature.value());
        } else if (!feature.name().isEmpty()) {
          column.countsByIndex.merge(FeatureMap.foldCodeIndex(feature.index()), 1, Integer::sum);
        }
      }
    }
  }

  private void compareLabel(String name, Evaluation.Report report) {
    double nationalRate = encoding.getBaseRate();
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
    double[] numbers = column.numbers.build().sorted().toArray();
    if (numbers.length > 0) {
      compareMedian(name, numbers[numbers.length / 2]);
    } else if (column.countsByIndex.isEmpty()) {
      addFinding(name, "every cell is missing");
    } else {
      double codeCount = 0;
      double explainedCount = 0;
      for (Map.Entry<Integer, Integer> entry : column.countsByIndex.entrySet()) {
        codeCount += entry.getValue();
        explainedCount +=
            Math.min(entry.getValue(), recordCount * encoding.getCodeFrequency(entry.getKey()));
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

  private void compareMedian(String name, double median) {
    float[] quantiles = encoding.getQuantiles(featureMap.getRank(name));
    // A knot is rounded down by up to one part in 4,096.
    double tolerance = Math.abs(median) / 1024;
    if (median + tolerance < quantiles[LOW_QUANTILE]
        || median - tolerance > quantiles[HIGH_QUANTILE]) {
      addFinding(
          name,
          String.format(
              Locale.ROOT,
              "a typical value is %.3g, and %.3g nationally; check the unit",
              median,
              quantiles[MEDIAN_QUANTILE]));
    }
  }

  private void addFinding(String column, String detail) {
    findings.add("column \"" + column + "\": " + detail);
  }
}
