package org.nareva.cli.model;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import org.nareva.cli.common.ClientOptions;
import org.nareva.cli.common.ProgressBar;
import org.nareva.client.Blobs;
import org.nareva.client.DownloadTarget;
import org.nareva.client.GroupClient;
import org.nareva.client.RosterExchange;
import org.nareva.client.UnavailableException;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.documents.Versions;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.DurableFiles;
import org.nareva.storage.OutputFiles;
import org.nareva.tensors.FloatTensors;

/** Saves a version's weights. The target changes only once the whole file has the right hash. */
public final class ModelDownload {
  public interface Download {
    void saveWeights(Path target) throws IOException, InterruptedException;
  }

  private ModelDownload() {}

  /** Reads the built-in model that {@code download} saves to a temporary file. */
  public static FloatTensors readBuiltIn(NodeConfig config, Download download)
      throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("nareva-model");
    directory.toFile().deleteOnExit();
    try {
      Path file = directory.resolve("model.safetensors");
      file.toFile().deleteOnExit();
      download.saveWeights(file);
      return ModelFiles.readBuiltIn(config, file);
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
  }

  /** Fails once {@code timeout} passes with no answer or no further byte. */
  public static Version saveWeights(
      NodeConfig config, OptionalLong number, Path target, Duration timeout)
      throws IOException, InterruptedException {
    if (config.getSelf().role() == Role.OPERATOR) {
      ClientOptions.refreshRoster(config, timeout);
    }
    long rosterVersion = config.getRoster().getVersion();
    try {
      return downloadWeights(config, number, target, timeout);
    } catch (UnavailableException | RefusedException e) {
      // A stopped site has missed its region's renewal, or a roster has replaced a key meanwhile.
      new RosterExchange(config, timeout).exchangeAfterFailures();
      if (config.getRoster().getVersion() == rosterVersion) {
        throw e;
      }
      return downloadWeights(config, number, target, timeout);
    }
  }

  private static Version downloadWeights(
      NodeConfig config, OptionalLong number, Path path, Duration timeout)
      throws IOException, InterruptedException {
    try (GroupClient client = ClientOptions.openReader(config, timeout)) {
      Version version = fetchVersion(client, number, timeout);
      Path target = DurableFiles.resolveTarget(path).toAbsolutePath();
      Path temporary =
          Files.createTempFile(target.resolveSibling(""), ".", DurableFiles.TEMPORARY_SUFFIX);
      temporary.toFile().deleteOnExit(); // A signal skips the finally block.
      try {
        downloadBlob(client, version.getWeights(), temporary, timeout);
        OutputFiles.replace(temporary, target);
      } finally {
        Files.deleteIfExists(temporary);
      }
      return version;
    }
  }

  /** Follows {@link Versions#LATEST_APPROVAL} to the version that it approves. */
  private static Version fetchVersion(GroupClient client, OptionalLong number, Duration timeout)
      throws InterruptedException {
    Version version = client.getTaskVersion(number, timeout);
    return number.equals(OptionalLong.of(Versions.LATEST_APPROVAL))
        ? fetchVersion(client, OptionalLong.of(Versions.getApprovedTaskVersion(version)), timeout)
        : version;
  }

  private static void downloadBlob(GroupClient client, BlobRef blob, Path file, Duration timeout)
      throws IOException, InterruptedException {
    var errorOutput = new PrintWriter(System.err, false, StandardCharsets.UTF_8);
    try (var progress = ProgressBar.create(errorOutput);
        var target =
            new DownloadTarget(
                file, size -> progress.reportProgress("Downloading", size, blob.getSize()))) {
      client.download(blob, 0, target, timeout);
      if (!target.finish().equals(Blobs.toId(blob))) {
        throw new IOException("the downloaded weights do not have the version's hash");
      }
    }
  }
}
