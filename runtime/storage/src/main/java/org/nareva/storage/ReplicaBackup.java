package org.nareva.storage;

import static org.nareva.storage.BackupRepository.PAYLOAD_PREFIX;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Copies the data directory of a replica that may be running, as a crash would have left it.
 *
 * <p>If two consecutive reads of the mutable files are equal, all of them had that content at every
 * instant between the reads. The payloads are listed at such an instant. They are immutable, so
 * they can be copied afterwards, unless the replica has deleted one. The copied log is replayed,
 * which verifies it and shows which payloads the snapshot needs.
 */
public final class ReplicaBackup {
  /** What a backup must know of a data directory's content. */
  public interface Format {
    /** Returns the names of the files that exist while a replica may be behind what it served. */
    List<String> listStaleMarkers();

    /** Returns an index that the log must reach, or -1. The replica may be running. */
    long readCommitIndex(Path dataDirectory) throws IOException;

    /** Replays the log of a directory that no replica uses. */
    Log readLog(Path dataDirectory) throws IOException;
  }

  /**
   * The result of a replay.
   *
   * @param payloads those that the log retains, each with whether a replica must have it
   * @param voterIds of its last configuration; empty if it has none
   */
  public record Log(
      Map<BlobId, Boolean> payloads, ReplicaProgress progress, Set<String> voterIds) {}

  /**
   * A snapshot's content.
   *
   * @param files by their relative path
   * @param missingIds the required payloads that have no intact copy, and are not in {@code files}
   */
  public record Content(Map<String, BlobId> files, List<BlobId> missingIds) {}

  /**
   * The defects of an extracted snapshot.
   *
   * @param missingIds the required payloads without an intact copy; unknown, and empty, after a
   *     {@code replayFailure}
   */
  public record Extraction(List<BlobId> missingIds, Optional<IOException> replayFailure) {}

  private record FileStamp(Path file, long size, Instant modifiedAt) {}

  private static final List<String> MUTABLE_PATHS = List.of("format", "roster", "readers", "raft");

  /** A file that is older than this cannot change without a new modification time. */
  private static final Duration TIMESTAMP_RESOLUTION = Duration.ofSeconds(3);

  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration PAYLOAD_RETRY_DELAY = Duration.ofMillis(500);

  private final Path dataDirectory;
  private final BackupRepository repository;
  private final Format format;
  private final Map<FileStamp, BlobId> idCache = new HashMap<>();
  private final Map<Map<String, BlobId>, ReplicaProgress> progressCache = new HashMap<>();
  private final Set<BlobId> damagedIds = new HashSet<>();

  public ReplicaBackup(Path dataDirectory, BackupRepository repository, Format format) {
    this.dataDirectory = dataDirectory;
    this.repository = repository;
    this.format = format;
  }

  /**
   * Stores the files that the repository lacks.
   *
   * @param logTimeout the wait for an instant at which the log does not change
   * @param catchUpTimeout each wait for the replica to catch up, and to obtain a missing payload
   */
  public Content copyFiles(Duration logTimeout, Duration catchUpTimeout)
      throws IOException, InterruptedException {
    if (Files.notExists(dataDirectory.resolve("format"))) {
      throw new IllegalArgumentException(dataDirectory + " has no replica's data");
    }
    awaitCatchUp(catchUpTimeout);
    var _ = storeFiles(listPayloads()); // Can take hours, so it precedes the timeout.
    long commitIndex = format.readCommitIndex(dataDirectory);
    Map<String, BlobId> files = copyConsistentFiles(logTimeout);
    awaitCatchUp(Duration.ZERO); // The disk may have been replaced during the copy.
    Content content = completeContent(files);
    long lastIndex = readProgress(files).index();
    if (lastIndex < commitIndex) {
      throw new IOException(
          "the replica's log ends at entry %d, but it has committed entry %d, so no snapshot was saved"
              .formatted(lastIndex, commitIndex));
    }
    // A follower applies a version before it has fetched the version's files.
    long endNanos = System.nanoTime() + catchUpTimeout.toNanos();
    while (!content.missingIds.isEmpty() && System.nanoTime() - endNanos < 0) {
      Thread.sleep(PAYLOAD_RETRY_DELAY);
      for (BlobId id : List.copyOf(content.missingIds)) {
        if (storeFile(getPayloadPath(id), id)) {
          content.files.put(getPayloadPath(id), id);
          content.missingIds.remove(id);
        }
      }
    }
    return content;
  }

