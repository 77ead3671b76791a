package org.nareva.cli.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import org.nareva.client.GroupClient;
import org.nareva.client.NodeProber;
import org.nareva.client.RosterExchange;
import org.nareva.client.UnavailableException;
import org.nareva.client.status.FederationStatus;
import org.nareva.config.ConfigException;
import org.nareva.config.FederationDirectory;
import org.nareva.config.NodeConfig;
import org.nareva.config.NodePlan;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.ControlReply;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.storage.DurableFiles;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments of every command that calls a running federation. */
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
class ClientOptions {
  /** A status lists every refused site of the recent rounds. */
  public static final int MAX_STATUS_SIZE = 32 << 20;

  /** A site tries the next host after this fraction of the command's timeout. */
  private static final int HOST_TIMEOUT_DIVISOR = 5;

  @Parameters(
      index = "0",
      paramLabel = "CONFIG",
      description = "The directory that init created, or a node's directory or node.toml.")
  public Path path;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "15",
      description = "Longest wait for an answer. Default: 15.")
  int timeoutSeconds;

  public Duration getTimeout() {
    if (timeoutSeconds < 1) {
      throw new IllegalArgumentException("--timeout must be at least 1, not " + timeoutSeconds);
    }
    return Duration.ofSeconds(timeoutSeconds);
  }

  /** For a federation's directory, returns the operator's configuration. */
  public NodeConfig loadConfig() {
    Path operatorFile = new FederationDirectory(path).getNodeFile(NodePlan.OPERATOR_ID);
    return NodeConfig.load(Files.exists(operatorFile) ? operatorFile : path);
  }

  /** Returns the operator's configuration, with the highest roster of the national replicas. */
  public NodeConfig loadOperatorConfig() throws InterruptedException {
    NodeConfig config = loadConfig();
    if (config.getSelf().role() != Role.OPERATOR) {
      throw new ConfigException(
          "this command needs the operator's directory, not that of " + config.getSelf().id());
    }
    refreshRoster(config, getTimeout());
    return config;
  }

  /** An operator has no running node that would follow the rosters. */
  public static void refreshRoster(NodeConfig operator, Duration commandTimeout)
      throws InterruptedException {
    Duration timeout = commandTimeout.dividedBy(3);
    try {
      operator.getRosters().storeFirstRoster(DurableFiles::write);
    } catch (IOException _) {
      // The commands also work from a read-only directory, until the roster changes.
    }
    try (GroupClient client = openClient(operator)) {
      client.refreshRoster(timeout);
    }
    new RosterExchange(operator, timeout).exchangeAfterFailures();
  }

  public FederationStatus fetchStatus(NodeConfig operator) throws InterruptedException {
    try (NodeProber prober = new NodeProber(operator, MAX_STATUS_SIZE)) {
      return FederationStatus.create(prober.probeNodes(getTimeout()), Instant.now());
    }
  }

  public ControlReply sendControl(NodeConfig operator, ControlRequest request)
      throws InterruptedException {

    try (GroupClient client = openClient(operator)) {
      return client.callLeader(AggregatorGrpc.getControlMethod(), request, getTimeout());
    }
  }

  /**
   * Repeats {@code request}, whose reply the leader delays while too few key holders store its
   * effect.
   *
   * @param effect what holds even if they do not
   */
  public void sendWitnessedControl(NodeConfig operator, ControlRequest request, String effect)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + getTimeout().toNanos();
    while (sendControl(operator, request).getIsUnwitnessed()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException(
            effect
                + ", but too few key holders store the "
                + (request.getSetPaused() ? "pause" : "change")
                + ", so a restore of the national group would undo it; repeat this command once 5 of them run");
      }
    }
  }

  /** A site calls its region, and any other node the national group. */
  public static GroupClient openClient(NodeConfig config) {
    boolean isSite = config.getSelf().role() == Role.SITE;
    return new GroupClient(
        config, isSite ? config.getSelf().group() : Roster.NATIONAL_GROUP, List.of());
  }

  /** As {@link #openClient}, but a site uses the first host that can confirm the latest version. */
  public static GroupClient openReader(NodeConfig config, Duration timeout)
      throws InterruptedException {
    if (config.getSelf().role() != Role.SITE) {
      return openClient(config);
    }
    List<String> hostIds = config.getRoster().getHostIds(config.getSelf().group());
    for (String groupId : hostIds.size() > 1 ? hostIds : List.<String>of()) {
      var client = new GroupClient(config, groupId, List.of());
      try {
        var _ = client.getVersion(OptionalLong.empty(), timeout.dividedBy(HOST_TIMEOUT_DIVISOR));
        return client;
      } catch (UnavailableException | RefusedException _) {
        client.close();
      }
    }
    // Without the national tier, the region still serves the versions that it has.
    return openClient(config);
  }
}
