package org.nareva.site.records;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.config.QueryFile;
import org.nareva.config.Settings;
import org.nareva.config.Task;
import org.nareva.config.TaskFile;
import org.nareva.config.TaskKind;
import org.nareva.records.RecordsInput;
import org.nareva.storage.DurableFiles;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The files of a site whose policy admits every task. Its export needs mrn, ward and label. */
final class TaskSite {
  static final String ID = "north-site-0";
  static final String RULE = "\n[tasks.\"*\"]\nshare = 0.1\n";

  final Path export;
  final Path nodeFile;

  private final Path directory;
  private final NodeConfig operator;
  private final boolean isByPatient;

  TaskSite(Path directory, String unit, String exportText) throws IOException {
    this(directory, unit, exportText, /* numericColumns= */ "");
  }

  /** {@code numericColumns} are the first task's, as the elements of a TOML array. */
  TaskSite(Path directory, String unit, String exportText, String numericColumns)
      throws IOException {
    this.directory = Files.createDirectories(directory);
    isByPatient = unit.equals("patient");
    export = Files.writeString(directory.resolve("export.csv"), exportText);
    String text =
        """
        name = "test"
        privacy = { unit = "%s", planned_rounds = 20, share = 0.1 }
        model.dimension = 4000
        records = { patient_id = "mrn", label = "label", categorical = ["ward"], numeric = [%s] }
        regions = [{ id = "north", sites = [{ csv = "export.csv" }, {}, {}, {}, {}, {}, {}, {}] }]
        """
            .formatted(unit, numericColumns);
    FederationDirectory federation =
        Provisioner.create(
            FederationFile.load(Files.writeString(directory.resolve("f.toml"), text)),
            directory.resolve("federation"));
    operator = federation.loadOperator();
    nodeFile = federation.getNodeFile(ID);
    Files.writeString(loadConfig().getPolicyFile(), RULE, StandardOpenOption.APPEND);
  }

  NodeConfig loadConfig() {
    return NodeConfig.load(nodeFile);
  }

  void setTrainingDuration(String duration) throws IOException {
    Path file = loadConfig().getPolicyFile();
    Files.writeString(file, "training_duration = '" + duration + "'\n" + Files.readString(file));
  }

  /** The later change time shows the rename, so the site need not wait for the kernel's events. */
  void renameExport(String text, Path target) throws IOException {
    Path file = Files.writeString(directory.resolve("export.tmp"), text);
    Files.setLastModifiedTime(
        file, FileTime.from(Files.getLastModifiedTime(file).toInstant().plusNanos(1)));
    Files.move(file, target, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Leaves the files that an import of format 5 wrote. */
  void convertToFormat5() throws IOException {
    Path snapshot = new Generations(loadConfig()).getLink().toRealPath();
    JsonMapper.shared()
        .writeValue(snapshot.resolve("source-stamp.json"), Origin.read(snapshot).stamp());
    Files.delete(snapshot.resolve("origin.json"));
    Files.delete(nodeFile.resolveSibling("last-import"));
    DurableFiles.deleteRecursively(Generations.getExportsDirectory(snapshot));
    Generations.replaceLink(Files.move(snapshot, snapshot.resolveSibling("snapshot-123456")));
  }

  /** Returns the command's warnings. */
  List<String> importFile(Path file) throws IOException {
    return RecordsImport.importRecords(
            loadConfig(), Optional.of(new RecordsInput.File(file)), _ -> {})
        .warnings();
  }

  /** {@code records} are the keys of the task's table, apart from the patient id. */
  NodeConfig joinTraining(String id, String records) throws IOException {
    String text =
        "privacy = { share = 0.1, planned_rounds = 4 }\nrecords = { patient_id = 'mrn', %s }"
            .formatted(records);
    Path file = Files.writeString(directory.resolve("task.toml"), text);
    Settings settings = TaskFile.load(file, operator.getRoster(), id).settings();
    return joinTask(id, TaskKind.TRAINING, settings, JsonMapper.shared().createObjectNode());
  }

  NodeConfig joinQuery(String id, String text) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("query.toml"), (isByPatient ? "" : "max_records = 1000\n") + text);
    QueryFile query = QueryFile.load(file, operator.getRoster(), 0.1);
    return joinTask(id, TaskKind.STATISTICS, query.settings(), query.parameters());
  }

  private NodeConfig joinTask(String id, TaskKind kind, Settings settings, JsonNode parameters)
      throws IOException {
    Task task = Task.sign(operator, id, kind, settings, parameters, /* firstRound= */ 1);
    NodeConfig config = loadConfig().selectTask(task);
    TaskDirectories.storeDefinition(config, task);
    return config;
  }
}
