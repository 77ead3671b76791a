package org.nareva.experiments.training;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.FederationFile;
import org.nareva.config.Settings;
import org.nareva.experiments.training.SimulatedRun.Participation;
import org.nareva.model.evaluation.Evaluation;
import org.nareva.model.evaluation.Evaluation.Report;
import org.nareva.model.hospital.RiskCalibration;
import org.nareva.privacy.Calibration;
import org.nareva.records.RecordSource;
import org.nareva.records.synthetic.SyntheticRecords;

/** The calibration targets under default tuning. The averaging optimizer is format 1's step. */
class SimulatedRunTest {
  private static final int DIMENSION = 1 << 14;
  private static final int DATA_SEED = 40;

  @TempDir Path directory;

  private record Version(Report report, RiskCalibration assessment) {
    boolean isCalibrated() {
      double ratio = report.meanPrediction() * report.recordCount() / report.positiveCount();
      return Math.abs(ratio - 1) <= 0.25 && report.brierScore() <= report.constantBrierScore();
    }
  }

  @Test
  void lastVersionOf36UnequalHospitalsIsCalibratedIn9RunsOf10() throws IOException {
    List<Version> calibrated = simulateSmallFederations("calibrated", 10);
    List<Version> averaged = simulateSmallFederations("averaging", 4);

    assertThat(calibrated).filteredOn(Version::isCalibrated).hasSizeGreaterThanOrEqualTo(9);
    assertThat(averaged).filteredOn(Version::isCalibrated).hasSizeLessThan(3);
    assertThat(computeMeanAuc(calibrated)).isGreaterThan(computeMeanAuc(averaged));
  }

  @Test
  void versionsOf1400SitesAreCalibratedAfterTheFirst() throws IOException {
    List<Version> calibrated =
        simulateRun(loadSettings(1400, 2160, "calibrated"), 1400, _ -> 4000, 10, 1);
    List<Version> averaged =
        simulateRun(loadSettings(1400, 2160, "averaging"), 1400, _ -> 4000, 2, 1);

    assertThat(calibrated.subList(1, 10)).allMatch(Version::isCalibrated);
    assertThat(calibrated.getFirst().assessment()).isEqualTo(RiskCalibration.UNRELIABLE);
    assertThat(calibrated.getLast().assessment()).isEqualTo(RiskCalibration.UNCALIBRATED);
    assertThat(averaged).noneMatch(Version::isCalibrated);
  }

  @Test
  void everyVersionOfTooFewSitesIsUnreliable() throws IOException {
    assertThat(simulateRun(loadSettings(8, 10, "calibrated"), 8, _ -> 4000, 10, 1))
        .allMatch(version -> version.assessment() == RiskCalibration.UNRELIABLE);
  }

  @Test
  void commandPrintsOneRowForEachRun() throws IOException {
    var output = new StringWriter();
    int status =
        SimulationMain.createCommandLine()
            .setOut(new PrintWriter(output))
            .execute("--runs=2", writeFederation(8, 2, "calibrated").toString());

    assertThat(status).isZero();
    assertThat(output.toString().lines().skip(1))
        .hasSize(2)
        .allMatch(row -> row.endsWith(",unreliable,false"));
  }

  private List<Version> simulateSmallFederations(String optimizer, int runCount)
      throws IOException {
    Settings settings = loadSettings(36, 10, optimizer);
    List<Version> lastVersions = new ArrayList<>();
    for (int seed = 0; seed < runCount; seed++) {
      lastVersions.add(
          simulateRun(settings, 36, site -> (int) (300 * Math.pow(1.09, site)), 10, seed)
              .getLast());
    }
    return lastVersions;
  }

  private static List<Version> simulateRun(
      Settings settings,
      int siteCount,
      IntUnaryOperator recordCountBySite,
      int roundCount,
      long seed)
      throws IOException {
    List<RecordSource> sites =
        IntStream.range(0, siteCount)
            .<RecordSource>mapToObj(
                site ->
                    new SyntheticRecords(
                        DATA_SEED, site, recordCountBySite.applyAsInt(site), DIMENSION))
            .toList();
    int floor = Calibration.computeFloor(settings.minSites(), settings.floorFraction(), siteCount);
    var calibration =
        Calibration.compute(4_000_000, siteCount, floor, settings.budget().getAllowance());
    var run = new SimulatedRun(settings, calibration, sites, seed);
    RecordSource heldOut = SyntheticRecords.createValidationSet(DATA_SEED, 10_000, DIMENSION);
    List<Version> versions = new ArrayList<>();
    while (versions.size() < roundCount) {
      run.runRound(run.getWeights(), new Participation(siteCount, Math.min(siteCount, 100)));
      versions.add(
          new Version(
              Evaluation.createReport(run.getWeights().values(), heldOut),
              RiskCalibration.fromWeights(run.getWeights())));
    }
    return versions;
  }

  private static double computeMeanAuc(List<Version> versions) {
    return versions.stream().mapToDouble(version -> version.report().auc()).average().orElseThrow();
  }

  private Settings loadSettings(int siteCount, int plannedRounds, String optimizer)
      throws IOException {
    return FederationFile.load(writeFederation(siteCount, plannedRounds, optimizer)).settings();
  }

  private Path writeFederation(int siteCount, int plannedRounds, String optimizer)
      throws IOException {
    return Files.writeString(
        directory.resolve("federation.toml"),
        """
        name = "test"
        privacy.unit = "hospital"
        privacy.planned_rounds = %d
        model = { dimension = %d, optimizer = "%s" }
        regions = [{ id = "north", sites = %d }]
        """
            .formatted(plannedRounds, DIMENSION, optimizer, siteCount));
  }
}
