package org.nareva.site;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.storage.DurableFiles;

/** What a round needs from the data directory. */
final class SiteStorage {
  /** Covers the ledger's next entry, the sealed shares, and the files' headers. */
  private static final long MARGIN_SIZE = 1 << 20;

  private SiteStorage() {}

  /** Returns whether the payload fits, and an own trainer's input, output and logs. */
  static boolean canStoreRound(NodeConfig config) {
    long vectorSize = (long) Float.BYTES * config.getRoster().getSettings().dimension();
    long size =
        config.getTrainer().isPresent()
            ? 2 * (vectorSize + TrainerProcess.MAX_LOG_SIZE)
            : vectorSize;
    Path directory = config.getDataDirectory();
    return Files.isWritable(directory) && directory.toFile().getUsableSpace() >= size + MARGIN_SIZE;
  }

  /** Creates a deleted subdirectory again, but no data directory, whose ledger would be missing. */
  static void restoreSubdirectory(Path directory) throws IOException {
    if (Files.isDirectory(directory.toAbsolutePath().resolveSibling(""))) {
      DurableFiles.createDirectories(directory);
    }
  }
}
