package org.nareva.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.nareva.client.GroupClient;
import org.nareva.model.Trainer;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.site.SiteNode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "site", description = "Run a hospital's node.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class SiteCommand extends NodeCommand {
  @Parameters(
      paramLabel = "NODE",
      arity = "1..*",
      description = "The site's directory or node.toml. Several sites share the process.")
  List<Path> paths;

  @Override
  void startNodes() throws IOException {
    for (NodeConfig config : paths.stream().map(path -> loadConfig(path, "site")).toList()) {
      String id = config.getSelf().id();
      Trainer trainer = SiteNode.createTrainer(config);
      GroupClient upstream = registerResource(ClientOptions.openClient(config));
      registerResource(SiteNode.start(config, trainer, upstream, EventLogs.createSiteListener(id)));
      EventLogs.getLogger(id).info("started in region {}", config.getSelf().group());
    }
  }
}
