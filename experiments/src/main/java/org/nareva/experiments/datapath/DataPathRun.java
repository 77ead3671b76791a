package org.nareva.experiments.datapath;

import static org.nareva.experiments.datapath.DataPath.REPLICA_COUNT;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.nareva.bench.control.ControlChannel;
import org.nareva.bench.control.ProcessUsage;
import org.nareva.bench.network.Link;
import org.nareva.bench.network.LinkProxy;
import org.nareva.cli.JvmCommand;
import org.nareva.client.Blobs;
import org.nareva.client.GroupClient;
import org.nareva.config.Address;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.FreePorts;
import org.nareva.config.Member;
import org.nareva.config.NodePlan;
import org.nareva.config.NodePlan.Endpoint;
import org.nareva.config.Provisioner;
import org.nareva.config.RecordsConfig;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.experiments.datapath.ReplicaProcess.Reply;
import org.nareva.experiments.datapath.ReplicaProcess.Request;
import org.nareva.experiments.datapath.ReplicaProcess.Setup;
import org.nareva.masking.Fingerprint;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Receipt;
import org.nareva.storage.BlobId;

/** Three replica processes, and sites with the main job's links in this process. */
final class DataPathRun implements AutoCloseable {
  private static final String REGION_ID = "region";
  private static final int SITES_PER_STRAGGLER = 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** All of a replica's traffic shares its two links. */
  private record Host(Endpoint api, Link ingress, Link egress) {}

  private final int dimension;
  private final Path directory;
  private final LinkProxy proxy = new LinkProxy();
  private final List<Host> hosts = new ArrayList<>();
  private final List<Process> processes = new ArrayList<>();
  private final List<ControlChannel> controls = new ArrayList<>();
  private final List<GroupClient> sites = new ArrayList<>();
  private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();

  DataPathRun(int dimension, double serverMegabitsPerSecond, Path directory) {
    this.dimension = dimension;
    this.directory = directory;
    for (int index = 0; index < REPLICA_COUNT; index++) {
      hosts.add(
          new Host(
              Endpoint.allocateLoopback(),
              proxy.createLink(serverMegabitsPerSecond, Duration.ZERO),
              proxy.createLink(serverMegabitsPerSecond, Duration.ofMillis(2))));
    }
  }

  void startNodes(DataPath path, int siteCount) throws IOException, InterruptedException {
    FederationDirectory federation = provisionFederation(siteCount);
    List<Address> raftAddresses =
        Stream.generate(FreePorts::allocateAddress)
            .limit((long) path.groupCount * REPLICA_COUNT)
            .toList();
    for (int index = 0; index < REPLICA_COUNT; index++) {
      List<Integer> ports = new ArrayList<>();
      for (Address address : raftAddresses) {
        int target = ports.size() % REPLICA_COUNT;
        ports.add(
            target == index
                ? address.port()
                : openRoute(hosts.get(index).egress(), target, address));
      }
      startReplica(new Setup(path, dimension, index, Lists.partition(ports, REPLICA_COUNT)));
    }
    var _ = awaitFingerprint();
    for (Member site : federation.loadOperator().getRoster().getSites()) {
      sites.add(new GroupClient(federation.loadNode(site.id()), REGION_ID, List.of()));
      var _ = sites.getLast().getStatuses(TIMEOUT);
    }
  }

