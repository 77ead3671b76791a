package org.nareva.replication.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.nareva.storage.DurableFiles;

/**
 * A file that exists while a replica knows that it may have forgotten a vote or an acknowledgement.
 * It is written before a repair removes the evidence, so a restart does not clear it.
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

  boolean isPresent() {
    return Files.exists(file);
  }

  void deleteMarker() throws IOException {
    if (Files.deleteIfExists(file)) {
      DurableFiles.syncDirectory(dataDirectory);
    }
  }

  /** Throws unless the fence may be overridden. */
  void requireAbsent() throws IOException {
    if (isPresent()) {
      throw new IOException(
          ("--override-fence could lose committed data: %s %s, and has not caught up since. Start"
                  + " this replica without the option, and start every peer; a lost peer may start"
                  + " with an empty data directory")
              .formatted(dataDirectory, Files.readString(file).strip()));
    }
  }
}
