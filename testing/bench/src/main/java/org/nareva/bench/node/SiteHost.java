package org.nareva.bench.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.control.NodeEvent;
import org.nareva.bench.control.NodeEvent.Kind;
import org.nareva.bench.history.HistoryEvent;
import org.nareva.bench.history.Recorder;
import org.nareva.bench.history.SiteObserver;
import org.nareva.bench.workload.SiteIndex;
import org.nareva.bench.workload.SitePlan;
import org.nareva.bench.workload.Workload;
import org.nareva.client.RegionClient;
import org.nareva.config.NodeConfig;
import org.nareva.model.Trainer;
import org.nareva.monitoring.EventLogs;
import org.nareva.site.SiteEvent;
import org.nareva.site.SiteNode;
import org.nareva.site.SiteProcess;
import org.nareva.site.training.TrainerTrial;
import org.nareva.site.training.TrainingPlan;

/** Starts the sites of one process, each with its own identity, ledger and connections. */
final class SiteHost {
  private final RunnerConnection runner;
  private final Recorder recorder;
  private final Workload workload;
  private final SitePlan plan;
  private final @Nullable SiteReaders readers;
  private final SiteProcess process;

  SiteHost(
      RunnerConnection runner, Recorder recorder, Workload workload, int siteCount, Path federation)
      throws IOException {
    readers = workload.sitesRead() ? new SiteReaders(runner, workload, federation) : null;
    process = new SiteProcess(siteCount);
    this.runner = runner;
    this.recorder = recorder;
    this.workload = workload;
    this.plan = new SitePlan(workload);
  }

  SiteNode startSite(SiteIndex site, NodeConfig config) throws IOException {
    var observer = new SiteObserver(recorder, config);
    var silencer = new SiteSilencer(runner);
    var upstream =
        new DropoutUpstream(
            new RegionClient(config, List.of(observer, silencer)),
            silencer,
            round -> plan.findDropout(site, round),
            workload.rounds(),
            (kind, round) -> runner.report(createEvent(site, kind, round)));
    Trainer trainer =
        switch (workload.trainer()) {
          case RANDOM ->
              workload.hasStreamingTrainer()
                  ? new RandomTrainer(plan, site).toStreamingTrainer()
                  : new RandomTrainer(plan, site);
          case READMISSION -> SiteNode.createTrainer(config);
        };
    Consumer<SiteEvent> listener =
        observer
            .andThen(EventLogs.createSiteListener(site.formatId()))
            .andThen(event -> handleEvent(site, event));
    // Sites share a host's cores even if each has its own process.
    TrainingPlan training = TrainerTrial.run(config, trainer, /* sharesCores= */ true);
    return SiteNode.start(
        config, process, training.withTrainer(observer.plantMarker(trainer)), upstream, listener);
  }

  private void handleEvent(SiteIndex site, SiteEvent event) {
    if (event instanceof SiteEvent.Recorded) {
      runner.reportTrigger(createEvent(site, Kind.RECORDED, event.round()));
    } else if (event instanceof SiteEvent.RoundOpened) {
      runner.report(createEvent(site, Kind.JOINED, event.round()));
      if (readers != null) {
        readers.startReading(site, event.round());
      }
    } else if (event instanceof SiteEvent.Delivered) {
      runner.report(createEvent(site, Kind.DELIVERED, event.round()));
      if (plan.findDropout(site, event.round()).isPresent()) {
        recorder.append(new HistoryEvent.SiteSilenced(site.formatId(), event.round()));
      }
    } else if (event instanceof SiteEvent.ModelDownloaded) {
      runner.report(createEvent(site, Kind.DOWNLOADED, event.round()));
      try {
        Thread.sleep(plan.getExtraTrainingTime(site, event.round()));
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private static NodeEvent createEvent(SiteIndex site, Kind kind, long round) {
    return new NodeEvent(0, kind, site.formatId(), site.formatRegionId(), round, 0, "");
  }
}
