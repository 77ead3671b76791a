package org.nareva.cli.model;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.nareva.cli.common.CsvOutput;
import org.nareva.cli.common.Output;
import org.nareva.model.evaluation.ScoreExplainer;
import org.nareva.records.CsvRecords;
import org.nareva.records.CsvSummary;
import org.nareva.records.RecordSchema;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "predict", description = "Print each record's line number and probability as CSV.")
final class PredictCommand extends ScoringCommand {
  private static final int MAX_FEATURE_COUNT = 1000;

  @Option(
      names = "--id",
      paramLabel = "COLUMN",
      description = "Copy this column to the output. May be repeated.")
  List<String> idColumns = new ArrayList<>();

  @Option(
      names = "--explain",
      paramLabel = "N",
      description = "Add the N features with the largest terms in the log-odds.")
  int featureCount;

  private boolean headerWritten;

  /** An invalid row gets an empty probability, so that the output has a row for each patient. */
  @Override
  CsvSummary scoreRecords(float[] weights, RecordSchema schema, PrintWriter out)
      throws IOException {
    if (featureCount < 0 || featureCount > MAX_FEATURE_COUNT) {
      throw new IllegalArgumentException(
          "--explain must be 0 to %d, not %d".formatted(MAX_FEATURE_COUNT, featureCount));
    }
    CsvRecords records = openUnlabelledRecords(schema);
    // The last row can reject the file, and so show that earlier scores would be wrong.
    records.readRows(idColumns, _ -> {}, (_, _) -> {});
    var output = new CsvOutput(out);
    var explainer = new ScoreExplainer(model, schema);
    try {
      CsvSummary summary =
          records.readRows(
              idColumns,
              row -> {
                explainer.countCodes(row);
                writeRow(
                    output,
                    row.record().getPosition(),
                    Float.toString((float) row.record().computeProbability(weights)),
                    row.extraCells(),
                    featureCount == 0 ? List.of() : explainer.listContributions(row));
              },
              (row, ids) -> writeRow(output, row.line(), "", ids, List.of()));
      explainer
          .describeUnseenCodes()
          .map(Output::toSingleLine)
          .ifPresent(spec.commandLine().getErr()::println);
      return summary;
    } finally {
      output.flush();
    }
  }

  @Override
  boolean printsProbabilities() {
    return true;
  }

  private void writeRow(
      CsvOutput output,
      long line,
      String probability,
      List<String> ids,
      List<ScoreExplainer.Contribution> contributions) {
    if (!headerWritten) {
      output.writeRow(createHeader());
      headerWritten = true;
    }
    List<String> cells = new ArrayList<>(List.of(Long.toString(line), probability));
    cells.addAll(ids);
    for (int rank = 0; rank < featureCount; rank++) {
      boolean exists = rank < contributions.size();
      cells.add(exists ? contributions.get(rank).label() : "");
      cells.add(
          exists ? String.format(Locale.ROOT, "%.4f", contributions.get(rank).logOdds()) : "");
    }
    output.writeRow(cells);
  }

  private List<String> createHeader() {
    List<String> header = new ArrayList<>(List.of("line", "probability"));
    header.addAll(idColumns);
    for (int rank = 1; rank <= featureCount; rank++) {
      header.addAll(List.of("feature_" + rank, "log_odds_" + rank));
    }
    return header;
  }
}
