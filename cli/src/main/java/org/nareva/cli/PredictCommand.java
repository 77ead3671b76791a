package org.nareva.cli;

import java.io.IOException;
import java.io.PrintWriter;
import org.nareva.model.CsvRecords;
import org.nareva.model.Evaluation;
import org.nareva.model.RecordSchema;
import picocli.CommandLine.Command;

@Command(name = "predict", description = "Print each record's line number and probability as CSV.")
final class PredictCommand extends ScoringCommand {
  /** Prints nothing until the whole file is read, so an invalid row leaves no partial result. */
  @Override
  void scoreRecords(float[] weights, RecordSchema schema, PrintWriter out) throws IOException {
    StringBuilder text = new StringBuilder("line,probability\n");
    Evaluation.predictRecords(
        weights,
        CsvRecords.createUnlabelled(csvFile, schema, weights.length),
        (line, probability) ->
            text.append(line).append(',').append((float) probability).append('\n'));
    out.append(text);
  }
}
