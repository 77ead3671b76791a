package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.TaskFederation.READMISSION;
import static org.nareva.cli.federation.TaskFederation.joinTask;

import java.io.FileNotFoundException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.CommandResult;
import org.nareva.client.ModelReader;
import org.nareva.client.ReadEndpoints;
import org.nareva.documents.Artifact;
import org.nareva.model.ModelDescription;
import org.nareva.model.evaluation.PrivateEvaluation;
import org.nareva.privacy.Accountant;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.TaskSplit;
import org.nareva.protocol.v1.Version;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.records.RecordsImport;
import org.nareva.storage.DurableFiles;
import org.nareva.tensors.TensorFile;
import tools.jackson.databind.JsonNode;

class TasksTest {
  private static final String MORTALITY = "label = 'died', patient_id = 'id', numeric = ['age']";
  private static final String SITE = "region-0-site-0";

  @Test
  void approvalJudgesTheEvaluationOfTheVersionsOwnWeights(@TempDir Path directory)
      throws Exception {
    try (var federation = new TaskFederation(directory, "patient", List.of(8), 1)) {
      joinTask(federation.path, "*", "--share=0.8");
      federation.nodes.resumeTraining();
      federation.awaitFinish("main", 2);
      // Mortality starts from the readmission model, whose risks are far from its own.
      Path file = federation.writeTask("died", 6, MORTALITY);
      Files.writeString(file, Files.readString(file).replace("share = 0.1", "share = 0.8"));
      federation.requireSuccess("task", "add", file, "--from=main");
      federation.awaitFinish("died", 6);

      int judgedCount = 0;
      for (int number = 1; number < 6; number++) {
        Path next = directory.resolve("next.safetensors");
        federation.requireSuccess(
            "model", "get", "--task=died", "--version=" + (number + 1), "--output=" + next);
        Optional<PrivateEvaluation> evaluation = PrivateEvaluation.findInFile(next);
        if (evaluation.isPresent()) {
          CommandResult approval =
              federation.runAsOperator("model", "approve", number, "--task=died");
          Optional<String> problem = evaluation.get().findMiscalibration();
          assertThat(approval.status()).as("%s", approval).isEqualTo(problem.isEmpty() ? 0 : 2);
          assertThat(approval.err()).contains(problem.orElse("")).doesNotContain("No evaluation");
          judgedCount++;
        }
      }
      assertThat(judgedCount).isGreaterThan(2);
    }
  }

  @Test
  void taskCannotReadItsSourcesCodesOrHeldOutPatientsDifferently(@TempDir Path directory)
      throws Exception {
    try (var federation = new TaskFederation(directory, "patient", List.of(8), 1)) {
      Map<String, String> expectedErrors =
          Map.of(
              "code_systems.WARD = 'icd10'", "delete that column from records.code_systems",
              "evaluation.held_out_fraction = 0.3", "held_out_fraction = 0.1");
      for (var entry : expectedErrors.entrySet()) {
        Path file = federation.writeTask("next", 2, READMISSION + ", " + entry.getKey());

        CommandResult result = federation.runAsOperator("task", "add", file, "--from=main");

        assertThat(result.status()).isEqualTo(2);
        assertThat(result.err()).contains(entry.getValue());
      }
      Path coded = federation.writeTask("coded", 2, READMISSION + ", code_systems.ward = 'icd10'");
      federation.requireSuccess("task", "add", coded);
      Path plain = federation.writeTask("plain", 2, READMISSION);
      assertThat(federation.runAsOperator("task", "add", plain, "--from=coded").err())
          .contains("set records.code_systems.\"ward\" = \"icd10\"");
    }
  }

