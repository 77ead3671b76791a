package org.nareva.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The backups of one node, as docs/reference/recovery.md describes them. A snapshot maps relative
 * paths to objects, which are named by their content and shared between snapshots. A restore needs
 * every file that is not a payload, so each of those has a second copy. Not thread-safe.
 */
public final class BackupRepository {
  static final String PAYLOAD_PREFIX = "payloads/";
  private static final String FORMAT_FILE_NAME = "backup-format";
  private static final int BUFFER_SIZE = 256 << 10;

  private final Path objectDirectory;
  private final Path duplicateDirectory;
  private final Path snapshotDirectory;

  /** Each copy is hashed once. */
  private final Set<Path> intactCopies = new HashSet<>();

  /** Those that failed a read or a hash check, including those replaced since. */
  private final Set<Path> damagedCopies = new HashSet<>();

  private final Set<BlobId> unreadableIds = new HashSet<>();
  private final Set<Path> unreadableSnapshots = new HashSet<>();

  private ProgressListener progress = ProgressListener.NONE;
  private String step = "";
  private long stepSize;
  private long doneSize;

  private BackupRepository(Path directory) {
    objectDirectory = directory.resolve("objects");
    duplicateDirectory = directory.resolve("duplicates");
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
    if (DurableFiles.listNames(directory).stream().allMatch(BackupRepository::isTemporary)) {
      DurableFiles.write(
          directory.resolve(FORMAT_FILE_NAME),
          formatMarker(owner).getBytes(StandardCharsets.UTF_8));
    }
    BackupRepository repository = open(directory, owner);
    DurableFiles.createDirectories(repository.objectDirectory);
    DurableFiles.createDirectories(repository.duplicateDirectory);
    DurableFiles.createDirectories(repository.snapshotDirectory);
    return repository;
  }

  /** Reports the bytes that each later copy or verification has read. */
  public void setProgressListener(ProgressListener listener) {
    progress = listener;
  }

  /** Starts a step that reads each of {@code ids} that is not known to be intact. */
  void startReading(String name, Collection<BlobId> ids) {
    startStep(
        name, ids.stream().distinct().filter(id -> !intactCopies.contains(getObjectPath(id))));
  }

  private void startStep(String name, Stream<BlobId> ids) {
    step = name;
    stepSize = ids.mapToLong(BlobId::size).sum();
    doneSize = 0;
    progress.reportProgress(step, stepSize, stepSize);
  }

  /** Returns the snapshots' names in ascending order. */
  public List<String> listSnapshots() throws IOException {
    return DurableFiles.listNames(snapshotDirectory).stream()
        .filter(name -> !name.startsWith("."))
        .toList();
  }

  /** The first line identifies the rest of the file. */
  public void writeSnapshot(String name, Map<String, BlobId> files) throws IOException {
    repairMutableFiles(files);
    StringBuilder body = new StringBuilder();
    files.forEach((path, id) -> body.append(id.toFileName() + " " + path + "\n"));
    String text = computeChecksum(body.toString()) + "\n" + body;
    DurableFiles.write(snapshotDirectory.resolve(name), text.getBytes(StandardCharsets.UTF_8));
  }

  /** Writes and verifies the snapshot's files under {@code target}. */
  public void extractSnapshot(String name, Path target) throws IOException {
    extractFiles(readSnapshot(name), target);
  }

  void extractFiles(Map<String, BlobId> files, Path target) throws IOException {
    Path root = target.toAbsolutePath().normalize();
    startStep("Restoring", files.values().stream());
    for (Map.Entry<String, BlobId> entry : files.entrySet()) {
      Path file = root.resolve(entry.getKey()).normalize();
      if (!file.startsWith(root)) {
        throw new IOException("the path " + entry.getKey() + " is outside the data directory");
      }
      Optional<Path> copy = findIntactCopy(entry.getValue());
      DurableFiles.createDirectories(file.resolveSibling(""));
      if (copy.isEmpty() || !copyFile(copy.get(), file).equals(entry.getValue())) {
        throw new IOException(
            "%s, the copy of %s, is damaged or missing"
                .formatted(getObjectPath(entry.getValue()), entry.getKey()));
      }
    }
  }

  /**
   * Keeps {@code keptCount} snapshots: {@code completeName} and the newest others. Also keeps
   * {@code retainedNames}. Deletes the rest, and the objects that only they use. A copy that has
   * failed a read or a hash check stays, since that may be why no kept snapshot lists it.
   */
  public void pruneSnapshots(int keptCount, String completeName, Set<String> retainedNames)
      throws IOException {
    List<String> names =
        Stream.concat(Stream.of(completeName), listSnapshots().reversed().stream())
            .distinct()
            .toList();
    Set<String> keptNames = new HashSet<>(retainedNames);
    names.stream().limit(keptCount).forEach(keptNames::add);
    Set<String> usedNames = new HashSet<>();
    for (String name : keptNames) {
      readSnapshot(name).values().forEach(id -> usedNames.add(id.toFileName()));
    }
    for (String name : names.stream().filter(other -> !keptNames.contains(other)).toList()) {
      DurableFiles.deleteRecursively(snapshotDirectory.resolve(name));
    }
    for (Path directory : List.of(objectDirectory, duplicateDirectory)) {
      for (String name : DurableFiles.listNames(directory)) {
        if (!usedNames.contains(name) && !isFailedCopy(directory.resolve(name))) {
          Files.delete(directory.resolve(name));
          intactCopies.remove(directory.resolve(name));
        }
      }
    }
  }

