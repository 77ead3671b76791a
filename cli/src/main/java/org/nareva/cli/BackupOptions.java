package org.nareva.cli;

import java.nio.file.Path;
import org.nareva.protocol.config.ConfigException;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.config.Role;
import picocli.CommandLine.Parameters;

/** The arguments of {@code backup} and {@code restore}. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class BackupOptions {
  @Parameters(
      index = "0",
      paramLabel = "NODE",
      description = "A replica's or a site's directory or node.toml.")
  Path node;

  @Parameters(index = "1", paramLabel = "DIRECTORY", description = "This node's backups.")
  Path directory;

  NodeConfig loadConfig() {
    NodeConfig config = NodeConfig.load(node);
    Role role = config.getSelf().role();
    if (role != Role.SITE && !role.isAggregator()) {
      throw new ConfigException(config.getSelf().id() + " has no data; only replicas and sites do");
    }
    return config;
  }

  static String getOwner(NodeConfig config) {
    return config.getSelf().id() + " " + config.getRoster().getFederation();
  }
}