  /** Returns the progress of the log among {@code files}, which the repository has. */
  public ReplicaProgress readProgress(Map<String, BlobId> files) throws IOException {
    ReplicaProgress progress = progressCache.get(BackupRepository.selectMutableFiles(files));
    return progress == null ? readLog(files).progress : progress;
  }

  /** Returns the voters of the snapshot's log; none if it cannot be replayed. */
  public Set<String> readVoterIds(String snapshotName) throws IOException {
    Map<String, BlobId> files = repository.readSnapshot(snapshotName);
    try {
      return readLog(files).voterIds;
    } catch (IOException _) {
      return Set.of(); // The extraction reports it.
    }
  }

  /** Replays the log of each of the snapshots {@code names}. */
  public SnapshotRanking rankSnapshots(List<String> names) {
    Map<String, ReplicaProgress> progressByName = new HashMap<>();
    Set<String> unreadableNames = new HashSet<>();
    for (String name : names) {
      try {
        if (!isStale(name)) {
          progressByName.put(name, readProgress(repository.readSnapshot(name)));
        }
      } catch (IOException _) {
        unreadableNames.add(name);
      }
    }
    return new SnapshotRanking(progressByName, unreadableNames);
  }

  /** Returns whether 0.3.0 or earlier took the snapshot from a replica that had not caught up. */
  public boolean isStale(String snapshotName) throws IOException {
    return format.listStaleMarkers().stream()
        .anyMatch(repository.readSnapshot(snapshotName)::containsKey);
  }

  /** Returns whether the snapshot restores every version without the other snapshots' objects. */
  public boolean isComplete(String snapshotName) throws IOException {
    Map<String, BlobId> files = repository.readSnapshot(snapshotName);
    return !isStale(snapshotName) && completeContent(files).equals(new Content(files, List.of()));
  }

  /**
   * Writes the snapshot under {@code target}. Release 0.3.0 also saved logs that cannot be
   * replayed. Such a snapshot is written too, since a replica cuts a torn entry at its start.
   */
  public Extraction extractSnapshot(String snapshotName, Path target) throws IOException {
    Map<String, BlobId> files = repository.readSnapshot(snapshotName);
    Map<BlobId, Boolean> logPayloads = Map.of();
    Optional<IOException> replayFailure = Optional.empty();
    try {
      logPayloads = readLog(files).payloads;
    } catch (IOException e) {
      replayFailure = Optional.of(e);
    }
    Content content = completeContent(files, logPayloads);
    repository.extractFiles(content.files, target);
    return new Extraction(content.missingIds, replayFailure);
  }

  /**
   * Returns whether one of {@code names} has an intact copy of every file that is not a payload.
   */
  public boolean hasIntactLog(List<String> names) {
    for (String name : names.reversed()) {
      try {
        if (BackupRepository.selectMutableFiles(repository.readSnapshot(name)).values().stream()
            .allMatch(repository::hasObject)) {
          return true;
        }
      } catch (IOException _) {
        // A snapshot whose list of files is unreadable cannot be restored either.
      }
    }
    return false;
  }

  /** Writes the snapshot's intact files under {@code target}, except those of its log. */
  public void extractWithoutLog(String snapshotName, Path target) throws IOException {
    Map<String, BlobId> files = repository.readSnapshot(snapshotName);
    files
        .entrySet()
        .removeIf(
            file -> file.getKey().startsWith("raft/") || !repository.hasObject(file.getValue()));
    DurableFiles.createDirectories(target);
    repository.extractFiles(files, target);
  }

