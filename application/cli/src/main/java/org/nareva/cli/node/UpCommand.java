package org.nareva.cli.node;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.nareva.cli.ClassArchive;
import org.nareva.cli.common.ClientOptions;
import org.nareva.cli.common.Output;
import org.nareva.client.GroupClient;
import org.nareva.client.RosterExchange;
import org.nareva.client.status.FederationStatus;
import org.nareva.config.Address;
import org.nareva.config.ConfigException;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FreePorts;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.NodeDirectory;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.RoundResult;
import org.nareva.protocol.v1.StatusDetails;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "up", description = "Run every node of a federation on this machine, until Ctrl-C.")
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class UpCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

  @Spec CommandSpec spec;

  @Parameters(paramLabel = "DIRECTORY", description = "The directory that init created.")
  Path directory;

  @Option(names = "--site-processes", description = "Give each site its own process.")
  boolean siteProcesses;

  private String reportedLeader = "";
  private long reportedRound;
  private boolean reportedPaused;
  private boolean reportedFinished;

  @Override
  public Integer call() throws IOException, InterruptedException {
    FederationDirectory federation = new FederationDirectory(directory);
    NodeConfig operator = federation.loadOperator();
    Roster roster = operator.getRoster();
    List<NodeConfig> nodes =
        roster.getMembers().stream()
            .filter(member -> member.role() != Role.OPERATOR)
            .filter(member -> Files.exists(federation.getNodeFile(member.id())))
            .filter(member -> hasListedKeys(federation, member.id()))
            .map(member -> federation.loadNode(member.id()))
            .toList();
    nodes.forEach(UpCommand::requireFreePorts);
    ClassArchive.prepareForProcesses(
        (int)
            nodes.stream()
                .filter(node -> siteProcesses || node.getSelf().role() != Role.SITE)
                .count());
    PrintWriter out = spec.commandLine().getOut();
    try (NodeProcesses processes = new NodeProcesses(federation);
        GroupClient national = ClientOptions.openClient(operator)) {
      Runtime.getRuntime().addShutdownHook(new Thread(processes::close));
      for (NodeConfig node : nodes) {
        Member member = node.getSelf();
        if (siteProcesses || member.role() != Role.SITE) {
          processes.startProcess(member.id(), List.of(member));
        }
      }
      List<Member> sites =
          nodes.stream().map(NodeConfig::getSelf).filter(self -> self.role() == Role.SITE).toList();
      if (!siteProcesses && !sites.isEmpty()) {
        processes.startProcess("sites", sites);
      }
      out.printf(
          "Started %d nodes in %d processes, with logs in %s. Ctrl-C stops them.%n",
          nodes.size(), processes.getProcessCount(), processes.getLogDirectory());
      while (processes.getProcessCount() > 0) {
        Thread.sleep(POLL_INTERVAL);
        reportEndedChildren(processes);
        new RosterExchange(operator, STATUS_TIMEOUT).exchangeAfterFailures();
        Optional<ReplicaStatus> leader =
            national.getStatuses(STATUS_TIMEOUT).values().stream()
                .flatMap(Optional::stream)
                .filter(ReplicaStatus::getLeader)
                .findAny();
        if (leader.isPresent()) {
          if (leader.get().getRosterVersion() > operator.getRoster().getVersion()) {
            national.refreshRoster(STATUS_TIMEOUT);
          }
          reportProgress(federation, leader.get(), out);
        }
      }
    }
    return ExitCode.SOFTWARE;
  }

  private boolean hasListedKeys(FederationDirectory federation, String id) {
    if (NodeDirectory.open(federation.getNodeFile(id)).isUnlisted()) {
      spec.commandLine()
          .getErr()
          .println(id + " is not started: the roster does not list its keys");
      return false;
    }
    return true;
  }

  private static void requireFreePorts(NodeConfig node) {
    List<Address> addresses =
        switch (node.getSelf().role()) {
          case REGION, NATIONAL ->
              List.of(
                  node.getApiListenAddress(), node.getRaftListenAddress(), node.getHttp().listen());
          case KEY_HOLDER -> List.of(node.getApiListenAddress());
          case SITE, OPERATOR -> List.of();
        };
    for (Address address : addresses) {
      if (!FreePorts.isFree(address)) {
        throw new ConfigException(
            "%s cannot listen on %s, which is in use or not on this machine; stop what uses it, or run init with another base_port"
                .formatted(node.getSelf().id(), address));
      }
    }
  }

  /** The federation tolerates a crash, so only a node's bad input stops the others. */
  private void reportEndedChildren(NodeProcesses processes) throws IOException {
    for (NodeProcesses.Child child : processes.removeEndedChildren()) {
      int status = child.process().exitValue();
      if (status == ExitCode.USAGE) {
        throw new ConfigException(
            child.name() + ": " + child.readLastLogLine().replaceFirst("^nareva: ", ""));
      }
      spec.commandLine()
          .getErr()
          .printf("%s ended with status %d; see %s%n", child.name(), status, child.logFile());
    }
  }

  private void reportProgress(
      FederationDirectory federation, ReplicaStatus leader, PrintWriter out) {
    if (!leader.getNodeId().equals(reportedLeader)) {
      reportedLeader = leader.getNodeId();
      String url = federation.loadNode(reportedLeader).getHttp().getUrl();
      out.printf(
          "%s leads the national group; models are at %sv1/models/latest%n", reportedLeader, url);
      out.println("Dashboard: " + url);
    }
    for (RoundResult result : leader.getRecentRoundsList()) {
      if (result.getRound() > reportedRound) {
        reportedRound = result.getRound();
        out.printf(
            "Round %d: %s%n",
            reportedRound,
            Output.toSingleLine(
                FederationStatus.createRound(result, StatusDetails.getDefaultInstance(), null)
                    .describeOutcome()));
      }
    }
    if (leader.getPaused() && !reportedPaused) {
      out.printf(
          "Paused (%s); 'nareva resume %s' continues.%n",
          Output.toSingleLine(leader.getPauseCause()), directory);
    }
    reportedPaused = leader.getPaused();
    String finishCause = leader.getFinishCause();
    if (!finishCause.isEmpty() && !reportedFinished) {
      out.printf("Training has finished: %s. Models are served until Ctrl-C.%n", finishCause);
    }
    reportedFinished = !finishCause.isEmpty();
  }
}
