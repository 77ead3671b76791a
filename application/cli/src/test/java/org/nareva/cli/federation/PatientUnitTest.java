package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.nareva.cli.CommandResult.runCommand;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.CommandResult;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.RecordsConfig;
import org.nareva.config.Role;
import org.nareva.config.Settings;
import org.nareva.site.ledger.Ledger;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class PatientUnitTest {
  private static final int ROUND_COUNT = 7;

  @Test
  void consentingSitesTrainAModelThatPassesTheAudit(@TempDir Path directory) throws Exception {
    // Ward 0 has a rate of 30%, ward 1 of 10%, and each patient has two distant rows.
    String rows =
        IntStream.range(0, 4000)
            .mapToObj(
                row ->
                    "%d,%d,%d,%d\n"
                        .formatted(
                            row % 2001,
                            row % 2,
                            row % 7,
                            row % 20 < (row % 2 == 0 ? 6 : 2) ? 1 : 0))
            .collect(Collectors.joining());
    Path csv =
        Files.writeString(directory.resolve("records.csv"), "id,ward,stay,readmitted\n" + rows);
    String text =
        """
        name = "test"
        privacy = { unit = "patient", epsilon = 20, planned_rounds = 10, min_sites = 8 }
        schedule = { period = "0s", max_rounds = 7, start_paused = true }
        model.dimension = 1000
        records = { label = "readmitted", patient_id = "id", categorical = ["ward"], numeric = ["stay"], evaluation = { held_out_fraction = 0.25, subgroups = { stay = ["3", "99"] } } }
        regions = [{ id = "north", sites = 9 }]
        """;
    Settings settings =
        FederationFile.load(Files.writeString(directory.resolve("f.toml"), text)).settings();
    FederationFile file =
        FederationFile.createLocal(settings, List.of(9), 1, 1)
            .mapNodes(
                node ->
                    node.role() == Role.SITE
                        ? node.withRecords(1, new RecordsConfig.Csv(csv))
                        : node);
    Path nodes = directory.resolve("federation");
    try (var federation = new InProcessFederation(Provisioner.create(file, nodes))) {
      Path consenting = federation.directory.getNodeFile("region-0-site-0");
      Path declining = federation.directory.getNodeFile("region-0-site-8");
      removeConsent(declining);
      federation.usesBuiltInTrainer = true;
      federation.startNodes();
      federation.resumeTraining();
      federation.awaitRoundEnd(ROUND_COUNT);

      List<String> predictions = runCommand("model", "predict", nodes, csv).out().lines().toList();
      assertThat(Double.parseDouble(predictions.get(1).substring(2))).isCloseTo(0.3, within(0.05));
      assertThat(Double.parseDouble(predictions.get(2).substring(2))).isCloseTo(0.1, within(0.05));
      JsonNode report = runCommand("model", "report", nodes, "--json").parseJson();
      assertThat(report.get("gradient_rounds_since").asInt()).isZero();
      assertThat(report.at("/groups/0/auc/value").asDouble()).isCloseTo(0.656, within(0.06));
      assertThat(report.at("/groups/0/record_count").asDouble()).isCloseTo(8000, within(1000.0));
      assertThat(report.at("/groups/1/record_count").asDouble())
          .isCloseTo(8000 / 7.0, within(400.0));
      assertThat(runCommand("model", "report", nodes).out())
          .containsPattern("stay = 99 .*too noisy");
      assertThat(fetchJson(federation, "/v1/models/latest/evaluation")).isEqualTo(report);
      JsonNode previous = fetchJson(federation, "/v1/models/" + (ROUND_COUNT - 1) + "/evaluation");
      assertThat(previous.get("gradient_rounds_since").asInt()).isOne();

      assertThat(runCommand("doctor", consenting).out()).contains("the records resemble");
      // The comparison is of the snapshot, whichever file it came from.
      Path export = directory.resolve("other-export.csv");
      Files.writeString(export, "id,ward,stay,readmitted\n" + "1,ICU,72,0\n".repeat(200));
      assertThat(runCommand("records", "import", consenting, export).status()).isZero();
      assertThat(runCommand("doctor", consenting).out())
          .contains("check the label's values", "check the code system", "check the unit");
      Files.writeString(
          export, "id,ward,stay,readmitted\n" + "1,0,999,0\n1,0,,0\n1,1,,1\n".repeat(50));
      Files.writeString(consenting.resolveSibling("records.toml"), "columns.stay.missing = [999]");
      assertThat(runCommand("records", "import", consenting, export).status()).isZero();
      assertThat(runCommand("doctor", consenting).out())
          .contains("may be flipped", "every cell is missing");
      Path foreign =
          Files.writeString(directory.resolve("foreign.csv"), "ward,stay\n0,1\n1,1\n1,2\nICU,1\n");
      assertThat(runCommand("model", "predict", nodes, foreign).err())
          .contains("rare in training: 25.0% of ward");
      assertThat(runCommand("model", "republish", nodes, 3).status()).isZero();
      assertThat(runCommand("model", "predict", consenting, foreign, "--approved").err())
          .contains("no version is approved");
      assertThat(runCommand("model", "approve", nodes, 99).err()).contains("does not exist");
      for (int approved : new int[] {5, 2}) {
        var approval = runCommand("model", "approve", nodes, approved);
        assertThat(approval.status()).isZero();
        assertThat(approval.out())
            .contains("approval of version " + approved)
            .doesNotContain("trains from it");
        assertThat(runCommand("model", "predict", consenting, foreign, "--approved").err())
            .contains("Using version " + approved);
        assertThat(fetchJson(federation, "/v1/models/approved").get("version").asInt())
            .isEqualTo(approved);
      }
      CommandResult audit =
          AuditRunner.runAudit(federation, federation.getHttpUri("national-0"), "audit.json");
      assertThat(audit.status()).as(audit.err()).isZero();

      assertThat(
              Ledger.readEntries(
                  federation.directory.loadNode("region-0-site-8").getDataDirectory()))
          .isEmpty();
      assertThat(runCommand("privacy", "report", declining).out())
          .contains("covers any change to this hospital's records", "declines every round")
          .contains("even if training fails");
      removeConsent(consenting);
      assertThat(runCommand("privacy", "report", consenting).out())
          .contains("covers **each patient**", "the region sees when training overruns or fails")
          .doesNotContain("covers any change", "even if training fails");
    }
  }

  private static JsonNode fetchJson(InProcessFederation federation, String path)
      throws IOException {
    try (InputStream reply =
        federation.getHttpUri("national-0").resolve(path).toURL().openStream()) {
      return JsonMapper.shared().readTree(reply);
    }
  }

  private static void removeConsent(Path nodeFile) throws IOException {
    Path policy = nodeFile.resolveSibling("policy.toml");
    Files.writeString(policy, Files.readString(policy).replaceFirst("unit = .*", ""));
  }
}
