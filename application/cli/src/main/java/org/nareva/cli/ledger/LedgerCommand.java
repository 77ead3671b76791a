package org.nareva.cli.ledger;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nareva.cli.common.Output;
import org.nareva.config.NodeConfig;
import org.nareva.config.SitePolicy;
import org.nareva.config.Task;
import org.nareva.privacy.Accountant;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Header;
import org.nareva.site.ledger.BudgetStatus;
import org.nareva.site.ledger.Ledger;
import org.nareva.site.ledger.LedgerContents;
import org.nareva.site.ledger.LedgerEntry;
import org.nareva.site.ledger.LedgerNote;
import org.nareva.site.ledger.SpendDoubt;
import org.nareva.site.ledger.SpendDoubt.Resolution;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "ledger",
    description =
        "Show or export a site's releases and privacy spend, or resolve a spend that is in doubt.")
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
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
      String payloadSha256,
      String training,
      String task) {}

  private record Note(long round, String recordedAt, String kind, String description) {}

  private record Doubt(
      long firstRound,
      long lastRound,
      double maxEpsilonSpent,
      String updatedAt,
      @Nullable String resolution) {}

  /** {@code rhoAssumed} is the part of the budget's spend that no signed header confirms. */
  private record Export(
      String federation,
      String site,
      BudgetStatus budget,
      double rhoAssumed,
      @Nullable String reconciledAt,
      List<String> warnings,
      List<Release> releases,
      List<Note> notes,
      List<Doubt> doubts) {}

  @Spec CommandSpec spec;
  @Mixin SiteOptions options;

  @Option(names = "--csv", description = "Print every release as CSV.")
  boolean csv;

  @Option(names = "--json", description = "Print the budget and every release as one JSON object.")
  boolean json;

  @Option(
      names = "--confirm-current",
      description = "Resolve a doubt at no cost: this ledger has every release that the site sent.")
  boolean confirmCurrent;

  @Option(
      names = "--accept-max-spend",
      description = "Resolve a doubt by charging the largest spend that is possible.")
  boolean acceptMaxSpend;

  @Override
  public Integer call() throws IOException {
    if (csv && json) {
      throw new ParameterException(spec.commandLine(), "Give at most one of --csv and --json");
    }
    if (confirmCurrent && acceptMaxSpend) {
      throw new ParameterException(
          spec.commandLine(), "Give at most one of --confirm-current and --accept-max-spend");
    }
    NodeConfig config = options.loadConfig();
    LedgerSnapshot ledger = readLedger(config);
    if (confirmCurrent || acceptMaxSpend) {
      Ledger.resolveDoubt(
          config.getDataDirectory(), confirmCurrent ? Resolution.CONFIRMED : Resolution.ACCEPTED);
      ledger = readLedger(config);
    }
    Export export = createExport(config, ledger);
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      Output.printJson(out, export);
    } else if (csv) {
      printCsv(out, export);
    } else {
      printText(out, export, config.getPolicy(), ledger.describeSpend(export.budget()));
    }
    return ExitCode.OK;
  }

  private static LedgerSnapshot readLedger(NodeConfig config) throws IOException {
    try {
      return LedgerSnapshot.read(config);
    } catch (NoSuchFileException e) {
      throw new IllegalArgumentException(
          e.getFile() + " does not exist: the site has never run here, or has lost its ledger", e);
    }
  }

  private static Export createExport(NodeConfig config, LedgerSnapshot ledger) {
    LedgerContents contents = ledger.contents();
    double delta = config.getPolicy().budget().delta();
    return new Export(
        config.getRoster().getFederation(),
        config.getSelf().id(),
        BudgetStatus.create(
            config.getPolicy(),
            config.getRoster().getSettings(),
            ledger.computeTotalSpent(),
            Instant.now()),
        Accountant.convertUnitsToRho(contents.computeAssumedSpend()),
        contents.reconciledAt(),
        ledger.listWarnings(),
        contents.entries().stream().map(entry -> createRelease(entry, delta)).toList(),
        contents.notes().stream().map(LedgerCommand::createNote).toList(),
        contents.doubts().stream().map(doubt -> createDoubt(doubt, delta)).toList());
  }

  private static Doubt createDoubt(SpendDoubt doubt, double delta) {
    return new Doubt(
        doubt.firstRound(),
        doubt.lastRound(),
        Accountant.computeEpsilonForUnits(doubt.maxTotal(), delta),
        doubt.updatedAt(),
        doubt.resolution() == null ? null : formatName(doubt.resolution()));
  }

  private static Note createNote(LedgerNote note) {
    return new Note(
        note.round(), note.recordedAt(), formatName(note.kind()), note.kind().getDescription());
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private static Release createRelease(LedgerEntry entry, double delta) {
    Header header = entry.getHeader();
    return new Release(
        header.getRound(),
        Instant.parse(entry.recordedAt()).truncatedTo(ChronoUnit.SECONDS),
        formatName(entry.origin()),
        entry.receipt() != null,
        Accountant.convertUnitsToRho(header.getCost()),
        Accountant.convertUnitsToRho(header.getTotalSpent()),
        Accountant.computeEpsilonForUnits(header.getTotalSpent(), delta),
        Hashes.toHex(Hashes.compute(entry.signedHeader().getBody())),
        Hashes.toHex(header.getPayload().getHash()),
        formatName(entry.training()),
        entry.origin() == LedgerEntry.Origin.ASSUMED ? "" : Task.formatName(header.getTaskId()));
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
        "payload_sha256",
        "training",
        "task");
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
          release.payloadSha256(),
          release.training(),
          release.task());
    }
    writer.flush();
  }

  private static void printLocalProblems(PrintWriter out, Export export) {
    ListMultimap<String, Long> roundsByProblem = LinkedListMultimap.create();
    for (Release release : export.releases()) {
      if (release.training().equals("failed") || release.training().equals("overran")) {
        roundsByProblem.put(
            "training " + release.training() + ", so the site paid for a release without an update",
            release.round());
      }
    }
    export.notes().forEach(note -> roundsByProblem.put(note.description(), note.round()));
    for (String problem : roundsByProblem.keySet()) {
      List<Long> rounds = roundsByProblem.get(problem);
      out.printf(
          "Warning: in %sround %d, %s.%n",
          rounds.size() == 1 ? "" : rounds.size() + " rounds up to ", rounds.getLast(), problem);
    }
  }

  private static void printTaskShares(PrintWriter out, Export export) {
    Map<String, Double> costsByTask = new LinkedHashMap<>();
    export.releases().stream()
        .filter(release -> !release.task().isEmpty())
        .forEach(release -> costsByTask.merge(release.task(), release.rhoCost(), Double::sum));
    if (!Set.of(Task.FIRST_NAME).containsAll(costsByTask.keySet())) {
      costsByTask.forEach(
          (task, rho) ->
              out.printf(
                  Locale.ROOT,
                  "The listed releases of task %s cost %.2f%% of rho.%n",
                  task,
                  100 * rho / export.budget().rhoCap()));
    }
  }

  private static void printText(PrintWriter out, Export export, SitePolicy policy, String spend) {
    BudgetStatus budget = export.budget();
    List<Release> releases = export.releases();
    // A recovered total includes releases that have no entry.
    boolean isComplete = releases.stream().allMatch(release -> release.origin().equals("drawn"));
    long signedCount =
        releases.stream().filter(release -> !release.origin().equals("assumed")).count();
    Output.printTable(
        out,
        List.of(
            List.of("Site", export.site() + " in " + export.federation()),
            List.of("Releases", (isComplete ? "" : "at least ") + signedCount),
            List.of("Spent", spend),
            List.of(
                "Remaining",
                String.format(
                    Locale.ROOT,
                    "%.1f%% of rho: %s",
                    100 * budget.rhoRemaining() / budget.rhoCap(),
                    budget.describeForecast(policy)))));
    printTaskShares(out, export);
    if (budget.policyConflict() != null) {
      out.println("Warning: " + budget.policyConflict());
    }
    export.warnings().forEach(warning -> out.println("Warning: " + warning));
    printLocalProblems(out, export);
    if (releases.isEmpty()) {
      return;
    }
    int omittedCount = Math.max(0, releases.size() - RECENT_RELEASE_COUNT);
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("ROUND", "RECORDED", "ORIGIN", "RECEIPT", "EPSILON SPENT", "TRAINING"));
    for (Release release : releases.subList(omittedCount, releases.size())) {
      rows.add(
          List.of(
              Long.toString(release.round()),
              release.recordedAt().toString(),
              release.origin(),
              release.hasReceipt() ? "yes" : "no",
              Output.formatEpsilon(release.epsilonSpent()),
              release.training()));
    }
    out.println();
    Output.printTable(out, rows);
    if (omittedCount > 0) {
      out.println("--csv and --json also print the " + omittedCount + " earlier releases.");
    }
  }
}
