package org.nareva.bench.host;

import java.io.EOFException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.nareva.bench.control.ControlChannel;
import org.nareva.bench.control.Measurements.Traffic;
import org.nareva.bench.control.NodeFault;
import org.nareva.bench.control.WorkDirectory;
import org.nareva.bench.workload.WorkloadParser;
import org.nareva.cli.JvmCommand;
import org.nareva.config.Member;
import org.nareva.config.Roster;

/** A {@link LocalNetwork} in a child process, which exits with the host. */
final class NetworkProcess implements Network {
  private static final List<String> JVM_OPTIONS =
      List.of("-XX:+UseSerialGC", "-Xmx512m", "-XX:+ExitOnOutOfMemoryError");

  private enum Operation {
    OPEN_ROUTES,
    SET_FAULTS,
    RECORD_ROUND,
    MEASURE_TRAFFIC
  }

  private record Request(
      Operation operation, String dialerId, List<NodeFault> faults, long round) {}

  private record Reply(List<Dial> dials, Map<Long, Map<String, Traffic>> traffic) {}

  private final Path logFile;
  private final Process process;
  private final ControlChannel channel;

  /** The child takes the roster from the configuration of {@code nodeId}. */
  NetworkProcess(WorkDirectory directory, String nodeId, String name) throws IOException {
    logFile = directory.getLogFile(name);
    List<String> arguments = List.of(directory.path().toString(), nodeId);
    process =
        new ProcessBuilder(JvmCommand.createCommand(JVM_OPTIONS, NetworkProcess.class, arguments))
            .redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start();
    channel = new ControlChannel(process.getInputStream(), process.getOutputStream());
  }

  /** The arguments are the work directory and the id of a node. */
  public static void main(String[] arguments) throws IOException {
    var channel = new ControlChannel(System.in, new FileOutputStream(FileDescriptor.out));
    System.setOut(System.err);
    var directory = new WorkDirectory(Path.of(arguments[0]), Path.of(arguments[0]));
    Roster roster = directory.getFederation().loadNode(arguments[1]).getRoster();
    byte[] workload = WorkloadParser.readFile(directory.getWorkloadFile());
    try (var network = new LocalNetwork(WorkloadParser.parse(workload))) {
      channel.receiveAll(
          Request.class, request -> channel.send(handleRequest(request, network, roster)));
    }
  }

  @Override
  public List<Dial> openRoutes(Member dialer, Roster roster) {
    return call(new Request(Operation.OPEN_ROUTES, dialer.id(), List.of(), 0)).dials();
  }

  @Override
  public void setFaults(List<NodeFault> faults) {
    call(new Request(Operation.SET_FAULTS, "", faults, 0));
  }

  @Override
  public void recordRound(long round) {
    call(new Request(Operation.RECORD_ROUND, "", List.of(), round));
  }

  @Override
  public Map<Long, Map<String, Traffic>> measureSiteTraffic() {
    return call(new Request(Operation.MEASURE_TRAFFIC, "", List.of(), 0)).traffic();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private synchronized Reply call(Request request) {
    channel.send(request);
    try {
      return channel.receive(Reply.class).orElseThrow(EOFException::new);
    } catch (IOException e) {
      throw new UncheckedIOException("a link proxy has exited; see " + logFile, e);
    }
  }

  private static Reply handleRequest(Request request, Network network, Roster roster) {
    switch (request.operation()) {
      case OPEN_ROUTES -> {
        try {
          Member dialer = roster.findMember(request.dialerId()).orElseThrow();
          return new Reply(network.openRoutes(dialer, roster), Map.of());
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
      case MEASURE_TRAFFIC -> {
        return new Reply(List.of(), network.measureSiteTraffic());
      }
      case SET_FAULTS -> network.setFaults(request.faults());
      case RECORD_ROUND -> network.recordRound(request.round());
    }
    return new Reply(List.of(), Map.of());
  }
}
