package org.nareva.cli.model;

import java.io.IOException;
import java.nio.file.Path;
import org.nareva.documents.Versions;
import org.nareva.model.hospital.RiskCalibration;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Version;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "get", description = "Download a version's weights as a safetensors file.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class GetModelCommand extends VersionCommand {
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
            Versions.getTaskVersion(version),
            version.getRound(),
            version.getSiteCount(),
            Hashes.toHex(version.getWeights().getHash()),
            output);
    CalibrationWarning.printWarning(
        spec.commandLine().getErr(), RiskCalibration.fromLabel(version.getRiskCalibration()));
    return ExitCode.OK;
  }
}
