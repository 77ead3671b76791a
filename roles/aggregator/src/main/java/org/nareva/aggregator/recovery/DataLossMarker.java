package org.nareva.aggregator.recovery;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.nareva.replication.DataDirectory;
import org.nareva.storage.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An empty file that exists from a replica's start with an empty, restored or copied data directory
 * until the replica is known to have every served record. Thread-safe.
 */
public final class DataLossMarker {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataLossMarker.class);
  public static final String FILE_NAME = "chain-unconfirmed";

  private final Path dataDirectory;
  private final AtomicBoolean isChainConfirmed = new AtomicBoolean();
  private volatile boolean isPresent;

  /** Must precede the start of the replica, which creates the log's directory. */
  public DataLossMarker(Path dataDirectory) throws IOException {
    this.dataDirectory = dataDirectory;
    if (Files.notExists(dataDirectory.resolve("raft")) || DataDirectory.mayBeCopy(dataDirectory)) {
      DurableFiles.createDirectories(dataDirectory);
      writeMarker(dataDirectory);
    }
    isPresent = Files.exists(dataDirectory.resolve(FILE_NAME));
  }

  public static void writeMarker(Path dataDirectory) throws IOException {
    DurableFiles.write(dataDirectory.resolve(FILE_NAME), new byte[0]);
  }

  public boolean isPresent() {
    return isPresent;
  }

  /** Returns whether this process has learned that its group has every served record. */
  public boolean isChainConfirmed() {
    return isChainConfirmed.get();
  }

  /** Calls {@link #deleteMarker} once, without blocking the caller on disk I/O. */
  public void deleteMarkerAsync() {
    if (!isChainConfirmed.getAndSet(true)) {
      Thread.startVirtualThread(this::deleteMarker);
    }
  }

  /** A marker that remains on disk only makes a recovery after the next start wait for more. */
  void deleteMarker() {
    isChainConfirmed.set(true);
    if (isPresent) {
      isPresent = false;
      try {
        Files.deleteIfExists(dataDirectory.resolve(FILE_NAME));
        DurableFiles.syncDirectory(dataDirectory);
      } catch (IOException e) {
        LOGGER.warn("cannot delete {} in {}: {}", FILE_NAME, dataDirectory, e.toString());
      }
    }
  }
}
