package org.nareva.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.nareva.bench.control.WorkDirectory;
import org.nareva.bench.node.NodeMain;
import org.nareva.bench.workload.InvalidWorkloadException;
import org.nareva.bench.workload.Workload;
import org.nareva.cli.JvmCommand;
import org.nareva.client.GroupClient;
import org.nareva.protocol.config.ConfigException;
import org.nareva.protocol.config.NodeConfig;
import org.nareva.protocol.config.Provisioner;
import org.nareva.protocol.config.Role;
import org.nareva.protocol.v1.ReplicaStatus;

/** The provisioned federation of one run: its processes, its network and an operator's clients. */
public final class Cluster implements AutoCloseable {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

  private final WorkDirectory directory;
  private final Network network;
  private final NodeConfig operator;
  private final Map<String, ManagedProcess> processes = new LinkedHashMap<>();
  private final Map<String, GroupClient> clients = new ConcurrentHashMap<>();
  private final Map<String, NodeConfig> configs = new ConcurrentHashMap<>();

  /** Provisions the federation and starts no process. */
  public Cluster(Workload workload, List<ProcessPlan> plans, WorkDirectory directory)
      throws IOException {
    this.directory = directory;
    Files.createDirectories(directory.getLogDirectory());
    network = new Network(workload);
    try {
      var federation = new FederationPlanner(workload).planFederation(network);
      operator = Provisioner.create(federation, directory.getFederation().path()).loadOperator();
    } catch (ConfigException e) {
      network.close();
      throw new InvalidWorkloadException(String.valueOf(e.getMessage()), e);
    }
    for (ProcessPlan plan : plans) {
      List<String> command = createCommand(plan, workload.dimension());
      processes.put(
          plan.name(), new ManagedProcess(plan, command, directory.getLogFile(plan.name())));
    }
  }

  public void startProcesses(ClusterListener listener) throws IOException, InterruptedException {
    for (ManagedProcess process : processes.values()) {
      process.start(listener);
    }
  }

  public WorkDirectory getDirectory() {
    return directory;
  }

  public Network getNetwork() {
    return network;
  }

  public List<ManagedProcess> listProcesses() {
    return List.copyOf(processes.values());
  }

  /** Returns the process of a node that has one to itself. */
  public ManagedProcess getProcess(String nodeId) {
    return Objects.requireNonNull(processes.get(nodeId), nodeId);
  }

  public NodeConfig getConfig(String nodeId) {
    return configs.computeIfAbsent(nodeId, directory.getFederation()::loadNode);
  }

  public List<String> listReplicaIds(String groupId) {
    return listReplicas().stream()
        .filter(plan -> plan.groupId().equals(groupId))
        .map(ProcessPlan::name)
        .toList();
  }

  /** Returns the replicas of all groups, the national group first. */
  public List<ProcessPlan> listReplicas() {
    return processes.values().stream()
        .map(ManagedProcess::getPlan)
        .filter(ProcessPlan::isReplica)
        .toList();
  }

  public GroupClient getOperatorClient(String groupId) {
    return clients.computeIfAbsent(groupId, id -> new GroupClient(operator, id, List.of()));
  }

  /** Returns the status of each replica of the group that answers. */
  public List<ReplicaStatus> fetchStatuses(String groupId) throws InterruptedException {
    return getOperatorClient(groupId).getStatuses(STATUS_TIMEOUT).values().stream()
        .flatMap(Optional::stream)
        .toList();
  }

  /** Lets the sites that dropped out of {@code round} speak again. */
  public void announceRoundEnd(long round) {
    for (ManagedProcess process : processes.values()) {
      if (process.getPlan().role() == Role.SITE) {
        process.announceRoundEnd(round);
      }
    }
  }

  public void resetCpuTime() {
    processes.values().forEach(ManagedProcess::resetCpuTime);
  }

  public Map<Role, ProcessUsage> measureUsage() {
    Map<Role, ProcessUsage> usage = new EnumMap<>(Role.class);
    for (ManagedProcess process : processes.values()) {
      usage.merge(process.getPlan().role(), process.measureUsage(), ProcessUsage::combine);
    }
    return usage;
  }

  /** Kills every process and waits for its exit. Idempotent. */
  public void stopProcesses() throws IOException {
    for (ManagedProcess process : listProcesses().reversed()) {
      process.stop();
    }
  }

  @Override
  public void close() throws IOException {
    stopProcesses();
    clients.values().forEach(GroupClient::close);
    network.close();
  }

  private List<String> createCommand(ProcessPlan plan, int dimension) {
    List<String> arguments = new ArrayList<>(List.of(directory.path().toString()));
    arguments.addAll(plan.nodeIds());
    return JvmCommand.create(
        plan.role(), dimension, plan.nodeIds().size(), NodeMain.class, arguments);
  }
}
