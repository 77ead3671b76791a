package org.nareva.bench.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.nareva.bench.control.HostRequest;
import org.nareva.bench.control.Measurements;
import org.nareva.bench.control.NodeEvent;
import org.nareva.bench.control.NodeFault;
import org.nareva.bench.control.ProcessPlan;
import org.nareva.bench.control.ProcessUsage;
import org.nareva.bench.control.WorkDirectory;
import org.nareva.bench.history.History;
import org.nareva.bench.history.LocalDisks;
import org.nareva.bench.history.Marker;
import org.nareva.bench.history.SecretFingerprint;
import org.nareva.bench.node.FsyncAgent;
import org.nareva.bench.node.NodeMain;
import org.nareva.bench.node.RandomTrainer;
import org.nareva.bench.workload.Fault;
import org.nareva.bench.workload.Target;
import org.nareva.bench.workload.Workload;
import org.nareva.bench.workload.WorkloadParser;
import org.nareva.cli.JvmCommand;
import org.nareva.config.Role;

/** One installation of a run on this host: its processes, links and files. Thread-safe. */
final class HostedRun implements AutoCloseable {
  /** A site compiles only listed classes with C2, and these two also loop over whole vectors. */
  private static final List<String> SITE_COMPILER_OPTIONS =
      Stream.of(RandomTrainer.class, SecretFingerprint.class)
          .map(type -> "-XX:CompileCommand=MaxNodeLimit," + type.getName() + "::*,80000")
          .toList();

  /**
   * A hospital's reader is a process of its own, in which the JDK's AES-GCM gets its intrinsics.
   */
  private static final String READER_COMPILER_OPTION =
      "-XX:CompileCommand=MaxNodeLimit,com/sun/crypto/provider/*.*,80000";

  private final HostRequest.Install plan;
  private final WorkDirectory directory;
  private final Workload workload;
  private final List<Target> slowDiskTargets;
  private final EventQueue events;
  private final ShardedNetwork network;
  private final PeerProber prober;
  private final LocalDisks disks;
  private final Map<String, ManagedProcess> processes = new LinkedHashMap<>();
  private final AtomicInteger startCount = new AtomicInteger();
  private volatile long version = -1;

  HostedRun(HostRequest.Install plan, WorkDirectory directory) throws IOException {
    this.plan = plan;
    this.directory = directory;
    workload = WorkloadParser.parse(plan.workload().getBytes(UTF_8));
    slowDiskTargets =
        workload.faults().stream()
            .filter(fault -> fault.action().delaysFsync())
            .map(Fault::target)
            .toList();
    events = new EventQueue(plan.epoch());
    network = new ShardedNetwork(workload, directory);
    try {
      new Installer(directory, network).install(plan, workload);
      FsyncAgent.writeJar(directory.getAgentJar());
    } catch (IOException | RuntimeException e) {
      network.close();
      throw e;
    }
    Map<String, Path> dataDirectories = new HashMap<>();
    List<Path> nonSitePaths = new ArrayList<>();
    for (ProcessPlan process : plan.processes()) {
      String name = process.name();
      processes.put(
          name,
          new ManagedProcess(process, exit -> startChild(process, exit), plan.restartsProcesses()));
      if (process.role() != Role.SITE) {
        dataDirectories.put(name, directory.getDataDirectory(name));
        nonSitePaths.addAll(List.of(directory.getLogFile(name), directory.getDataDirectory(name)));
      }
    }
    disks = new LocalDisks(dataDirectories, nonSitePaths, Marker.create(plan.secret()));
    prober = new PeerProber(plan.peers());
  }

  int getEpoch() {
    return plan.epoch();
  }

  EventQueue getEvents() {
    return events;
  }

  Object handleRequest(HostRequest<?> request) throws IOException, InterruptedException {
    return switch (request) {
      case HostRequest.Poll poll -> pollEvents(poll.receivedCount());
      case HostRequest.ReadHistory read ->
          new HostRequest.HistoryChunks(
              History.readChunks(directory.getHistoryDirectory(), read.offsets()));
      case HostRequest.Corrupt corrupt -> corruptFile(corrupt);
      case HostRequest.FindArtifacts find ->
          disks.holdsArtifacts(find.nodeId(), find.artifacts(), find.verifiesHashes());
      case HostRequest.FindMarker _ -> new HostRequest.MarkedFiles(disks.findMarkedFiles());
      case HostRequest.Measure _ -> measure();
      default -> {
        executeRequest(request);
        yield true;
      }
    };
  }

  @Override
  public void close() throws IOException {
    for (ManagedProcess process : List.copyOf(processes.values()).reversed()) {
      process.stop();
    }
    prober.close();
    network.close();
  }

  private void executeRequest(HostRequest<?> request) throws IOException, InterruptedException {
    switch (request) {
      case HostRequest.Apply state -> applyState(state);
      case HostRequest.Release release -> events.release(release.releaseId());
      case HostRequest.ResetCpuTime _ -> processes.values().forEach(ManagedProcess::resetCpuTime);
      case HostRequest.Wipe(String nodeId) -> changeDisk(nodeId, Disks::wipeDirectory);
      case HostRequest.TakeSnapshot(String nodeId, int round) ->
          changeDisk(
              nodeId,
              data -> Disks.takeSnapshot(data, directory.getSnapshotDirectory(nodeId, round)));
      case HostRequest.RollBack(String nodeId, int round) ->
          changeDisk(
              nodeId,
              data -> Disks.restoreSnapshot(directory.getSnapshotDirectory(nodeId, round), data));
      default -> throw new IllegalArgumentException("unexpected " + request.getClass());
    }
  }

