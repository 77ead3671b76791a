package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.nareva.cli.CommandResult.runCommand;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.CommandResult;
import org.nareva.model.ModelDescription;
import org.nareva.model.ModelFile;
import org.nareva.records.EvaluationSettings;
import org.nareva.records.Feature;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSchema;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorLayout;
import tools.jackson.databind.JsonNode;

/** In {@link TaskFederation}'s records, ward 0 has a rate of 30%, and ward 1 of 10%. */
class EvaluationOnRequestTest {
  private static final String SITE_ID = "region-0-site-0";
  private static final double WARD_AUC = 0.65625;

  @TempDir Path directory;

  @Test
  void readsTheExportOfTheEvaluatedTask() throws Exception {
    try (var federation = new TaskFederation(directory, "patient", List.of(8), 1)) {
      TaskFederation.joinTask(federation.path, "evaluation-*", "--share", 0.5);
      Path export =
          Files.write(
              directory.resolve("icu.csv"), Files.readAllLines(federation.csv).subList(0, 701));
      for (int index = 0; index < 8; index++) {
        Files.writeString(
            federation.nodes.directory.loadNode("region-0-site-" + index).getPolicyFile(),
            "\n[tasks.icu]\nshare = 0.1\ncsv = '" + export + "'\n",
            StandardOpenOption.APPEND);
      }
      federation.requireSuccess(
          "task", "add", federation.writeTask("icu", 2, TaskFederation.READMISSION));
      RecordSchema schema =
          federation.nodes.directory.loadNode(SITE_ID).getRoster().getSettings().records();
      Path file = writeWardModel(schema, ModelDescription.Privacy.PUBLIC, 1);

      JsonNode result =
          requireResult(federation, file, "--task", "icu", "--share", 0.5, "--record-limit", 1);

      long heldOutCount =
          IntStream.range(0, 700)
              .filter(id -> EvaluationSettings.DEFAULT.isHeldOut("" + id))
              .count();
      assertThat(findEstimate(result, "records", "all").asDouble())
          .isCloseTo(8.0 * heldOutCount, within(50.0));
    }
  }

  @Test
  void comparesAFileWithAVersionAndBlocksItsApproval() throws Exception {
    try (var federation = new TaskFederation(directory, "patient", List.of(8), 1)) {
      TaskFederation.joinTask(federation.path, "evaluation-*", "--share", 0.5);
      RecordSchema schema =
          federation.nodes.directory.loadNode(SITE_ID).getRoster().getSettings().records();
      Path file = writeWardModel(schema, ModelDescription.Privacy.PUBLIC, 1);
      Object[] request = {
        file, "--against", 0, "--by", "age=30,99", "--share", 0.5, "--record-limit", 1
      };

      CommandResult unconfirmed = runEvaluation(federation, request);
      assertThat(unconfirmed.status()).isNotZero();
      assertThat(unconfirmed.err()).contains("50.00% of the cap", "AUC DIFFERENCE", "each age");
      assertThat(federation.listPaidTasks(SITE_ID)).isEmpty();

      JsonNode result = requireResult(federation, request);
      long heldOutCount =
          IntStream.range(0, 2100)
              .filter(id -> EvaluationSettings.DEFAULT.isHeldOut("" + id))
              .count();
      assertThat(findEstimate(result, "records", "all").asDouble())
          .isCloseTo(8.0 * heldOutCount, within(12.0));
      assertThat(findEstimate(result, "auc", "all").asDouble()).isCloseTo(WARD_AUC, within(0.1));
      assertThat(findEstimate(result, "baseline_auc", "all").asDouble())
          .isCloseTo(0.5, within(0.02));
      assertThat(findEstimate(result, "baseline_mean_risk", "all").asDouble())
          .isCloseTo(0.5, within(0.01));
      assertThat(findEstimate(result, "mean_risk", "age = 30").asDouble()).isBetween(0.5, 0.73);
      assertThat(findEstimate(result, "auc", "age = 99").isNull()).isTrue();
      assertThat(federation.fetchJson("national-0", "/v1/models/latest").get("version").asInt())
          .isZero();

      assertThat(requireResult(federation, request)).isEqualTo(result);
      assertThat(federation.listPaidTasks(SITE_ID))
          .singleElement()
          .asString()
          .startsWith("evaluation-");

      federation.requireSuccess("model", "publish", file);
      assertThat(federation.runAsOperator("model", "approve", 1).err())
          .contains("shows miscalibration: the mean predicted risk", "in task evaluation-");
      Path inverted = writeWardModel(schema, ModelDescription.Privacy.PUBLIC, -1);
      var _ =
          requireResult(federation, inverted, "--against=1", "--all-records", "--record-limit=1");
      assertThat(federation.requireSuccess("model", "approve", 1, "--accept-miscalibration").err())
          .doesNotContain("its AUC");
      federation.requireSuccess("model", "publish", inverted);
      assertThat(federation.requireSuccess("model", "approve", 3, "--accept-miscalibration").err())
          .containsPattern("its AUC is 0\\.\\d+ below that of version 1 of task main");
      federation.requireAudit("audit.json");

      Path unnoised = writeWardModel(schema, ModelDescription.Privacy.UNNOISED, 1);
      assertThat(runEvaluation(federation, unnoised, "--yes").err())
          .contains("must stay at its site");
      assertThat(runEvaluation(federation, 0, "--by", "id=7", "--yes").err())
          .contains("patient id");
      assertThat(runEvaluation(federation, 0, "--by", "age", "--yes").err()).contains("sex=F,M");
      assertThat(runEvaluation(federation, 99, "--yes").err()).contains("the latest is 4");
      assertThat(runEvaluation(federation, file, "--against", 1).err()).contains("same weights");
      assertThat(runEvaluation(federation, "newest", "--yes").err()).contains("neither a file");
    }
  }