  @Test
  void sixTasksShareOneCapThroughFailovers(@TempDir Path directory) throws Exception {
    try (var federation = new TaskFederation(directory, "patient", List.of(8), 3)) {
      InProcessFederation nodes = federation.nodes;
      joinTask(federation.path, "*", "--share=0.1");
      nodes.resumeTraining();
      federation.awaitFinish("main", 2);
      federation.requireAudit("audit.json");

      // While the federation is paused, so that the order of the rounds is known.
      assertThat(runCommand("pause", federation.path, "--timeout=120").status()).isZero();
      Path monthly =
          federation.writeTask("monthly", 2, READMISSION + ", numeric = ['age', 'stay']");
      federation.requireSuccess("task", "add", monthly, "--id=february", "--from=main");
      federation.requireSuccess("task", "add", federation.writeTask("mortality", 4, MORTALITY));
      for (String id : List.of("a", "b")) {
        federation.requireSuccess("task", "add", federation.writeTask(id, 2, READMISSION));
      }
      assertThat(predictRisks(federation, "--task=february", "--version=0"))
          .isEqualTo(predictRisks(federation));
      Path start = directory.resolve("start.safetensors");
      federation.requireSuccess("model", "get", "--task=february", "--output=" + start);
      assertThat(ModelDescription.find(TensorFile.readInfo(start)).orElseThrow().privacy())
          .isEqualTo(ModelDescription.Privacy.NOISED);
      nodes.resumeTraining();
      for (String groupId : List.of("national", "region-0")) {
        // Unlike a receipt, no payment is missed in a failover. There are 12 rounds of 8 sites.
        int nextCount = Math.min(nodes.payments.size() + 1, 12 * 8);
        InProcessFederation.waitUntil(nodes.payments::size, count -> count >= nextCount);
        restartLeader(nodes, groupId);
      }
      federation.awaitFinish("mortality", 4);
      federation.requireAudit("audit.json");
      federation.requireSuccess("task", "add", monthly, "--id=march", "--from=february");
      federation.awaitFinish("march", 2);

      assertThat(federation.listPaidTasks(SITE))
          .containsExactly(
              "main",
              "main",
              "february",
              "mortality",
              "a",
              "b",
              "february",
              "mortality",
              "a",
              "b",
              "mortality",
              "mortality",
              "march",
              "march");
      List<Double> deathRisks = predictRisks(federation, "--task=mortality");
      assertThat(deathRisks.get(0)).isLessThan(0.15);
      assertThat(deathRisks.get(6)).isGreaterThan(0.4);
      assertThat(predictRisks(federation, "--task=march").getFirst()).isCloseTo(0.3, within(0.12));

      federation.requireSuccess(
          "model", "approve", 3, "--task=mortality", "--accept-miscalibration");
      federation.requireSuccess("model", "republish", 1);
      for (String replicaId : List.of("national-1", "region-0-replica-2")) {
        assertThat(
                federation
                    .fetchJson(replicaId, "/v1/tasks/mortality/models/approved")
                    .get("version")
                    .asInt())
            .isEqualTo(3);
        JsonNode latest = federation.fetchJson(replicaId, "/v1/models/latest");
        assertThat(latest.get("version").asInt()).isEqualTo(3);
        assertThat(latest.get("republished_version").asInt()).isOne();
        assertThat(federation.fetchJson(replicaId, "/v1/models/3")).isEqualTo(latest);
        assertThat(
                federation.fetchJson(replicaId, "/v1/tasks").findValuesAsString("latest_version"))
            .containsExactly("3", "2", "5", "2", "2", "2");
        assertThatThrownBy(() -> federation.fetchJson(replicaId, "/v1/models/4"))
            .isInstanceOf(FileNotFoundException.class);
        assertThatThrownBy(() -> federation.fetchJson(replicaId, "/v1/models/approved"))
            .isInstanceOf(FileNotFoundException.class);
      }
      try (var reader =
          new ModelReader(
              new ReadEndpoints(
                  List.of(nodes.getHttpUri("region-0-replica-0")), InProcessFederation.TIMEOUT),
              nodes.directory.loadOperator().getRootPublicKey(),
              "february")) {
        assertThat(reader.getVersion(0).version().getNumber()).isEqualTo(3);
        Version latest = reader.getLatestVersion().version();
        assertThat(latest.getTask().getVersion()).isEqualTo(2);
        reader.downloadArtifact(
            latest, Artifact.WEIGHTS, directory.resolve("february.safetensors"));
      }
      assertThat(federation.requireSuccess("task", "list").out())
          .containsPattern("mortality +training +finished +died +2000 +10.00% +4 of 4 +5 +3")
          .contains("40.00% of the cap is free");
      for (String stateName : List.of("audit.json", "new-audit.json")) {
        assertThat(federation.requireAudit(stateName).out())
            .contains("Task march: its versions 0 to 2 are records 17-19.");
      }
    }
  }

