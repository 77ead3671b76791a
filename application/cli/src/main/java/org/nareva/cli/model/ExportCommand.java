package org.nareva.cli.model;

import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.nareva.cli.common.CsvOutput;
import org.nareva.model.ModelFile;
import org.nareva.records.CsvSummary;
import org.nareva.records.Feature;
import org.nareva.records.RecordSchema;
import org.nareva.records.Vocabulary;
import org.nareva.storage.OutputFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description = "Write a coefficient table or an ONNX model, for the values that occur in CSV.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ExportCommand extends ScoringCommand {
  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      required = true,
      description = "Ends in .csv or .onnx.")
  Path output;

  @Override
  CsvSummary scoreRecords(float[] weights, RecordSchema schema, PrintWriter out)
      throws IOException {
    String name = output.toString().toLowerCase(Locale.ROOT);
    if (!name.endsWith(".csv") && !name.endsWith(".onnx")) {
      throw new IllegalArgumentException("--output must end in .csv or .onnx, but is " + output);
    }
    requireModelOutput(output);
    var vocabulary = new Vocabulary(schema, featureMap);
    CsvSummary summary =
        openUnlabelledRecords(schema).readRows(List.of(), vocabulary::addRow, (_, _) -> {});
    OutputFiles.write(
        output,
        name.endsWith(".csv")
            ? stream -> writeTable(stream, vocabulary, weights, schema)
            : OnnxExport.createModel(weights, featureMap, schema, declaration, vocabulary)
                ::writeTo);
    out.printf(
        "Saved %s with %d features. It lists every category and code in the valid rows of %s.%n",
        output, vocabulary.getFeatures().size(), csvArgument);
    for (String column : name.endsWith(".onnx") ? schema.numeric() : List.<String>of()) {
      if (vocabulary.hasComparator(column)) {
        out.printf(
            "Column %s has cells such as <0.01. Pass the limit, and \"<\", \">\" or \"\" as the input %s.%n",
            column, OnnxExport.getComparatorInputName(schema, column));
      }
    }
    return summary;
  }

  @Override
  boolean printsProbabilities() {
    return true;
  }

  private void writeTable(
      OutputStream stream, Vocabulary vocabulary, float[] weights, RecordSchema schema)
      throws IOException {
    var table = new CsvOutput(new OutputStreamWriter(stream, StandardCharsets.UTF_8));
    table.writeRow(List.of("feature", "coefficient", "column", "kind"));
    table.writeRow(
        List.of("intercept", Float.toString(ModelFile.getIntercept(weights)), "", "intercept"));
    for (Feature feature : vocabulary.getFeatures()) {
      table.writeRow(
          List.of(
              feature.formatLabel(),
              Float.toString(feature.getWeight(weights)),
              feature.column(),
              feature.kind().name().toLowerCase(Locale.ROOT)));
    }
    for (String column : featureMap.hasKnots() ? schema.numeric() : List.<String>of()) {
      int rank = featureMap.getRank(column);
      float[] knots = featureMap.getKnots(rank);
      for (int knot = 0; knot < knots.length; knot++) {
        String weight = Float.toString(weights[featureMap.getKnotIndex(rank, knot)]);
        table.writeRow(List.of(column + " at " + knots[knot], weight, column, "knot"));
      }
    }
    table.flush();
  }
}
