package org.nareva.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.nareva.aggregator.AggregatorNode;
import org.nareva.aggregator.AggregatorOptions;
import org.nareva.config.NodeConfig;
import org.nareva.monitoring.EventLogs;
import org.nareva.monitoring.Monitor;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "aggregator", description = "Run a regional or national replica.")
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class AggregatorCommand extends NodeCommand {
  /** How long a signal waits for the start. */
  private static final int START_TIMEOUT_SECONDS = 20;

  @Parameters(paramLabel = "NODE", description = "The replica's directory or node.toml.")
  Path path;

  @Option(
      names = "--override-fence",
      description =
          "Start without an answer from every peer. Refused for an empty or damaged disk."
              + " Committed data can be lost if the disk is an old copy.")
  boolean overrideFence;

  @Override
  void startNodes(Monitor monitor) throws IOException {
    NodeConfig config = loadConfig(path, "aggregator");
    String id = config.getSelf().id();
    AggregatorOptions options =
        new AggregatorOptions(
            EventLogs.createAggregatorListener(id)
                .andThen(monitor.createAggregatorListener(config)),
            List.of(),
            overrideFence);
    // The start uses up the restart token, so a signal during it must still close the replica.
    var started = new CompletableFuture<AutoCloseable>();
    registerResource(() -> started.get(START_TIMEOUT_SECONDS, TimeUnit.SECONDS).close());
    AggregatorNode node;
    try {
      node = AggregatorNode.start(config, options);
      started.complete(node);
    } finally {
      started.complete(() -> {});
    }
    exitOnFailure(node.getTermination());
    monitor.addAggregator(config, node);
    EventLogs.getLogger(id)
        .info(
            "listening on {} (API), {} (Raft) and {} (HTTP)",
            config.getApiListenAddress(),
            config.getRaftListenAddress(),
            config.getHttp().listen());
  }
}