  @Test
  void concurrentAdditionsCommitOnlyTheFreeShare(@TempDir Path directory) throws Exception {
    try (var federation = new TaskFederation(directory, "hospital", List.of(8), 1);
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Path file = federation.writeTask("study", 1, READMISSION);
      Files.writeString(file, Files.readString(file).replace("share = 0.1", "share = 0.4"));
      List<Future<CommandResult>> additions = new ArrayList<>();
      for (String id : List.of("a", "b", "c", "d")) {
        additions.add(
            executor.submit(() -> federation.runAsOperator("task", "add", file, "--id=" + id)));
      }
      List<CommandResult> results = new ArrayList<>();
      for (Future<CommandResult> addition : additions) {
        results.add(addition.get());
      }

      assertThat(results)
          .filteredOn(result -> result.status() != 0)
          .hasSize(2)
          .allSatisfy(result -> assertThat(result.err()).contains("only 10.00% is free"));
      assertThat(federation.requireSuccess("task", "list").out())
          .contains("10.00% of the cap is free");
    }
  }

  @Test
  void eachSitesPolicyDecidesWhatItJoinsAndSpends(@TempDir Path directory) throws Exception {
    try (var federation = new TaskFederation(directory, "hospital", List.of(12), 1)) {
      InProcessFederation nodes = federation.nodes;
      for (int index = 0; index < 8; index++) {
        joinTask(nodes.directory.getNodeFile("region-0-site-" + index), "mort*", "--share=0.5");
      }
      joinTask(nodes.directory.getNodeFile("region-0-site-8"), "mortality", "--share=0.06");
      joinTask(
          nodes.directory.getNodeFile("region-0-site-9"),
          "mortality",
          "--share=0.5",
          "--columns=died,ward");
      joinTask(nodes.directory.getNodeFile("region-0-site-10"), "other", "--share=0.5");
      Path file = federation.writeTask("mortality", 4, MORTALITY);
      federation.requireSuccess("task", "add", file);
      // No site has this column, so its rounds are refused at no cost.
      federation.requireSuccess(
          "task",
          "add",
          federation.writeTask("mortality2", 1, "label = 'died', numeric = ['weight']"));
      assertThat(federation.runAsOperator("task", "add", file).err()).contains("already exists");
      assertThat(federation.requireSuccess("task", "plan", file + ":7").out())
          .contains("leaves 0.00%");
      assertThat(federation.runAsOperator("task", "plan", file + ":8").err())
          .contains("only 70.00% is free");
      Path large =
          Files.writeString(
              directory.resolve("large.toml"),
              Files.readString(file) + "model.dimension = 4000000");
      assertThat(federation.runAsOperator("task", "plan", large).err())
          .contains("the nodes' heaps allow 131072");
      nodes.resumeTraining();
      federation.awaitFinish("mortality", 4);
      federation.awaitFinish("main", 2);
      federation.requireSuccess("task", "close", "mortality2");

      assertThat(federation.listPaidTasks(SITE)).filteredOn("mortality"::equals).hasSize(4);
      assertThat(federation.listPaidTasks("region-0-site-8"))
          .containsExactlyInAnyOrder("main", "main", "mortality", "mortality");
      for (int index = 9; index < 12; index++) {
        assertThat(federation.listPaidTasks("region-0-site-" + index))
            .containsExactly("main", "main");
        assertThat(nodes.directory.loadNode("region-0-site-" + index).getTasksDirectory())
            .doesNotExist();
      }
      assertThat(federation.runAsOperator("task", "resume", "mortality2").err())
          .contains("is closed");
      assertThat(federation.runAsOperator("task", "pause", "absent").status()).isEqualTo(2);
      assertThat(federation.requireSuccess("task", "list").out())
          .contains("80.00% of the cap is free");
      federation.requireAudit("audit.json");
    }
  }

