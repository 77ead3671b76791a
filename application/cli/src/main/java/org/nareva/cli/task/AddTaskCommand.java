package org.nareva.cli.task;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nareva.cli.common.ClientOptions;
import org.nareva.cli.common.Output;
import org.nareva.cli.common.TaskOptions;
import org.nareva.cli.model.ModelDownload;
import org.nareva.config.ConfigException;
import org.nareva.config.NodeConfig;
import org.nareva.config.Optimizer;
import org.nareva.config.Settings;
import org.nareva.config.Task;
import org.nareva.config.TaskFile;
import org.nareva.config.TaskKind;
import org.nareva.derivation.ModelDescriptions;
import org.nareva.documents.Versions;
import org.nareva.model.ModelDescription;
import org.nareva.model.ModelFile;
import org.nareva.model.SchemaChange;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.Version;
import org.nareva.records.CodeSystem;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSchema;
import org.nareva.storage.DurableFiles;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorFile;
import org.nareva.tensors.TensorInfo;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "add",
    description =
        "Add a training task. Its rounds start at once, with the sites whose policies join it.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class AddTaskCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ClientOptions options;

  @Parameters(index = "1", paramLabel = "FILE", description = "The task's TOML file.")
  Path path;

  @Option(names = "--id", paramLabel = "ID", description = "Replaces the id in FILE.")
  @Nullable String id;

  @Option(
      names = "--from",
      paramLabel = "TASK",
      description = "Start from this task's latest version.")
  @Nullable String sourceName;

  @Option(
      names = "--from-version",
      paramLabel = "N",
      description = "With --from: start from this version.")
  @Nullable Long sourceVersion;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (sourceVersion != null && (sourceName == null || sourceVersion < 0)) {
      throw new IllegalArgumentException("--from-version needs --from, and must be 0 or more");
    }
    NodeConfig operator = options.loadOperatorConfig();
    TaskFile file = TaskFile.load(path, operator.getRoster(), id);
    PrintWriter err = spec.commandLine().getErr();
    Path directory = Files.createTempDirectory("nareva-task");
    ObjectNode parameters = JsonMapper.shared().createObjectNode();
    try {
      if (sourceName != null) {
        NodeConfig source =
            TaskOptions.selectTask(operator, Task.parseName(sourceName), options.getTimeout());
        file = limitHeldOutPatients(source.getRoster().getSettings(), file, err);
        Path start = directory.resolve("start.safetensors");
        if (downloadStart(source, file.settings(), start)) {
          parameters.put(ModelDescriptions.NOISED_START_KEY, true);
        }
        file = file.withInitialModel(start);
      }
      err.println("Waiting for any round in progress to end.");
      err.flush();
      var _ = TaskAddition.addTask(operator, options, file, TaskKind.TRAINING, parameters, err);
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
    Budget budget = file.settings().budget();
    spec.commandLine()
        .getOut()
        .printf(
            "Added task %s: %d rounds, %s of the cap. A hospital joins it with 'nareva task join SITE %s --share %s'.%n",
            file.id(),
            budget.plannedRounds(),
            TaskPlan.formatShare(budget.share()),
            file.id(),
            Output.formatNumber(budget.share()));
    return ExitCode.OK;
  }

  /**
   * Saves the model of the task that {@code source} selects as {@code target}, for the settings
   * {@code next}. Returns whether it is described as noised.
   */
  private boolean downloadStart(NodeConfig source, Settings next, Path target)
      throws IOException, InterruptedException {
    Settings previous = source.getRoster().getSettings();
    ConfigException.require(
        next.initialModelSha256() == null, "give --from or model.initial, not both");
    ConfigException.require(
        next.dimension() == previous.dimension(),
        "--from needs model.dimension = %d in %s",
        previous.dimension(),
        path);
    OptionalLong number =
        sourceVersion == null ? OptionalLong.empty() : OptionalLong.of(sourceVersion);
    Version version = ModelDownload.saveWeights(source, number, target, options.getTimeout());
    spec.commandLine()
        .getErr()
        .printf(
            "Starting from version %d of task %s.%n", Versions.getTaskVersion(version), sourceName);
    TensorInfo info = TensorFile.readInfo(target);
    if (!ModelFile.isBuiltIn(info)) {
      ConfigException.require(
          next.optimizer() != Optimizer.NEWTON,
          "--from an own model needs model.optimizer and model.server_rate in %s",
          path);
      return false;
    }
    requireConvertible(previous.records(), next);
    FloatTensors model =
        SchemaChange.convertModel(
            Safetensors.readFloats(target), previous.records(), next.records());
    try (OutputStream output = Files.newOutputStream(target)) {
      Safetensors.writeFloats(output, model);
    }
    return ModelDescription.find(info)
        .filter(description -> description.privacy() == ModelDescription.Privacy.NOISED)
        .isPresent();
  }

  /**
   * A task must not be evaluated on patients who trained its source. A lower fraction holds out a
   * subset of the same patients.
   */
  private static TaskFile limitHeldOutPatients(Settings previous, TaskFile file, PrintWriter err) {
    double previousFraction = getHeldOutFraction(previous);
    double nextFraction = getHeldOutFraction(file.settings());
    if (previous.records() != null && previousFraction == 0 && nextFraction > 0) {
      err.println("Every patient has trained the source, so this task holds out none.");
      return file.withoutEvaluation();
    }
    ConfigException.require(
        nextFraction <= previousFraction,
        "--from would evaluate the task on patients who trained the source; %s",
        previous.records() == null
            ? "delete its [records] table"
            : "set records.evaluation.held_out_fraction = " + previousFraction);
    return file;
  }

  private static double getHeldOutFraction(Settings settings) {
    RecordSchema records = settings.records();
    return records == null || records.evaluation() == null
        ? 0
        : records.evaluation().heldOutFraction();
  }

  private static void requireConvertible(@Nullable RecordSchema previous, Settings settings) {
    RecordSchema next = settings.records();
    if (previous == null || next == null) {
      ConfigException.require(
          previous == null && next == null,
          "--from needs a [records] table in both tasks or in neither");
      return;
    }
    ConfigException.require(
        previous.encoding() == next.encoding(),
        "--from needs records.encoding = %d",
        previous.encoding());
    List<String> previousColumns = previous.listFeatureColumns();
    for (String column : next.listFeatureColumns()) {
      // A code's weight depends on how its system spells it.
      Optional<CodeSystem> system = previous.findCodeSystem(column);
      ConfigException.require(
          RecordSchema.findUnlistedColumn(List.of(column), previousColumns).isPresent()
              || system.equals(next.findCodeSystem(column)),
          "--from needs the source's code system for column \"%s\", or its codes lose their weights; %s",
          column,
          system
              .map(each -> "set records.code_systems.\"%s\" = \"%s\"".formatted(column, each))
              .orElse("delete that column from records.code_systems"));
    }
    FeatureMap previousMap = FeatureMap.createRaw(settings.dimension(), previous);
    // Only the Newton optimizer chooses knots for a supplied model.
    ConfigException.require(
        settings.optimizer() == Optimizer.NEWTON
            || next.numeric().stream().allMatch(column -> previousMap.getRank(column) >= 0),
        "under the hospital unit, a task with a new numeric column must start without --from");
  }
}
