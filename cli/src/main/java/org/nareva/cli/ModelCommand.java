package org.nareva.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nareva.model.CsvRecords;
import org.nareva.model.Evaluation;
import org.nareva.model.FloatTensors;
import org.nareva.model.ModelFile;
import org.nareva.model.RecordSchema;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.config.ConfigException;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.DurableFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "model",
    description = "Download, score with, fine-tune or publish a model.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ModelCommand.Get.class,
      ModelCommand.Evaluate.class,
      ModelCommand.Predict.class,
      PublishCommand.Publish.class,
      PublishCommand.Republish.class,
      FinetuneCommand.class
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ModelCommand {
  private ModelCommand() {}

  static void requireOutputFile(Path output) throws NoSuchFileException {
    Path directory = output.toAbsolutePath().resolveSibling("");
    if (Files.isDirectory(output)) {
      throw new IllegalArgumentException(
          "--output must name a file, but " + output + " is a directory");
    }
    if (!Files.isDirectory(directory)) {
      throw new NoSuchFileException(directory.toString());
    }
  }

  abstract static class Subcommand implements Callable<Integer> {
    @Spec CommandSpec spec;
    @Mixin ClientOptions options;

    @Option(names = "--version", paramLabel = "N", description = "Default: the latest version.")
    @Nullable Long versionNumber;

    Version saveWeights(NodeConfig config, Path target) throws IOException, InterruptedException {
      if (versionNumber != null && versionNumber < 0) {
        throw new IllegalArgumentException("--version must be 0 or more, not " + versionNumber);
      }
      OptionalLong number =
          versionNumber == null ? OptionalLong.empty() : OptionalLong.of(versionNumber);
      return ModelDownload.saveWeights(config, number, target, options.getTimeout());
    }
  }

  @Command(name = "get", description = "Download a version's weights as a safetensors file.")
  static final class Get extends Subcommand {
    @Option(
        names = {"-o", "--output"},
        paramLabel = "FILE",
        defaultValue = "model.safetensors",
        description = "Default: model.safetensors.")
    Path output;

    @Override
    public Integer call() throws IOException, InterruptedException {
      requireOutputFile(output);
      Version version = saveWeights(options.loadConfig(), output);
      spec.commandLine()
          .getOut()
          .printf(
              "Saved version %d (round %d, %d sites, SHA-256 %s) to %s%n",
              version.getNumber(),
              version.getRound(),
              version.getSiteCount(),
              Hashes.toHex(version.getWeights().getHash()),
              output);
      return ExitCode.OK;
    }
  }

  /** Reads a CSV file on this machine. No record is sent anywhere. */
  abstract static class Scoring extends Subcommand {
    @Parameters(
        index = "1",
        paramLabel = "CSV",
        description = "Records with the federation's columns.")
    Path csvFile;

    @Option(
        names = "--model",
        paramLabel = "FILE",
        description = "Use this file instead of a download.")
    @Nullable Path modelFile;

    abstract void scoreRecords(float[] weights, RecordSchema schema, PrintWriter out)
        throws IOException;

    @Override
    public Integer call() throws IOException, InterruptedException {
      NodeConfig config = options.loadConfig();
      RecordSchema schema = config.getRoster().getSettings().records();
      if (schema == null) {
        throw new ConfigException(
            "the federation has no [records] table that describes CSV columns; this command scores only the built-in model, and 'nareva model get' downloads any other");
      }
      float[] weights = readWeights(config);
      int dimension = config.getRoster().getSettings().dimension();
      if (weights.length != dimension) {
        throw new IllegalArgumentException(
            "the model has %d weights, but the federation's dimension is %d"
                .formatted(weights.length, dimension));
      }

      PrintWriter out = spec.commandLine().getOut();
      scoreRecords(weights, schema, out);
      if (out.checkError()) {
        throw new IOException("cannot write to standard output");
      }
      return ExitCode.OK;
    }

    private static float[] readBuiltInModel(Path file) throws IOException {
      FloatTensors model = ModelFile.readFinite(file);
      if (!ModelFile.isBuiltIn(model)) {
        throw new IllegalArgumentException(
            "this command needs the built-in model, which is one vector called \"weights\"; score your own model with your own code");
      }
      return model.values();
    }

    private float[] readWeights(NodeConfig config) throws IOException, InterruptedException {
      if (modelFile != null) {
        if (versionNumber != null) {
          throw new IllegalArgumentException("give --model or --version, not both");
        }
        return readBuiltInModel(modelFile);
      }
      Path directory = Files.createTempDirectory("nareva-model");
      try {
        Path file = directory.resolve("model.safetensors");
        Version version = saveWeights(config, file);
        spec.commandLine().getErr().println("Using version " + version.getNumber());
        return readBuiltInModel(file);
      } finally {
        DurableFiles.deleteRecursively(directory);
      }
    }
  }

  @Command(
      name = "evaluate",
      description = "Print AUC, log loss and calibration on labelled records.")
  static final class Evaluate extends Scoring {
    @Option(names = "--json", description = "Print one JSON object.")
    boolean json;

    @Override
    void scoreRecords(float[] weights, RecordSchema schema, PrintWriter out) throws IOException {
      Evaluation.Report report =
          Evaluation.createReport(weights, new CsvRecords(csvFile, schema, weights.length));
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
          "%d records, %d positive; AUC %.4f; log loss %.4f%n%n",
          report.recordCount(),
          report.positiveCount(),
          report.auc(),
          report.logLoss());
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

  @Command(
      name = "predict",
      description = "Print each record's line number and probability as CSV.")
  static final class Predict extends Scoring {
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
}
