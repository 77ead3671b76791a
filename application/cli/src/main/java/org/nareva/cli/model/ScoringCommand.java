package org.nareva.cli.model;

import com.google.common.io.ByteStreams;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nareva.cli.common.Output;
import org.nareva.config.ConfigException;
import org.nareva.config.NodeConfig;
import org.nareva.derivation.ModelDescriptions;
import org.nareva.model.ModelDescription;
import org.nareva.model.ModelFile;
import org.nareva.model.evaluation.ScoreExplainer;
import org.nareva.model.hospital.RiskCalibration;
import org.nareva.records.CsvRecords;
import org.nareva.records.CsvSummary;
import org.nareva.records.Declaration;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSchema;
import org.nareva.storage.OutputFiles;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.Safetensors;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Reads a CSV file on this machine. No record is sent anywhere. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class ScoringCommand extends VersionCommand {
  @Parameters(
      index = "1",
      paramLabel = "CSV",
      description =
          "A CSV, gzipped CSV or Parquet file with the model's columns, a site's snapshot, or - for standard input. CONFIG may be a model file.")
  Path csvArgument;

  /** The argument, or a private temporary copy of a pipe. */
  Path csvFile;

  FloatTensors model;
  FeatureMap featureMap;
  private ModelDescription description;

  @Option(
      names = "--model",
      paramLabel = "FILE",
      description = "Use this file instead of a download.")
  @Nullable Path modelFile;

  @Option(
      names = "--declaration",
      paramLabel = "FILE",
      description = "The export's records.toml. Default: the site's, if CONFIG is a site.")
  @Nullable Path declarationFile;

  Declaration declaration = Declaration.NONE;

  abstract CsvSummary scoreRecords(float[] weights, RecordSchema schema, PrintWriter out)
      throws IOException;

  /** Every command reads the file through this or {@link #openUnlabelledRecords}. */
  CsvRecords openRecords(RecordSchema schema) {
    return new CsvRecords(csvFile, schema, featureMap).withDeclaration(declaration);
  }

  CsvRecords openUnlabelledRecords(RecordSchema schema) {
    return CsvRecords.createUnlabelled(csvFile, schema, featureMap).withDeclaration(declaration);
  }

  boolean printsProbabilities() {
    return false;
  }

  void requireModelOutput(Path output) throws IOException {
    requireOutputFile(output);
    if (Files.exists(output) && Files.isSameFile(output, csvFile)) {
      throw new IllegalArgumentException("--output " + output + " would replace the records");
    }
  }

  /**
   * Saves {@code weights}, which depend on the records without noise, as not publishable. Unless
   * {@code hasFittedIntercept}, the file keeps the calibration warning.
   */
  void saveLocalModel(float[] weights, Path output, boolean hasFittedIntercept) throws IOException {
    Map<String, String> metadata = ScoreExplainer.selectMetadata(model);
    if (!hasFittedIntercept) {
      metadata.putAll(RiskCalibration.fromWeights(model).toMetadata());
    }
    FloatTensors adapted =
        new ModelDescription(
                description.federation(), ModelDescription.Privacy.UNNOISED, description.records())
            .attachTo(new FloatTensors(model.layout(), weights, metadata));
    OutputFiles.write(output, stream -> Safetensors.writeFloats(stream, adapted));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    RecordSchema schema = isModelFile(options.path) ? loadStandaloneModel() : loadFederationModel();
    featureMap = FeatureMap.fromModel(model, schema);
    if (declarationFile != null) {
      declaration = Declaration.read(declarationFile);
    }
    if (printsProbabilities()
        && (description.privacy() != ModelDescription.Privacy.UNNOISED
            || RiskCalibration.hasLabel(model))) {
      CalibrationWarning.printWarning(
          spec.commandLine().getErr(), RiskCalibration.fromWeights(model));
    }
    PrintWriter out = spec.commandLine().getOut();
    for (String message : scoreInput(schema, out).listWarnings()) {
      spec.commandLine().getErr().println(Output.toSingleLine(csvArgument + ": " + message));
    }
    if (out.checkError()) {
      throw new IOException("cannot write to standard output");
    }
    return ExitCode.OK;
  }

  private CsvSummary scoreInput(RecordSchema schema, PrintWriter out) throws IOException {
    boolean isStandardInput = csvArgument.toString().equals("-");
    if (!isStandardInput
        && !Files.readAttributes(csvArgument, BasicFileAttributes.class).isOther()) {
      csvFile = csvArgument;
      return scoreRecords(model.values(), schema, out);
    }
    // The records are read more than once. Only the owner can read a temporary file.
    csvFile = Files.createTempFile("nareva-pipe", ".csv");
    csvFile.toFile().deleteOnExit();
    try (InputStream input =
            isStandardInput ? System.in : new FileInputStream(csvArgument.toFile());
        OutputStream output = Files.newOutputStream(csvFile)) {
      ByteStreams.copy(input, output);
      return scoreRecords(model.values(), schema, out);
    } finally {
      Files.delete(csvFile);
    }
  }

  /**
   * A safetensors file starts with a 64-bit length, whose last byte is 0, and TOML has no such
   * byte.
   */
  private static boolean isModelFile(Path path) throws IOException {
    if (!Files.isRegularFile(path)) {
      return false;
    }
    try (InputStream input = Files.newInputStream(path)) {
      byte[] start = input.readNBytes(Long.BYTES);
      return start.length == Long.BYTES && start[Long.BYTES - 1] == 0;
    }
  }

  private RecordSchema loadStandaloneModel() throws IOException {
    if (modelFile != null || versionNumber != null || usesApproved) {
      throw new IllegalArgumentException(
          "CONFIG is a model file, so omit --model, --version and --approved");
    }
    model = ModelFile.readFinite(options.path);
    description =
        ModelDescription.find(model)
            .filter(found -> found.records() != null && ModelFile.isBuiltIn(model))
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        options.path
                            + " does not state its label and columns; give a federation's directory, and this file as --model"));
    return Objects.requireNonNull(description.records());
  }

  private RecordSchema loadFederationModel() throws IOException, InterruptedException {
    NodeConfig config = options.loadConfig();
    RecordSchema schema = requireSchema(config);
    declaration = Declaration.readIfPresent(config.getFile().resolveSibling(Declaration.FILE_NAME));
    model = readWeights(config);
    description =
        ModelDescriptions.create(
            config.getRoster(),
            ModelDescription.find(model)
                .map(ModelDescription::privacy)
                .orElse(ModelDescription.Privacy.NOISED));
    return schema;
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
      if (versionNumber != null || usesApproved) {
        throw new IllegalArgumentException(
            "give --model or " + (usesApproved ? "--approved" : "--version") + ", not both");
      }
      return ModelFiles.readForScoring(config, modelFile, options.getTimeout());
    }
    return downloadModel(config);
  }
}
