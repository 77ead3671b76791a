package org.nareva.cli.ledger;

import java.nio.file.Path;
import org.nareva.config.ConfigException;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import picocli.CommandLine.Parameters;

/** The argument of a command that reads one site's own files. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class SiteOptions {
  @Parameters(index = "0", paramLabel = "SITE", description = "A site's directory or node.toml.")
  Path path;

  NodeConfig loadConfig() {
    NodeConfig config = NodeConfig.load(path);
    if (config.getSelf().role() != Role.SITE) {
      throw new ConfigException(
          "this command needs a site's directory, not that of " + config.getSelf().id());
    }
    return config;
  }
}
