package org.nareva.config;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An empty file beside a key holder's new keys, until its first start. It tells a new federation
 * from one that has lost every disk.
 */
public final class FirstStartMarker {
  private static final String FILE_NAME = "first-start";

  private FirstStartMarker() {}

  public static void writeMarker(Path nodeDirectory) throws IOException {
    ConfigFiles.createPrivate(nodeDirectory.resolve(FILE_NAME), "");
  }

  /**
   * Deletes {@code file}, and returns whether it existed and is durably gone. A marker that remains
   * declares nothing, since it would also be there after a loss of the holder's data.
   */
  public static boolean consumeMarker(Path file) {
    try {
      if (!Files.deleteIfExists(file)) {
        return false;
      }
      try (FileChannel directory = FileChannel.open(file.toAbsolutePath().getParent())) {
        directory.force(true);
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  public static Path getFile(Path nodeFile) {
    return nodeFile.resolveSibling(FILE_NAME);
  }
}
