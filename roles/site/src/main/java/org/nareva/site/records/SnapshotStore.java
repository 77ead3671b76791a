package org.nareva.site.records;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import org.nareva.config.ConfigException;
import org.nareva.config.NodeConfig;
import org.nareva.config.RecordsConfig;
import org.nareva.records.Declaration;
import org.nareva.records.InvalidRecordsException;
import org.nareva.records.ReadMode;
import org.nareva.records.RecordsInput;
import org.nareva.records.Snapshot;
import org.nareva.site.ModelCache;
import org.nareva.site.ledger.Ledger;
import org.nareva.storage.DurableFiles;

/**
 * Provides one task's snapshot of the site's newest {@linkplain Generations generation}. The first
 * task's is part of that generation. Any other task's is derived from the generation's stored
 * export whenever it is opened, and no row of that export can make that fail.
 */
public class SnapshotStore {
  /** Imports into a temporary directory, so that a check changes no site's snapshot. */
  public static final class Preview extends SnapshotStore implements Closeable {
    private Optional<Path> temporaryDirectory = Optional.empty();

    private Preview(NodeConfig config) {
      super(config);
    }

    @Override
    public Snapshot openSnapshot() throws IOException {
      Optional<String> generation = super.generations.findUsable();
      Optional<Path> replacement =
          generation.isPresent() ? super.findReplacement(generation.get()) : Optional.empty();
      if (generation.isPresent() && replacement.isEmpty()) {
        return super.openFirstSnapshot(generation.get(), this::createDirectory);
      }
      Path directory = createDirectory();
      if (generation.isPresent()) {
        new ExportStore(super.config, directory)
            .renewFirstExport(replacement.orElseThrow(), super.openExports(generation.get()));
      } else {
        super.runFirstImport(directory);
      }
      return Snapshot.read(directory);
    }

    private Path createDirectory() throws IOException {
      Path parent = Files.createTempDirectory(findScratchDirectory(super.config), "preview-");
      temporaryDirectory = Optional.of(parent);
      return Files.createDirectory(parent.resolve("snapshot"));
    }

    @Override
    public void close() throws IOException {
      if (temporaryDirectory.isPresent()) {
        DurableFiles.deleteRecursively(temporaryDirectory.get());
      }
    }
  }

  private interface DirectoryFactory {
    Path createDirectory() throws IOException;
  }

  private final NodeConfig config;
  private final Generations generations;

  public SnapshotStore(NodeConfig config) {
    this.config = config;
    generations = new Generations(config);
  }

  /** {@code config} must select the first task. */
  public static Preview createPreview(NodeConfig config) {
    return new Preview(config);
  }

  /** Creates no directory, because {@code doctor} may run as another user than the site. */
  static Path findScratchDirectory(NodeConfig config) {
    Path directory = config.getDataDirectory().toAbsolutePath();
    while (!Files.isDirectory(directory)) {
      directory = Objects.requireNonNull(directory.getParent());
    }
    return directory;
  }

  /** Returns false for synthetic records, and for an own trainer's pipe, socket or device. */
  public boolean hasSource() {
    return config.getRecords() instanceof RecordsConfig.Csv(Path path) && isCopyable(path);
  }

  static boolean isCopyable(Path path) {
    return !Files.exists(path) || Files.isRegularFile(path) || Files.isDirectory(path);
  }

  /** Returns the path of {@code records.csv}, or of the {@code csv} of the task's rule. */
  public Path getSource() {
    if (config.getRecords() instanceof RecordsConfig.Csv(Path path)) {
      return path;
    }
    throw new ConfigException(
        "the site has synthetic records; set records.csv in " + config.getFile());
  }

  /** Returns whether the task reads the first task's export. */
  boolean hasFirstSource() {
    return config.getRecords().equals(config.selectFirstTask().getRecords());
  }

  /** Returns a path that always names the first task's newest snapshot. */
  public Path getLink() {
    return generations.getLink();
  }

  /**
   * Returns the task's snapshot of the newest generation. At a site's first start, and after a
   * complete export was renamed over the source, it imports first. After any other change of the
   * source, the result is not {@linkplain #isCurrent current}.
   *
   * @throws ImportRequiredException if the site has lost its import
   */
  public Snapshot openSnapshot() throws IOException {
    try (var _ = generations.acquireLock()) {
      String generation = prepareGeneration();
      return config.getRoster().findTask().isEmpty()
          ? openFirstSnapshot(generation, openExports(generation)::createDerivedDirectory)
          : deriveSnapshot(generation);
    }
  }

  /** Returns whether {@link #openSnapshot} would give a current one, and imports as that does. */
  boolean hasCurrentImport() throws IOException {
    try (var _ = generations.acquireLock()) {
      String generation = prepareGeneration();
      Origin origin =
          Origin.read(
              config.getRoster().findTask().isEmpty()
                  ? generations.getSnapshotDirectory(generation)
                  : openExports(generation).prepareExport(this));
      return origin.stamp().equals(readSourceStamp(origin));
    }
  }

  /** Returns whether the source is unchanged since {@code snapshot} was imported. */
  public boolean isCurrent(Snapshot snapshot) throws IOException {
    Origin origin = Origin.read(snapshot.directory());
    return origin.stamp().equals(readSourceStamp(origin));
  }

