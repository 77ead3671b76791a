package org.nareva.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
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
  void startNodes(Monitor monitor) throws IOException {
    List<NodeConfig> configs = paths.stream().map(path -> loadConfig(path, "site")).toList();
    // No site starts, and so none spends, unless every trainer has passed its trial.
    List<Trainer> trainers = configs.parallelStream().map(SiteCommand::createTrainer).toList();
    for (int index = 0; index < configs.size(); index++) {
      NodeConfig config = configs.get(index);
      String id = config.getSelf().id();
      Trainer trainer = trainers.get(index);
      GroupClient upstream = registerResource(ClientOptions.openClient(config));
      var listener = EventLogs.createSiteListener(id).andThen(monitor.createSiteListener(config));
      monitor.addSite(
          config, registerResource(SiteNode.start(config, trainer, upstream, listener)));
      EventLogs.getLogger(id).info("started in region {}", config.getSelf().group());
    }
  }

  private static Trainer createTrainer(NodeConfig config) {
    try {
      return SiteNode.createTrainer(config);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
