package org.nareva.site.records;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.nareva.config.ConfigException;
import org.nareva.config.NodeConfig;
import org.nareva.config.Task;
import org.nareva.config.TaskRule;
import org.nareva.records.InvalidRecordsException;
import org.nareva.records.ReadMode;
import org.nareva.records.RecordsInput;
import org.nareva.records.StoredExport;
import org.nareva.records.TableImport;
import org.nareva.storage.DurableFiles;

/** The work of {@code records import}, which judges an export and makes it every task's. */
public final class RecordsImport {
  /**
   * A completed import.
   *
   * @param first empty if the first task has no export
   * @param warnings about other tasks and files
   */
  public record Result(Optional<TableImport.Result> first, List<String> warnings) {}

  private final NodeConfig config;
  private final Generations generations;
  private final List<String> warnings = new ArrayList<>();

  private RecordsImport(NodeConfig config) {
    this.config = config;
    generations = new Generations(config);
  }

  /**
   * Replaces the records of every task at once, and deletes all earlier copies. A failure before
   * that replacement changes nothing.
   *
   * @param input replaces the file that {@code records.csv} names
   */
  public static Result importRecords(
      NodeConfig config, Optional<RecordsInput> input, LongConsumer progress) throws IOException {
    var operation = new RecordsImport(config);
    try (var _ = operation.generations.acquireLock()) {
      return operation.replaceGeneration(input, progress);
    }
  }

  private Result replaceGeneration(Optional<RecordsInput> input, LongConsumer progress)
      throws IOException {
    generations.deleteOthers();
    try {
      Path directory = generations.createNext();
      var exports = new ExportStore(config, directory);
      exports.createRoot();
      var store = new SnapshotStore(config);
      List<Path> ruleSources = exports.listRuleSources();
      TableImport.Result first = null;
      if (input.isPresent() || store.hasSource() || ruleSources.isEmpty()) {
        first =
            exports.importFirstExport(
                input.orElse(new RecordsInput.File(store.getSource())), progress);
      }
      for (Path source : ruleSources) {
        try {
          exports.importRuleExport(source);
        } catch (IOException failure) {
          warnings.add("a rule's csv %s was not imported: %s".formatted(source, failure));
        }
      }
      for (Task task : TaskDirectories.listTasks(config)) {
        judgeTask(task, exports);
      }
      generations.publishGeneration(directory);
      writeMarker();
      return new Result(Optional.ofNullable(first), warnings);
    } finally {
      generations.deleteOthers();
    }
  }

  /**
   * A joined training task would pay in every round for an export that is unusable for it. That
   * must not prevent a withdrawal, so only that task is declined.
   */
  private void judgeTask(Task task, ExportStore exports) throws IOException {
    TaskRule rule = config.getPolicy().findTaskRule(task.getId()).orElse(null);
    if (rule == null) {
      return;
    }
    try {
      NodeConfig selected = config.selectTask(task, rule);
      var store = new SnapshotStore(selected);
      if (store.hasSource()
          && !selected.getRoster().getTaskKind().isOneRound()
          && selected.getRoster().getSettings().records() != null
          && rule.findUnlistedColumn(selected.getRoster()).isEmpty()
          && (store.hasFirstSource() || Files.exists(store.getSource()))) {
        judgeExport(selected, exports, exports.prepareExport(store));
      }
    } catch (ConfigException failure) {
      warnings.add("task " + task.getId() + " now has no records: " + failure.getMessage());
    }
  }

  private void judgeExport(NodeConfig task, ExportStore exports, Path directory)
      throws IOException {
    String id = task.getRoster().getTaskId();
    StoredExport export = exports.readExport(directory);
    var writer = new SnapshotWriter(task);
    TableImport.Target target = writer.findTarget(export.declaration()).orElse(null);
    if (target == null) {
      return;
    }
    Path scratch = Files.createTempDirectory(directory, "check-");
    try {
      writer
          .deriveSnapshot(export, ReadMode.ATTENDED, scratch)
          .manifest()
          .warnings()
          .forEach(warning -> warnings.add("task " + id + ": " + warning));
      export.writeAcceptedNumbers(id, target);
    } catch (InvalidRecordsException rejection) {
      ExportStore.writeRejection(directory, id, String.valueOf(rejection.getMessage()));
      warnings.add("task " + id + " now has no records: " + rejection.getMessage());
    } finally {
      DurableFiles.deleteRecursively(scratch);
    }
  }

  /** A container's node directory can be read-only. */
  private void writeMarker() {
    try {
      generations.writeMarker();
    } catch (IOException failure) {
      warnings.add(
          "cannot record the import beside node.toml (%s), so repeat it before you start the site on an empty or earlier data directory"
              .formatted(failure));
    }
  }
}
