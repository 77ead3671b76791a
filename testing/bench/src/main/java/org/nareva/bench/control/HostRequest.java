package org.nareva.bench.control;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nareva.bench.history.NodeDisks;

/**
 * Everything that a runner can ask of a host. None carries a command line or a path. Each may be
 * repeated after a lost reply.
 *
 * @param <R> the reply
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface HostRequest<R> {
  /** The HTTP status with which a host says that it has not installed the run. */
  int STATUS_UNKNOWN_RUN = 409;

  /** The HTTP status with which a host refuses a workload that it cannot hold. */
  int STATUS_INVALID_WORKLOAD = 422;

  /** Ends any other run, checks memory and disk, and finds free ports from {@code firstPort}. */
  record Prepare(String workload, List<ProcessPlan> processes, int firstPort, int portCount)
      implements HostRequest<FreeAddresses> {}

  record FreeAddresses(String listenHost, List<Integer> ports) {}

  /** Asks whether the run's data directories exist. */
  record FindData() implements HostRequest<Boolean> {}

  /**
   * Writes the nodes' configuration and starts no process. Data directories are kept.
   *
   * @param epoch counts this run's installations on this host
   * @param files Base64 content by name in the federation's directory
   * @param secret seeds the history's fingerprints and marker
   * @param restartsProcesses whether a process that exits by itself is started again
   * @param peers the hosts to probe for partitions
   */
  record Install(
      int epoch,
      String workload,
      List<ProcessPlan> processes,
      Map<String, String> files,
      long secret,
      boolean restartsProcesses,
      List<String> peers)
      implements HostRequest<Boolean> {}

  /**
   * The state that the host should have; a lower {@code version} than the last is ignored. A paused
   * process that is also killed is dead.
   */
  record Apply(long version, long endedRound, List<NodeFault> faults)
      implements HostRequest<Boolean> {}

  /** Confirms the first {@code receivedCount} events, and waits briefly for later ones. */
  record Poll(long receivedCount) implements HostRequest<Events> {}

  /** {@code running}: in state {@code version}, every process has started and none is paused. */
  record Events(
      List<NodeEvent> events, long version, boolean running, Set<String> unreachablePeers) {}

  /** Lets the node that is blocked at an event continue. */
  record Release(long releaseId) implements HostRequest<Boolean> {}

  /** Asks for the bytes of the history files past {@code offsets}, which are by file name. */
  record ReadHistory(Map<String, Long> offsets) implements HostRequest<HistoryChunks> {}

  /** Base64 content by file name; empty if there is nothing new. */
  record HistoryChunks(Map<String, String> chunks) {}

  /** Copies the node's data directory for a rollback in {@code round}, unless that copy exists. */
  record TakeSnapshot(String nodeId, int round) implements HostRequest<Boolean> {}

  record Wipe(String nodeId) implements HostRequest<Boolean> {}

  record RollBack(String nodeId, int round) implements HostRequest<Boolean> {}

  /** The reply is the name of the corrupted file, or empty if the node stores none. */
  record Corrupt(String nodeId, Set<String> excludedNames) implements HostRequest<String> {}

  record FindArtifacts(String nodeId, List<NodeDisks.Artifact> artifacts, boolean verifiesHashes)
      implements HostRequest<Boolean> {}

  record FindMarker() implements HostRequest<MarkedFiles> {}

  record MarkedFiles(List<String> paths) {}

  record ResetCpuTime() implements HostRequest<Boolean> {}

  record Measure() implements HostRequest<Measurements> {}

  /** Kills the run's processes and deletes its files, except the logs. */
  record Finish() implements HostRequest<Boolean> {}
}
