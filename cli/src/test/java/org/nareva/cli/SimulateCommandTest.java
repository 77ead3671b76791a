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

  private CommandResult simulateFile(String settings, String option) throws IOException {
    String text =
        "name = 'test'\nprivacy.planned_rounds = 12\nregions = [{ id = 'north', sites = 8 }]\n"
            + settings;
    return runCommand(
        "simulate", Files.writeString(directory.resolve("f.toml"), text), "--json", option);
  }
}