  @Test
  void tasksAndTheCapSurviveTheLossOfTheNationalDiskAndOfALedger(@TempDir Path directory)
      throws Exception {
    try (var federation = new TaskFederation(directory, "hospital", List.of(9), 1)) {
      InProcessFederation nodes = federation.nodes;
      joinTask(federation.path, "*", "--share=0.5");
      // This site's cap has room for 3.5 of the tasks' shares.
      nodes.stopNode(SITE);
      Path policy = nodes.directory.loadNode(SITE).getPolicyFile();
      Budget budget = nodes.roster.getSettings().budget();
      double epsilon =
          Accountant.computeEpsilonForUnits((long) (0.37 * budget.getCap()), budget.delta());
      Files.writeString(
          policy,
          Files.readString(policy)
              .replace("epsilon = 100.0", "epsilon = " + epsilon)
              .replace("share = 0.1\n", "share = 0.5\n"));
      nodes.startNode(SITE);
      Path file = federation.writeTask("delta", 2, READMISSION + ", numeric = ['stay']");
      federation.requireSuccess("task", "add", file, "--from=main");
      federation.requireSuccess("task", "add", federation.writeTask("mortality", 2, MORTALITY));
      federation.requireSuccess("task", "add", federation.writeTask("later", 2, MORTALITY));
      federation.requireSuccess("task", "pause", "later");
      nodes.resumeTraining();
      for (String name : List.of("main", "delta", "mortality")) {
        federation.awaitFinish(name, 2);
      }
      federation.requireSuccess("model", "approve", 1, "--task=delta");
      JsonNode tasks = federation.fetchJson("national-0", "/v1/tasks");

      for (String id : List.of("national-0", SITE)) {
        nodes.stopNode(id);
        DurableFiles.deleteRecursively(nodes.directory.loadNode(id).getDataDirectory());
      }
      var _ =
          RecordsImport.importRecords(nodes.directory.loadNode(SITE), Optional.empty(), _ -> {});
      nodes.startNode("national-0");
      nodes.startNode(SITE);
      var _ = nodes.getLatestVersion();
      assertThat(federation.fetchJson("national-0", "/v1/tasks")).isEqualTo(tasks);
      assertThat(federation.requireSuccess("task", "list").out())
          .containsPattern("later +training +paused");
      federation.requireSuccess("task", "close", "later");
      federation.requireSuccess("task", "add", file, "--id=next", "--from=delta");
      federation.awaitFinish("next", 2);

      // The adopted header stands for six releases, and the cap allows one more.
      assertThat(federation.listPaidTasks(SITE)).containsExactly("main", "next");
      assertThat(federation.listPaidTasks("region-0-site-1")).hasSize(8);
      assertThat(readOtherSpends(nodes, SITE))
          .isEqualTo(readOtherSpends(nodes, "region-0-site-1"))
          .hasSize(3);
      federation.requireAudit("audit.json");
    }
  }

  /** Returns the spends on other tasks that a site's last header states, in increasing order. */
  private static List<Long> readOtherSpends(InProcessFederation nodes, String siteId)
      throws Exception {
    TaskSplit split =
        Ledger.readEntries(nodes.directory.loadNode(siteId).getDataDirectory())
            .getLast()
            .getHeader()
            .getOtherTasks();
    return Stream.concat(
            Stream.of(split.getFirstTaskSpent()),
            split.getTasksList().stream().map(TaskSplit.Entry::getSpent))
        .sorted()
        .toList();
  }

  /** Returns the risks of the first seven records. */
  private static List<Double> predictRisks(TaskFederation federation, Object... arguments) {
    Object[] allArguments =
        Stream.concat(Stream.of(federation.csv), Stream.of(arguments)).toArray();
    return federation
        .requireSuccess("model", "predict", allArguments)
        .out()
        .lines()
        .skip(1)
        .limit(7)
        .map(line -> Double.parseDouble(line.substring(line.lastIndexOf(',') + 1)))
        .toList();
  }

  private static void restartLeader(InProcessFederation nodes, String groupId) throws Exception {
    String id = nodes.awaitLeaderId(groupId);
    nodes.stopNode(id);
    nodes.startNode(id);
  }
}
