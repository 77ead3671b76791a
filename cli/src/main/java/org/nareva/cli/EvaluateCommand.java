package org.nareva.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.nareva.model.CalibrationLine;
import org.nareva.model.CsvRecords;
import org.nareva.model.CsvSummary;
import org.nareva.model.Evaluation;
import org.nareva.model.RecordSchema;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "evaluate",
    description = "Print AUC, log loss and calibration on labelled records.")
final class EvaluateCommand extends ScoringCommand {
  @Option(names = "--json", description = "Print one JSON object.")
  boolean json;

  @Override
  CsvSummary scoreRecords(float[] weights, RecordSchema schema, PrintWriter out)
      throws IOException {
    var evaluation = new Evaluation(weights);
    CsvSummary summary =
        new CsvRecords(csvFile, schema, weights.length).readRecords(evaluation::addRecord, _ -> {});
    printReport(evaluation.createReport(), out);
    return summary;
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

  private void printReport(Evaluation.Report report, PrintWriter out) {
    if (Double.isNaN(report.auc())) {
      throw new IllegalArgumentException(
          "%s: AUC needs both labels, but %d of %d records are positive"
              .formatted(csvFile, report.positiveCount(), report.recordCount()));
    }
    if (json) {
      Output.printJson(out, report);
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
  }
}
