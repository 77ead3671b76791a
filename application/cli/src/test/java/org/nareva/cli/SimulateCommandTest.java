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
    CommandResult result = simulateFile("privacy.unit = 'hospital'", "--max-dimension=1000");
    JsonNode hospital = result.parseJson();

    double auc = patient.get(11).get("auc").asDouble();
    assertThat(patient.get(13).get("model").asString()).isEqualTo("pooled");
    assertThat(auc).isCloseTo(patient.get(13).get("auc").asDouble(), within(0.03));
    assertThat(auc).isGreaterThan(hospital.get(11).get("auc").asDouble());
    assertThat(result.err()).contains("risk_calibration is unreliable");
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
    assertThat(
            simulateFile(
                    unit
                        + "model.dimension = 40\nrecords = { patient_id = 'id', label = 'y', numeric = ['x'] }",
                    option)
                .err())
        .contains("40 is too small for 1 numeric columns");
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

  @Test
  void omitsARegionOfSevenSites() throws IOException {
    CommandResult result =
        simulateCsvRegions(
            "hospital",
            "1,a,0\n2,b,1\n",
            formatRegion("north", "{ csv = 'usual.csv', weight = 0.3 },".repeat(8))
                + formatRegion("south", "{ csv = 'other.csv' },".repeat(7)));

    assertThat(result.parseJson().get(1).get("auc").asDouble()).isEqualTo(1);
    assertThat(result.err()).contains("Region south has 7 sites");
  }

  @Test
  void refusesAFederationWithoutARegionOfEightSites() throws IOException {
    String sites = "{ csv = 'usual.csv' },".repeat(7);

    CommandResult result =
        simulateCsvRegions(
            "hospital", "", formatRegion("north", sites) + formatRegion("south", sites));

    assertThat(result.status()).isEqualTo(2);
    assertThat(result.err()).contains("has 0 sites in regions of at least 8");
  }

  private static String formatRegion(String id, String sites) {
    return "{ id = '%s', sites = [%s] },".formatted(id, sites);
  }

  /** Of 8 sites, 5 have {@code otherRows} and {@code otherWeight}. */
  private CommandResult simulateCsvSites(String unit, String otherRows, double otherWeight)
      throws IOException {
    String sites =
        "{ csv = 'usual.csv' },".repeat(3)
            + "{ csv = 'other.csv', weight = %s },".formatted(otherWeight).repeat(5);
    return simulateCsvRegions(unit, otherRows, formatRegion("north", sites));
  }

  private CommandResult simulateCsvRegions(String unit, String otherRows, String regions)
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
        regions = [%s]
        """
            .formatted(unit, regions);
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
