package org.nareva.cli.model;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nareva.cli.common.TaskOptions;
import org.nareva.config.NodeConfig;
import org.nareva.documents.Versions;
import org.nareva.protocol.v1.Version;
import org.nareva.tensors.FloatTensors;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that downloads a version. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class VersionCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin TaskOptions options;

  @Option(names = "--version", paramLabel = "N", description = "Default: the latest version.")
  @Nullable Long versionNumber;

  @Option(names = "--approved", description = "Use the version that is approved for clinical use.")
  boolean usesApproved;

  Version saveWeights(NodeConfig config, Path target) throws IOException, InterruptedException {
    if (versionNumber != null && versionNumber < 0) {
      throw new IllegalArgumentException("--version must be 0 or more, not " + versionNumber);
    }
    if (usesApproved && versionNumber != null) {
      throw new IllegalArgumentException("give --approved or --version, not both");
    }
    OptionalLong defaultNumber =
        usesApproved ? OptionalLong.of(Versions.LATEST_APPROVAL) : OptionalLong.empty();
    OptionalLong number = versionNumber == null ? defaultNumber : OptionalLong.of(versionNumber);
    return ModelDownload.saveWeights(config, number, target, options.getTimeout());
  }

  /** Downloads the built-in model, and prints its version. */
  FloatTensors downloadModel(NodeConfig config) throws IOException, InterruptedException {
    return ModelDownload.readBuiltIn(
        config,
        file ->
            spec.commandLine()
                .getErr()
                .println("Using version " + Versions.getTaskVersion(saveWeights(config, file))));
  }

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
}
