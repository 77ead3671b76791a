package org.nareva.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.nareva.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class SimulateCommandTest {
  @TempDir Path directory;

  @Test
  void patientUnitApproachesPooledTrainingWhereTheHospitalUnitDoesNot() throws IOException {
    JsonNode patient = simulateFile("privacy.unit = 'patient'", "--baselines").parseJson();
    JsonNode hospital = simulateFile("", "--max-dimension=1000").parseJson();

    double auc = patient.get(11).get("auc").asDouble();
    assertThat(patient.get(13).get("model").asString()).isEqualTo("pooled");
    assertThat(auc).isCloseTo(patient.get(13).get("auc").asDouble(), within(0.03));
    assertThat(auc).isGreaterThan(hospital.get(11).get("auc").asDouble());
  }

  @Test
  void patientUnitNeedsItsOwnSettings() throws IOException {
    String unit = "privacy.unit = 'patient'\n";
    String option = "--baselines";

    assertThat(simulateFile(unit + "records = { label = 'y', numeric = ['x'] }", option).err())
        .contains("needs records.patient_id");
    assertThat(simulateFile(unit + "model.optimizer = 'calibrated'", option).err())
        .contains("is not for privacy.unit");
    assertThat(simulateFile(unit + "model.optimizer = 'averaging'", option).err())
        .contains("server_rate is required");
    assertThat(simulateFile(unit + "model.dimension = 2047", option).err())
        .contains("use dimension 2048");
  }

  @Test
  void sitesOfLowWeightDoNotOutweighTheOthers() throws IOException {
    CommandResult result = simulateCsvSites("hospital", "1,a,0\n2,b,1\n", 0.05);

    assertThat(result.parseJson().get(1).get("auc").asDouble()).isEqualTo(1);
  }

  @Test
  void reportsTheSkippedRowsOfEveryFile() throws IOException {
    assertThat(simulateCsvSites("patient", "1,a,maybe\n2,b,0\n", 1).err())
        .contains("other.csv: the records are unusable", "held-out.csv: skipped line 4");
  }

  /** Of 8 sites, 5 have {@code otherRows} and {@code otherWeight}. */
  private CommandResult simulateCsvSites(String unit, String otherRows, double otherWeight)
      throws IOException {
    String rows = "1,a,1\n2,b,0\n";
    Files.writeString(directory.resolve("usual.csv"), "id,x,y\n" + rows.repeat(50));
    Files.writeString(directory.resolve("other.csv"), "id,x,y\n" + otherRows.repeat(50));
    Path heldOut = Files.writeString(directory.resolve("held-out.csv"), "id,x,y\n" + rows + "3,a,");
    String text =
        """
        name = 'test'
        model.dimension = 4096
        privacy = { unit = '%s', epsilon = 900, planned_rounds = 2 }
        records = { patient_id = 'id', label = 'y', categorical = ['x'] }
        regions = [{ id = 'north', sites = [%s%s] }]
        """
            .formatted(
                unit,
                "{ csv = 'usual.csv' },".repeat(3),
                "{ csv = 'other.csv', weight = %s },".formatted(otherWeight).repeat(5));
    Path file = Files.writeString(directory.resolve("f.toml"), text);
    return runCommand("simulate", file, "--json", "--held-out", heldOut);
  }

  private CommandResult simulateFile(String settings, String option) throws IOException {
    String text =
        "name = 'test'\nprivacy.planned_rounds = 12\nregions = [{ id = 'north', sites = 8 }]\n"
            + settings;
    return runCommand(
        "simulate", Files.writeString(directory.resolve("f.toml"), text), "--json", option);
  }
}
