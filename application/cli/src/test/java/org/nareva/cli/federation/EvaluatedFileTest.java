package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.cli.CommandResult.runCommand;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.CommandResult;
import org.nareva.documents.Artifact;
import org.nareva.documents.EvaluatedModels;
import org.nareva.protocol.v1.Version;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorLayout;

/** What {@code evaluate} does with a file that is no version. */
class EvaluatedFileTest {
  private static final String ID = "evaluation-file";

  @TempDir Path directory;

  @Test
  void readersCannotDownloadTheModelsButCanAuditTheResult() throws Exception {
    try (var federation = new TaskFederation(directory, "patient", List.of(8), 1)) {
      TaskFederation.joinTask(federation.path, "evaluation-*", "--share", 0.5);

      CommandResult result = runEvaluation(federation, 0, "--wait=150");

      assertThat(result.status()).as(result.err()).isZero();
      for (String replicaId : List.of("national-0", "region-0-replica-0")) {
        for (String version : List.of("/v1/tasks/" + ID + "/models/0/", "/v1/records/1/")) {
          for (String name : List.of("weights", "optimizer_state")) {
            assertThatThrownBy(() -> federation.fetchJson(replicaId, version + name))
                .hasMessageContaining("response code: 403");
          }
        }
      }
      assertThat(federation.fetchJson("national-0", "/v1/tasks/" + ID + "/result").get("rows"))
          .isNotEmpty();
      federation.requireAudit("audit.json");

      Version original = fetchFirstRecord(federation);
      Version restored =
          original.toBuilder()
              .setNumber(9)
              .setOrigin(Version.Origin.RESTORED)
              .setRepublishedVersion(original.getNumber())
              .setTask(original.getTask().toBuilder().clearDefinition())
              .build();
      assertThat(EvaluatedModels.isWithheld(restored, Artifact.WEIGHTS, _ -> original)).isTrue();
    }
  }

  @Test
  void ownFileIsScoredOnlyOnPatientsThatNoTaskOfItsDimensionTrainedOn() throws Exception {
    try (var federation = new TaskFederation(directory, "patient", List.of(8), 1)) {
      addOwnTask(federation, "monthly", 3, 0.05);
      addOwnTask(federation, "other", 4, 0.01);

      // No site has joined, so the command only adds the task.
      CommandResult result = runEvaluation(federation, directory.resolve("monthly"), "--wait=1");

      Version added = fetchFirstRecord(federation);
      assertThat(
              federation
                  .nodes
                  .directory
                  .loadOperator()
                  .getRoster()
                  .selectTask(added.getTask().getDefinition())
                  .getSettings()
                  .records()
                  .evaluation()
                  .heldOutFraction())
          .as(result.err())
          .isEqualTo(0.05);
    }
  }

  private static Version fetchFirstRecord(TaskFederation federation) throws IOException {
    try (var record =
        federation
            .nodes
            .getHttpUri("national-0")
            .resolve("/v1/tasks/" + ID + "/models/0/record")
            .toURL()
            .openStream()) {
      return Version.parseFrom(record);
    }
  }

  private void addOwnTask(TaskFederation federation, String id, int dimension, double fraction)
      throws IOException {
    Path model = directory.resolve(id);
    try (OutputStream output = Files.newOutputStream(model)) {
      Safetensors.writeFloats(
          output,
          new FloatTensors(
              TensorLayout.ofVector("own", dimension), new float[dimension], Map.of()));
    }
    Path file =
        Files.writeString(
            directory.resolve(id + ".toml"),
            """
            id = "%s"
            privacy = { share = 0.1, planned_rounds = 1 }
            model = { initial = '%s', clip_norm = 1, server_rate = 1 }
            records = { %s, evaluation = { held_out_fraction = %s } }
            """
                .formatted(id, model, TaskFederation.READMISSION, fraction));
    federation.requireSuccess("task", "add", file);
  }

  private static CommandResult runEvaluation(TaskFederation federation, Object model, String wait) {
    return runCommand(
        "evaluate", federation.path, model, "--id", ID, "--yes", "--timeout=120", wait);
  }
}