  /** Returns the time until the last receipt. Throws if the replicas' sum is wrong. */
  Duration runRound(int round) throws IOException, InterruptedException, ExecutionException {
    var expected = new PayloadSum(dimension);
    var random = new SplittableRandom(round);
    List<Callable<Receipt>> uploads = new ArrayList<>();
    for (GroupClient site : sites) {
      Path file = directory.resolve("payload-" + uploads.size());
      expected.writeRandomPayload(file, random);
      expected.addPayload(file);
      Offer offer =
          Offer.newBuilder().setRound(round).setPayload(Blobs.toRef(BlobId.compute(file))).build();
      uploads.add(() -> site.deliver(offer, file));
    }
    long startNanos = System.nanoTime();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Receipt> receipt :
          threads.invokeAll(uploads, TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
        receipt.get();
      }
    }
    Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);
    controls.forEach(control -> control.send(new Request(null)));
    if (!awaitFingerprint().equals(expected.sealSum())) {
      throw new IllegalStateException("the sum of round " + round + " is wrong");
    }
    return duration;
  }

  List<Duration> measureCpuTimes() {
    return processes.stream()
        .map(process -> ProcessUsage.measure(process.toHandle()).cpuTime())
        .toList();
  }

  private List<Integer> awaitFingerprint() throws InterruptedException {
    List<Integer> sum = Collections.nCopies(Fingerprint.LENGTH, 0);
    for (int index = 0; index < REPLICA_COUNT; index++) {
      Reply reply = replies.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      Objects.requireNonNull(reply, "a replica sent no reply within " + TIMEOUT);
      sum = PayloadSum.addFingerprints(sum, reply.fingerprint());
    }
    return sum;
  }

  private int openRoute(Link sourceLink, int targetIndex, Address target) {
    int ingressPort = proxy.openRoute(target.toSocketAddress(), hosts.get(targetIndex).ingress());
    return proxy.openRoute(Address.createLoopback(ingressPort).toSocketAddress(), sourceLink);
  }

  /** A roster must list a national replica and key holders, which are never started. */
  private FederationDirectory provisionFederation(int siteCount) {
    List<NodePlan> nodes = new ArrayList<>(List.of(NodePlan.createOperator()));
    nodes.add(planReplica(Roster.NATIONAL_GROUP, 0, Endpoint.allocateLoopback()));
    for (int index = 0; index < Roster.KEY_HOLDER_COUNT; index++) {
      nodes.add(NodePlan.createKeyHolder(index, Endpoint.allocateLoopback()));
    }
    for (int index = 0; index < REPLICA_COUNT; index++) {
      nodes.add(planReplica(REGION_ID, index, hosts.get(index).api()));
    }
    for (int site = 1; site <= siteCount; site++) {
      Link link =
          proxy.createLink(site % SITES_PER_STRAGGLER == 0 ? 10 : 100, Duration.ofMillis(30));
      Map<String, Address> addresses = new HashMap<>();
      for (int index = 0; index < REPLICA_COUNT; index++) {
        int port = openRoute(link, index, hosts.get(index).api().listenAddress());
        addresses.put(formatReplicaId(index), Address.createLoopback(port));
      }
      var records = new RecordsConfig.Synthetic(0, site, 100);
      nodes.add(NodePlan.createSite(REGION_ID, site, 1, records).withDial(addresses, Map.of()));
    }
    Settings settings =
        Settings.create(dimension, Settings.DEFAULT_BUDGET, siteCount, Schedule.DEFAULT);
    return Provisioner.create(
        new FederationFile("data-path", settings, nodes), getFederationPath());
  }

  private static NodePlan planReplica(String groupId, int index, Endpoint api) {
    return NodePlan.createReplica(
        groupId, index, api, Endpoint.allocateLoopback(), FreePorts.allocateAddress());
  }

  private static String formatReplicaId(int index) {
    return REGION_ID + "-replica-" + index;
  }

  private Path getFederationPath() {
    return directory.resolve("federation");
  }

  private void startReplica(Setup setup) throws IOException {
    List<String> arguments =
        List.of(getFederationPath().toString(), formatReplicaId(setup.index()));
    Process process =
        new ProcessBuilder(
                JvmCommand.create(Role.REGION, dimension, 1, ReplicaProcess.class, arguments))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    processes.add(process);
    var control = new ControlChannel(process.getInputStream(), process.getOutputStream());
    controls.add(control);
    Callable<ControlChannel> receiver =
        () -> {
          control.receiveAll(Reply.class, replies::add);
          return control;
        };
    Thread.ofPlatform().daemon().start(new FutureTask<>(receiver));
    control.send(new Request(setup));
  }

  @Override
  public void close() {
    sites.forEach(GroupClient::close);
    processes.forEach(Process::destroy);
    processes.forEach(process -> process.onExit().join());
    proxy.close();
  }
}
