package org.nareva.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.nareva.model.CsvRecords;
import org.nareva.model.CsvSummary;
import org.nareva.model.EncodedRecords;
import org.nareva.model.FineTuning;
import org.nareva.model.RecordSchema;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "finetune",
    description = "Adapt a version to local records. The result must stay at the site.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class FinetuneCommand extends ScoringCommand {
  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      defaultValue = "finetuned.safetensors",
      description = "Default: finetuned.safetensors.")
  Path output;

  @Option(
      names = "--prior-deviation",
      paramLabel = "LOG_ODDS",
      description = "How far a weight is expected to move. Default: ${DEFAULT-VALUE}.")
  double priorDeviation = FineTuning.DEFAULT_PRIOR_DEVIATION;

  @Override
  CsvSummary scoreRecords(float[] weights, RecordSchema schema, PrintWriter out)
      throws IOException {
    requireModelOutput(output);
    float[] adapted;
    CsvSummary summary;
    try (var records =
        EncodedRecords.encodeFile(
            new CsvRecords(csvFile, schema, weights.length),
            output.toAbsolutePath().resolveSibling(""))) {
      adapted = FineTuning.fitWeights(weights, records, priorDeviation);
      summary = records.getSummary();
    }
    saveLocalModel(adapted, output);
    out.printf(
        "Saved %s, adapted to %d records. It has no privacy guarantee: keep it at the site.%n",
        output, summary.getRecordCount());
    return summary;
  }
}
