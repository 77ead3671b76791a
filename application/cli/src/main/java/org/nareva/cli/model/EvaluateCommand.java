package org.nareva.cli.model;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nareva.cli.common.Output;
import org.nareva.model.evaluation.CalibrationLine;
import org.nareva.model.evaluation.Evaluation;
import org.nareva.records.CodeSystem;
import org.nareva.records.CsvSummary;
import org.nareva.records.RecordSchema;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "evaluate",
    description = "Print AUC, log loss and calibration on labelled records.")
final class EvaluateCommand extends ScoringCommand {
  private static final int MAX_SUBGROUP_COUNT = 1000;

  record JsonReport(@JsonUnwrapped Evaluation.Report report, List<Subgroup> subgroups) {}

  record Subgroup(
      String column,
      String value,
      int recordCount,
      int positiveCount,
      double meanPrediction,
      double brierScore,
      @Nullable Double auc,
      @Nullable Double aucMargin,
      @Nullable CalibrationLine calibrationLine) {
    static Subgroup create(String column, String value, Evaluation.Report report) {
      boolean isSmall = report.aucMargin() == null;
      return new Subgroup(
          column,
          value,
          report.recordCount(),
          report.positiveCount(),
          report.meanPrediction(),
          report.brierScore(),
          isSmall ? null : report.auc(),
          isSmall ? null : report.aucMargin(),
          isSmall ? null : report.calibrationLine());
    }
  }

  @Option(names = "--json", description = "Print one JSON object.")
  boolean json;

  @Option(
      names = "--by",
      paramLabel = "COLUMN",
      description = "Also evaluate each value of this column. May be repeated.")
  List<String> subgroupColumns = new ArrayList<>();

  @Override
  CsvSummary scoreRecords(float[] weights, RecordSchema schema, PrintWriter out)
      throws IOException {
    var evaluation = new Evaluation(weights);
    List<String> columns = subgroupColumns.stream().distinct().toList();
    List<CodeSystem> systems =
        columns.stream().map(name -> schema.findCodeSystem(name).orElse(CodeSystem.TEXT)).toList();
    List<Boolean> listColumns = columns.stream().map(schema::isCodeList).toList();
    Table<String, String, Evaluation> subgroups = TreeBasedTable.create();
    CsvSummary summary =
        openRecords(schema)
            .readRows(
                columns,
                row -> {
                  evaluation.addRecord(row.record());
                  for (int index = 0; index < columns.size(); index++) {
                    Map<String, Evaluation> byValue = subgroups.row(columns.get(index));
                    for (String value :
                        row.listExtraValues(index, systems.get(index), listColumns.get(index))) {
                      byValue
                          .computeIfAbsent(value, _ -> new Evaluation(weights))
                          .addRecord(row.record());
                    }
                    if (byValue.size() > MAX_SUBGROUP_COUNT) {
                      throw new IllegalArgumentException(
                          "--by %s has more than %d values"
                              .formatted(columns.get(index), MAX_SUBGROUP_COUNT));
                    }
                  }
                },
                (_, _) -> {});
    printReport(
        evaluation.createReport(),
        subgroups.cellSet().stream()
            .map(
                cell ->
                    Subgroup.create(
                        cell.getRowKey(), cell.getColumnKey(), cell.getValue().createReport()))
            .toList(),
        out);
    return summary;
  }

  private static void printSubgroups(List<Subgroup> subgroups, PrintWriter out) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("SUBGROUP", "RECORDS", "MEAN", "OBSERVED", "AUC", "SLOPE", "BRIER"));
    for (Subgroup group : subgroups) {
      CalibrationLine line = group.calibrationLine();
      rows.add(
          List.of(
              group.column() + (group.value().isEmpty() ? " missing" : " = " + group.value()),
              Integer.toString(group.recordCount()),
              String.format(Locale.ROOT, "%.4f", group.meanPrediction()),
              String.format(
                  Locale.ROOT, "%.4f", (double) group.positiveCount() / group.recordCount()),
              group.auc() == null
                  ? "-"
                  : String.format(Locale.ROOT, "%.3f +/- %.3f", group.auc(), group.aucMargin()),
              line == null
                  ? "-"
                  : String.format(Locale.ROOT, "%.2f +/- %.2f", line.slope(), line.slopeMargin()),
              String.format(Locale.ROOT, "%.5f", group.brierScore())));
    }
    out.println();
    Output.printTable(out, rows);
  }

  private static String describeSlope(@Nullable CalibrationLine line) {
    if (line == null) {
      return "No calibration slope: the predictions are constant, or separate the outcomes";
    }
    return String.format(
        Locale.ROOT,
        "Calibration slope %.2f (95%% interval %.2f to %.2f; 1 is ideal, above 1 the risks vary too little), intercept %.2f",
        line.slope(),
        line.slope() - line.slopeMargin(),
        line.slope() + line.slopeMargin(),
        line.intercept());
  }

  private void printReport(Evaluation.Report report, List<Subgroup> subgroups, PrintWriter out) {
    if (Double.isNaN(report.auc())) {
      throw new IllegalArgumentException(
          "%s: AUC needs both labels, but %d of %d records are positive"
              .formatted(csvFile, report.positiveCount(), report.recordCount()));
    }
    if (json) {
      Output.printJson(out, new JsonReport(report, subgroups));
      return;
    }
    out.printf(
        Locale.ROOT,
        "%d records, %d positive; AUC %.4f; log loss %.4f%n",
        report.recordCount(),
        report.positiveCount(),
        report.auc(),
        report.logLoss());
    out.printf(
        Locale.ROOT,
        "Mean predicted risk %.4f, observed %.4f; Brier score %.5f, a constant's %.5f%n",
        report.meanPrediction(),
        (double) report.positiveCount() / report.recordCount(),
        report.brierScore(),
        report.constantBrierScore());
    out.printf(
        Locale.ROOT,
        "95%% intervals: AUC %s; Brier score +/- %.5f%n",
        report.aucMargin() == null
            ? "none (too few records of one outcome)"
            : String.format(Locale.ROOT, "+/- %.4f", report.aucMargin()),
        report.brierScoreMargin());
    out.println(describeSlope(report.calibrationLine()) + System.lineSeparator());
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("PREDICTION", "RECORDS", "MEAN", "OBSERVED"));
    for (Evaluation.CalibrationBin bin : report.calibration()) {
      rows.add(
          List.of(
              String.format(Locale.ROOT, "%.1f to %.1f", bin.lowerBound(), bin.upperBound()),
              Integer.toString(bin.recordCount()),
              String.format(Locale.ROOT, "%.4f", bin.meanPrediction()),
              String.format(Locale.ROOT, "%.4f", bin.positiveRate())));
    }
    Output.printTable(out, rows);
    if (!subgroups.isEmpty()) {
      printSubgroups(subgroups, out);
    }
  }
}