  public String describeChangeInPlace() {
    return getSource()
        + " was changed in place, deleted, or replaced by an older file or another path since its import, so the site declines rounds"
        + " at no cost; once the export is complete, run 'nareva records import'";
  }

  /** Returns nothing if the link is absent or unreadable. */
  Optional<String> findGeneration() {
    try {
      return generations.findCurrent();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  Path selectSource(Origin origin) {
    return origin.selectSource(config, getSource());
  }

  SourceStamp readSourceStamp(Origin origin) {
    return SourceStamp.read(selectSource(origin), config.getDataDirectory());
  }

  /** The import may precede {@code [trainer]}, whose snapshot must lack the held-out patients. */
  private Snapshot openFirstSnapshot(String generation, DirectoryFactory directories)
      throws IOException {
    Path directory = generations.getSnapshotDirectory(generation);
    if (Files.notExists(directory.resolve(Snapshot.MANIFEST_NAME))) {
      throw new ImportRequiredException("the last import has no snapshot of " + getSource());
    }
    Snapshot snapshot = Snapshot.read(directory);
    ExportStore exports = openExports(generation);
    Declaration declaration = exports.readFirstDeclaration();
    // Format 5 applied only the rules of the columns that it kept.
    if (new SnapshotWriter(config).isSuitable(snapshot, declaration)
        && !(Origin.read(directory).hasFormat5()
            && SnapshotWriter.lacksFilterColumn(snapshot, declaration))) {
      return snapshot;
    }
    Path export = exports.prepareExport(this);
    return writeSnapshot(exports, export, directories.createDirectory());
  }

  private String prepareGeneration() throws IOException {
    generations.deleteOthers(); // A killed import leaves them.
    String generation = generations.findUsable().orElse(null);
    if (generation == null) {
      return createFirstGeneration();
    }
    if (Origin.read(generations.getSnapshotDirectory(generation)).hasFormat5()) {
      generations.advanceMarker();
    }
    Optional<Path> replacement = hasFirstSource() ? findReplacement(generation) : Optional.empty();
    return replacement.isPresent() ? renewGeneration(generation, replacement.get()) : generation;
  }

  /** Returns the first task's source, if a complete export was renamed over it. */
  private Optional<Path> findReplacement(String generation) throws IOException {
    Origin origin = Origin.read(generations.getSnapshotDirectory(generation));
    Path source = selectSource(origin);
    return Optional.ofNullable(
        origin.isReplacedBy(source, readSourceStamp(origin)) ? source : null);
  }

  private String renewGeneration(String previous, Path source) throws IOException {
    try {
      Path directory = generations.createNext();
      var exports = new ExportStore(config, directory);
      exports.renewFirstExport(source, openExports(previous));
      exports.moveRuleExports(openExports(previous));
      generations.publishGeneration(directory);
      generations.advanceMarker();
      return String.valueOf(directory.getFileName());
    } finally {
      generations.deleteOthers();
    }
  }

  private ExportStore openExports(String generation) {
    return new ExportStore(config, generations.getSnapshotDirectory(generation));
  }

  private String createFirstGeneration() throws IOException {
    try {
      Path directory = generations.createNext();
      new ExportStore(config, directory).createRoot();
      if (hasFirstSource() || new SnapshotStore(config.selectFirstTask()).hasSource()) {
        runFirstImport(directory);
      }
      generations.publishGeneration(directory);
      generations.advanceMarker();
      return String.valueOf(directory.getFileName());
    } finally {
      generations.deleteOthers();
    }
  }

  /**
   * Judges the export as the command does. A ledger without a model cache has been restored. With
   * one, the site had synthetic records, or ran a release that kept no snapshot.
   */
  private void runFirstImport(Path directory) throws IOException {
    Path data = config.getDataDirectory();
    if (!Files.notExists(data.resolve(Ledger.FILE_NAME))
        && !Files.exists(data.resolve(ModelCache.DIRECTORY_NAME))) {
      throw new ImportRequiredException(
          "the site's ledger was restored without its snapshot, and %s may hold patients who have been withdrawn since"
              .formatted(getSource()));
    }
    var _ =
        new ExportStore(config, directory)
            .importFirstExport(new RecordsInput.File(getSource()), _ -> {});
  }

  private Snapshot deriveSnapshot(String generation) throws IOException {
    ExportStore exports = openExports(generation);
    Path export = exports.prepareExport(this);
    Optional<String> rejection = ExportStore.findRejection(export, config.getRoster().getTaskId());
    if (rejection.isPresent()) {
      throw new InvalidRecordsException("the last import rejected its export", rejection.get());
    }
    Snapshot snapshot =
        writeSnapshot(exports, export, TaskDirectories.createSnapshotDirectory(config));
    Generations.replaceLink(snapshot.directory());
    return snapshot;
  }

  private Snapshot writeSnapshot(ExportStore exports, Path export, Path directory)
      throws IOException {
    Snapshot snapshot =
        new SnapshotWriter(config)
            .deriveSnapshot(
                exports.readExport(export).selectTask(config.getRoster().getTaskId()),
                ReadMode.UNATTENDED,
                directory);
    exports.readOrigin(export).write(directory);
    return snapshot;
  }
}