  @Test
  void ownModelIsScoredWithoutTheLabelsByTrustingSitesOnly() throws Exception {
    try (var federation = new TaskFederation(directory, "patient", List.of(9), 1)) {
      Path scorer = Files.createDirectory(directory.resolve("scorer"));
      Path model = writeTensor(scorer.resolve("model"), "own", new float[3], Map.of());
      float[] scores = new float[2100];
      for (int row = 0; row < scores.length; row++) {
        scores[row] = (float) Math.log(row % 2 == 0 ? 3.0 / 7 : 1.0 / 9);
      }
      writeTensor(scorer.resolve("scores"), "log_odds", scores, Map.of("patient_scores", "true"));
      Files.writeString(
          scorer.resolve("score.sh"),
          """
          test "$NAREVA_MODE" = score &&
          test "$(head -n 1 "$NAREVA_RECORDS")" = nareva_patient,id,ward,stay,age,died &&
          test ! -e "$(dirname "$NAREVA_RECORDS")/../records.csv" &&
          cmp model "$NAREVA_MODEL" && cp scores "$NAREVA_OUTPUT"
          """);
      for (int index = 0; index < 9; index++) {
        String siteId = "region-0-site-" + index;
        Path policy = federation.nodes.directory.getNodeFile(siteId).resolveSibling("policy.toml");
        federation.nodes.stopNode(siteId);
        Files.writeString(
            policy, "trust_trainer_clipping = " + (index < 8) + "\n" + Files.readString(policy));
        Files.writeString(
            policy,
            """
            [tasks."evaluation-*"]
            share = 0.5
            trainer = { command = ["sh", "score.sh"], directory = "%s", trial_model = "%s" }
            """
                .formatted(scorer, model),
            StandardOpenOption.APPEND);
        federation.nodes.startNode(siteId);
      }

      JsonNode result =
          requireResult(federation, model, "--all-records", "--share", 0.5, "--record-limit", 1);

      assertThat(result.get("site_count").asInt()).isEqualTo(8);
      assertThat(findEstimate(result, "auc", "all").asDouble()).isCloseTo(WARD_AUC, within(0.005));
      assertThat(findEstimate(result, "calibration_slope", "all").asDouble())
          .isCloseTo(1, within(0.05));
      assertThat(findEstimate(result, "mean_risk", "all").asDouble()).isCloseTo(0.2, within(0.005));
      assertThat(result.get("notes").toString()).contains("No patient is held out");
      assertThat(federation.listPaidTasks("region-0-site-8")).isEmpty();
    }
  }

  /** With a {@code weight} of 1 it ranks the wards correctly, but its risks are 73% and 50%. */
  private Path writeWardModel(RecordSchema schema, ModelDescription.Privacy privacy, float weight)
      throws IOException {
    float[] weights = new float[2000];
    FeatureMap features = FeatureMap.createLogarithmic(weights.length, schema);
    weights[features.createFeature("ward", Feature.Kind.CATEGORY, "0").index()] = weight;
    FloatTensors model =
        new ModelDescription("test", privacy, schema).attachTo(ModelFile.createTensors(weights));
    return writeTensor(
        directory.resolve(privacy.name() + weight), "weights", weights, model.metadata());
  }

  private static Path writeTensor(
      Path file, String name, float[] values, Map<String, String> metadata) throws IOException {
    try (OutputStream output = Files.newOutputStream(file)) {
      Safetensors.writeFloats(
          output, new FloatTensors(TensorLayout.ofVector(name, values.length), values, metadata));
    }
    return file;
  }

  private static CommandResult runEvaluation(TaskFederation federation, Object... arguments) {
    return runCommand(
        Stream.concat(
                Stream.of("evaluate", federation.path, "--timeout=120", "--wait=150"),
                Stream.of(arguments))
            .toArray());
  }

  private static JsonNode requireResult(TaskFederation federation, Object... arguments) {
    CommandResult result =
        runEvaluation(
            federation,
            Stream.concat(Stream.of(arguments), Stream.of("--yes", "--json")).toArray());
    assertThat(result.status()).as(result.err()).isZero();
    return result.parseJson();
  }

  private static JsonNode findEstimate(JsonNode result, String statistic, String group) {
    return result
        .get("rows")
        .valueStream()
        .filter(row -> row.get("statistic").asString().equals(statistic))
        .filter(row -> row.get("group").asString().equals(group))
        .findAny()
        .orElseThrow()
        .get("estimate");
  }
}
