package org.nareva.cli.task;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nareva.config.ConfigException;
import org.nareva.config.FederationDirectory;
import org.nareva.config.NodeConfig;
import org.nareva.config.NodePlan;
import org.nareva.config.Role;
import org.nareva.config.TaskRule;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "join",
    description = "Add a task's rule to a site's policy.toml. A running site applies it at once.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class JoinTaskCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "CONFIG",
      description =
          "The site's directory or node.toml, or for all its sites the directory that init created.")
  Path path;

  @Parameters(index = "1", paramLabel = "TASK", description = "An id, or a prefix of ids and *.")
  String pattern;

  @Option(
      names = "--share",
      required = true,
      paramLabel = "FRACTION",
      description = "The most of the site's cap that each such task may spend.")
  double share;

  @Option(
      names = "--columns",
      split = ",",
      paramLabel = "NAME",
      description = "The only columns that it may read, its label included.")
  @Nullable List<String> columns;

  @Override
  public Integer call() throws IOException {
    String table =
        new TaskRule(pattern, share, columns, /* csv= */ null, /* trainer= */ null).formatTable();
    List<NodeConfig> sites = loadSites();
    for (NodeConfig site : sites) {
      ConfigException.require(
          site.getPolicy().taskRules().stream().noneMatch(rule -> rule.pattern().equals(pattern)),
          "%s already has a rule for %s; edit it there",
          site.getPolicyFile(),
          pattern);
    }
    for (NodeConfig site : sites) {
      // An append keeps the file's owner and permissions, which a site under another user needs.
      Files.writeString(
          site.getPolicyFile(), "\n" + table, StandardOpenOption.APPEND, StandardOpenOption.SYNC);
    }
    spec.commandLine()
        .getOut()
        .printf(
            "Added the rule for %s to %d policy file%s.%n",
            pattern, sites.size(), sites.size() == 1 ? "" : "s");
    return ExitCode.OK;
  }

  private List<NodeConfig> loadSites() {
    var federation = new FederationDirectory(path);
    if (Files.exists(federation.getNodeFile(NodePlan.OPERATOR_ID))) {
      return federation.loadOperator().getRoster().getSites().stream()
          .map(site -> federation.loadNode(site.id()))
          .toList();
    }
    NodeConfig config = NodeConfig.load(path);
    ConfigException.require(
        config.getSelf().role() == Role.SITE, "%s is not a site", config.getSelf().id());
    return List.of(config);
  }
}
