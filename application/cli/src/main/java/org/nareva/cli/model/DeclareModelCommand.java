package org.nareva.cli.model;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.nareva.cli.common.TaskOptions;
import org.nareva.config.NodeConfig;
import org.nareva.derivation.ModelDescriptions;
import org.nareva.model.ModelDescription;
import org.nareva.model.ModelDescription.Privacy;
import org.nareva.model.hospital.RiskCalibration;
import org.nareva.records.RecordSchema;
import org.nareva.storage.OutputFiles;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.Safetensors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "declare",
    description = "Add the federation's label and columns to a model file that states none.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class DeclareModelCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin TaskOptions options;

  @Parameters(index = "1", paramLabel = "FILE", description = "A file of the built-in model.")
  Path modelFile;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      required = true,
      description = "A new file, or the input file.")
  Path output;

  @Option(
      names = "--encoding",
      paramLabel = "N",
      description = "The records.encoding that the weights were trained with. Default: 1.")
  int encoding = RecordSchema.FIRST_ENCODING;

  @Option(
      names = "--public",
      description =
          "State that no patient record entered the weights without noise, which allows"
              + " 'model publish'. Never use it for a model that was fine-tuned at a hospital.")
  boolean isPublic;

  @Override
  public Integer call() throws IOException {
    NodeConfig config = options.loadConfig();
    RecordSchema schema = ScoringCommand.requireSchema(config);
    FloatTensors model = ModelFiles.readBuiltIn(config, modelFile);
    if (ModelDescription.isAttached(model)) {
      throw new IllegalArgumentException(
          modelFile + " already has a description, which cannot be replaced");
    }
    if (encoding != schema.encoding()) {
      throw new IllegalArgumentException(
          "--encoding is %d, but the federation's records.encoding is %d, so the weights would not match its features"
              .formatted(encoding, schema.encoding()));
    }
    VersionCommand.requireOutputFile(output);
    if (Files.exists(output) && !Files.isSameFile(output, modelFile)) {
      throw new IllegalArgumentException("--output " + output + " exists; name a new file");
    }
    ModelDescription description =
        ModelDescriptions.create(config.getRoster(), isPublic ? Privacy.PUBLIC : Privacy.UNNOISED);
    FloatTensors declared = description.attachTo(RiskCalibration.attachLabel(model));
    OutputFiles.write(output, stream -> Safetensors.writeFloats(stream, declared));
    spec.commandLine()
        .getOut()
        .printf(
            "Saved %s as a model of \"%s\" in federation \"%s\". It %s be published.%n",
            output, schema.label(), description.federation(), isPublic ? "can" : "cannot");
    return ExitCode.OK;
  }
}