  private HostRequest.Events pollEvents(long receivedCount) throws InterruptedException {
    List<NodeEvent> batch = events.poll(receivedCount);
    long appliedVersion = version;
    boolean running = processes.values().stream().allMatch(ManagedProcess::isRunning);
    return new HostRequest.Events(batch, appliedVersion, running, prober.listUnreachablePeers());
  }

  private synchronized void applyState(HostRequest.Apply state)
      throws IOException, InterruptedException {
    if (state.version() <= version) {
      return;
    }
    network.setFaults(state.faults());
    for (ManagedProcess process : processes.values()) {
      // All sites of a process have the same faults.
      String nodeId = process.getPlan().nodeIds().getFirst();
      process.announceRoundEnd(state.endedRound());
      List<NodeFault> faults =
          state.faults().stream().filter(fault -> fault.nodeId().equals(nodeId)).toList();
      process.setFsyncDelay(
          faults.stream()
              .filter(fault -> fault.action().delaysFsync())
              .mapToLong(
                  fault ->
                      fault.action() == Fault.Action.HANG_DISK
                          ? FsyncAgent.HANG_MILLIS
                          : (long) fault.amount())
              .max()
              .orElse(0));
      process.setState(
          faults.stream().anyMatch(fault -> fault.action().killsProcess()),
          faults.stream().anyMatch(fault -> fault.action() == Fault.Action.PAUSE));
    }
    version = state.version();
  }

  private interface DiskOperation {
    void run(Path dataDirectory) throws IOException;
  }

  private void changeDisk(String nodeId, DiskOperation operation)
      throws IOException, InterruptedException {
    ManagedProcess process = processes.get(nodeId);
    if (process == null) {
      throw new IllegalArgumentException("node " + nodeId + " has no process on this host");
    }
    process.runWhileStopped(() -> operation.run(directory.getDataDirectory(nodeId)));
  }

  private String corruptFile(HostRequest.Corrupt request) throws IOException, InterruptedException {
    var name = new StringBuilder();
    changeDisk(
        request.nodeId(),
        data -> Disks.corruptNewestFile(data, request.excludedNames()).ifPresent(name::append));
    return name.toString();
  }

  private Measurements measure() {
    Map<Role, ProcessUsage> usage = new EnumMap<>(Role.class);
    for (ManagedProcess process : processes.values()) {
      usage.merge(process.getPlan().role(), process.measureUsage(), ProcessUsage::combine);
    }
    return new Measurements(usage, network.measureSiteTraffic());
  }

  /**
   * Returns the cores that a process of several sites sizes its pools for: twice its share of the
   * host. Threads and model arrays for every core, in each process, would only evict each other.
   */
  private int computeFleetCoreCount() {
    long fleetCount = plan.processes().stream().filter(each -> each.nodeIds().size() > 1).count();
    int coreCount = Runtime.getRuntime().availableProcessors();
    return (int) Math.min(coreCount, Math.ceilDiv(2L * coreCount, fleetCount));
  }

  /** The history's process ids sort in the order of their starts, whatever the clock does. */
  private ChildProcess startChild(ProcessPlan process, Consumer<ChildProcess> exitHandler)
      throws IOException {
    String processId =
        "%04d-%06d-%s".formatted(plan.epoch(), startCount.incrementAndGet(), process.name());
    List<String> arguments =
        new ArrayList<>(
            List.of(directory.path().toString(), directory.dataPath().toString(), processId));
    arguments.addAll(process.nodeIds());
    List<String> command =
        new ArrayList<>(
            JvmCommand.create(
                process.role(),
                workload.dimension(),
                process.nodeIds().size(),
                NodeMain.class,
                arguments));
    if (process.role() == Role.SITE) {
      command.addAll(command.indexOf("-cp"), SITE_COMPILER_OPTIONS);
      if (workload.hasStreamingTrainer()) {
        long heapSize =
            JvmCommand.computeStreamingHeapSize(workload.unit(), process.nodeIds().size());
        command.add(command.indexOf("-cp"), "-Xmx" + heapSize); // The last limit applies.
      }
      if (process.nodeIds().size() > 1) {
        command.add(command.indexOf("-cp"), "-XX:ActiveProcessorCount=" + computeFleetCoreCount());
      }
      if (workload.sitesRead()) {
        command.add(command.indexOf("-cp"), READER_COMPILER_OPTION);
      }
    }
    if (process.role() == Role.NATIONAL && workload.hasStreamingTrainer()) {
      command.add(command.indexOf("-cp"), "-Xmx" + JvmCommand.NATIONAL_BASE_HEAP_SIZE);
    }
    if (slowDiskTargets.stream()
        .anyMatch(target -> target.mayInclude(process.role(), process.groupId(), process.name()))) {
      command.add(1, "-javaagent:" + directory.getAgentJar());
    }
    return new ChildProcess(
        process.name(),
        command,
        directory.getLogFile(process.name()),
        (event, release) -> {
          network.recordRound(event.round());
          events.add(event, release);
        },
        exitHandler);
  }
}
