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

/**
 * A supplied version 0.
 *
 * @param sha256 in hex, of the weights file that version 0 will have
 */
public record InitialModel(FloatTensors tensors, String sha256) {
  /** Throws {@link ConfigException} unless {@code file} is a finite model. */
  static InitialModel read(Path file) {
    MessageDigest digest = Hashes.createDigest();
    try (var output = new DigestOutputStream(OutputStream.nullOutputStream(), digest)) {
      FloatTensors tensors = ModelFile.readFinite(file);
      ModelFile.writeCanonical(output, tensors);
      return new InitialModel(tensors, HexFormat.of().formatHex(digest.digest()));
    } catch (NoSuchFileException e) {
      throw new ConfigException("the initial model " + file + " does not exist", e);
    } catch (IOException e) {
      throw new ConfigException("cannot read the initial model: " + e.getMessage(), e);
    }
  }

  static FloatTensors readVerified(Path file, String sha256) {
    InitialModel model = read(file);
    ConfigException.require(
        model.sha256.equals(sha256),
        "%s is not the initial model that the roster names (SHA-256 %s)",
        file,
        sha256);
    return model.tensors;
  }

  public static Path getFile(Path rosterFile) {
    return rosterFile.resolveSibling("initial.safetensors");
  }

  /** Never replaces {@code file}, which may be the user's original, with its integer tensors. */
  void write(Path file) throws IOException {
    if (Files.exists(file)) {
      ConfigException.require(
          read(file).sha256.equals(sha256),
          "%s holds another model; move it, or write the roster to another directory",
          file);
      return;
    }
    try (OutputStream output = Files.newOutputStream(file)) {
      ModelFile.writeCanonical(output, tensors);
    }
  }
}
