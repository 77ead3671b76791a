package org.nareva.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Copies the data directory of a replica that may be running, as a crash would have left it.
 *
 * <p>If two consecutive reads of the mutable files are equal, all of them had that content at every
 * instant between the reads. The payloads are listed at such an instant. They are immutable, so
 * they can be copied afterwards, unless the replica has deleted one.
 */
public final class ReplicaBackup {
  private record FileStamp(Path file, long size, Instant modifiedAt) {}

  private static final List<String> MUTABLE_PATHS = List.of("format", "stale", "roster", "raft");
  private static final String PAYLOAD_DIRECTORY = "payloads";

  /** A file that is older than this cannot change without a new modification time. */
  private static final Duration TIMESTAMP_RESOLUTION = Duration.ofSeconds(3);

  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final Path dataDirectory;
  private final BackupRepository repository;
  private final Map<FileStamp, BlobId> idCache = new HashMap<>();
  private final Set<BlobId> storedIds = new HashSet<>();

  public ReplicaBackup(Path dataDirectory, BackupRepository repository) {
    this.dataDirectory = dataDirectory;
    this.repository = repository;
  }

  /** Stores the files that the repository lacks, and returns all by their relative path. */
  public Map<String, BlobId> copyFiles(Duration timeout) throws IOException, InterruptedException {
    if (Files.notExists(dataDirectory.resolve("format"))) {
      throw new IllegalArgumentException(dataDirectory + " has no replica's data");
    }
    var _ = storeFiles(listPayloads()); // Can take hours, so it precedes the timeout.
    long endNanos = System.nanoTime() + timeout.toNanos();
    while (System.nanoTime() - endNanos < 0) {
      try {
        Map<String, BlobId> files = hashMutableFiles();
        if (storeFiles(files)) {
          Map<String, BlobId> payloads = listPayloads();
          if (files.equals(hashMutableFiles()) && storeFiles(payloads)) {
            files.putAll(payloads);
            return files;
          }
        }
      } catch (NoSuchFileException _) {
        // The replica renamed or deleted a log segment.
      }
      Thread.sleep(RETRY_DELAY);
    }
    throw new IOException(
        "the replica's log kept changing for %d s; pause training, and try again"
            .formatted(timeout.toSeconds()));
  }

  private Map<String, BlobId> hashMutableFiles() throws IOException {
    Map<String, BlobId> files = new TreeMap<>();
    for (Path root : MUTABLE_PATHS.stream().map(dataDirectory::resolve).toList()) {
      try (Stream<Path> paths =
          Files.notExists(root) ? Stream.empty() : Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
        for (Path file : paths.filter(path -> !Files.isDirectory(path)).toList()) {
          files.put(dataDirectory.relativize(file).toString(), hashFile(file));
        }
      } catch (UncheckedIOException e) {
        throw e.getCause();
      }
    }
    return files;
  }

  private BlobId hashFile(Path file) throws IOException {
    Instant stableBefore = Instant.now().minus(TIMESTAMP_RESOLUTION);
    BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
    var stamp = new FileStamp(file, attributes.size(), attributes.lastModifiedTime().toInstant());
    BlobId id = idCache.containsKey(stamp) ? idCache.get(stamp) : BlobId.compute(file);
    if (stamp.modifiedAt().isBefore(stableBefore)) {
      idCache.put(stamp, id);
    }
    return id;
  }

  private Map<String, BlobId> listPayloads() throws IOException {
    Map<String, BlobId> payloads = new HashMap<>();
    Path directory = dataDirectory.resolve(PAYLOAD_DIRECTORY);
    for (String name :
        Files.notExists(directory) ? List.<String>of() : BackupRepository.listNames(directory)) {
      BlobId.parseFileName(name).ifPresent(id -> payloads.put(PAYLOAD_DIRECTORY + "/" + name, id));
    }
    return payloads;
  }

  /** Returns false if a file has changed or disappeared. */
  private boolean storeFiles(Map<String, BlobId> files) throws IOException {
    for (Map.Entry<String, BlobId> entry : files.entrySet()) {
      BlobId id = entry.getValue();
      if (!storedIds.contains(id) && (repository.hasObject(id) || storeFile(entry.getKey(), id))) {
        storedIds.add(id);
      }
    }
    return storedIds.containsAll(files.values());
  }

  private boolean storeFile(String path, BlobId expectedId) throws IOException {
    Path file = dataDirectory.resolve(path);
    try {
      if (repository.addObject(file).equals(expectedId)) {
        return true;
      }
    } catch (NoSuchFileException _) {
      return false;
    }
    if (path.startsWith(PAYLOAD_DIRECTORY) && Files.exists(file)) {
      throw new IOException(
          file + " is damaged; delete it, and the replica fetches it from a peer");
    }
    return false;
  }
}
