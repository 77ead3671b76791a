package org.nareva.config;

import java.io.IOException;
import java.nio.file.Path;

/**
 * An empty file beside a key holder's new keys, until it first joins the other holders. It tells a
 * new federation from one that has lost every disk.
 */
public final class FirstStartMarker {
  private static final String FILE_NAME = "first-start";

  private FirstStartMarker() {}

  public static void writeMarker(Path nodeDirectory) throws IOException {
    ConfigFiles.createPrivate(nodeDirectory.resolve(FILE_NAME), "");
  }

  /** A read-only directory keeps its marker, and the regions' records then contradict it. */
  public static void deleteMarker(Path file) {
    var _ = file.toFile().delete();
  }

  public static Path getFile(Path nodeFile) {
    return nodeFile.resolveSibling(FILE_NAME);
  }
}
