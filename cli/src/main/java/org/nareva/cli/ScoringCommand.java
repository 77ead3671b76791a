package org.nareva.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.nareva.model.CsvSummary;
import org.nareva.model.FloatTensors;
import org.nareva.model.ModelDescription;
import org.nareva.model.ModelFile;
import org.nareva.model.RecordSchema;
import org.nareva.model.RiskCalibration;
import org.nareva.model.Safetensors;
import org.nareva.protocol.ModelDescriptions;
import org.nareva.protocol.config.ConfigException;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.DurableFiles;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Reads a CSV file on this machine. No record is sent anywhere. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class ScoringCommand extends VersionCommand {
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

  abstract CsvSummary scoreRecords(float[] weights, RecordSchema schema, PrintWriter out)
      throws IOException;

  boolean printsProbabilities() {
    return false;
  }

  void requireModelOutput(Path output) throws IOException {
    requireOutputFile(output);
    if (Files.exists(output) && Files.isSameFile(output, csvFile)) {
      throw new IllegalArgumentException("--output " + output + " would replace the records");
    }
  }

  /** Saves {@code weights}, which depend on the records without noise, as not publishable. */
  void saveLocalModel(float[] weights, Path output) throws IOException {
    FloatTensors model =
        ModelDescriptions.create(
                options.loadConfig().getRoster(), ModelDescription.Privacy.UNNOISED)
            .attachTo(ModelFile.createTensors(weights));
    DurableFiles.write(output, stream -> Safetensors.writeFloats(stream, model));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfig config = options.loadConfig();
    RecordSchema schema = requireSchema(config);
    FloatTensors weights = readWeights(config);
    boolean isLocal =
        ModelDescription.find(weights)
            .filter(description -> description.privacy() == ModelDescription.Privacy.UNNOISED)
            .isPresent();
    if (printsProbabilities() && !isLocal) {
      CalibrationWarning.printWarning(
          spec.commandLine().getErr(), RiskCalibration.fromWeights(weights));
    }
    PrintWriter out = spec.commandLine().getOut();
    for (String message : scoreRecords(weights.values(), schema, out).listWarnings()) {
      spec.commandLine().getErr().println(Output.toSingleLine(csvFile + ": " + message));
    }
    if (out.checkError()) {
      throw new IOException("cannot write to standard output");
    }
    return ExitCode.OK;
  }

  static RecordSchema requireSchema(NodeConfig config) {
    RecordSchema schema = config.getRoster().getSettings().records();
    if (schema == null) {
      throw new ConfigException(
          "the federation has no [records] table that describes CSV columns; this command is only for the built-in model, and 'nareva model get' downloads any other");
    }
    return schema;
  }

  private FloatTensors readWeights(NodeConfig config) throws IOException, InterruptedException {
    if (modelFile != null) {
      if (versionNumber != null) {
        throw new IllegalArgumentException("give --model or --version, not both");
      }
      return ModelFiles.readForScoring(config, modelFile, options.getTimeout());
    }
    Path directory = Files.createTempDirectory("nareva-model");
    try {
      Path file = directory.resolve("model.safetensors");
      Version version = saveWeights(config, file);
      spec.commandLine().getErr().println("Using version " + version.getNumber());
      return ModelFiles.readBuiltIn(config, file);
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
  }
}
