package org.nareva.cli;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.nareva.cli.FederationStatus.Failure;
import org.nareva.cli.FederationStatus.Group;
import org.nareva.cli.FederationStatus.Holder;
import org.nareva.cli.FederationStatus.Replica;
import org.nareva.cli.FederationStatus.Round;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "status",
    description = "Show leaders, rounds, refusals and which nodes are safe to restart.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class StatusCommand implements Callable<Integer> {
  private static final int NATIONAL_ROUND_COUNT = 5;

  @Spec CommandSpec spec;
  @Mixin ClientOptions options;

  @Option(names = "--json", description = "Print one JSON object.")
  boolean json;

  @Override
  public Integer call() throws InterruptedException {
    FederationStatus status = options.fetchStatus(options.loadOperatorConfig());
    if (json) {
      Output.printJson(spec.commandLine().getOut(), status);
    } else {
      printStatus(spec.commandLine().getOut(), status);
    }
    return status.getNationalGroup().leader() == null ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  static void printStatus(PrintWriter out, FederationStatus status) {
    out.printf(
        "%s: roster %d, latest version %s%s%n",
        status.federation(),
        status.rosterVersion(),
        Objects.toString(status.latestVersion(), "unknown"),
        status.paused() ? ", paused (" + Output.toSingleLine(status.pauseCause()) + ")" : "");
    if (status.recoveryProgress() != null) {
      out.println("Not serving: " + Output.toSingleLine(status.recoveryProgress()) + ".");
    }
    if (status.delayCause() != null) {
      out.println("The next round is delayed: " + Output.toSingleLine(status.delayCause()) + ".");
    }
    if (status.finishCause() != null) {
      out.println("Training has finished: " + status.finishCause() + ".");
    }
    printFailureCount(out, status.getNationalGroup().recentRounds());
    if (!status.barredSites().isEmpty()) {
      out.println(Output.toSingleLine("Barred sites: " + String.join(", ", status.barredSites())));
    }
    status.expiringCertificates().forEach(each -> out.println("Warning: " + each.warning() + "."));
    for (List<List<String>> table :
        List.of(
            createGroupTable(status),
            createNodeTable(status),
            createFailureTable(status),
            createRoundTable(status))) {
      if (table.size() > 1) {
        out.println();
        Output.printTable(out, table);
      }
    }
  }

  /** Prints the count of the newest saved round. */
  private static void printFailureCount(PrintWriter out, List<Round> rounds) {
    for (Round round : rounds.reversed()) {
      FederationStatus.FailedTrainers count = round.failedTrainers();
      if (count != null) {
        out.printf(
            "Noised count of failed trainers in round %d: %d +/- %d of %d%n",
            round.round(),
            Math.round(count.estimate()),
            (long) Math.ceil(count.standardDeviation()),
            round.siteCount());
        return;
      }
    }
  }

  private static List<List<String>> createGroupTable(FederationStatus status) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("GROUP", "LEADER", "ROUND", "PHASE", "CONNECTED", "CHECKED IN", "ACCEPTED"));
    Set<String> failedIds = status.failures().stream().map(Failure::id).collect(Collectors.toSet());
    for (Group group : status.groups()) {
      if (group.replicas().stream()
          .allMatch(each -> each.term() == 0 && failedIds.contains(each.id()))) {
        rows.add(createRow(group.id(), "unknown", "-", "-", "-", "-", "-"));
        continue;
      }
      rows.add(
          createRow(
              group.id(),
              Objects.toString(group.leader(), "none"),
              group.round(),
              group.phase(),
              group.connectedChildren(),
              group.checkedInSites(),
              group.acceptedChildren()));
    }
    return rows;
  }

  private static List<List<String>> createNodeTable(FederationStatus status) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("NODE", "STATE", "POSITION", "SAFE TO RESTART"));
    for (Group group : status.groups()) {
      for (Replica replica : group.replicas()) {
        String position = "term " + replica.term() + ", index " + replica.appliedIndex();
        rows.add(
            createRow(
                replica.id(),
                replica.state(),
                replica.term() == 0 ? "-" : position,
                replica.safeToRestart() ? "yes" : "no"));
      }
    }
    for (Holder holder : status.keyHolders()) {
      String position = holder.round() == 0 ? "-" : "round " + holder.round();
      rows.add(
          createRow(holder.id(), holder.state(), position, holder.safeToRestart() ? "yes" : "no"));
    }
    return rows;
  }

  private static List<List<String>> createFailureTable(FederationStatus status) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("NO STATUS FROM", "CAUSE"));
    status
        .failures()
        .forEach(each -> rows.add(createRow(each.id(), Output.toSingleLine(each.cause()))));
    return rows;
  }

  /** Shows the last few national rounds, and each region's last round. */
  private static List<List<String>> createRoundTable(FederationStatus status) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("ROUND", "GROUP", "RESULT"));
    for (Group group : status.groups()) {
      List<Round> rounds = group.recentRounds();
      int count = group.equals(status.getNationalGroup()) ? NATIONAL_ROUND_COUNT : 1;
      for (Round round : rounds.subList(Math.max(0, rounds.size() - count), rounds.size())) {
        rows.add(createRow(round.round(), group.id(), round.describeOutcome()));
        round
            .refusedChildren()
            .forEach((id, cause) -> rows.add(createRow("", "", "left out " + id + ": " + cause)));
      }
    }
    return rows;
  }

  private static List<String> createRow(Object... cells) {
    return Stream.of(cells).map(Object::toString).toList();
  }
}
