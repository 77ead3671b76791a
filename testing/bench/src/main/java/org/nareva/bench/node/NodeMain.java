package org.nareva.bench.node;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.AggregatorNode;
import org.nareva.aggregator.AggregatorOptions;
import org.nareva.bench.control.ControlChannel;
import org.nareva.bench.control.NodeEvent;
import org.nareva.bench.control.WorkDirectory;
import org.nareva.bench.history.Recorder;
import org.nareva.bench.history.ServerObserver;
import org.nareva.bench.workload.SiteIndex;
import org.nareva.bench.workload.Workload;
import org.nareva.bench.workload.WorkloadParser;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.keyholder.KeyHolderNode;
import org.nareva.monitoring.EventLogs;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A child process of a host: one aggregator replica, one key holder, or any number of sites. The
 * arguments are the work directory, the data directory, the process id for the history, and the
 * node ids. It halts when the host exits.
 */
public final class NodeMain {
  private static final Logger LOG = LoggerFactory.getLogger(NodeMain.class);

  /** Keeps the nodes reachable, and with them their locks and channels. */
  private static final List<AutoCloseable> NODES = new ArrayList<>();

  private NodeMain() {}

  public static void main(String[] arguments) {
    var channel = new ControlChannel(System.in, new FileOutputStream(FileDescriptor.out));
    System.setOut(System.err);
    var directory = new WorkDirectory(Path.of(arguments[0]), Path.of(arguments[1]));
    Workload workload = WorkloadParser.parse(WorkloadParser.readFile(directory.getWorkloadFile()));
    var runner = new RunnerConnection(channel, workload);
    Thread.ofPlatform().name("control").start(() -> receiveCommands(runner));
    List<String> nodeIds = List.of(arguments).subList(3, arguments.length);
    try {
      Recorder recorder = Recorder.open(directory.getHistoryDirectory(), arguments[2]);
      startNodes(directory, workload, runner, recorder, nodeIds);
      runner.report(new NodeEvent(0, NodeEvent.Kind.STARTED, nodeIds.getFirst(), "", 0, 0, ""));
    } catch (Throwable e) {
      haltWithError("cannot start " + nodeIds, e);
    }
  }

  private static @Nullable Void haltWithError(String message, Throwable cause) {
    LOG.error(message, cause);
    Runtime.getRuntime().halt(1);
    return null;
  }

  private static void receiveCommands(RunnerConnection runner) {
    try {
      runner.receiveCommands();
    } catch (IOException | RuntimeException e) {
      LOG.error("the control channel failed", e);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  private static void startNodes(
      WorkDirectory directory,
      Workload workload,
      RunnerConnection runner,
      Recorder recorder,
      List<String> nodeIds)
      throws IOException {
    NodeConfig config = directory.getFederation().loadNode(nodeIds.getFirst());
    String nodeId = config.getSelf().id();
    if (config.getSelf().role() != Role.KEY_HOLDER) {
      FsyncAgent.setDataDirectory(config.getDataDirectory());
    }
    if (config.getSelf().role() == Role.SITE) {
      var host =
          new SiteHost(
              runner, recorder, workload, nodeIds.size(), directory.getFederation().path());
      Set<String> hostedIds = Set.copyOf(nodeIds);
      for (SiteIndex site : workload.listSites()) {
        if (hostedIds.contains(site.formatId())) {
          NODES.add(host.startSite(site, directory.getFederation().loadNode(site.formatId())));
        }
      }
    } else if (config.getSelf().role() == Role.KEY_HOLDER) {
      NODES.add(
          KeyHolderNode.start(
              config,
              List.of(new ServerObserver(recorder, config)),
              EventLogs.createKeyHolderListener(nodeId)));
    } else {
      var probe = new AggregatorProbe(runner, config.getSelf(), workload);
      AggregatorNode node =
          AggregatorNode.start(
              config,
              new AggregatorOptions(
                  EventLogs.createAggregatorListener(nodeId).andThen(probe),
                  List.of(probe, new ServerObserver(recorder, config))));
      NODES.add(node);
      var _ =
          node.getTermination().exceptionally(cause -> haltWithError(nodeId + " failed", cause));
    }
  }
}
