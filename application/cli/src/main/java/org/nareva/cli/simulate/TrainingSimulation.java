package org.nareva.cli.simulate;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.nareva.config.NodePlan;
import org.nareva.config.Settings;
import org.nareva.derivation.ServerStep;
import org.nareva.masking.Keystream;
import org.nareva.model.Checkpoint;
import org.nareva.model.ModelDescription;
import org.nareva.model.copies.TrainingCopy;
import org.nareva.model.hospital.ReadmissionTrainer;
import org.nareva.model.patient.PatientTrainer;
import org.nareva.privacy.Calibration;
import org.nareva.privacy.Release;
import org.nareva.privacy.SizeClasses;
import org.nareva.records.RecordSource;
import org.nareva.records.TimeBudget;
import org.nareva.tensors.FloatTensors;

/**
 * A federation's rounds in one process, with the product's trainers, clipping, rounding, training
 * copy and server step. There is no masking or network, and no site drops out. One site's noise is
 * drawn, and scaled to the deviation of the total.
 */
final class TrainingSimulation {
  /** {@code weight} and {@code maxPatientCount} are the site's in the roster. */
  record Site(RecordSource records, double weight, int maxPatientCount) {}

  private final Settings settings;
  private final List<Site> sites;
  private final double rosterWeight;
  private final SizeClasses sizeClasses;
  private final Path copyFile;
  private Checkpoint checkpoint;
  private long round;

  /**
   * {@code rosterSites} include the sites that take no part. {@code copyFile} is overwritten in
   * each round.
   */
  TrainingSimulation(
      Settings settings,
      List<Site> sites,
      List<NodePlan> rosterSites,
      Checkpoint initial,
      Path copyFile) {
    this.settings = settings;
    this.sites = sites;
    rosterWeight = rosterSites.stream().mapToDouble(NodePlan::weight).sum();
    sizeClasses =
        SizeClasses.create(rosterSites.stream().mapToInt(NodePlan::maxPatientCount).toArray());
    this.copyFile = copyFile;
    checkpoint = initial;
  }

  /** Runs the next round, and returns its published weights. */
  FloatTensors runRound() throws IOException {
    Optional<byte[]> copy = TrainingCopy.encode(checkpoint);
    round++;
    Calibration calibration =
        settings.computeCalibration(
            settings.dimension(),
            sizeClasses,
            Calibration.computeFloor(settings.minSites(), settings.floorFraction(), sites.size()));
    FloatTensors model =
        copy.isEmpty()
            ? checkpoint.weights()
            : TrainingCopy.read(Files.write(copyFile, copy.get()), settings.dimension());
    long[] sum = new long[Release.getLength(settings.dimension())];
    sites.parallelStream().forEach(site -> addContribution(site, model, calibration, sum));

    int[] aggregate =
        Release.create(
            new float[settings.dimension()], 1, 1, calibration, Keystream.createSecret());
    double noiseFactor =
        calibration.getStandardDeviation(sites.size())
            / calibration.withoutModulusSwitch().getStandardDeviation(1);
    for (int index = 0; index < aggregate.length; index++) {
      aggregate[index] =
          (int)
              Math.rint(
                  (double) sum[index] / calibration.quantizationStep()
                      + noiseFactor * aggregate[index]);
    }
    checkpoint =
        ServerStep.createWeighted(
                settings,
                calibration,
                aggregate,
                sites.size(),
                sites.stream().mapToDouble(Site::weight).sum(),
                rosterWeight,
                settings.countRounds() - round)
            .apply(checkpoint.optimizerState())
            .withDescription(
                new ModelDescription(
                    "simulation", ModelDescription.Privacy.NOISED, settings.records()));
    return checkpoint.weights();
  }

  /** {@code sum} is in grid units. */
  private void addContribution(Site site, FloatTensors model, Calibration calibration, long[] sum) {
    try {
      if (calibration.query().hasPatientUnit()) {
        long[] rounded =
            new PatientTrainer(site.records(), settings.records())
                .computeSum(model)
                .roundValues(calibration, site.maxPatientCount());
        synchronized (sum) {
          Arrays.setAll(sum, index -> sum[index] + rounded[index]);
        }
        return;
      }
      float[] update =
          new ReadmissionTrainer(
                  site.records(), settings.records(), settings.training(), settings::clipNorm)
              .computeUpdate(model, round, TimeBudget.createUnlimited());
      int[] rounded = new int[sum.length];
      Release.roundUpdate(
          rounded, update, settings.clipNorm(), site.weight(), Keystream.createSecret());
      synchronized (sum) {
        Arrays.setAll(sum, index -> sum[index] + rounded[index]);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
