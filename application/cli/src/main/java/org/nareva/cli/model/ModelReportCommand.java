package org.nareva.cli.model;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nareva.cli.common.Output;
import org.nareva.model.evaluation.PrivateEvaluation;
import org.nareva.model.evaluation.PrivateEvaluation.Estimate;
import org.nareva.model.patient.EvaluationQuery;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "report",
    description = "Print a version's private evaluation on all hospitals' held-out patients.")
final class ModelReportCommand extends VersionCommand {
  @Option(
      names = "--json",
      description = "Print one JSON object, with each subgroup's calibration.")
  boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrivateEvaluation evaluation =
        PrivateEvaluation.find(downloadModel(options.loadConfig()).metadata())
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "this version has no evaluation; that needs the built-in model under the patient unit, and two training rounds"));
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(evaluation.toJson());
      return ExitCode.OK;
    }
    out.printf(
        "Measured on %s. The 95%% intervals include the privacy noise.%n%n",
        evaluation.gradientRoundsSince() == 0
            ? "these weights"
            : "the weights of " + evaluation.gradientRoundsSince() + " training rounds earlier");
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("GROUP", "RECORDS", "AUC", "BRIER", "PREDICTED", "OBSERVED"));
    for (PrivateEvaluation.Group group : evaluation.groups()) {
      rows.add(
          List.of(
              group.name(),
              "~" + group.recordCount(),
              formatEstimate(group.auc()),
              formatEstimate(group.brierScore()),
              formatEstimate(group.meanPrediction()),
              formatEstimate(group.observedRate())));
    }
    Output.printTable(out, rows);
    out.println();
    List<List<String>> bins = new ArrayList<>();
    bins.add(List.of("PREDICTION", "OBSERVED"));
    for (PrivateEvaluation.Bin bin : evaluation.groups().getFirst().calibration()) {
      bins.add(
          List.of(
              String.format(Locale.ROOT, "%.3f to %.3f", bin.lowerBound(), bin.upperBound()),
              formatEstimate(bin.observedRate())));
    }
    Output.printTable(out, bins);
    out.printf(
        "%nIn the AUC and this curve, one patient counts as at most about %d similar records.%n",
        Objects.requireNonNullElse(evaluation.recordLimit(), EvaluationQuery.MIN_RECORD_LIMIT));
    return ExitCode.OK;
  }

  private static String formatEstimate(@Nullable Estimate estimate) {
    return estimate == null
        ? "too noisy"
        : String.format(Locale.ROOT, "%.4f +/- %.4f", estimate.value(), estimate.margin());
  }
}
