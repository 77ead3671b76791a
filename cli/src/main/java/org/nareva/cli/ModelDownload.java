package org.nareva.cli;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.OptionalLong;
import org.nareva.client.GroupClient;
import org.nareva.model.FloatTensors;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.Versions;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.config.Role;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.DurableFiles;

/** Saves a version's weights. The target changes only once the whole file has the right hash. */
final class ModelDownload {
  interface Download {
    void saveWeights(Path target) throws IOException, InterruptedException;
  }

  private ModelDownload() {}

  /** Reads the built-in model that {@code download} saves to a temporary file. */
  static FloatTensors readBuiltIn(NodeConfig config, Download download)
      throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("nareva-model");
    try {
      Path file = directory.resolve("model.safetensors");
      download.saveWeights(file);
      return ModelFiles.readBuiltIn(config, file);
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
  }

  /** Fails once {@code timeout} passes with no answer or no further byte. */
  static Version saveWeights(NodeConfig config, OptionalLong number, Path target, Duration timeout)
      throws IOException, InterruptedException {
    if (config.getSelf().role() == Role.OPERATOR) {
      ClientOptions.refreshRoster(config, timeout);
    }
    try (GroupClient client = ClientOptions.openClient(config)) {
      Version version = fetchVersion(client, number, timeout);
      DurableFiles.write(target, output -> copyBlob(client, version.getWeights(), output, timeout));
      return version;
    }
  }

  /** Follows {@link Versions#LATEST_APPROVAL} to the version that it approves. */
  private static Version fetchVersion(GroupClient client, OptionalLong number, Duration timeout)
      throws InterruptedException {
    Version version = Versions.parse(client.getVersion(number, timeout));
    return number.equals(OptionalLong.of(Versions.LATEST_APPROVAL))
        ? fetchVersion(client, OptionalLong.of(version.getApprovedVersion()), timeout)
        : version;
  }

  private static void copyBlob(
      GroupClient client, BlobRef blob, OutputStream output, Duration timeout) throws IOException {
    MessageDigest digest = Hashes.createDigest();
    WritableByteChannel channel = Channels.newChannel(new DigestOutputStream(output, digest));
    try {
      client.download(blob, 0, channel::write, timeout);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("download interrupted");
    }
    if (!ByteString.copyFrom(digest.digest()).equals(blob.getHash())) {
      throw new IOException("the downloaded weights do not have the version's hash");
    }
  }
}
