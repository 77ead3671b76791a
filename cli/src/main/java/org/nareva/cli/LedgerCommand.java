package org.nareva.cli;

import com.google.protobuf.InvalidProtocolBufferException;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nareva.privacy.Accountant;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Manifest;
import org.nareva.site.LedgerEntry;
import org.nareva.site.LedgerRestore;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "ledger",
    description = "Show or export a site's releases and privacy spend. The site may be running.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class LedgerCommand implements Callable<Integer> {
  private static final int RECENT_RELEASE_COUNT = 10;

  /** {@code rhoSpent} and {@code epsilonSpent} are totals that include this release. */
  private record Release(
      long round,
      Instant recordedAt,
      String origin,
      boolean hasReceipt,
      double rhoCost,
      double rhoSpent,
      double epsilonSpent,
      String headerSha256,
      String payloadSha256) {}

  private record Export(
      String federation, String site, BudgetStatus budget, List<Release> releases) {}

  @Spec CommandSpec spec;
  @Mixin SiteOptions options;

  @Option(names = "--csv", description = "Print every release as CSV.")
  boolean csv;

  @Option(names = "--json", description = "Print the budget and every release as one JSON object.")
  boolean json;

  @Option(
      names = "--adopt",
      paramLabel = "MANIFEST",
      description =
          "First raise the spend to the site's total in a version's manifest. Stop the site for this.")
  @Nullable Path manifestFile;

  @Override
  public Integer call() throws IOException {
    if (csv && json) {
      throw new ParameterException(spec.commandLine(), "Give at most one of --csv and --json");
    }
    NodeConfig config = options.loadConfig();
    if (manifestFile != null) {
      adoptHeader(config, manifestFile);
    }
    Export export = readLedger(config);
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      Output.printJson(out, export);
    } else if (csv) {
      printCsv(out, export);
    } else {
      printText(out, export);
    }
    return ExitCode.OK;
  }

  private void adoptHeader(NodeConfig config, Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      boolean adopted = LedgerRestore.adoptHeader(config, Manifest.parseFrom(input));
      spec.commandLine()
          .getErr()
          .println(
              adopted
                  ? "Adopted the manifest's total."
                  : "The ledger is not behind this manifest.");
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(file + ": expected /v1/models/VERSION/manifest", e);
    } catch (RefusedException e) {
      throw new IllegalArgumentException(file + ": " + e.getRefusal().getDetail(), e);
    }
  }

  private static Export readLedger(NodeConfig config) throws IOException {
    LedgerSnapshot ledger;
    try {
      ledger = LedgerSnapshot.read(config);
    } catch (NoSuchFileException e) {
      throw new IllegalArgumentException(
          e.getFile() + " does not exist: the site has never run here, or has lost its ledger", e);
    }
    double delta = config.getPolicy().budget().delta();
    return new Export(
        config.getRoster().getFederation(),
        config.getSelf().id(),
        BudgetStatus.create(
            config.getPolicy(),
            config.getRoster().getSettings(),
            ledger.computeTotalSpent(),
            Instant.now()),
        ledger.entries().stream().map(entry -> createRelease(entry, delta)).toList());
  }

  private static Release createRelease(LedgerEntry entry, double delta) {
    Header header = entry.getHeader();
    return new Release(
        header.getRound(),
        Instant.parse(entry.recordedAt()).truncatedTo(ChronoUnit.SECONDS),
        entry.origin().name().toLowerCase(Locale.ROOT),
        entry.receipt() != null,
        Accountant.convertUnitsToRho(header.getCost()),
        Accountant.convertUnitsToRho(header.getTotalSpent()),
        Accountant.computeEpsilonForUnits(header.getTotalSpent(), delta),
        Hashes.toHex(Hashes.compute(entry.signedHeader().getBody())),
        Hashes.toHex(header.getPayload().getHash()));
  }

  /** No cell can start with a character that a spreadsheet takes for a formula. */
  private static void printCsv(PrintWriter out, Export export) throws IOException {
    CsvWriter writer = CsvWriter.builder().build(out);
    writer.writeRecord(
        "site",
        "round",
        "recorded_at",
        "origin",
        "has_receipt",
        "rho_cost",
        "rho_spent",
        "epsilon_spent",
        "header_sha256",
        "payload_sha256");
    for (Release release : export.releases()) {
      writer.writeRecord(
          export.site(),
          Long.toString(release.round()),
          release.recordedAt().toString(),
          release.origin(),
          Boolean.toString(release.hasReceipt()),
          BigDecimal.valueOf(release.rhoCost()).toPlainString(),
          BigDecimal.valueOf(release.rhoSpent()).toPlainString(),
          BigDecimal.valueOf(release.epsilonSpent()).toPlainString(),
          release.headerSha256(),
          release.payloadSha256());
    }
    writer.flush();
  }

  private static void printText(PrintWriter out, Export export) {
    BudgetStatus budget = export.budget();
    List<Release> releases = export.releases();
    // An adopted total includes releases that have no entry.
    boolean hasAdopted = releases.stream().anyMatch(release -> release.origin().equals("adopted"));
    Output.printTable(
        out,
        List.of(
            List.of("Site", export.site() + " in " + export.federation()),
            List.of("Releases", (hasAdopted ? "at least " : "") + releases.size()),
            List.of("Spent", budget.describeSpend()),
            List.of(
                "Remaining",
                String.format(
                    Locale.ROOT,
                    "%.1f%% of rho: %s",
                    100 * budget.rhoRemaining() / budget.rhoCap(),
                    budget.describeForecast()))));
    if (budget.policyConflict() != null) {
      out.println("Warning: " + budget.policyConflict());
    }
    if (releases.isEmpty()) {
      return;
    }
    int omittedCount = Math.max(0, releases.size() - RECENT_RELEASE_COUNT);
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("ROUND", "RECORDED", "ORIGIN", "RECEIPT", "EPSILON SPENT"));
    for (Release release : releases.subList(omittedCount, releases.size())) {
      rows.add(
          List.of(
              Long.toString(release.round()),
              release.recordedAt().toString(),
              release.origin(),
              release.hasReceipt() ? "yes" : "no",
              Output.formatEpsilon(release.epsilonSpent())));
    }
    out.println();
    Output.printTable(out, rows);
    if (omittedCount > 0) {
      out.println("--csv and --json also print the " + omittedCount + " earlier releases.");
    }
  }
}
