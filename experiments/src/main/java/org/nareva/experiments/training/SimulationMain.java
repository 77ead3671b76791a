package org.nareva.experiments.training;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nareva.config.FederationFile;
import org.nareva.config.NodePlan;
import org.nareva.config.Optimizer;
import org.nareva.config.RecordsConfig;
import org.nareva.config.Settings;
import org.nareva.derivation.CalibrationForecast;
import org.nareva.experiments.training.SimulatedRun.Participation;
import org.nareva.model.evaluation.Evaluation;
import org.nareva.model.hospital.RiskCalibration;
import org.nareva.privacy.Calibration;
import org.nareva.records.CsvRecords;
import org.nareva.records.EncodedRecords;
import org.nareva.records.FeatureMap;
import org.nareva.records.RecordSource;
import org.nareva.records.synthetic.SyntheticRecords;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Prints one CSV row for each evaluated version of each simulated run. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Simulate the training of federation files.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class SimulationMain implements Callable<Integer> {
  private static final int VALIDATION_RECORD_COUNT = 100_000;

  @Spec CommandSpec spec;

  @Parameters(
      arity = "1..*",
      description = "CSV records need held-out.csv beside the first site's file.")
  List<Path> files;

  @Option(names = "--runs", description = "Runs of each file.")
  int runCount = 10;

  @Option(names = "--seed", description = "Of the first run's noise. Each run has the next.")
  long firstSeed = 1;

  @Option(names = "--optimizer", description = "Replaces model.optimizer.")
  @Nullable Optimizer optimizer;

  @Option(names = "--max-dimension", description = "The noise stays that of model.dimension.")
  int maxDimension = 1 << 16;

  @Option(names = "--dropouts", description = "The fraction that checks in but does not deliver.")
  double dropoutFraction;

  @Option(names = "--sample", description = "Train max(this, listed sites / round) sites a round.")
  int sampleSize = Integer.MAX_VALUE;

  @Option(names = "--stop-after", description = "End early, without changing the schedule.")
  long maxRoundCount = Long.MAX_VALUE;

  @Option(names = "--every-version", description = "Evaluate all versions, not only the last.")
  boolean evaluatesEveryVersion;

  @Option(
      names = "--copy-step",
      description = "The training copy's step in noise deviations; 0 is lossless.")
  double copyStep;

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new SimulationMain()).setCaseInsensitiveEnumValuesAllowed(true);
  }

  @Override
  public Integer call() throws IOException {
    spec.commandLine()
        .getOut()
        .println("file,seed,version,auc,predicted_over_observed,brier_skill,assessment,forecast");
    for (int index = 0; index < files.size(); index++) {
      simulateFile(files.get(index), firstSeed + (long) index * runCount);
    }
    return 0;
  }

  private void simulateFile(Path file, long seed) throws IOException {
    FederationFile federation = FederationFile.load(file);
    Settings settings = overrideSettings(federation.settings());
    List<RecordsConfig> configs =
        federation.nodes().stream().map(NodePlan::records).filter(Objects::nonNull).toList();
    List<RecordSource> sources = new ArrayList<>();
    try {
      for (RecordsConfig config : configs) {
        sources.add(openRecords(config, settings));
      }
      sources.add(
          switch (configs.getFirst()) {
            case RecordsConfig.Synthetic synthetic ->
                SyntheticRecords.createValidationSet(
                    synthetic.seed(), VALIDATION_RECORD_COUNT, settings.dimension());
            case RecordsConfig.Csv(Path path) ->
                openRecords(new RecordsConfig.Csv(path.resolveSibling("held-out.csv")), settings);
          });
      int siteCount = configs.size();
      Calibration calibration =
          Calibration.compute(
              federation.settings().dimension(),
              siteCount,
              Calibration.computeFloor(settings.minSites(), settings.floorFraction(), siteCount),
              settings.budget().getAllowance());
      var scenario =
          new Scenario(
              file,
              settings,
              calibration,
              sources.subList(0, siteCount),
              sources.getLast(),
              new CalibrationForecast(federation.settings(), siteCount, 1).hasLowNoise());
      IntStream.range(0, runCount).parallel().forEach(run -> simulateRun(scenario, seed + run));
    } finally {
      for (RecordSource source : sources) {
        if (source instanceof EncodedRecords encoded) {
          encoded.close();
        }
      }
    }
  }

  private record Scenario(
      Path file,
      Settings settings,
      Calibration calibration,
      List<RecordSource> sites,
      RecordSource heldOut,
      boolean isForecastCalibrated) {}

  private void simulateRun(Scenario scenario, long seed) {
    var run = new SimulatedRun(scenario.settings(), scenario.calibration(), scenario.sites(), seed);
    int listedCount = (int) Math.round(scenario.sites().size() * (1 - dropoutFraction));
    long roundCount = Math.min(maxRoundCount, scenario.settings().countRounds());
    try {
      for (long round = 1; round <= roundCount; round++) {
        int trainedCount = Math.clamp(sampleSize, (int) (listedCount / round), listedCount);
        run.runRound(
            copyStep == 0 ? run.getWeights() : run.quantizeWeights(copyStep),
            new Participation(listedCount, trainedCount));
        if (evaluatesEveryVersion || round == roundCount) {
          Evaluation.Report report =
              Evaluation.createReport(
                  run.getWeights().values(),
                  FeatureMap.fromModel(run.getWeights(), scenario.settings().records())
                      .convertSource(scenario.heldOut()));
          spec.commandLine()
              .getOut()
              .printf(
                  Locale.ROOT,
                  "%s,%d,%d,%.5f,%.4f,%.5f,%s,%b%n",
                  scenario.file(),
                  seed,
                  round,
                  report.auc(),
                  report.meanPrediction() * report.recordCount() / report.positiveCount(),
                  1 - report.brierScore() / report.constantBrierScore(),
                  RiskCalibration.fromWeights(run.getWeights()).getLabel(),
                  scenario.isForecastCalibrated());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Settings overrideSettings(Settings settings) {
    return new Settings(
        Math.min(settings.dimension(), maxDimension),
        settings.budget(),
        settings.minSites(),
        settings.floorFraction(),
        settings.clipNorm(),
        settings.serverRate(),
        Objects.requireNonNullElse(optimizer, settings.optimizer()),
        settings.training(),
        settings.records(),
        settings.schedule(),
        settings.initialModelSha256());
  }

  private static RecordSource openRecords(RecordsConfig config, Settings settings)
      throws IOException {
    return switch (config) {
      case RecordsConfig.Synthetic(long seed, int hospitalIndex, int recordCount) ->
          new SyntheticRecords(seed, hospitalIndex, recordCount, settings.dimension());
      case RecordsConfig.Csv(Path path) ->
          EncodedRecords.encodeFile(
              new CsvRecords(
                  path, Objects.requireNonNull(settings.records()), settings.createTrainingMap()),
              Path.of(System.getProperty("java.io.tmpdir")));
    };
  }
}
