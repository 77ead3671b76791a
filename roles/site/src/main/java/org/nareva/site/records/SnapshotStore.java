package org.nareva.site.records;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.nareva.config.ConfigException;
import org.nareva.config.NodeConfig;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.RecordsConfig;
import org.nareva.config.Settings;
import org.nareva.config.TaskKind;
import org.nareva.records.Declaration;
import org.nareva.records.InvalidRecordsException;
import org.nareva.records.ReadMode;
import org.nareva.records.RecordSchema;
import org.nareva.records.RecordsInput;
import org.nareva.records.Snapshot;
import org.nareva.records.TableImport;
import org.nareva.records.TableImport.Target;
import org.nareva.storage.DurableFiles;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * A site's snapshot, to which {@code records/current} in its data directory links. An import fills
 * a new directory, replaces the link atomically, and then deletes the previous snapshot, which may
 * hold withdrawn patients.
 */
public class SnapshotStore {
  private static final String LINK_NAME = "current";
  private static final String SNAPSHOT_PREFIX = "snapshot-";
  private static final String STAMP_NAME = "source-stamp.json";
  private static final JsonMapper JSON = new JsonMapper();

  /** Imports into a temporary directory, so that a check changes no site's snapshot. */
  public static final class Preview extends SnapshotStore implements Closeable {
    private Optional<Path> temporaryDirectory = Optional.empty();

    private Preview(NodeConfig config) {
      super(config);
    }

    @Override
    Snapshot importUnattended() throws IOException {
      Path directory = Files.createTempDirectory(findScratchDirectory(super.config), "preview-");
      temporaryDirectory = Optional.of(directory);
      return super.writeSnapshot(directory, super.getInput(), ReadMode.UNATTENDED, _ -> {})
          .snapshot();
    }

    @Override
    public void close() throws IOException {
      if (temporaryDirectory.isPresent()) {
        DurableFiles.deleteRecursively(temporaryDirectory.get());
      }
    }
  }

  private final NodeConfig config;
  private final Path root;

