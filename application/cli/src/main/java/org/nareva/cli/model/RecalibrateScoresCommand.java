package org.nareva.cli.model;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nareva.cli.common.Output;
import org.nareva.model.evaluation.CalibrationLine;
import org.nareva.model.evaluation.Evaluation;
import org.nareva.records.CsvRecords;
import org.nareva.records.CsvSummary;
import org.nareva.records.Declaration;
import org.nareva.records.EncodedRecord;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSchema;
import org.nareva.storage.OutputFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "recalibrate-scores",
    description =
        "Fit an intercept and a slope to any model's scores of local records. The result must stay at the site.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class RecalibrateScoresCommand implements Callable<Integer> {
  /** A probability of 0 or 1 counts as this far from it, which is a float's precision. */
  private static final double MIN_PROBABILITY = 0x1p-24;

  @Spec CommandSpec spec;

  @Parameters(
      paramLabel = "CSV",
      description = "A CSV, gzipped CSV or Parquet file with a score and a label for each record.")
  Path file;

  @Option(
      names = "--probability",
      paramLabel = "COLUMN",
      description = "The scores, from 0 to 1. Default: probability.")
  @Nullable String probabilityColumn;

  @Option(names = "--log-odds", paramLabel = "COLUMN", description = "The scores, as log-odds.")
  @Nullable String logitColumn;

  @Option(names = "--label", paramLabel = "COLUMN", description = "Default: label.")
  String labelColumn = "label";

  @Option(names = "--positive", paramLabel = "VALUE", split = ",", description = "Default: 1.")
  @Nullable List<String> positiveValues;

  @Option(names = "--negative", paramLabel = "VALUE", split = ",", description = "Default: 0.")
  @Nullable List<String> negativeValues;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description = "Also save the intercept and the slope as a JSON object.")
  @Nullable Path output;

  @Option(names = "--intercept-only", description = "Keep the slope; correct only the mean risk.")
  boolean interceptOnly;

  @Option(names = "--declaration", paramLabel = "FILE", description = "The file's records.toml.")
  @Nullable Path declarationFile;

  @Override
  public Integer call() throws IOException {
    if (probabilityColumn != null && logitColumn != null) {
      throw new IllegalArgumentException("give --probability or --log-odds, not both");
    }
    if (output != null) {
      VersionCommand.requireOutputFile(output);
      if (Files.exists(output) && Files.isSameFile(output, file)) {
        throw new IllegalArgumentException("--output " + output + " would replace the scores");
      }
    }
    String column =
        Objects.requireNonNullElse(
            logitColumn, Objects.requireNonNullElse(probabilityColumn, "probability"));
    RecordSchema schema =
        RecordSchema.create(
            labelColumn, positiveValues, negativeValues, null, List.of(column), null);
    var evaluation = new Evaluation(new float[0]);
    CsvSummary summary =
        new CsvRecords(file, schema, FeatureMap.createRaw(1, schema))
            .withDeclaration(
                declarationFile == null ? Declaration.NONE : Declaration.read(declarationFile))
            .readRecords(
                record -> evaluation.addLogit(record.isPositive(), readLogit(record, column)),
                _ -> {});
    for (String message : summary.listWarnings()) {
      spec.commandLine().getErr().println(Output.toSingleLine(file + ": " + message));
    }
    CalibrationLine line = RecalibrateCommand.fitLine(evaluation, interceptOnly, file);
    if (output != null) {
      JsonMapper json = JsonMapper.shared();
      byte[] content =
          json.writeValueAsBytes(
              json.createObjectNode()
                  .put("intercept", line.intercept())
                  .put("slope", line.slope()));
      OutputFiles.write(output, stream -> stream.write(content));
    }
    spec.commandLine()
        .getOut()
        .printf(
            Locale.ROOT,
            "Use %s%nCheck it on other records. It has no privacy guarantee: keep it at the site.%n",
            RecalibrateCommand.describeLine(line, evaluation.createReport()));
    return ExitCode.OK;
  }

  private double readLogit(EncodedRecord record, String column) {
    double score = record.getFeatureCount() == 0 ? Double.NaN : record.getValue(0);
    if (Double.isNaN(score) || (logitColumn == null && (score < 0 || score > 1))) {
      throw new IllegalArgumentException(
          "%s: line %d: column \"%s\" needs %s"
              .formatted(
                  file,
                  record.getPosition(),
                  column,
                  logitColumn == null
                      ? "a number from 0 to 1; for log-odds, pass --log-odds"
                      : "a number"));
    }
    if (logitColumn != null) {
      return score;
    }
    double probability = Math.clamp(score, MIN_PROBABILITY, 1 - MIN_PROBABILITY);
    return Math.log(probability / (1 - probability));
  }
}
