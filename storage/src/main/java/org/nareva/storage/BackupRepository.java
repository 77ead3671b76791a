package org.nareva.storage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The backups of one node, as docs/reference/recovery.md describes them. A snapshot maps relative
 * paths to objects, which are named by their content and shared between snapshots.
 */
public final class BackupRepository {
  private static final String FORMAT_FILE_NAME = "backup-format";

  private final Path objectDirectory;
  private final Path snapshotDirectory;

  private BackupRepository(Path directory) {
    objectDirectory = directory.resolve("objects");
    snapshotDirectory = directory.resolve("snapshots");
  }

  /** Opens {@code directory} for reading, which needs no permission to write. */
  public static BackupRepository open(Path directory, String owner) throws IOException {
    Path file = directory.resolve(FORMAT_FILE_NAME);
    if (Files.notExists(file)) {
      throw new IllegalArgumentException(directory + " is not a directory of backups");
    }
    String actual = Files.readString(file);
    if (!actual.equals(formatMarker(owner))) {
      throw new IllegalArgumentException(
          "%s says \"%s\", but \"%s\" is expected"
              .formatted(file, actual.strip(), formatMarker(owner).strip()));
    }
    return new BackupRepository(directory);
  }

  /**
   * Also accepts a new or empty {@code directory}. A writer must hold its {@link DirectoryLock}.
   */
  public static BackupRepository openOrCreate(Path directory, String owner) throws IOException {
    DurableFiles.createDirectories(directory);
    if (listNames(directory).isEmpty()) {
      DurableFiles.write(
          directory.resolve(FORMAT_FILE_NAME),
          formatMarker(owner).getBytes(StandardCharsets.UTF_8));
    }
    BackupRepository repository = open(directory, owner);
    DurableFiles.createDirectories(repository.objectDirectory);
    DurableFiles.createDirectories(repository.snapshotDirectory);
    return repository;
  }

  /** Returns the snapshots' names in ascending order. */
  public List<String> listSnapshots() throws IOException {
    return listNames(snapshotDirectory).stream().filter(name -> !name.startsWith(".")).toList();
  }

  /** The first line identifies the rest of the file. */
  public void writeSnapshot(String name, Map<String, BlobId> files) throws IOException {
    StringBuilder body = new StringBuilder();
    files.forEach((path, id) -> body.append(id.toFileName() + " " + path + "\n"));
    String text = computeChecksum(body.toString()) + "\n" + body;
    DurableFiles.write(snapshotDirectory.resolve(name), text.getBytes(StandardCharsets.UTF_8));
  }

  /** Writes and verifies the snapshot's files under {@code target}. */
  public void extractSnapshot(String name, Path target) throws IOException {
    Path root = target.toAbsolutePath().normalize();
    for (Map.Entry<String, BlobId> entry : readSnapshot(name).entrySet()) {
      Path file = root.resolve(entry.getKey()).normalize();
      if (!file.startsWith(root)) {
        throw new IOException("snapshot " + name + " has a path outside the data directory");
      }
      Path object = getObjectPath(entry.getValue());
      DurableFiles.createDirectories(file.resolveSibling(""));
      if (!copyFile(object, file).equals(entry.getValue())) {
        throw new IOException(object + " is damaged");
      }
    }
  }

  /** Deletes all but the newest {@code keptCount} snapshots, and the objects that those lack. */
  public void pruneSnapshots(int keptCount) throws IOException {
    List<String> names = listSnapshots().reversed();
    Set<String> unusedObjects = new HashSet<>(listNames(objectDirectory));
    for (String name : names.stream().limit(keptCount).toList()) {
      readSnapshot(name).values().forEach(id -> unusedObjects.remove(id.toFileName()));
    }
    for (String name : names.stream().skip(keptCount).toList()) {
      DurableFiles.deleteRecursively(snapshotDirectory.resolve(name));
    }
    for (String name : unusedObjects) {
      Files.delete(objectDirectory.resolve(name));
    }
  }

  /** Reads every object. Deletes the damaged ones, and returns their number. */
  public int deleteDamagedObjects() throws IOException {
    int damagedCount = 0;
    for (String name : listNames(objectDirectory)) {
      Path object = objectDirectory.resolve(name);
      if (!name.startsWith(".") && !BlobId.compute(object).toFileName().equals(name)) {
        Files.delete(object);
        damagedCount++;
      }
    }
    return damagedCount;
  }

  boolean hasObject(BlobId id) {
    Path object = getObjectPath(id);
    return Files.exists(object) && object.toFile().length() == id.size();
  }

  /** Copies {@code source}, and returns the id of the bytes that were copied. */
  public BlobId addObject(Path source) throws IOException {
    Path temporary = objectDirectory.resolve(".new");
    BlobId id = copyFile(source, temporary);
    DurableFiles.move(temporary, getObjectPath(id));
    return id;
  }

  private Map<String, BlobId> readSnapshot(String name) throws IOException {
    Path file = snapshotDirectory.resolve(name);
    String[] parts = new String(Files.readAllBytes(file), StandardCharsets.UTF_8).split("\n", 2);
    if (parts.length < 2 || !computeChecksum(parts[1]).equals(parts[0])) {
      throw new IOException(file + " is damaged; delete it");
    }
    Map<String, BlobId> files = new TreeMap<>();
    parts[1]
        .lines()
        .map(line -> line.split(" ", 2))
        .forEach(fields -> files.put(fields[1], BlobId.parseFileName(fields[0]).orElseThrow()));
    return files;
  }

  private Path getObjectPath(BlobId id) {
    return objectDirectory.resolve(id.toFileName());
  }

  private static String formatMarker(String owner) {
    return "nareva-backup 1 " + owner + "\n";
  }

  private static String computeChecksum(String text) {
    return BlobId.compute(text.getBytes(StandardCharsets.UTF_8)).hash();
  }

  private static BlobId copyFile(Path source, Path target) throws IOException {
    MessageDigest digest = BlobId.createDigest();
    DurableFiles.write(
        target, output -> Files.copy(source, new DigestOutputStream(output, digest)));
    return BlobId.of(digest.digest(), Files.size(target));
  }

  /** Omits the directory that a mount point always has. */
  public static List<String> listNames(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries
          .map(entry -> entry.getFileName().toString())
          .filter(name -> !name.equals("lost+found"))
          .sorted()
          .toList();
    }
  }
}