  public SnapshotStore(NodeConfig config) {
    this.config = config;
    root = config.getTaskDirectory().toAbsolutePath().resolve("records");
  }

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
    return config.getRecords() instanceof RecordsConfig.Csv(Path path)
        && (!Files.exists(path) || Files.isRegularFile(path) || Files.isDirectory(path));
  }

  /** Returns the path of {@code records.csv}. */
  public Path getSource() {
    if (config.getRecords() instanceof RecordsConfig.Csv(Path path)) {
      return path;
    }
    throw new ConfigException(
        "the site has synthetic records; set records.csv in " + config.getFile());
  }

  /** Returns a path that always names the newest snapshot. */
  public Path getLink() {
    return root.resolve(LINK_NAME);
  }

  /**
   * Returns the newest snapshot, after an unattended import if there is none or if the source has
   * been replaced atomically. After any other change of the source, the result is not {@linkplain
   * #isCurrent current}.
   */
  public Snapshot openSnapshot() throws IOException {
    Optional<Snapshot> snapshot = findReusableSnapshot();
    return snapshot.isPresent() ? snapshot.get() : importUnattended();
  }

  /** Returns whether the source is unchanged since {@code snapshot} was imported. */
  public boolean isCurrent(Snapshot snapshot) throws IOException {
    return readImportedStamp(snapshot.directory()).equals(readSourceStamp());
  }

  public String describeChangeInPlace() {
    return getSource()
        + " was changed in place or deleted since its import, so the site declines rounds at no"
        + " cost; once the export is complete, run 'nareva records import'";
  }

  /** Imports {@code input} for a person. A failure leaves the previous snapshot as it was. */
  public TableImport.Result importAttended(RecordsInput input, LongConsumer progress)
      throws IOException {
    try (var _ = lockStore()) {
      return publishSnapshot(input, ReadMode.ATTENDED, progress);
    }
  }

  /** Deletes the snapshot, so that a running site declines until it has another. */
  public void deleteSnapshot() throws IOException {
    try (var _ = lockStore()) {
      Files.deleteIfExists(getLink());
      deleteUnlinkedSnapshots();
    }
  }

  Snapshot importUnattended() throws IOException {
    try (var _ = lockStore()) {
      // A person's import may have held the lock.
      Optional<Snapshot> snapshot = findReusableSnapshot();
      if (snapshot.isPresent()) {
        return snapshot.get();
      }
      return publishSnapshot(selectUnattendedInput(), ReadMode.UNATTENDED, _ -> {}).snapshot();
    }
  }

  /**
   * The export that a task shares with the first may be half-written, or older than a person's
   * import. Where only a person can import, a one-round task reads the first task's snapshot.
   */
  private RecordsInput selectUnattendedInput() throws IOException {
    NodeConfig firstConfig = config.selectFirstTask();
    if (config.getRoster().findTask().isEmpty()
        || !config.getRecords().equals(firstConfig.getRecords())) {
      return getInput();
    }
    var first = new SnapshotStore(firstConfig);
    Snapshot snapshot = first.findReusableSnapshot().orElse(null);
    if (snapshot == null) {
      return getInput();
    }
    if (first.isCurrent(snapshot)) {
      boolean isOfSource =
          snapshot.manifest().source().equals(new RecordsInput.File(getSource()).getName());
      if (config.getRoster().getTaskKind().isOneRound()
          && (!isOfSource || readDeclaration().multilineCells())) {
        return new RecordsInput.File(snapshot.directory());
      }
      if (isOfSource) {
        return getInput();
      }
    }
    throw new IOException(
        "the site's current records are not those of "
            + getSource()
            + "; repeat 'nareva records import' with their source");
  }

  Optional<Path> findSnapshotDirectory() {
    try {
      return Optional.of(root.resolve(Files.readSymbolicLink(getLink())));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  SourceStamp readSourceStamp() {
    return SourceStamp.read(getSource(), config.getDataDirectory());
  }

  static SourceStamp readImportedStamp(Path directory) throws IOException {
    Path file = directory.resolve(STAMP_NAME);
    try {
      return JSON.readValue(Files.readAllBytes(file), SourceStamp.class);
    } catch (JacksonException _) {
      throw new InvalidRecordsException(file, "the file is damaged; run 'nareva records import'");
    }
  }

  private Optional<Snapshot> findReusableSnapshot() throws IOException {
    Path directory = findSnapshotDirectory().orElse(null);
    return directory == null || readSourceStamp().replacesAtomically(readImportedStamp(directory))
        ? Optional.empty()
        : Optional.of(Snapshot.read(directory));
  }

  private Declaration readDeclaration() throws IOException {
    return Declaration.readIfPresent(config.getFile().resolveSibling(Declaration.FILE_NAME));
  }

  private RecordsInput getInput() throws NoSuchFileException {
    if (!Files.exists(getSource())) {
      throw new NoSuchFileException(getSource().toString());
    }
    return new RecordsInput.File(getSource());
  }

  /** Waits for any other import. Closing the result releases the lock. */
  private Closeable lockStore() throws IOException {
    DurableFiles.createDirectories(root);
    FileChannel channel =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      var _ = channel.lock();
      return channel;
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  private TableImport.Result publishSnapshot(
      RecordsInput input, ReadMode mode, LongConsumer progress) throws IOException {
    deleteUnlinkedSnapshots();
    try {
      // Only the owner can read a temporary directory.
      Path directory = Files.createTempDirectory(root, SNAPSHOT_PREFIX);
      TableImport.Result result = writeSnapshot(directory, input, mode, progress);
      DurableFiles.syncCreated(directory);
      Path link = root.resolve(SNAPSHOT_PREFIX + "link");
      DurableFiles.move(Files.createSymbolicLink(link, root.relativize(directory)), getLink());
      return result;
    } finally {
      deleteUnlinkedSnapshots();
    }
  }

  private void deleteUnlinkedSnapshots() throws IOException {
    Optional<Path> linked = findSnapshotDirectory();
    try (var entries = Files.newDirectoryStream(root, SNAPSHOT_PREFIX + "*")) {
      for (Path entry : entries) {
        if (!linked.equals(Optional.of(entry))) {
          DurableFiles.deleteRecursively(entry);
        }
      }
    }
  }

  private TableImport.Result writeSnapshot(
      Path directory, RecordsInput input, ReadMode mode, LongConsumer progress) throws IOException {
    Path watched = input instanceof RecordsInput.File(Path path) ? path : getSource();
    SourceStamp sourceStamp = readSourceStamp();
    SourceStamp inputStamp =
        watched.equals(getSource())
            ? sourceStamp
            : SourceStamp.read(watched, config.getDataDirectory());
    Declaration declaration = readDeclaration();
    Optional<Target> target = findTarget(declaration);
    TableImport.Result result;
    if (target.isPresent()) {
      result = TableImport.importTable(input, declaration, target.get(), mode, directory, progress);
    } else if (input instanceof RecordsInput.File(Path path)) {
      Path name = Objects.requireNonNull(getSource().toAbsolutePath().normalize().getFileName());
      result =
          new TableImport.Result(
              RecordsCopy.copyRecords(path, name, config.getDataDirectory(), directory), List.of());
    } else {
      throw new ConfigException(
          "an own trainer's query needs patient_id in " + Declaration.FILE_NAME);
    }
    if (!inputStamp.equals(SourceStamp.read(watched, config.getDataDirectory()))) {
      throw new IOException(
          watched + " changed during its import; try again when the export is complete");
    }
    Files.write(directory.resolve(STAMP_NAME), JSON.writeValueAsBytes(sourceStamp));
    return result;
  }

  /** Only the hospital and the root can name this column, never a task. */
  private String getPatientId(Declaration declaration) {
    return Optional.ofNullable(declaration.patientId())
        .or(config.getRoster()::findPatientId)
        .orElseThrow(
            () -> new ConfigException("a query needs patient_id in " + Declaration.FILE_NAME));
  }

  /** Returns nothing if the records are an own trainer's, and are not declared to be a table. */
  private Optional<Target> findTarget(Declaration declaration) {
    Settings settings = config.getRoster().getSettings();
    RecordSchema schema = settings.records();
    boolean isByPatient = settings.unit() == PrivacyUnit.PATIENT;
    if (config.getRoster().getTaskKind() == TaskKind.STATISTICS) {
      return Optional.of(
          new Target.Query(
              StatisticsTrainer.getQuery(config.getRoster()).createReader().columns(),
              isByPatient ? getPatientId(declaration) : null));
    }
    Optional<String> ownPatientId =
        Optional.ofNullable(declaration.patientId())
            .or(
                () ->
                    Optional.ofNullable(isByPatient && schema != null ? schema.patientId() : null))
            .filter(_ -> config.getTrainer().isPresent());
    if (config.getRoster().findEvaluation().isPresent()) {
      return Optional.of(
          new Target.Evaluation(Objects.requireNonNull(schema), ownPatientId.orElse(null)));
    }
    if (config.getTrainer().isEmpty()) {
      return Optional.of(new Target.BuiltIn(Objects.requireNonNull(schema), isByPatient));
    }
    return ownPatientId.map(
        id ->
            schema == null
                ? new Target.OwnTrainer(id, List.of(), null)
                : new Target.OwnTrainer(id, schema.numeric(), schema.evaluation()));
  }
}
