package org.nareva.site.records;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.nareva.config.NodeConfig;
import org.nareva.config.RecordsConfig;
import org.nareva.config.TaskRule;
import org.nareva.records.Declaration;
import org.nareva.records.ReadMode;
import org.nareva.records.RecordSchema;
import org.nareva.records.RecordsInput;
import org.nareva.records.Snapshot;
import org.nareva.records.StoredExport;
import org.nareva.records.TableImport;
import org.nareva.records.TableImport.Target;
import org.nareva.storage.DurableFiles;

/**
 * One generation's copies of the site's exports: that of the first task, and that of each rule with
 * its own {@code csv}. No task's definition affects how one is stored.
 */
final class ExportStore {
  private static final String FIRST_NAME = "main";
  private static final String STAGING_NAME = "staging";
  private static final String REJECTION_PREFIX = "rejected-";

  /** Of the first task. */
  private final NodeConfig config;

  private final SnapshotWriter writer;
  private final Path snapshotDirectory;
  private final Path root;
  private final Path declarationFile;

  /** {@code snapshotDirectory} is that of the generation's first task. */
  ExportStore(NodeConfig site, Path snapshotDirectory) {
    config = site.selectFirstTask();
    writer = new SnapshotWriter(config);
    this.snapshotDirectory = snapshotDirectory;
    root = Generations.getExportsDirectory(snapshotDirectory);
    declarationFile = config.getFile().resolveSibling(Declaration.FILE_NAME);
  }

