package org.nareva.cli;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.PrintWriter;
import org.nareva.model.CsvRecords;
import org.nareva.model.CsvSummary;
import org.nareva.model.RecordSchema;
import org.nareva.model.SkippedRow;
import picocli.CommandLine.Command;

@Command(name = "predict", description = "Print each record's line number and probability as CSV.")
final class PredictCommand extends ScoringCommand {
  private boolean headerPrinted;

  /** An invalid row gets an empty probability, so that the output has a row for each patient. */
  @Override
  CsvSummary scoreRecords(float[] weights, RecordSchema schema, PrintWriter out)
      throws IOException {
    var buffer = new PrintWriter(new BufferedWriter(out));
    try {
      return CsvRecords.createUnlabelled(csvFile, schema, weights.length)
          .readRecords(
              record ->
                  printRow(
                      buffer,
                      record.getPosition(),
                      Float.toString((float) record.computeProbability(weights))),
              row -> {
                if (row.kind() != SkippedRow.Kind.ANNOTATION) {
                  printRow(buffer, row.line(), "");
                }
              });
    } finally {
      buffer.flush();
    }
  }

  @Override
  boolean printsProbabilities() {
    return true;
  }

  private void printRow(PrintWriter out, long line, String probability) {
    if (!headerPrinted) {
      out.print("line,probability\n");
      headerPrinted = true;
    }
    out.print(line + "," + probability + "\n");
  }
}
