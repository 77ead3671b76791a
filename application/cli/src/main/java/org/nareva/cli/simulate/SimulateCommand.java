package org.nareva.cli.simulate;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.Closer;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nareva.cli.common.Output;
import org.nareva.config.ConfigException;
import org.nareva.config.FederationFile;
import org.nareva.config.InitialModel;
import org.nareva.config.NodePlan;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.RecordsConfig;
import org.nareva.config.Roster;
import org.nareva.config.Settings;
import org.nareva.model.ServerOptimizer;
import org.nareva.model.evaluation.CalibrationLine;
import org.nareva.model.evaluation.Evaluation;
import org.nareva.model.fitting.ReferenceModel;
import org.nareva.model.hospital.RiskCalibration;
import org.nareva.model.hospital.UpdateLayout;
import org.nareva.model.patient.RoundLayout;
import org.nareva.privacy.Calibration;
import org.nareva.records.CsvRecords;
import org.nareva.records.Declaration;
import org.nareva.records.EncodedRecords;
import org.nareva.records.FeatureMap;
import org.nareva.records.InvalidRecordsException;
import org.nareva.records.RecordSource;
import org.nareva.records.synthetic.SyntheticRecords;
import org.nareva.storage.DurableFiles;
import org.nareva.tensors.FloatTensors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "simulate",
    description = "Rehearse a federation file on public or synthetic records. Spends no budget.")
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class SimulateCommand implements Callable<Integer> {
  private static final int SYNTHETIC_HELD_OUT_COUNT = 100_000;
  private static final int MAX_ROW_COUNT = 20;
  private static final double PLOT_COLUMNS_PER_AUC = 100;

  /** One model's quality on the held-out records. {@code round} is null for a baseline. */
  record Score(
      String model,
      @Nullable Long round,
      double auc,
      double predictedOverObserved,
      @Nullable Double calibrationSlope) {}

  @Spec CommandSpec spec;

  @Parameters(paramLabel = "FILE", description = "A federation file for the built-in trainer.")
  Path file;

  @Option(
      names = "--held-out",
      paramLabel = "CSV",
      description = "Labelled records of other patients. Required for CSV records.")
  @Nullable Path heldOutFile;

  @Option(
      names = "--max-dimension",
      paramLabel = "N",
      description =
          "Simulate a larger model with this many weights, or what its numeric columns need. Default: ${DEFAULT-VALUE}.")
  int maxDimension = 1 << 19;

  @Option(
      names = "--baselines",
      description = "Also train without noise: on all records, and on the largest site's.")
  boolean trainsBaselines;

  @Option(names = "--json", description = "Print a JSON array.")
  boolean json;

  private final List<Score> scores = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    FederationFile federation = FederationFile.load(file);
    if (federation.trainer() != null) {
      throw new ConfigException(
          file + " has a [trainer] table; only the built-in trainer can be simulated");
    }
    Path directory = Files.createTempDirectory("nareva-simulation");
    try (Closer closer = Closer.create()) {
      simulateFederation(federation, directory, closer);
    } finally {
      DurableFiles.deleteRecursively(directory);
    }
    if (json) {
      Output.printJson(spec.commandLine().getOut(), scores);
    }
    return ExitCode.OK;
  }

  private void simulateFederation(FederationFile federation, Path directory, Closer closer)
      throws IOException {
    InitialModel initial = federation.initialModel();
    Settings settings =
        initial == null ? reduceDimension(federation.settings()) : federation.settings();
    List<NodePlan> rosterSites =
        federation.nodes().stream().filter(node -> node.records() != null).toList();
    List<NodePlan> plans = omitSmallRegions(rosterSites);
    int minSiteCount = Math.max(Calibration.MIN_FLOOR, settings.minSites());
    if (plans.size() < minSiteCount) {
      throw new ConfigException(
          "%s has %d sites in regions of at least %d, but a round needs %d"
              .formatted(file, plans.size(), Roster.MIN_REGION_SITES, minSiteCount));
    }
    RecordSource heldOut = openHeldOut(plans.getFirst(), settings, directory, closer);
    List<TrainingSimulation.Site> sites = new ArrayList<>();
    for (NodePlan plan : plans) {
      RecordSource source =
          openSite(plan, settings, settings.createTrainingMap(), directory, closer);
      if (plan.records() instanceof RecordsConfig.Csv(Path path)
          && source instanceof EncodedRecords records) {
        printWarnings(path, records);
      }
      sites.add(new TrainingSimulation.Site(source, plan.weight(), plan.maxPatientCount()));
    }
    var simulation =
        new TrainingSimulation(
            settings,
            sites,
            rosterSites,
            initial == null
                ? settings.createBuiltInModel()
                : ServerOptimizer.createInitial(initial.readValues()),
            directory.resolve("copy"));
    long roundCount = settings.countRounds();
    for (long round = 1; round <= roundCount; round++) {
      FloatTensors model = simulation.runRound();
      if (round % Math.ceilDiv(roundCount, MAX_ROW_COUNT) == 0 || round == roundCount) {
        RecordSource scored =
            FeatureMap.fromModel(model, settings.records()).convertSource(heldOut);
        addScore("round " + round, round, Evaluation.createReport(model.values(), scored));
      }
      if (round == roundCount && RiskCalibration.fromWeights(model) == RiskCalibration.UNRELIABLE) {
        spec.commandLine()
            .getErr()
            .println(
                "Warning: the last version's risk_calibration is unreliable: the privacy noise is too"
                    + " high. Add sites, raise privacy.epsilon, or use the patient unit.");
      }
    }
    if (trainsBaselines) {
      var rawMap = FeatureMap.createRaw(settings.dimension(), settings.records());
      List<RecordSource> sources = new ArrayList<>();
      for (NodePlan plan : plans) {
        sources.add(openSite(plan, settings, rawMap, directory, closer));
      }
      int columnCount = rawMap.getColumnCount();
      addScore(
          "largest site",
          null,
          ReferenceModel.evaluate(findLargestSite(sources), heldOut, columnCount));
      addScore(
          "pooled",
          null,
          ReferenceModel.evaluate(RecordSource.concatenate(sources), heldOut, columnCount));
    }
  }

  private Settings reduceDimension(Settings settings) {
    int minDimension =
        settings.unit() == PrivacyUnit.PATIENT
            ? RoundLayout.computeFullDimension(settings.records())
            : UpdateLayout.computeFullDimension(settings.records());
    return settings.withDimension(
        Math.min(Math.max(maxDimension, minDimension), settings.dimension()));
  }

  private static RecordSource openSite(
      NodePlan plan, Settings settings, FeatureMap featureMap, Path directory, Closer closer)
      throws IOException {
    return switch (Objects.requireNonNull(plan.records())) {
      case RecordsConfig.Synthetic(long seed, int hospitalIndex, int recordCount) ->
          new SyntheticRecords(seed, hospitalIndex, recordCount, settings.dimension());
      case RecordsConfig.Csv(Path path) ->
          closer.register(
              EncodedRecords.encodeFile(
                  openCsv(path, settings, featureMap),
                  directory,
                  settings.unit() == PrivacyUnit.PATIENT));
    };
  }

  /** Names each omitted region on standard error. */
  private List<NodePlan> omitSmallRegions(List<NodePlan> sites) {
    Multiset<String> regionIds = LinkedHashMultiset.create();
    sites.forEach(site -> regionIds.add(site.group()));
    for (Multiset.Entry<String> region : regionIds.entrySet()) {
      if (region.getCount() < Roster.MIN_REGION_SITES) {
        spec.commandLine()
            .getErr()
            .printf(
                "Region %s has %d sites, fewer than %d, so it is omitted, as in every real round.%n",
                region.getElement(), region.getCount(), Roster.MIN_REGION_SITES);
      }
    }
    return sites.stream()
        .filter(site -> regionIds.count(site.group()) >= Roster.MIN_REGION_SITES)
        .toList();
  }

  private RecordSource openHeldOut(
      NodePlan firstSite, Settings settings, Path directory, Closer closer) throws IOException {
    if (heldOutFile != null) {
      EncodedRecords records =
          closer.register(
              EncodedRecords.encodeFile(
                  openCsv(
                      heldOutFile,
                      settings,
                      FeatureMap.createRaw(settings.dimension(), settings.records())),
                  directory));
      printWarnings(heldOutFile, records);
      if (records.getSummary().getMinorityClassCount() == 0) {
        throw new InvalidRecordsException(heldOutFile, "AUC needs both labels");
      }
      return records;
    }
    if (firstSite.records() instanceof RecordsConfig.Synthetic synthetic) {
      return SyntheticRecords.createValidationSet(
          synthetic.seed(), SYNTHETIC_HELD_OUT_COUNT, settings.dimension());
    }
    throw new IllegalArgumentException(
        "--held-out is required, because the sites have CSV records");
  }

  private void printWarnings(Path path, EncodedRecords records) {
    for (String message : records.getSummary().listWarnings()) {
      spec.commandLine().getErr().println(Output.toSingleLine(path + ": " + message));
    }
  }

  private static CsvRecords openCsv(Path path, Settings settings, FeatureMap featureMap)
      throws IOException {
    if (settings.records() == null) {
      throw new ConfigException("the federation has no [records] table that describes " + path);
    }
    return new CsvRecords(path, settings.records(), featureMap)
        .withDeclaration(Declaration.readBeside(path));
  }

  private static RecordSource findLargestSite(List<RecordSource> sites) throws IOException {
    NavigableMap<Long, RecordSource> sitesBySize = new TreeMap<>();
    for (RecordSource site : sites) {
      long[] recordCount = {0};
      site.forEach(_ -> recordCount[0]++);
      sitesBySize.putIfAbsent(recordCount[0], site);
    }
    return sitesBySize.sequencedValues().getLast();
  }

  private void addScore(String name, @Nullable Long round, Evaluation.Report report) {
    CalibrationLine line = report.calibrationLine();
    double ratio = report.meanPrediction() * report.recordCount() / report.positiveCount();
    scores.add(new Score(name, round, report.auc(), ratio, line == null ? null : line.slope()));
    if (json) {
      return;
    }
    PrintWriter out = spec.commandLine().getOut();
    if (scores.size() == 1) {
      out.println(
          "MODEL         PREDICTED/OBSERVED  SLOPE  AUC     0.5       0.6       0.7       0.8       0.9");
    }
    out.printf(
        Locale.ROOT,
        "%-12s  %-18.3f  %-5s  %.4f  |%s%n",
        name,
        ratio,
        line == null ? "-" : String.format(Locale.ROOT, "%.2f", line.slope()),
        report.auc(),
        "#".repeat((int) Math.round(PLOT_COLUMNS_PER_AUC * Math.max(0, report.auc() - 0.5))));
  }
}
