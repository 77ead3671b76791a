package org.nareva.cli.task;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.nareva.cli.common.ClientOptions;
import org.nareva.config.NodeConfig;
import org.nareva.config.QueryFile;
import org.nareva.config.TaskKind;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "query",
    description = "Count, average or rank a cohort's records across the sites, in one round.",
    footer = "It states its cost and forecast first. The default --share is 0.01.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class QueryCommand implements Callable<Integer> {
  private static final double DEFAULT_SHARE = 0.01;

  @Spec CommandSpec spec;
  @Mixin ClientOptions client;
  @Mixin OneRoundOptions options;

  @Parameters(index = "1", paramLabel = "FILE", description = "The query's TOML file.")
  Path path;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfig operator = client.loadOperatorConfig();
    QueryFile file = QueryFile.load(path, operator.getRoster(), options.getShare(DEFAULT_SHARE));
    if (file.readsNumbers()) {
      spec.commandLine()
          .getErr()
          .println(
              "A number such as >60 or 90+ is missing for a range or a bin that may not contain it, and counts as its limit in a mean or a quantile.");
    }
    return new OneRoundTask(spec, client, options)
        .run(
            operator,
            TaskKind.STATISTICS,
            "query",
            file.settings(),
            /* model= */ null,
            file.parameters());
  }
}
