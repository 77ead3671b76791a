package org.nareva.bench.cluster;

import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.control.HostRequest;
import org.nareva.bench.control.Measurements;
import org.nareva.bench.control.NodeFault;
import org.nareva.bench.control.Parallel;
import org.nareva.bench.control.ProcessPlan;
import org.nareva.bench.history.NodeDisks;
import org.nareva.bench.history.Recorder;
import org.nareva.bench.history.Replica;
import org.nareva.bench.workload.Workload;
import org.nareva.client.GroupClient;
import org.nareva.client.ReaderSession;
import org.nareva.config.Address;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.ReaderChange;
import org.nareva.config.ReaderScope;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.ReplicaStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The provisioned federation of one run: its hosts and an operator's clients. Thread-safe. */
public final class Cluster implements NodeDisks, AutoCloseable {
  /** What to run where. {@code externalFaults}: hosts and processes may fail by themselves. */
  public record Setup(
      Workload workload,
      String workloadJson,
      Placement placement,
      String token,
      boolean siteProcesses,
      boolean externalFaults,
      boolean usesReadTls) {}

  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration FIRST_SCAN_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration FINISH_TIMEOUT = Duration.ofSeconds(60);
  private static final Logger LOG = LoggerFactory.getLogger(Cluster.class);

  private final Setup setup;
  private final Path directory;
  private final Recorder recorder;
  private final Outages outages;
  private final Map<ProcessPlan, Address> placement;
  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(CONNECT_TIMEOUT)
          .build();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<Address, HostClient> hostClients = new LinkedHashMap<>();
  private final Map<Address, HostSession> sessions = new ConcurrentHashMap<>();
  private final Map<String, Address> hostsByNode = new HashMap<>();
  private final Provisioning provisioning;
  private final NodeConfig operator;
  private final Map<String, GroupClient> clients = new ConcurrentHashMap<>();
  private final Map<String, NodeConfig> configs = new ConcurrentHashMap<>();

  /** Checks each host's resources and provisions the federation. Starts no process. */
  public Cluster(Setup setup, Path directory, Recorder recorder, Consumer<String> progress)
      throws IOException, InterruptedException {
    this.setup = setup;
    this.directory = directory;
    this.recorder = recorder;
    outages = new Outages(recorder, progress);
    placement = setup.placement().placeProcesses(setup.workload(), setup.siteProcesses());
    UUID runId = UUID.randomUUID();
    placement.forEach(
        (plan, host) -> {
          plan.nodeIds().forEach(nodeId -> hostsByNode.put(nodeId, host));
          hostClients.putIfAbsent(host, new HostClient(http, host, setup.token(), runId));
        });
    provisioning =
        new Provisioning(setup, placement, hostClients, directory.resolve("provisioning"));
    operator = provisioning.getFederation().loadOperator();
  }

  /** Returns how long a host may be unreachable before the run fails. */
  static Duration getOutageTimeout(boolean externalFaults) {
    return externalFaults ? Duration.ofMinutes(10) : Duration.ofSeconds(60);
  }

  /** Returns the time to add to each wait for faults from outside. */
  public Duration getOutageAllowance() {
    return setup.externalFaults() ? getOutageTimeout(true) : Duration.ZERO;
  }

  public void startProcesses(ClusterListener listener) throws IOException, InterruptedException {
    var context =
        new HostSession.Context(
            setup.externalFaults(),
            recorder.getDirectory(),
            outages,
            listener,
            threads,
            text -> Objects.requireNonNull(sessions.get(Address.parse(text))));
    hostClients.forEach(
        (host, client) ->
            sessions.put(
                host,
                new HostSession(
                    client,
                    provisioning.listProcesses(host),
                    epoch -> createInstallRequest(host, epoch),
                    context)));
    Parallel.mapAll(sessions.values(), HostSession::start);
  }

  /** Returns the runner's own directory. */
  public Path getDirectory() {
    return directory;
  }

  public int getProcessCount() {
    return placement.size();
  }

  public int getHostCount() {
    return hostClients.size();
  }

  /** Returns whether every process has started and none is paused. */
  public boolean isRunning() {
    return sessions.values().stream().allMatch(HostSession::isRunning);
  }

  public Roster getRoster() {
    return operator.getRoster();
  }

  /** Returns a node's configuration without its host's paths and routes. */
  public NodeConfig getConfig(String nodeId) {
    return configs.computeIfAbsent(nodeId, provisioning.getFederation()::loadNode);
  }

  public Replica getReadApi(String replicaId) {
    return Replica.of(getConfig(replicaId), provisioning.getReadToken());
  }

  /** Adds this run's reader, if the read API needs one. Returns whether every server has it. */
  public boolean addReader() throws InterruptedException {
    String token = provisioning.getReadToken();
    if (token == null) {
      return true;
    }
    List<ReaderScope> scopes = List.of(ReaderScope.values());
    try (var session = new ReaderSession(operator, FINISH_TIMEOUT)) {
      session.fetchList();
      ReaderSession.Confirmation confirmation =
          session.publishChanges(
              List.of(ReaderChange.signAddition(operator, "bench", token, scopes, Instant.EPOCH)));
      return confirmation.isDurable() && confirmation.missingIds().isEmpty();
    }
  }

  /** Returns the TLS context for the read API, or null if that is plain HTTP. */
  public @Nullable SSLContext createReaderContext() throws IOException {
    return provisioning.createReaderContext();
  }

  public List<String> listReplicaIds(String groupId) {
    return getRoster().getReplicas(groupId).stream().map(Member::id).toList();
  }

