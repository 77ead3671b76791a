package org.nareva.cli.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.nareva.client.RegionClient;
import org.nareva.config.ConfigException;
import org.nareva.config.NodeConfig;
import org.nareva.config.RecordsConfig;
import org.nareva.monitoring.EventLogs;
import org.nareva.monitoring.Monitor;
import org.nareva.site.SiteEvent;
import org.nareva.site.SiteNode;
import org.nareva.site.SiteProcess;
import org.nareva.site.StartUpDelivery;
import org.nareva.site.training.TrainerTrial;
import org.nareva.site.training.TrainingPlan;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "site", description = "Run a hospital's node.")
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class SiteCommand extends NodeCommand {
  static final String SHARED_CORES = "--shared-cores";

  /** Set by {@code up}, whose sites share one machine even if each has its own process. */
  @Option(
      names = SHARED_CORES,
      description =
          "For a trial federation: let sites with records share the process and its cores. Their times can then depend on their records.")
  boolean sharedCores;

  @Parameters(
      paramLabel = "NODE",
      arity = "1..*",
      description =
          "The site's directory or node.toml. Several sites with synthetic records can share the process.")
  List<Path> paths;

  @Override
  void startNodes(Monitor monitor) throws IOException {
    List<NodeConfig> configs = paths.stream().map(path -> loadConfig(path, "site")).toList();
    requireOwnProcess(configs);
    List<StartUpDelivery> deliveries = new ArrayList<>();
    List<RegionClient> upstreams = new ArrayList<>();
    for (NodeConfig config : configs) {
      RegionClient upstream = registerResource(new RegionClient(config));
      upstreams.add(upstream);
      deliveries.add(
          registerResource(new StartUpDelivery(config, upstream, createListener(config, monitor))));
    }
    deliveries.forEach(StartUpDelivery::awaitTrialStart);
    // No site starts, and so none spends, unless every trainer has passed its trial.
    List<TrainingPlan> plans =
        configs.parallelStream()
            .map(config -> createPlan(config, sharedCores || configs.size() > 1))
            .toList();
    System.gc(); // The rounds' arrays then reuse the memory of the trials' arrays.
    var process = new SiteProcess(configs.size());
    for (int index = 0; index < configs.size(); index++) {
      NodeConfig config = configs.get(index);
      String id = config.getSelf().id();
      TrainingPlan plan = plans.get(index);
      deliveries.get(index).close();
      RegionClient upstream = upstreams.get(index);
      var listener = createListener(config, monitor);
      SiteNode node = registerResource(SiteNode.start(config, process, plan, upstream, listener));
      monitor.addSite(config, node);
      EventLogs.getLogger(id)
          .info(
              "started in region {}, with a training duration of {} ms",
              config.getSelf().group(),
              plan.duration().toMillis());
    }
  }

  /** A site that waits for another's trainer sends at a time that shows that trainer's work. */
  private void requireOwnProcess(List<NodeConfig> configs) {
    for (NodeConfig config : configs) {
      if (configs.size() > 1 && !sharedCores && TrainerTrial.hasRealRecords(config)) {
        throw new ConfigException(
            "%s has its own records or trainer, and cannot share a process with other sites, whose times would depend on those records; run one 'nareva site' for each, or pass %s in a trial federation"
                .formatted(config.getSelf().id(), SHARED_CORES));
      }
    }
  }

  private Consumer<SiteEvent> createListener(NodeConfig config, Monitor monitor) {
    return EventLogs.createSiteListener(config.getSelf().id())
        .andThen(monitor.createSiteListener(config))
        .andThen(this::exitAfterDamage);
  }

  private void exitAfterDamage(SiteEvent event) {
    if (event instanceof SiteEvent.ReleaseDamaged damaged) {
      exitOnFailure(CompletableFuture.failedFuture(damaged.cause()));
    }
  }

  /**
   * Absent records may be mounted later, so they give the status that a supervisor retries. Under
   * {@code up}, which restarts nothing, they remain bad input.
   */
  private TrainingPlan createPlan(NodeConfig config, boolean sharesCores) {
    // Checked first, because the mount can appear during the trial.
    if (sharedCores
        || !(config.getRecords() instanceof RecordsConfig.Csv(Path path))
        || !isAbsent(path)) {
      return runTrial(config, sharesCores);
    }
    try {
      return runTrial(config, sharesCores); // An own trainer need not read the path.
    } catch (UncheckedIOException | ConfigException e) {
      throw new IllegalStateException(
          "records.csv %s is missing or empty, as before its file system is mounted: %s"
              .formatted(path, e.getMessage()),
          e);
    }
  }

  /** An unused mount point is a directory that is empty or unreadable. */
  private static boolean isAbsent(Path records) {
    if (!Files.isDirectory(records)) {
      return !Files.exists(records);
    }
    String[] names = records.toFile().list();
    return names == null || names.length == 0;
  }

  private static TrainingPlan runTrial(NodeConfig config, boolean sharesCores) {
    try {
      return TrainerTrial.runAtStartUp(config, sharesCores);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
