package org.nareva.cli.ledger;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.nareva.cli.doctor.KeyProvenance;
import org.nareva.config.NodeConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "report",
    description = "Print one Markdown page for a site's privacy officer, from its configuration.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class PrivacyReportCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin SiteOptions options;

  @Override
  public Integer call() throws IOException {
    NodeConfig config = options.loadConfig();
    Optional<LedgerSnapshot> ledger;
    try {
      ledger = Optional.of(LedgerSnapshot.read(config));
    } catch (NoSuchFileException _) {
      ledger = Optional.empty();
    }
    PrivacyReport report =
        new PrivacyReport(
            config.getRoster(), config.getPolicy(), ledger, config.getTrainer().isPresent());
    spec.commandLine()
        .getOut()
        .println(report.renderPage(config.getSelf(), new KeyProvenance(config), Instant.now()));
    return ExitCode.OK;
  }
}
