package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.nareva.cli.CommandResult.runCommand;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.CommandResult;
import org.nareva.client.ModelReader;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.RecordsConfig;
import org.nareva.config.Role;
import org.nareva.config.Settings;
import tools.jackson.databind.JsonNode;

class RiskCalibrationTest {
  private static final String WARNING = "risk_calibration is unreliable";

  @Test
  void everyVersionWarnsItsReadersUntilItIsRecalibrated(@TempDir Path directory) throws Exception {
    Path csv = writeRecords(directory);
    FederationFile file = createFile(directory, csv, 100, 6);
    Path nodes = directory.resolve("federation");
    Path model = directory.resolve("model");
    try (var federation = new InProcessFederation(Provisioner.create(file, nodes))) {
      federation.usesBuiltInTrainer = true;
      federation.startNodes();
      federation.resumeTraining();
      federation.awaitRoundEnd(6);

      CommandResult last = runCommand("model", "evaluate", nodes, csv, "--json");
      JsonNode report = last.parseJson();
      assertThat(report.get("mean_prediction").asDouble()).isCloseTo(0.06, withinPercentage(25));
      assertThat(report.get("brier_score").asDouble())
          .isLessThan(report.get("constant_brier_score").asDouble());
      assertThat(runCommand("model", "predict", nodes, csv).err())
          .contains("does not ensure calibration")
          .doesNotContain("not measured");

      assertThat(runCommand("model", "recalibrate", nodes, csv, "-o", model).status()).isZero();
      CommandResult predictions = runCommand("model", "predict", nodes, csv, "--model", model);
      assertThat(predictions.err()).isEmpty();
      assertThat(Double.parseDouble(predictions.out().lines().toList().get(1).substring(2)))
          .isCloseTo(0.1, withinPercentage(0.1));
      assertThat(runCommand("model", "evaluate", nodes, csv, "--model", model).out())
          .contains("risk 0.0600, observed 0.0600", "Calibration slope 1.00");
      assertThat(runCommand("model", "publish", nodes, model).err())
          .contains("must stay at its site");
      assertThat(runCommand("model", "recalibrate", nodes, csv, "--version=0", "-o", model).err())
          .contains("--intercept-only");
      runCommand(
          "model", "recalibrate", nodes, csv, "--version=0", "--intercept-only", "-o", model);
      assertThat(runCommand("model", "evaluate", nodes, csv, "--model", model).out())
          .contains("risk 0.0600, observed 0.0600", "No calibration slope");

      assertThat(runCommand("model", "republish", nodes, 0).status()).isZero();
      assertThat(runCommand("model", "get", nodes, "-o", model).err()).contains(WARNING);
      assertThat(runCommand("model", "predict", nodes, csv, "--model", model).err())
          .contains(WARNING);
      try (ModelReader reader = Readers.openReader(federation, "national-0")) {
        assertThat(reader.getVersion(6).version().getRiskCalibration()).isEqualTo("uncalibrated");
        JsonNode description = reader.getUnverifiedDescription(reader.getLatestVersion());
        assertThat(description.path("risk_calibration").asString()).isEqualTo("unreliable");
      }
      CommandResult audit =
          AuditRunner.runAudit(federation, federation.getHttpUri("national-0"), "audit.json");
      assertThat(audit.status()).as(audit.err()).isZero();
    }
  }

  @Test
  void earlyAndLastVersionsHaveACalibratedSlopeAndPassTheAudit(@TempDir Path directory)
      throws Exception {
    Path csv = writeRecords(directory);
    Path nodes = directory.resolve("federation");
    Path model = directory.resolve("model");
    try (var federation =
        new InProcessFederation(Provisioner.create(createFile(directory, csv, 20, 20), nodes))) {
      federation.usesBuiltInTrainer = true;
      federation.startNodes();
      federation.resumeTraining();
      federation.awaitRoundEnd(20);

      assertThat(runCommand("model", "get", nodes, "--version=13", "-o", model).status()).isZero();
      assertThat(runCommand("model", "evaluate", nodes, csv, "--model", model).out())
          .containsPattern("Calibration slope (0.9|1.0)");
      assertThat(runCommand("model", "evaluate", nodes, csv).out())
          .containsPattern("Calibration slope (0.9|1.0)");
      CommandResult audit =
          AuditRunner.runAudit(federation, federation.getHttpUri("national-0"), "audit.json");
      assertThat(audit.status()).as(audit.err()).isZero();
    }
  }

  private static Path writeRecords(Path directory) throws Exception {
    String rows =
        "A,1\n".repeat(20) + "A,0\n".repeat(180) + "B,1\n".repeat(4) + "B,0\n".repeat(196);
    return Files.writeString(
        directory.resolve("records.csv"), "ward,readmitted\n" + rows.repeat(2));
  }

  /** The noise is not seeded. At this epsilon it moves a slope by about 0.001. */
  private static FederationFile createFile(
      Path directory, Path csv, int plannedRounds, int maxRounds) throws Exception {
    String text =
        """
        name = "test"
        privacy = { unit = "hospital", epsilon = 1000000, planned_rounds = %d, min_sites = 8 }
        schedule = { period = "0s", max_rounds = %d, start_paused = true }
        model.dimension = 1000
        records = { label = "readmitted", categorical = ["ward"] }
        regions = [{ id = "north", sites = 8 }]
        """
            .formatted(plannedRounds, maxRounds);
    Settings settings =
        FederationFile.load(Files.writeString(directory.resolve("f.toml"), text)).settings();
    return FederationFile.createLocal(settings, List.of(8), 1, 1)
        .mapNodes(
            node ->
                node.role() == Role.SITE ? node.withRecords(1, new RecordsConfig.Csv(csv)) : node);
  }
}
