package org.nareva.cli.operator;

import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nareva.cli.common.ClientOptions;
import org.nareva.cli.common.Output;
import org.nareva.cli.task.TaskCommand;
import org.nareva.client.status.FederationStatus;
import org.nareva.client.status.FederationStatus.Failure;
import org.nareva.client.status.FederationStatus.Group;
import org.nareva.client.status.FederationStatus.Holder;
import org.nareva.client.status.FederationStatus.Replica;
import org.nareva.client.status.FederationStatus.Round;
import org.nareva.client.status.Problem;
import org.nareva.client.status.SiteStatus;
import org.nareva.client.status.TaskSummary;
import org.nareva.client.status.Timeline;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "status",
    description = "Show problems, rounds, sites, and which nodes are safe to restart.")
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class StatusCommand implements Callable<Integer> {
  /** Only `task list` shows older tasks that have ended. */
  private static final int RECENT_TASK_COUNT = 20;

  private static final int NATIONAL_ROUND_COUNT = 5;

  @Spec CommandSpec spec;
  @Mixin ClientOptions options;

  @Option(names = "--json", description = "Print one JSON object.")
  boolean json;

  @Option(names = "--sites", description = "List every site, and not only those with a problem.")
  boolean allSites;

  @Override
  public Integer call() throws InterruptedException {
    FederationStatus status = options.fetchStatus(options.loadOperatorConfig());
    if (json) {
      Output.printJson(spec.commandLine().getOut(), status);
    } else {
      printStatus(spec.commandLine().getOut(), status, allSites);
    }
    return status.canServeNewVersions() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  static void printStatus(PrintWriter out, FederationStatus status, boolean allSites) {
    out.printf(
        "%s: roster %d, latest version %s%s%n",
        status.federation(),
        status.rosterVersion(),
        Objects.toString(status.latestVersion(), "unknown"),
        Boolean.TRUE.equals(status.paused())
            ? ", paused (" + Output.toSingleLine(status.pauseCause()) + ")"
            : "");
    if (status.problems().isEmpty()) {
      out.println("Healthy: every server answers and every site is online.");
    }
    for (Problem problem : status.problems()) {
      String line = problem.severity().name() + ": " + problem.summary() + " " + problem.action();
      out.println(Output.toSingleLine(line).strip());
    }
    if (Objects.requireNonNullElse(status.lostVersionCount(), 0) > 0) {
      out.println("Versions that have lost their files: " + status.lostVersionCount());
    }
    Timeline timeline = status.timeline();
    printTime(out, "Latest version saved", timeline.versionSavedAt());
    printTime(out, "Next round", timeline.nextRoundAt());
    printTime(out, "First site's budget ends", timeline.budgetEndsAt());
    printTime(out, "End of training", timeline.trainingEndsAt());
    printFailureCount(out, status.getNationalGroup().recentRounds());
    status.expiringCertificates().forEach(each -> out.println("Warning: " + each.warning() + "."));
    for (List<List<String>> table :
        List.of(
            createTaskTable(status.tasks()),
            createGroupTable(status),
            createNodeTable(status),
            createFailureTable(status),
            createRoundTable(status),
            createSiteTable(status, allSites))) {
      if (table.size() > 1) {
        out.println();
        Output.printTable(out, table);
      }
    }
  }

  private static void printTime(PrintWriter out, String label, @Nullable Instant time) {
    if (time != null) {
      out.println(label + ": " + time);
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

  private static List<List<String>> createTaskTable(List<TaskSummary> tasks) {
    if (tasks.size() <= 1) {
      return List.of();
    }
    List<TaskSummary> shown = new ArrayList<>();
    for (int index = 0; index < tasks.size(); index++) {
      if (index == 0
          || index >= tasks.size() - RECENT_TASK_COUNT
          || !Set.of("finished", "closed").contains(tasks.get(index).state())) {
        shown.add(tasks.get(index));
      }
    }
    return TaskCommand.createTable(shown);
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
    rows.add(List.of("NODE", "STATE", "POSITION", "SAFE TO RESTART", "VERSION"));
    for (Group group : status.groups()) {
      for (Replica replica : group.replicas()) {
        String position = "term " + replica.term() + ", index " + replica.appliedIndex();
        rows.add(
            createRow(
                replica.id(),
                replica.state(),
                replica.term() == 0 ? "-" : position,
                replica.safeToRestart() ? "yes" : "no",
                replica.softwareVersion()));
      }
    }
    for (Holder holder : status.keyHolders()) {
      String position = holder.round() == 0 ? "-" : "round " + holder.round();
      rows.add(
          createRow(
              holder.id(),
              holder.state(),
              position,
              holder.safeToRestart() ? "yes" : "no",
              holder.softwareVersion()));
    }
    return rows;
  }

  private static List<List<String>> createFailureTable(FederationStatus status) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("FAILING SERVER", "CAUSE"));
    status
        .failures()
        .forEach(each -> rows.add(createRow(each.id(), Output.toSingleLine(each.cause()))));
    return rows;
  }

  private static List<List<String>> createRoundTable(FederationStatus status) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("ROUND", "ENDED", "LONGEST STEP", "RESULT"));
    List<Round> rounds = status.getNationalGroup().recentRounds();
    for (Round round :
        rounds.subList(Math.max(0, rounds.size() - NATIONAL_ROUND_COUNT), rounds.size())) {
      rows.add(
          createRow(round.round(), round.endedAt(), round.waitedFor(), round.describeOutcome()));
      round
          .refusedChildren()
          .forEach((id, cause) -> rows.add(createRow("", "", "", "left out " + id + ": " + cause)));
    }
    return rows;
  }

  private static List<List<String>> createSiteTable(FederationStatus status, boolean allSites) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "SITE",
            "REGION",
            "STATE",
            "LAST CONTACT",
            "LAST INCLUDED",
            "EPSILON",
            "ROUNDS LEFT",
            "VERSION",
            "LAST REFUSAL"));
    for (SiteStatus site : status.sites()) {
      if (allSites || site.state().compareTo(SiteStatus.State.UNKNOWN) < 0) {
        rows.add(
            createRow(
                site.id(),
                site.region(),
                site.state(),
                site.lastContactAt(),
                site.lastIncludedRound() == null
                    ? null
                    : (site.lastIncludedIsLowerBound() ? "at least " : "")
                        + site.lastIncludedRound(),
                site.epsilonSpent() == null
                    ? null
                    : (site.epsilonIsUpperBound() ? "at most " : "")
                        + Output.formatEpsilon(site.epsilonSpent()),
                site.remainingReleases(),
                site.softwareVersion(),
                site.lastRefusal() == null
                    ? null
                    : "round " + site.lastRefusedRound() + ": " + site.lastRefusal()));
      }
    }
    return rows;
  }

  private static List<String> createRow(@Nullable Object... cells) {
    return Arrays.stream(cells).map(cell -> Objects.toString(cell, "-")).toList();
  }
}
