package org.nareva.cli.model;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nareva.model.fitting.FineTuning;
import org.nareva.records.CodeSystem;
import org.nareva.records.CsvSummary;
import org.nareva.records.EncodedRecords;
import org.nareva.records.RecordSchema;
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
      description = "How far a weight is expected to move. Default: chosen on held-out patients.")
  @Nullable Double priorDeviation;

  @Option(
      names = "--patient-id",
      paramLabel = "COLUMN",
      description = "Keeps a patient's rows together in that choice. Default: records.patient_id.")
  @Nullable String patientColumn;

  @Override
  CsvSummary scoreRecords(float[] weights, RecordSchema schema, PrintWriter out)
      throws IOException {
    requireModelOutput(output);
    float[] adapted;
    double deviation;
    CsvSummary summary;
    try (var records =
        EncodedRecords.encodeFile(
            openRecords(schema), output.toAbsolutePath().resolveSibling(""))) {
      summary = records.getSummary();
      float[] priorMean =
          hasEnoughOutcomes(summary) ? FineTuning.fitIntercept(weights, records) : weights;
      deviation =
          priorDeviation == null ? selectDeviation(priorMean, schema, records) : priorDeviation;
      adapted = FineTuning.fitWeights(priorMean, records, deviation);
    }
    saveLocalModel(adapted, output, /* hasFittedIntercept= */ hasEnoughOutcomes(summary));
    if (!hasEnoughOutcomes(summary)) {
      spec.commandLine()
          .getErr()
          .printf(
              "The mean risk is not corrected: that needs %d records of each outcome, but one outcome has %d.%n",
              FineTuning.MIN_OUTCOME_COUNT, summary.getMinorityClassCount());
    }
    out.printf(
        "Saved %s, adapted to %d records with prior deviation %s. It has no privacy guarantee: keep it at the site.%n",
        output, summary.getRecordCount(), deviation);
    return summary;
  }

  private static boolean hasEnoughOutcomes(CsvSummary summary) {
    return summary.getMinorityClassCount() >= FineTuning.MIN_OUTCOME_COUNT;
  }

  private double selectDeviation(float[] weights, RecordSchema schema, EncodedRecords records)
      throws IOException {
    if (!hasEnoughOutcomes(records.getSummary())) {
      return FineTuning.FALLBACK_PRIOR_DEVIATION;
    }
    String column = patientColumn == null ? schema.patientId() : patientColumn;
    if (column == null) {
      spec.commandLine()
          .getErr()
          .println("Without --patient-id, each row counts as another patient.");
    }
    var source = openRecords(schema);
    // Reading the id column skips the rows with an unreadable id, which are records too.
    LongStream.Builder lineBuilder = LongStream.builder();
    IntStream.Builder idHashBuilder = IntStream.builder();
    if (column != null) {
      source.readRows(
          List.of(column),
          row -> {
            String id = row.listExtraValues(0, CodeSystem.INTEGER, /* isList= */ false).getFirst();
            if (!id.isEmpty()) {
              lineBuilder.add(row.record().getPosition());
              idHashBuilder.add(id.hashCode());
            }
          },
          (_, _) -> {});
    }
    long[] linesWithId = lineBuilder.build().toArray();
    int[] idHashes = idHashBuilder.build().toArray();
    IntStream.Builder keys = IntStream.builder();
    source.forEach(
        record -> {
          int index = Arrays.binarySearch(linesWithId, record.getPosition());
          keys.add(index < 0 ? Long.hashCode(record.getPosition()) : idHashes[index]);
        });
    return FineTuning.selectPriorDeviation(weights, records, keys.build().toArray());
  }
}
