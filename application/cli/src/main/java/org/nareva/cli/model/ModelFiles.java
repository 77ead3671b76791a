package org.nareva.cli.model;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import org.nareva.cli.common.ClientOptions;
import org.nareva.client.Blobs;
import org.nareva.client.GroupClient;
import org.nareva.client.UnavailableException;
import org.nareva.config.NodeConfig;
import org.nareva.documents.Versions;
import org.nareva.model.ModelDescription;
import org.nareva.model.ModelFile;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.BlobId;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.InvalidTensorFileException;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorFile;
import org.nareva.tensors.TensorInfo;

/**
 * Reads the model files that users give to commands, and checks what each is. A format-1 file has
 * no description, but its hash identifies it if it is a version of the federation.
 */
final class ModelFiles {
  private ModelFiles() {}

  /** Reads a built-in model of the federation's dimension, without checking its description. */
  static FloatTensors readBuiltIn(NodeConfig config, Path file) throws IOException {
    if (!ModelFile.isBuiltIn(checkModel(config, file))) {
      throw new IllegalArgumentException(
          "this command needs the built-in model, which is one vector called \"weights\"; score your own model with your own code");
    }
    return Safetensors.readFloats(file);
  }

  /** Reads a built-in model that has the federation's label, columns and encoding. */
  static FloatTensors readForScoring(NodeConfig config, Path file, Duration timeout)
      throws IOException, InterruptedException {
    FloatTensors model = readBuiltIn(config, file);
    try {
      ModelDescription description = ModelDescription.find(model).orElse(null);
      if (description != null) {
        description.requireRecords(config.getRoster().getSettings().records());
      } else if (!isSavedVersion(config, file, timeout)) {
        throw new IllegalArgumentException(
            "%s does not state its label and columns, and federation \"%s\" did not confirm that it is a saved version; if it belongs to this federation, run 'nareva model declare' on it once"
                .formatted(file, config.getRoster().getFederation()));
      }
      return model;
    } catch (InvalidTensorFileException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  /** Opens a model that may become a version. */
  static TensorFile openForPublication(NodeConfig config, Path file, Duration timeout)
      throws IOException, InterruptedException {
    TensorInfo model = checkModel(config, file);
    try {
      config.getRoster().getSettings().requirePublishable(model);
    } catch (InvalidTensorFileException e) {
      if (ModelDescription.isAttached(model) || !isSavedVersion(config, file, timeout)) {
        throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
      }
    }
    return TensorFile.open(file);
  }

  /** Requires a finite model of the federation's dimension. */
  private static TensorInfo checkModel(NodeConfig config, Path file) throws IOException {
    try (TensorFile model = ModelFile.openFinite(file)) {
      int dimension = config.getRoster().getSettings().dimension();
      if (model.getLength() != dimension) {
        throw new IllegalArgumentException(
            "%s has %d weights, but the federation's dimension is %d"
                .formatted(file, model.getLength(), dimension));
      }
      return TensorInfo.of(model.layout(), model.metadata());
    }
  }

  /** Returns false if the federation does not answer within {@code timeout}. */
  private static boolean isSavedVersion(NodeConfig config, Path file, Duration timeout)
      throws IOException, InterruptedException {
    BlobRef weights = Blobs.toRef(BlobId.compute(file));
    try (GroupClient client = ClientOptions.openReader(config, timeout)) {
      Version latest = client.getTaskVersion(OptionalLong.empty(), timeout);
      for (long number = Versions.getTaskVersion(latest); number >= 0; number--) {
        if (hasWeights(client, number, weights, timeout)) {
          return true;
        }
      }
      return false;
    } catch (UnavailableException _) {
      return false;
    }
  }

  private static boolean hasWeights(
      GroupClient client, long number, BlobRef weights, Duration timeout)
      throws InterruptedException {
    try {
      return client.getTaskVersion(OptionalLong.of(number), timeout).getWeights().equals(weights);
    } catch (RefusedException e) {
      if (e.getReason() == Reason.NOT_FOUND) {
        return false; // A restore can leave a gap in the version numbers.
      }
      throw e;
    }
  }
}
