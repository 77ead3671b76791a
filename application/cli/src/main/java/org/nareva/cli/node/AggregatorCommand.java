package org.nareva.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.nareva.aggregator.AggregatorNode;
import org.nareva.aggregator.AggregatorOptions;
import org.nareva.config.NodeConfig;
import org.nareva.monitoring.EventLogs;
import org.nareva.monitoring.Monitor;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "aggregator", description = "Run a regional or national replica.")
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class AggregatorCommand extends NodeCommand {
  @Parameters(paramLabel = "NODE", description = "The replica's directory or node.toml.")
  Path path;

  @Override
  void startNodes(Monitor monitor) throws IOException {
    NodeConfig config = loadConfig(path, "aggregator");
    String id = config.getSelf().id();
    AggregatorOptions options =
        new AggregatorOptions(
            EventLogs.createAggregatorListener(id)
                .andThen(monitor.createAggregatorListener(config)),
            List.of());
    AggregatorNode node = registerResource(AggregatorNode.start(config, options));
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