  private Content completeContent(Map<String, BlobId> files) throws IOException {
    return completeContent(files, readLog(files).payloads);
  }

  /**
   * Omits the payloads without an intact copy. Adds those that the log retains and that only the
   * repository has, so that pruning never deletes the last copy of a version's file.
   */
  private Content completeContent(Map<String, BlobId> files, Map<BlobId, Boolean> logPayloads) {
    var content = new Content(BackupRepository.selectMutableFiles(files), new ArrayList<>());
    Map<BlobId, Boolean> requiredById = new HashMap<>(logPayloads);
    files.forEach(
        (path, id) -> {
          if (path.startsWith(PAYLOAD_PREFIX)) {
            requiredById.putIfAbsent(id, false);
          }
        });
    repository.startReading("Verifying", requiredById.keySet());
    requiredById.forEach(
        (id, isRequired) -> {
          if (repository.hasObject(id)) {
            content.files.put(getPayloadPath(id), id);
          } else if (isRequired) {
            content.missingIds.add(id);
          }
        });
    return content;
  }

  private Log readLog(Map<String, BlobId> files) throws IOException {
    Map<String, BlobId> mutableFiles = BackupRepository.selectMutableFiles(files);
    Path temporary = Files.createTempDirectory("nareva-log");
    try {
      repository.extractFiles(mutableFiles, temporary);
      Log log = format.readLog(temporary);
      progressCache.put(mutableFiles, log.progress);
      return log;
    } catch (IOException e) {
      String cause = String.valueOf(e.getMessage()).replace(temporary + "/", "");
      throw new IOException("cannot replay the replica's log: " + cause, e);
    } finally {
      DurableFiles.deleteRecursively(temporary);
    }
  }

  private void awaitCatchUp(Duration timeout) throws IOException, InterruptedException {
    long endNanos = System.nanoTime() + timeout.toNanos();
    for (Path marker : format.listStaleMarkers().stream().map(dataDirectory::resolve).toList()) {
      while (!Files.notExists(marker)) {
        if (System.nanoTime() - endNanos >= 0) {
          throw new IOException(
              marker
                  + " shows that the replica has not caught up, so no snapshot was saved; try again"
                  + " once nareva status shows it as a leader or follower");
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private Map<String, BlobId> copyConsistentFiles(Duration timeout)
      throws IOException, InterruptedException {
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
    Path directory = dataDirectory.resolve(PAYLOAD_PREFIX);
    for (String name :
        Files.notExists(directory) ? List.<String>of() : DurableFiles.listNames(directory)) {
      BlobId.parseFileName(name).ifPresent(id -> payloads.put(getPayloadPath(id), id));
    }
    payloads.values().removeAll(damagedIds);
    return payloads;
  }

  private static String getPayloadPath(BlobId id) {
    return PAYLOAD_PREFIX + id.toFileName();
  }

  /** Returns false if a file has changed or disappeared, or is a damaged payload. */
  private boolean storeFiles(Map<String, BlobId> files) throws IOException {
    boolean isStored = true;
    repository.startReading("Copying", files.values());
    for (Map.Entry<String, BlobId> entry : files.entrySet()) {
      if (!repository.hasObject(entry.getValue()) && !storeFile(entry.getKey(), entry.getValue())) {
        isStored = false;
      }
    }
    return isStored;
  }

  private boolean storeFile(String path, BlobId expectedId) throws IOException {
    Path file = dataDirectory.resolve(path);
    boolean isPayload = path.startsWith(PAYLOAD_PREFIX);
    try {
      if (repository.addObject(file).equals(expectedId)) {
        return true;
      }
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      if (!isPayload || isReadable(file)) {
        throw e;
      }
    }
    if (isPayload) {
      damagedIds.add(expectedId);
    }
    return false;
  }

  private static boolean isReadable(Path file) {
    try {
      var _ = BlobId.compute(file);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
