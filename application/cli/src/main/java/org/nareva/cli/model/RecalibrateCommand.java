package org.nareva.cli.model;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Locale;
import org.nareva.model.evaluation.CalibrationLine;
import org.nareva.model.evaluation.Evaluation;
import org.nareva.model.fitting.FineTuning;
import org.nareva.records.CsvSummary;
import org.nareva.records.InvalidRecordsException;
import org.nareva.records.RecordSchema;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "recalibrate",
    description =
        "Fit a version's intercept and slope to local records. The result must stay at the site.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class RecalibrateCommand extends ScoringCommand {
  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      defaultValue = "recalibrated.safetensors",
      description = "Default: recalibrated.safetensors.")
  Path output;

  @Option(names = "--intercept-only", description = "Keep the slope; correct only the mean risk.")
  boolean interceptOnly;

  @Override
  CsvSummary scoreRecords(float[] weights, RecordSchema schema, PrintWriter out)
      throws IOException {
    requireModelOutput(output);
    var evaluation = new Evaluation(weights);
    CsvSummary summary = openRecords(schema).readRecords(evaluation::addRecord, _ -> {});
    CalibrationLine line = fitLine(evaluation, interceptOnly, csvFile);
    saveLocalModel(line.transformWeights(weights), output, /* hasFittedIntercept= */ true);
    out.printf(
        "Saved %s: %s%nCheck it on other records with 'nareva model evaluate --model'. It has no privacy guarantee: keep it at the site.%n",
        output, describeLine(line, evaluation.createReport()));
    return summary;
  }

  /** Throws unless the records of {@code file} suffice for a line that keeps their order. */
  static CalibrationLine fitLine(Evaluation evaluation, boolean interceptOnly, Path file)
      throws InvalidRecordsException {
    Evaluation.Report report = evaluation.createReport();
    int minorityCount =
        Math.min(report.positiveCount(), report.recordCount() - report.positiveCount());
    if (minorityCount < FineTuning.MIN_OUTCOME_COUNT) {
      throw new InvalidRecordsException(
          file,
          "recalibration needs %d records of each outcome, but one outcome has %d"
              .formatted(FineTuning.MIN_OUTCOME_COUNT, minorityCount));
    }
    CalibrationLine line = interceptOnly ? evaluation.fitIntercept() : report.calibrationLine();
    if (line == null || line.slope() <= line.slopeMargin()) {
      throw new InvalidRecordsException(
          file,
          "these records do not determine a positive calibration slope; add records, or pass --intercept-only");
    }
    return line;
  }

  static String describeLine(CalibrationLine line, Evaluation.Report report) {
    return String.format(
        Locale.ROOT,
        "log-odds = %.3f + %.3f * the model's, fitted to %d records. Their mean risk goes from %.4f to the observed %.4f.",
        line.intercept(),
        line.slope(),
        report.recordCount(),
        report.meanPrediction(),
        (double) report.positiveCount() / report.recordCount());
  }
}
