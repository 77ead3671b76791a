package org.nareva.site.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.nareva.config.NodeConfig;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.Roster;
import org.nareva.site.SiteProcess;
import org.nareva.site.training.TrainerProcess;
import org.nareva.storage.DurableFiles;

/** What a round needs from the data directory. */
public final class SiteStorage {
  public static final String PROBE_FILE_NAME = "probe";

  /** Covers the ledger's next entry, the sealed shares, and the files' headers. */
  private static final long MARGIN_SIZE = 1 << 20;

  /** Two logs of a round and the copy of a failure's, each with a last block beyond its limit. */
  private static final long LOGS_SIZE = 4L * TrainerProcess.MAX_LOG_SIZE;

  private final NodeConfig config;
  private final SiteProcess process;
  private volatile boolean hasPassedLastCheck = true;

  public SiteStorage(NodeConfig config, SiteProcess process) {
    this.config = config;
    this.process = process;
  }

  /**
   * Returns whether a round can start. An own trainer's input, output and logs depend on how it
   * ends, so they must not suffice to make {@link #hasSpaceForVectors} fail afterwards.
   */
  public boolean canStoreRound() {
    long trainerSize = config.getTrainer().isPresent() ? getVectorsSize() + LOGS_SIZE : 0;
    boolean canStore =
        Files.isWritable(config.getDataDirectory()) && hasSpace(trainerSize + getVectorsSize());
    hasPassedLastCheck = canStore;
    return canStore;
  }

  /** Returns the last result of {@link #canStoreRound}, without I/O. */
  public boolean hasPassedLastCheck() {
    return hasPassedLastCheck;
  }

  /** Returns whether the payload fits, or an own trainer's input and output. */
  public boolean hasSpaceForVectors() {
    return hasSpace(getVectorsSize());
  }

  private long getVectorsSize() {
    Roster roster = config.getRoster();
    long vectorSize =
        (long) Float.BYTES * Math.max(roster.getSettings().dimension(), roster.countModelValues());
    if (config.getTrainer().isEmpty()) {
      return vectorSize;
    }
    // The output is in F64 under the patient unit.
    return (roster.getSettings().unit() == PrivacyUnit.PATIENT ? 3 : 2) * vectorSize;
  }

  private boolean hasSpace(long size) {
    return process.readUsableSpace(config.getDataDirectory()) >= size + MARGIN_SIZE;
  }

  /** Writes and deletes a file of one byte in {@code directory}. */
  public static void probeSubdirectory(Path directory, boolean syncsFile) throws IOException {
    restoreSubdirectory(directory);
    Path file = directory.resolve(PROBE_FILE_NAME);
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate(1));
      if (syncsFile) {
        channel.force(true);
      }
    } finally {
      Files.deleteIfExists(file);
    }
  }

  /** Creates a deleted subdirectory again, but no data directory, whose ledger would be missing. */
  public static void restoreSubdirectory(Path directory) throws IOException {
    if (directory.toFile().mkdir()) {
      DurableFiles.syncDirectory(directory.toAbsolutePath().resolveSibling(""));
    }
  }
}
