package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nareva.cli.CommandResult;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.RecordsConfig;
import org.nareva.config.Role;
import org.nareva.config.Settings;
import org.nareva.config.Task;
import org.nareva.protocol.v1.TaskState;
import org.nareva.site.ledger.Ledger;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A running federation whose sites share one export, and the commands on its tasks. */
final class TaskFederation implements AutoCloseable {
  static final String READMISSION =
      "label = 'readmitted', patient_id = 'id', categorical = ['ward']";

  final InProcessFederation nodes;
  final Path path;
  final Path csv;

  /** The first task has 2 rounds and a tenth of the cap. Its rounds have not started. */
  TaskFederation(Path directory, String unit, List<Integer> regionSizes, int replicaCount)
      throws Exception {
    // Ward 0 has more readmissions, and patients from the age of 70 more deaths.
    String rows =
        IntStream.range(0, 2100)
            .mapToObj(
                row ->
                    "%d,%d,%d,%d,%d,%d\n"
                        .formatted(
                            row,
                            row % 2,
                            row % 11,
                            30 + 10 * (row % 7),
                            row % 20 < (row % 2 == 0 ? 6 : 2) ? 1 : 0,
                            row % 7 >= 4 && row % 3 > 0 ? 1 : 0))
            .collect(Collectors.joining());
    csv =
        Files.writeString(
            directory.resolve("records.csv"), "id,ward,stay,age,readmitted,died\n" + rows);
    String text =
        """
        name = "test"
        privacy = { unit = "%s", epsilon = 100, planned_rounds = 2, share = 0.1, min_sites = 8 }
        schedule = { period = "0s", deadline = "2m", site_timeout = "2m", check_in_window = "2m", max_rounds = 2, start_paused = true }
        model.dimension = 2000
        records = { %s, numeric = ["stay"] }
        regions = [{ id = "north", sites = 9 }]
        """
            .formatted(unit, READMISSION);
    Settings settings =
        FederationFile.load(Files.writeString(directory.resolve("f.toml"), text)).settings();
    path = directory.resolve("federation");
    nodes =
        new InProcessFederation(
            Provisioner.create(
                FederationFile.createLocal(settings, regionSizes, replicaCount, replicaCount)
                    .mapNodes(
                        node ->
                            node.role() == Role.SITE
                                ? node.withRecords(1, new RecordsConfig.Csv(csv))
                                : node),
                path));
    nodes.usesBuiltInTrainer = true;
    nodes.startNodes();
    var _ = nodes.getLatestVersion();
  }

  /**
   * Writes the file of a task with a tenth of the cap, whose {@code records} table has those keys.
   */
  Path writeTask(String id, int roundCount, String records) throws IOException {
    return Files.writeString(
        path.resolveSibling(id + ".toml"),
        """
        id = "%s"
        privacy = { share = 0.1, planned_rounds = %d }
        records = { %s }
        """
            .formatted(id, roundCount, records));
  }

  /** Runs {@code nareva COMMAND SUBCOMMAND} as the operator, and requires that it succeeds. */
  @CanIgnoreReturnValue
  CommandResult requireSuccess(String command, String subcommand, Object... arguments) {
    CommandResult result = runAsOperator(command, subcommand, arguments);
    assertThat(result.status()).as(result.err()).isZero();
    return result;
  }

  CommandResult runAsOperator(String command, String subcommand, Object... arguments) {
    return runCommand(
        Stream.concat(Stream.of(command, subcommand, path, "--timeout=120"), Stream.of(arguments))
            .toArray());
  }

  static void joinTask(Path config, String pattern, Object... arguments) {
    CommandResult result =
        runCommand(
            Stream.concat(Stream.of("task", "join", config, pattern), Stream.of(arguments))
                .toArray());
    assertThat(result.status()).as(result.err()).isZero();
  }

  /** Waits until the task has {@code version}, and has no further round. */
  void awaitFinish(String name, long version) throws InterruptedException {
    nodes.awaitLeaderStatus(
        status ->
            status.getTasksList().stream()
                .anyMatch(
                    task ->
                        task.getId().equals(Task.parseName(name))
                            && task.getState() == TaskState.TASK_FINISHED
                            && task.getLatestVersion() == version));
  }

  /** Returns the task of each release in a site's ledger, in order. */
  List<String> listPaidTasks(String siteId) throws IOException {
    return Ledger.readEntries(nodes.directory.loadNode(siteId).getDataDirectory()).stream()
        .map(entry -> Task.formatName(entry.getHeader().getTaskId()))
        .toList();
  }

  JsonNode fetchJson(String replicaId, String urlPath) throws IOException {
    try (InputStream reply = nodes.getHttpUri(replicaId).resolve(urlPath).toURL().openStream()) {
      return JsonMapper.shared().readTree(reply);
    }
  }

  CommandResult requireAudit(String stateName) {
    CommandResult audit = AuditRunner.runAudit(nodes, nodes.getHttpUri("national-0"), stateName);
    assertThat(audit.status()).as(audit.err()).isZero();
    return audit;
  }

  @Override
  public void close() {
    nodes.close();
  }
}
