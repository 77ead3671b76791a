package org.nareva.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.ServerInterceptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.AggregatorNode;
import org.nareva.aggregator.AggregatorOptions;
import org.nareva.bench.checker.HistoryChecker;
import org.nareva.client.GroupClient;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.Optimizer;
import org.nareva.config.Provisioner;
import org.nareva.config.RecordsConfig;
import org.nareva.config.Role;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.keyholder.KeyHolderNode;
import org.nareva.model.TrainingSettings;
import org.nareva.privacy.Budget;
import org.nareva.records.RecordSchema;
import org.nareva.site.SiteNode;
import org.nareva.site.SiteProcess;
import org.nareva.site.training.TrainerTrial;
import org.nareva.site.training.TrainingPlan;

/** Real nodes train on CSV records that hold the marker, under every observer. */
class MarkedRecordsTest {
  private static final int ROUND_COUNT = 2;

  @TempDir Path directory;
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  @AfterEach
  void closeResources() throws Exception {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }

  @Test
  @Timeout(180)
  void keepsRecordsAtTheSitesAndEveryOtherPromise() throws Exception {
    Recorder recorder = Recorder.open(directory.resolve("history"));
    resources.push(recorder);
    Path records = writeRecords(recorder.getMarker());
    FederationFile plan =
        FederationFile.createLocal(createSettings(), List.of(8), 1, 3)
            .mapNodes(
                node ->
                    node.role() == Role.SITE
                        ? node.withRecords(1, new RecordsConfig.Csv(records))
                        : node);
    FederationDirectory federation = Provisioner.create(plan, directory.resolve("federation"));
    List<NodeConfig> aggregators = new ArrayList<>();
    for (var node : plan.nodes()) {
      NodeConfig config = federation.loadNode(node.id());
      var interceptors = List.<ServerInterceptor>of(new ServerObserver(recorder, config));
      switch (node.role()) {
        case SITE -> startSite(recorder, config);
        case KEY_HOLDER -> resources.push(KeyHolderNode.start(config, interceptors, _ -> {}));
        case REGION, NATIONAL -> {
          aggregators.add(config);
          resources.push(
              AggregatorNode.start(config, new AggregatorOptions(_ -> {}, interceptors)));
        }
        case OPERATOR -> {}
      }
    }
    var lastVersionRead = new CountDownLatch(1);
    Map<String, Path> dataDirectories =
        aggregators.stream()
            .collect(Collectors.toMap(node -> node.getSelf().id(), NodeConfig::getDataDirectory));
    ModelWatcher watcher =
        ModelWatcher.start(
            recorder,
            aggregators.stream().map(config -> Replica.of(config, null)).toList(),
            new LocalDisks(
                dataDirectories, List.copyOf(dataDirectories.values()), recorder.getMarker()),
            null,
            2,
            0,
            read -> {
              if (read.version() == ROUND_COUNT) {
                lastVersionRead.countDown();
              }
            });
    resources.push(watcher);

    lastVersionRead.await();
    watcher.finish();

    List<HistoryEntry> history = History.read(directory.resolve("history"));
    assertThat(HistoryChecker.check(history)).isEmpty();
    assertThat(history.stream().map(entry -> entry.event().getClass().getSimpleName()).distinct())
        .contains(
            "ReleaseDrawn",
            "OfferSent",
            "UploadStarted",
            "ReceiptReceived",
            "PayloadSampled",
            "SummaryOffered",
            "SummaryAccepted",
            "ApprovalRequested",
            "ShareSumSent",
            "VersionAudited",
            "DisksScanned");
  }

  private void startSite(Recorder recorder, NodeConfig config) throws IOException {
    var observer = new SiteObserver(recorder, config);
    var upstream = new GroupClient(config, config.getSelf().group(), List.of(observer));
    resources.push(upstream);
    TrainingPlan plan =
        TrainerTrial.run(config, SiteNode.createTrainer(config), /* sharesCores= */ true);
    resources.push(
        SiteNode.start(
            config,
            new SiteProcess(1),
            plan.withTrainer(observer.plantMarker(plan.trainer())),
            upstream,
            observer));
  }

  private Path writeRecords(Marker marker) throws IOException {
    String rows = "%1$s,%1$s,yes\n%1$s,other,no\n".formatted(marker.getText());
    return Files.writeString(
        directory.resolve("records.csv"), "patient,diagnosis,readmitted\n" + rows.repeat(20));
  }

  private static Settings createSettings() {
    Duration timeout = Duration.ofSeconds(60);
    return new Settings(
        5000,
        new Budget(8, 1e-6, ROUND_COUNT),
        8,
        Settings.DEFAULT_FLOOR_FRACTION,
        Settings.DEFAULT_CLIP_NORM,
        1,
        Optimizer.CALIBRATED,
        TrainingSettings.DEFAULT,
        RecordSchema.create(
            "readmitted",
            List.of("yes"),
            List.of("no"),
            List.of("diagnosis"),
            List.of(),
            List.of()),
        new Schedule(Duration.ZERO, timeout, timeout, timeout, timeout, ROUND_COUNT, false),
        /* initialModelSha256= */ null);
  }
}
