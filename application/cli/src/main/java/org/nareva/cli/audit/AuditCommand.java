package org.nareva.cli.audit;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nareva.audit.Auditor;
import org.nareva.audit.ViolationException;
import org.nareva.cli.common.Output;
import org.nareva.cli.common.ProgressBar;
import org.nareva.cli.common.ReadApiOptions;
import org.nareva.client.ModelReader;
import org.nareva.config.RootKey;
import org.nareva.config.Roster;
import org.nareva.config.RosterFiles;
import org.nareva.privacy.Budget;
import org.nareva.storage.DurableFiles;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "audit",
    description = "Verify the published history, from the signed roster and the read API alone.")
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class AuditCommand implements Callable<Integer> {
  /** Differs from the status of an audit that could not finish. */
  static final int VIOLATION_STATUS = 3;

  private record Violation(String result, long version, String rule, String detail) {}

  @Spec CommandSpec spec;
  @Mixin ReadApiOptions readApi;

  @Option(names = "--roster", paramLabel = "FILE", required = true, description = "Signed roster.")
  Path rosterFile;

  @Option(
      names = "--root-key",
      paramLabel = "HEX",
      required = true,
      description = "The consortium's public key: root_public_key in any node.toml.")
  String rootKey;

  @Option(
      names = "--state",
      paramLabel = "FILE",
      defaultValue = "audit-state.json",
      description = "Where progress is kept between audits. Default: audit-state.json.")
  Path stateFile;

  @Option(names = "--site", paramLabel = "ID", description = "Show the versions that list a site.")
  @Nullable String siteId;

  @Option(
      names = "--max-epsilon",
      paramLabel = "E",
      description = "The cap on each site's spend. Default: the roster's epsilon.")
  @Nullable Double maxEpsilon;

  @Option(names = "--json", description = "Print one JSON object.")
  boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ByteString rootPublicKey = RootKey.parsePublicKey(rootKey);
    Roster roster = RosterFiles.load(rosterFile, rootPublicKey);
    PrintWriter out = spec.commandLine().getOut();
    Auditor.Result result;
    try {
      result = runAudit(roster, rootPublicKey);
    } catch (ViolationException e) {
      if (json) {
        Output.printJson(
            out, new Violation("failed", e.getVersion(), e.getRule().name(), e.getDetail()));
      }
      spec.commandLine()
          .getErr()
          .println(Output.toSingleLine("nareva: audit failed: " + e.getMessage()));
      return VIOLATION_STATUS;
    }
    if (siteId != null
        && !result.state().getSites().containsKey(siteId)
        && !roster.hasSite(siteId)) {
      throw new IllegalArgumentException(
          "--site: neither the roster nor any version has a site \"" + siteId + "\"");
    }
    AuditSummary summary = AuditSummary.create(roster, result, siteId);
    if (json) {
      Output.printJson(out, summary);
    } else {
      summary.printText(out);
    }
    return ExitCode.OK;
  }

  private Auditor.Result runAudit(Roster roster, ByteString rootPublicKey)
      throws IOException, InterruptedException {
    double delta = roster.getSettings().budget().delta();
    OptionalLong cap =
        maxEpsilon == null
            ? OptionalLong.empty()
            : OptionalLong.of(new Budget(maxEpsilon, delta, 1).getCap());
    Path directory = Files.createTempDirectory("nareva-audit-");
    Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteDirectory(directory)));
    try (ModelReader reader = new ModelReader(readApi.openEndpoints(), rootPublicKey);
        var progress = ProgressBar.create(spec.commandLine().getErr())) {
      return Auditor.verifyHistory(
          reader, new Auditor.Options(roster, rootPublicKey, stateFile, directory, cap, progress));
    }
  }

  private static void deleteDirectory(Path directory) {
    try {
      DurableFiles.deleteRecursively(directory);
    } catch (IOException e) {
      LoggerFactory.getLogger(AuditCommand.class).warn("cannot delete {}", directory, e);
    }
  }
}
