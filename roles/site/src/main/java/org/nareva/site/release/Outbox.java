package org.nareva.site.release;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.nareva.client.Blobs;
import org.nareva.protocol.v1.Header;
import org.nareva.site.storage.SiteStorage;
import org.nareva.storage.BlobId;
import org.nareva.storage.DurableFiles;

/**
 * The payloads that await delivery, one file for each round. A file counts only if the ledger has
 * its hash, so it needs no atomic rename: one that a crash left behind is never sent.
 */
public final class Outbox {
  private static final String DIRECTORY_NAME = "outbox";
  private static final String SUFFIX = ".payload";

  /** Its modification time is that of the last damaged payload, and survives the restart. */
  private static final String DAMAGE_MARKER_NAME = "last-damage";

  private final Path directory;

  public Outbox(Path dataDirectory) throws IOException {
    directory = dataDirectory.resolve(DIRECTORY_NAME);
    DurableFiles.createDirectories(directory);
    Files.deleteIfExists(directory.resolve("spare")); // Release 0.3.0 kept its last payload here.
  }

  public static boolean containsPayload(Path dataDirectory) {
    String[] names =
        dataDirectory.resolve(DIRECTORY_NAME).toFile().list((_, name) -> name.endsWith(SUFFIX));
    return names != null && names.length > 0;
  }

  /** Returns when a payload last failed the site's own check, in Unix seconds, or 0. */
  public static long readLastDamageTime(Path dataDirectory) {
    Path marker = dataDirectory.resolve(DIRECTORY_NAME).resolve(DAMAGE_MARKER_NAME);
    return marker.toFile().lastModified() / 1000;
  }

  void discardDamagedPayload(long round) throws IOException {
    Files.deleteIfExists(getPath(round));
    Files.writeString(directory.resolve(DAMAGE_MARKER_NAME), "round " + round + "\n");
  }

  public Path getPath(long round) {
    return directory.resolve(round + SUFFIX);
  }

  /** Starts a payload, which is durable only after {@link #syncPayload}. */
  PayloadFile createPayload(long round) throws IOException {
    SiteStorage.restoreSubdirectory(directory);
    return new PayloadFile(getPath(round));
  }

  public void syncPayload(long round) throws IOException {
    syncFile(getPath(round));
    syncDirectory();
  }

  public void probeFile() throws IOException {
    SiteStorage.probeSubdirectory(directory, /* syncsFile= */ true);
  }

  public void syncDirectory() throws IOException {
    DurableFiles.syncDirectory(directory);
  }

  private static void syncFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.force(true);
    }
  }

  /** Deletes the payload of the header's round unless it has the header's hash. */
  public void deleteIfCorrupt(Header header) throws IOException {
    Path file = getPath(header.getRound());
    BlobId expected = Blobs.toId(header.getPayload());
    if (Files.exists(file) && !BlobId.compute(file).equals(expected)) {
      Files.delete(file);
    }
  }

  /** Deletes the payloads of {@code lastRound} and of all earlier rounds. */
  public void deletePayloads(long lastRound) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
      for (Path file : files) {
        String round = file.getFileName().toString().replace(SUFFIX, "");
        if (round.matches("[0-9]{1,18}") && Long.parseLong(round) <= lastRound) {
          Files.delete(file);
        }
      }
    }
  }
}