  /** Only the owner can read it. */
  void createRoot() throws IOException {
    if (!Files.isDirectory(root)) {
      Files.createDirectory(
          root, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }
  }

  /** Stores and judges {@code input}, and writes the first task's snapshot. */
  TableImport.Result importFirstExport(RecordsInput input, LongConsumer progress)
      throws IOException {
    Path source = new SnapshotStore(config).getSource();
    Origin origin = createOrigin(source, input, Origin.readConfigStamp(config));
    TableImport.Result result =
        storeFirstExport(input, origin, createRequest(ReadMode.ATTENDED, null), progress);
    SnapshotTrainer.requireFeatureLimit(config, result.snapshot());
    return result;
  }

  /**
   * Stores the export that was renamed to {@code source}, and writes the first task's snapshot. The
   * command's verdicts for other tasks remain.
   */
  void renewFirstExport(Path source, ExportStore previous) throws IOException {
    var input = new RecordsInput.File(source);
    Path replaced = previous.root.resolve(FIRST_NAME);
    String configStamp = Origin.read(previous.snapshotDirectory).configStamp();
    var _ =
        storeFirstExport(
            input,
            createOrigin(source, input, configStamp),
            createRequest(ReadMode.UNATTENDED, findExport(replaced)),
            _ -> {});
    previous.requireKnownNotation(root.resolve(FIRST_NAME));
    copyRejections(replaced, root.resolve(FIRST_NAME));
  }

  /** Takes over the rules' exports, which a new export of the first task does not change. */
  void moveRuleExports(ExportStore previous) throws IOException {
    previous.createRoot();
    for (String name : DurableFiles.listNames(previous.root)) {
      if (!name.equals(FIRST_NAME)) {
        DurableFiles.move(previous.root.resolve(name), root.resolve(name));
      }
    }
  }

  List<Path> listRuleSources() {
    return config.getPolicy().taskRules().stream()
        .map(TaskRule::csv)
        .filter(Objects::nonNull)
        .filter(path -> !config.getRecords().equals(new RecordsConfig.Csv(path)))
        .filter(SnapshotStore::isCopyable)
        .distinct()
        .toList();
  }

  /** Stores the file or directory that a rule's {@code csv} names. */
  void importRuleExport(Path source) throws IOException {
    copyExport(source, ReadMode.ATTENDED, getRuleDirectory(source));
  }

  /**
   * Returns the directory of the export that {@code task} reads. A rule's export is stored now if
   * the rule is newer than the generation, or if a complete export was renamed to its path.
   */
  Path prepareExport(SnapshotStore task) throws IOException {
    Path source = task.getSource();
    Path directory = task.hasFirstSource() ? root.resolve(FIRST_NAME) : getRuleDirectory(source);
    Origin origin = Origin.read(directory);
    if (!task.hasFirstSource()) {
      if (origin.equals(Origin.NONE) || origin.isReplacedBy(source, readStamp(source))) {
        copyExport(source, ReadMode.UNATTENDED, directory);
      }
    } else if (origin.equals(Origin.NONE)) {
      // Format 5 stored no export, but the file is the snapshot's own if it has not changed.
      if (!readStamp(source).equals(Origin.read(snapshotDirectory).stamp())
          || !isSnapshotOf(source)) {
        throw new ImportRequiredException("the last import kept no copy of its export for tasks");
      }
      copyExport(source, ReadMode.UNATTENDED, directory);
    }
    return directory;
  }

  /** Returns the declaration of the first task's import. Format 5 stored none. */
  Declaration readFirstDeclaration() throws IOException {
    Path stored = root.resolve(FIRST_NAME).resolve(Declaration.FILE_NAME);
    return Declaration.readIfPresent(Files.notExists(stored) ? declarationFile : stored);
  }

  /** Returns an empty directory that is deleted with the generation. */
  Path createDerivedDirectory() throws IOException {
    return createEmptyDirectory(root.resolve(FIRST_NAME).resolve("derived"));
  }

  Origin readOrigin(Path directory) throws IOException {
    return Origin.read(directory).withGeneration(getGeneration());
  }

  StoredExport readExport(Path directory) throws IOException {
    return StoredExport.read(directory, findFirstSchema());
  }

  static void writeRejection(Path directory, String taskId, String cause) throws IOException {
    Files.writeString(directory.resolve(REJECTION_PREFIX + taskId), cause);
  }

  /** Returns why the command rejected the export in {@code directory} for that task. */
  static Optional<String> findRejection(Path directory, String taskId) throws IOException {
    try {
      return Optional.of(Files.readString(directory.resolve(REJECTION_PREFIX + taskId)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  private boolean isSnapshotOf(Path source) throws IOException {
    Path imported = Path.of(Snapshot.read(snapshotDirectory).manifest().source());
    return imported.normalize().equals(source.normalize());
  }

  private TableImport.Result storeFirstExport(
      RecordsInput input, Origin origin, StoredExport.Request request, LongConsumer progress)
      throws IOException {
    Path source = Path.of(origin.source());
    Path watched = input instanceof RecordsInput.File(Path path) ? path.toAbsolutePath() : source;
    SourceStamp stamp = watched.equals(source) ? origin.stamp() : readStamp(watched);
    Path directory = createEmptyDirectory(root.resolve(FIRST_NAME));
    Declaration declaration = Declaration.readIfPresent(declarationFile);
    Target target = writer.findTarget(declaration).orElse(null);
    TableImport.Result result;
    if (target != null) {
      var export = StoredExport.storeTable(input, target, request, directory);
      requireUnchanged(watched, stamp);
      result =
          TableImport.importTable(
              export, export.declaration(), target, request.mode(), snapshotDirectory, progress);
    } else if (input instanceof RecordsInput.File(Path path)) {
      Snapshot copy = writer.copyRecords(path, input.getName(), declaration, snapshotDirectory);
      requireUnchanged(watched, stamp);
      StoredExport.describeCopy(input.getName(), copy.getRecordsPath(), request, directory);
      result = new TableImport.Result(copy, List.of());
    } else {
      throw SnapshotWriter.createQueryRefusal();
    }
    origin.write(directory);
    origin.write(snapshotDirectory);
    return result;
  }

  /** Replaces {@code directory} only once its successor is complete. */
  private void copyExport(Path source, ReadMode mode, Path directory) throws IOException {
    Origin origin = createOrigin(source, new RecordsInput.File(source), /* configStamp= */ "");
    Path staging = createEmptyDirectory(root.resolve(STAGING_NAME));
    try {
      Snapshot copy =
          RecordsCopy.copyRecords(
              source, source.toString(), source, config.getDataDirectory(), staging);
      requireUnchanged(source, origin.stamp());
      StoredExport.describeCopy(
          source.toString(),
          copy.getRecordsPath(),
          createRequest(mode, findExport(directory)),
          staging);
      requireKnownNotation(staging);
      copyRejections(directory, staging);
      origin.write(staging);
      DurableFiles.syncCreated(staging);
      DurableFiles.deleteRecursively(directory);
      DurableFiles.move(staging, directory);
    } finally {
      DurableFiles.deleteRecursively(staging);
    }
  }

  /** Format 5 recorded no verdict on the notation, so a cell such as 1,234 would be missing. */
  private void requireKnownNotation(Path exportDirectory) throws IOException {
    if (Origin.read(snapshotDirectory).hasFormat5()
        && readExport(exportDirectory).hasUndeclaredDecimalComma()) {
      throw new ImportRequiredException(
          "no import has judged the export's decimal commas since the upgrade");
    }
  }

  private static void copyRejections(Path source, Path target) throws IOException {
    for (String name :
        Files.notExists(source) ? List.<String>of() : DurableFiles.listNames(source)) {
      if (name.startsWith(REJECTION_PREFIX)) {
        Files.copy(source.resolve(name), target.resolve(name));
      }
    }
  }

  private Origin createOrigin(Path source, RecordsInput input, String configStamp)
      throws IOException {
    return new Origin(
        getGeneration(),
        source.toAbsolutePath().toString(),
        readStamp(source),
        configStamp,
        input instanceof RecordsInput.File(Path path)
            ? Math.min(System.currentTimeMillis(), Files.getLastModifiedTime(path).toMillis())
            : System.currentTimeMillis());
  }

  private StoredExport.Request createRequest(ReadMode mode, @Nullable StoredExport previous)
      throws IOException {
    String patientId =
        writer.findPatientId(Declaration.readIfPresent(declarationFile)).orElse(null);
    List<RecordsInput> exports = new ArrayList<>();
    listRuleSources().stream()
        .filter(Files::isReadable)
        .forEach(path -> exports.add(new RecordsInput.File(path)));
    StoredExport first = findExport(root.resolve(FIRST_NAME));
    if (first != null) {
      exports.add(first);
    }
    return new StoredExport.Request(
        declarationFile, findFirstSchema(), patientId, mode, previous, exports);
  }

  private @Nullable StoredExport findExport(Path directory) throws IOException {
    return Origin.read(directory).equals(Origin.NONE) ? null : readExport(directory);
  }

  private @Nullable RecordSchema findFirstSchema() {
    return config.getTrainer().isEmpty() ? config.getRoster().getSettings().records() : null;
  }

  private Path createEmptyDirectory(Path directory) throws IOException {
    createRoot();
    DurableFiles.deleteRecursively(directory);
    return Files.createDirectory(directory);
  }

  private Path getRuleDirectory(Path source) {
    String path = source.toAbsolutePath().normalize().toString();
    return root.resolve(Hashing.sha256().hashString(path, StandardCharsets.UTF_8).toString());
  }

  private String getGeneration() {
    return String.valueOf(snapshotDirectory.getFileName());
  }

  private SourceStamp readStamp(Path source) {
    return SourceStamp.read(source, config.getDataDirectory());
  }

  private void requireUnchanged(Path source, SourceStamp stamp) throws IOException {
    if (!stamp.equals(readStamp(source))) {
      throw new IOException(
          source + " changed during its import; try again when the export is complete");
    }
  }
}