  private boolean isFailedCopy(Path copy) {
    return damagedCopies.contains(copy) && !intactCopies.contains(copy);
  }

  /** Returns the damaged or unreadable copies that no intact one has replaced. */
  public List<Path> listFailedCopies() {
    return damagedCopies.stream().filter(this::isFailedCopy).sorted().toList();
  }

  /** Returns the objects of which a read has failed, and no copy is known to be intact. */
  public List<Path> listUnreadableObjects() {
    return unreadableIds.stream()
        .filter(id -> listCopies(id).stream().noneMatch(intactCopies::contains))
        .map(this::getObjectPath)
        .sorted()
        .toList();
  }

  /** Returns the files in {@code snapshots/} of which a read has failed. */
  public List<Path> listUnreadableSnapshots() {
    return unreadableSnapshots.stream().sorted().toList();
  }

  /** Returns the snapshot's file {@code path}, unless it has no intact copy of one. */
  public Optional<byte[]> findContent(String name, String path) throws IOException {
    Optional<Path> copy =
        Optional.ofNullable(readSnapshot(name).get(path)).flatMap(this::findIntactCopy);
    return copy.isEmpty() ? Optional.empty() : Optional.of(Files.readAllBytes(copy.get()));
  }

  /** Reads the snapshot's objects, repairs those with a second copy, and returns if it is whole. */
  public boolean verifySnapshot(String name) throws IOException {
    Map<String, BlobId> files = readSnapshot(name);
    startReading("Verifying", files.values());
    repairMutableFiles(files);
    return files.values().stream().filter(this::hasObject).count() == files.size();
  }

  /** Gives each snapshot's log two intact copies, if it has one. Release 0.3.0 stored only one. */
  public void repairLogs() throws IOException {
    for (String name : listSnapshots()) {
      repairMutableFiles(readSnapshot(name));
    }
  }

  private void repairMutableFiles(Map<String, BlobId> files) throws IOException {
    for (BlobId id : selectMutableFiles(files).values()) {
      repairCopies(id);
    }
  }

  /** Returns how many copies were found damaged or unreadable, including those replaced since. */
  public int countDamagedCopies() {
    return damagedCopies.size();
  }

  boolean hasObject(BlobId id) {
    return findIntactCopy(id).isPresent();
  }

  /** Copies {@code source}, and returns the id of the bytes that were copied. */
  public BlobId addObject(Path source) throws IOException {
    Path temporary = objectDirectory.resolve(".new");
    BlobId id = copyFile(source, temporary);
    DurableFiles.move(temporary, getObjectPath(id));
    intactCopies.add(getObjectPath(id));
    return id;
  }

  static Map<String, BlobId> selectMutableFiles(Map<String, BlobId> files) {
    Map<String, BlobId> selected = new TreeMap<>(files);
    selected.keySet().removeIf(path -> path.startsWith(PAYLOAD_PREFIX));
    return selected;
  }

  private void repairCopies(BlobId id) throws IOException {
    Optional<Path> source = findIntactCopy(id);
    for (Path copy : listCopies(id)) {
      if (source.isPresent() && !isIntact(copy, id)) {
        DurableFiles.write(
            copy,
            output -> {
              if (!readFile(source.get(), output).equals(id)) {
                throw new IOException(source.get() + " changed while it was copied");
              }
            });
        intactCopies.add(copy);
      }
    }
  }

  private List<Path> listCopies(BlobId id) {
    return List.of(getObjectPath(id), duplicateDirectory.resolve(id.toFileName()));
  }

  private Optional<Path> findIntactCopy(BlobId id) {
    return listCopies(id).stream().filter(copy -> isIntact(copy, id)).findFirst();
  }

  /** A damaged or unreadable copy stays until an intact one replaces it. */
  private boolean isIntact(Path copy, BlobId id) {
    try {
      if (intactCopies.contains(copy)
          || readFile(copy, OutputStream.nullOutputStream()).equals(id)) {
        intactCopies.add(copy);
        return true;
      }
    } catch (IOException _) {
      if (Files.notExists(copy)) {
        return false;
      }
      unreadableIds.add(id);
    }
    damagedCopies.add(copy);
    return false;
  }

  private static boolean isTemporary(String name) {
    return name.startsWith(".") && name.endsWith(DurableFiles.TEMPORARY_SUFFIX);
  }

  Map<String, BlobId> readSnapshot(String name) throws IOException {
    Path file = snapshotDirectory.resolve(name);
    String[] parts;
    try {
      parts = new String(Files.readAllBytes(file), StandardCharsets.UTF_8).split("\n", 2);
    } catch (IOException e) {
      unreadableSnapshots.add(file);
      throw new IOException("cannot read " + file + ": " + e, e);
    }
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

  private BlobId copyFile(Path source, Path target) throws IOException {
    BlobId[] id = new BlobId[1];
    DurableFiles.write(target, output -> id[0] = readFile(source, output));
    return id[0];
  }

  /** Copies {@code source} to {@code output}, and returns the id of those bytes. */
  private BlobId readFile(Path source, OutputStream output) throws IOException {
    MessageDigest digest = BlobId.createDigest();
    byte[] buffer = new byte[BUFFER_SIZE];
    long size = 0;
    try (InputStream input = Files.newInputStream(source)) {
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        digest.update(buffer, 0, count);
        output.write(buffer, 0, count);
        size += count;
        doneSize = Math.min(stepSize, doneSize + count);
        progress.reportProgress(step, doneSize, stepSize);
      }
    }
    return BlobId.of(digest.digest(), size);
  }
}
