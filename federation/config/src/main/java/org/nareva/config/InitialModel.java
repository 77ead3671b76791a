package org.nareva.config;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import org.nareva.model.ModelFile;
import org.nareva.protocol.Hashes;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorFile;
import org.nareva.tensors.TensorInfo;

/**
 * A supplied version 0.
 *
 * @param sha256 in hex, of the weights file that version 0 will have
 */
public record InitialModel(Path file, TensorInfo tensors, String sha256) {
  /** Throws {@link ConfigException} unless {@code file} is a finite model. */
  public static InitialModel read(Path file) {
    MessageDigest digest = Hashes.createDigest();
    try (var output = new DigestOutputStream(OutputStream.nullOutputStream(), digest);
        TensorFile model = ModelFile.openFinite(file)) {
      ModelFile.writeCanonical(output, model, /* description= */ null);
      return new InitialModel(
          file,
          TensorInfo.of(model.layout(), model.metadata()),
          HexFormat.of().formatHex(digest.digest()));
    } catch (NoSuchFileException e) {
      throw new ConfigException("the initial model " + file + " does not exist", e);
    } catch (IOException e) {
      throw new ConfigException("cannot read the initial model: " + e.getMessage(), e);
    }
  }

  static InitialModel readVerified(Path file, String sha256) {
    InitialModel model = read(file);
    ConfigException.require(
        model.sha256.equals(sha256),
        "%s is not the initial model that the roster names (SHA-256 %s)",
        file,
        sha256);
    return model;
  }

  /** Reads all values onto the heap. */
  public FloatTensors readValues() throws IOException {
    return Safetensors.readFloats(file);
  }

  public static Path getFile(Path rosterFile) {
    return rosterFile.resolveSibling("initial.safetensors");
  }

  /** Never replaces {@code target}, which may be the user's original, with its integer tensors. */
  void write(Path target) throws IOException {
    if (Files.exists(target)) {
      ConfigException.require(
          Files.isSameFile(file, target) || read(target).sha256.equals(sha256),
          "%s holds another model; move it, or write the roster to another directory",
          target);
      return;
    }
    try (TensorFile model = TensorFile.open(file);
        OutputStream output = Files.newOutputStream(target)) {
      ModelFile.writeCanonical(output, model, /* description= */ null);
    }
  }
}
