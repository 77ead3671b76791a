package org.nareva.replication.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.nareva.storage.DurableFiles;

/**
 * A file that exists from a known loss of data until the replica has caught up. It keeps such a
 * disk out of backups, where it would displace better ones. The fence does not read it.
 */
public final class StaleMarker {
  public static final String FILE_NAME = "stale";

  private final Path dataDirectory;
  private final Path file;

  public StaleMarker(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
    file = dataDirectory.resolve(FILE_NAME);
  }

  public void writeCause(String cause) throws IOException {
    if (Files.notExists(file)) {
      DurableFiles.write(file, (cause + "\n").getBytes(UTF_8));
    }
  }

  /** Returns false only if the file is known to be absent. */
  public boolean isPresent() {
    return !Files.notExists(file);
  }

  void deleteMarker() throws IOException {
    if (Files.deleteIfExists(file)) {
      DurableFiles.syncDirectory(dataDirectory);
    }
  }
}
