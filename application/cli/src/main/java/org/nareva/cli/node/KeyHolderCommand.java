package org.nareva.cli.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.nareva.config.NodeConfig;
import org.nareva.keyholder.KeyHolderNode;
import org.nareva.monitoring.EventLogs;
import org.nareva.monitoring.Monitor;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "keyholder", description = "Run a key holder.")
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class KeyHolderCommand extends NodeCommand {
  @Parameters(paramLabel = "NODE", description = "The key holder's directory or node.toml.")
  Path path;

  @Override
  void startNodes(Monitor monitor) throws IOException {
    NodeConfig config = loadConfig(path, "keyholder");
    String id = config.getSelf().id();
    var listener =
        EventLogs.createKeyHolderListener(id).andThen(monitor.createKeyHolderListener(config));
    KeyHolderNode node = registerResource(KeyHolderNode.start(config, List.of(), listener));
    registerResource(
        () -> {
          EventLogs.getLogger(id).info("stopping once no round needs this holder's key");
          node.drain();
        });
    monitor.addKeyHolder(config, node);
    EventLogs.getLogger(id).info("listening on {}", config.getApiListenAddress());
  }
}