  /** Returns the replicas of all groups, the national group first. */
  public List<ProcessPlan> listReplicas() {
    return placement.keySet().stream().filter(plan -> plan.role().isAggregator()).toList();
  }

  public List<Outages.Outage> listOutages() {
    return outages.listOutages();
  }

  public GroupClient getOperatorClient(String groupId) {
    return clients.computeIfAbsent(groupId, id -> new GroupClient(operator, id, List.of()));
  }

  /** Returns the status of each replica of the group that answers. */
  public List<ReplicaStatus> fetchStatuses(String groupId) throws InterruptedException {
    List<ReplicaStatus> statuses =
        getOperatorClient(groupId).getStatuses(STATUS_TIMEOUT).values().stream()
            .flatMap(Optional::stream)
            .toList();
    statuses.forEach(status -> outages.recordRound(status.getView().getRound()));
    return statuses;
  }

  /** Starts or undoes {@code faults} at once, and returns once that has taken effect. */
  public void setFaults(List<NodeFault> faults, boolean active)
      throws IOException, InterruptedException {
    Map<HostSession, List<NodeFault>> faultsByHost = new HashMap<>();
    for (NodeFault fault : faults) {
      // A link is cut on the host that dials it.
      Collection<HostSession> hosts =
          fault.action().affectsLinks() ? sessions.values() : List.of(getSession(fault.nodeId()));
      hosts.forEach(host -> faultsByHost.computeIfAbsent(host, _ -> new ArrayList<>()).add(fault));
    }
    faultsByHost.forEach((host, hostFaults) -> host.getState().setFaults(hostFaults, active));
    Parallel.mapAll(
        faultsByHost.keySet(),
        host -> (faultsByHost.size() == 1 || host.isReachable()) && host.pushState());
  }

  /** Sends {@code request} to the host of a node that has its own process. */
  public <R> R callHost(String nodeId, HostRequest<R> request, Class<R> replyType)
      throws IOException, InterruptedException {
    return getSession(nodeId).call(request, replyType);
  }

  /** Lets the sites that dropped out of {@code round} speak again. Does not block. */
  public void announceRoundEnd(long round) {
    for (HostSession session : sessions.values()) {
      session.getState().setEndedRound(round);
      session.pushStateLater();
    }
  }

  public void resetCpuTime() throws IOException, InterruptedException {
    callAllHosts(new HostRequest.ResetCpuTime(), Boolean.class);
  }

  /** Leaves out the hosts that are unreachable. */
  public Measurements measure() throws IOException, InterruptedException {
    return Measurements.combine(callAllHosts(new HostRequest.Measure(), Measurements.class));
  }

  @Override
  public boolean holdsArtifacts(String replicaId, List<Artifact> artifacts, boolean verifiesHashes)
      throws IOException, InterruptedException {
    HostSession session = getSession(replicaId);
    var request = new HostRequest.FindArtifacts(replicaId, artifacts, verifiesHashes);
    if (!session.isReachable()) {
      throw new IOException("the host of " + replicaId + " is unreachable");
    }
    return verifiesHashes
        ? session.call(request, Boolean.class)
        : session.callOnce(request, Boolean.class, FIRST_SCAN_TIMEOUT);
  }

  @Override
  public List<String> findMarkedFiles() throws IOException, InterruptedException {
    return callAllHosts(new HostRequest.FindMarker(), HostRequest.MarkedFiles.class).stream()
        .flatMap(files -> files.paths().stream())
        .toList();
  }

  /** Kills every process and completes the history. Returns a message for each host that failed. */
  public List<String> stopProcesses() throws IOException, InterruptedException {
    threads.shutdownNow();
    threads.close();
    List<String> failures = Collections.synchronizedList(new ArrayList<>());
    Parallel.mapAll(
        sessions.values(),
        session -> {
          try {
            return session.stopProcesses();
          } catch (IOException e) {
            return failures.add("cannot complete the history: " + e.getMessage());
          }
        });
    return failures;
  }

  /** Ends the run on every host that is reachable. Idempotent. */
  @Override
  public synchronized void close() throws IOException {
    if (http.isTerminated()) {
      return;
    }
    threads.shutdownNow();
    clients.values().forEach(GroupClient::close);
    try {
      Parallel.mapAll(hostClients.values(), Cluster::finishRun);
      http.shutdownNow();
      http.close();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static boolean finishRun(HostClient client) throws InterruptedException {
    try {
      return client.callWithRetries(
          new HostRequest.Finish(), Boolean.class, FINISH_TIMEOUT, CONNECT_TIMEOUT);
    } catch (IOException e) {
      LOG.warn("cannot end the run: {}", e.getMessage());
      return false;
    }
  }

  private <R> List<R> callAllHosts(HostRequest<R> request, Class<R> replyType)
      throws IOException, InterruptedException {
    return Parallel.mapAll(
        sessions.values().stream().filter(HostSession::isReachable).toList(),
        session -> session.call(request, replyType));
  }

  private HostSession getSession(String nodeId) {
    Address host = Objects.requireNonNull(hostsByNode.get(nodeId), nodeId);
    return Objects.requireNonNull(sessions.get(host));
  }

  private HostRequest.Install createInstallRequest(Address host, int epoch) throws IOException {
    return new HostRequest.Install(
        epoch,
        setup.workloadJson(),
        provisioning.listProcesses(host),
        provisioning.readFiles(host),
        recorder.getSecret(),
        setup.externalFaults(),
        setup.externalFaults() ? provisioning.listPeers(host) : List.of());
  }
}
