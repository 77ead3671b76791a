package org.nareva.experiments.pairwise;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.cluster.FederationPlanner;
import org.nareva.bench.control.ControlChannel;
import org.nareva.bench.control.ProcessUsage;
import org.nareva.bench.network.Link;
import org.nareva.bench.network.LinkProxy;
import org.nareva.bench.workload.SiteIndex;
import org.nareva.bench.workload.SitePlan;
import org.nareva.bench.workload.Workload;
import org.nareva.cli.JvmCommand;
import org.nareva.config.Address;
import org.nareva.config.FederationFile;
import org.nareva.config.FreePorts;
import org.nareva.config.NodePlan;
import org.nareva.config.NodePlan.Endpoint;
import org.nareva.config.Provisioner;
import org.nareva.config.RecordsConfig;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.experiments.pairwise.NodeProcess.OpenRound;
import org.nareva.experiments.pairwise.NodeProcess.ReleaseDrawn;
import org.nareva.experiments.pairwise.NodeProcess.RoundEnded;

/**
 * Runs one workload: a server process, a process for all sites, and a shaped link for each site.
 */
final class PairwiseRun implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final double MIB = 1 << 20;

  /** Fields that the benchmark's report also has mean the same. */
  record Report(
      boolean passed,
      List<Round> rounds,
      Map<String, Double> cpuS,
      Map<String, Double> peakRssMib,
      double uploadBytesPerValue,
      double downloadBytesPerValue) {}

  /** {@code maskCount} is the number of masks that the server expanded. */
  record Round(
      long round,
      String outcome,
      @Nullable String refusal,
      double roundS,
      int included,
      int maskCount,
      Map<String, Double> timeline) {}

  private final Workload workload;
  private final LinkProxy proxy = new LinkProxy();
  private final List<Link> links = new ArrayList<>();
  private final List<Process> children = new ArrayList<>();
  private final BlockingQueue<RoundEnded> results = new LinkedBlockingQueue<>();
  private final SumChecker checker = new SumChecker();
  private long uploadedBytes;
  private long downloadedBytes;

  PairwiseRun(Workload workload) {
    this.workload = workload;
  }

  Report runWorkload(Path workloadFile, Path directory, int neighborCount)
      throws IOException, InterruptedException {
    provisionFederation(directory);
    List<String> arguments =
        List.of(
            directory.toString(),
            Integer.toString(neighborCount),
            Long.toString(new SecureRandom().nextLong()),
            workloadFile.toString());
    Process server = startChild(Role.REGION, arguments);
    Process sites = startChild(Role.SITE, arguments);
    ControlChannel control = connectChild(server, RoundEnded.class, results::add);
    connectChild(sites, ReleaseDrawn.class, checker::addRelease);
    awaitResult(START_TIMEOUT);

    Duration serverStartTime = ProcessUsage.measure(server.toHandle()).cpuTime();
    Duration sitesStartTime = ProcessUsage.measure(sites.toHandle()).cpuTime();
    List<Round> rounds = new ArrayList<>();
    for (long round = 1; round <= workload.rounds(); round++) {
      rounds.add(runRound(control, round));
    }
    ProcessUsage serverUsage = ProcessUsage.measure(server.toHandle());
    ProcessUsage sitesUsage = ProcessUsage.measure(sites.toHandle());
    double valueCount =
        Math.max(1, rounds.stream().mapToLong(Round::included).sum() * workload.dimension());
    return new Report(
        sites.isAlive() && rounds.stream().noneMatch(round -> round.outcome().equals("wrong")),
        rounds,
        Map.of(
            "server", serverUsage.cpuTime().minus(serverStartTime).toMillis() / 1e3,
            "site", sitesUsage.cpuTime().minus(sitesStartTime).toMillis() / 1e3),
        Map.of(
            "server", serverUsage.peakResidentBytes() / MIB,
            "site", sitesUsage.peakResidentBytes() / MIB),
        uploadedBytes / valueCount,
        downloadedBytes / valueCount);
  }

  private Round runRound(ControlChannel control, long round) throws InterruptedException {
    long[] uploadedBefore = links.stream().mapToLong(Link::getUploadedBytes).toArray();
    long[] downloadedBefore = links.stream().mapToLong(Link::getDownloadedBytes).toArray();
    control.send(new OpenRound(round));
    RoundEnded result = awaitResult(workload.deadline().plus(workload.getGrace().multipliedBy(2)));
    for (int site : result.sites()) {
      uploadedBytes += links.get(site).getUploadedBytes() - uploadedBefore[site];
      downloadedBytes += links.get(site).getDownloadedBytes() - downloadedBefore[site];
    }
    String outcome = checker.isExact(result) ? "saved" : "wrong";
    return new Round(
        round,
        result.refusal() == null ? outcome : "refused",
        result.refusal(),
        result.seconds(),
        result.sites().size(),
        result.maskCount(),
        result.timeline());
  }

  private RoundEnded awaitResult(Duration timeout) throws InterruptedException {
    return Objects.requireNonNull(
        results.poll(timeout.toMillis(), TimeUnit.MILLISECONDS),
        () -> "the server process sent no result within " + timeout);
  }

  /** A roster must list a national replica and key holders, which are never started. */
  private void provisionFederation(Path directory) throws IOException {
    List<NodePlan> nodes = new ArrayList<>();
    Endpoint api = Endpoint.allocateLoopback();
    nodes.add(planReplica(SiteIndex.formatRegionId(0), api));
    nodes.add(planReplica(Roster.NATIONAL_GROUP, Endpoint.allocateLoopback()));
    for (int index = 0; index < Roster.KEY_HOLDER_COUNT; index++) {
      nodes.add(NodePlan.createKeyHolder(index, Endpoint.allocateLoopback()));
    }
    SitePlan plan = new SitePlan(workload);
    for (SiteIndex site : workload.listSites()) {
      Link link =
          proxy.createLink(
              workload.linkMegabitsPerSecond() / plan.getSlowdown(site), workload.linkRoundTrip());
      links.add(link);
      int port = proxy.openRoute(api.listenAddress().toSocketAddress(), link);
      var records = new RecordsConfig.Synthetic(0, site.site(), plan.getRecordCount(site));
      nodes.add(
          NodePlan.createSite(site.formatRegionId(), site.site(), 1, records)
              .withDial(Map.of(NodeProcess.SERVER_ID, Address.createLoopback(port)), Map.of()));
    }
    nodes.add(NodePlan.createOperator());
    Provisioner.create(
        new FederationFile("pairwise", FederationPlanner.createSettings(workload), nodes),
        directory);
  }

  private static NodePlan planReplica(String groupId, Endpoint api) {
    return NodePlan.createReplica(
        groupId, 0, api, Endpoint.allocateLoopback(), FreePorts.allocateAddress());
  }

  private Process startChild(Role role, List<String> arguments) throws IOException {
    int siteCount = workload.getSiteCount();
    List<String> command =
        JvmCommand.create(
            role,
            workload.dimension(),
            role == Role.SITE ? siteCount : 1,
            NodeProcess.class,
            List.of(role.name()));
    command.addAll(arguments);
    // Nothing is spilled to disk, so the heap limit grows with the site count. The last -Xmx
    // applies.
    long vectorCount = (role == Role.SITE ? 6L : 2L) * siteCount + 8;
    long heapSize = (256L << 20) + vectorCount * Integer.BYTES * workload.dimension();
    command.add(command.indexOf("-cp"), "-Xmx" + (heapSize >> 20) + "m");
    // A regional JVM runs C2 on listed packages only, which must include this one.
    command.addAll(
        command.indexOf("-cp"),
        List.of(
            "-XX:CompileCommand=quiet",
            "-XX:CompileCommand=MaxNodeLimit,org/nareva/experiments/*.*,80000"));
    Process child =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    children.add(child);
    return child;
  }

  private static <T extends Record> ControlChannel connectChild(
      Process child, Class<T> type, Consumer<T> handler) {
    var control = new ControlChannel(child.getInputStream(), child.getOutputStream());
    Runnable receiver =
        () -> {
          try {
            control.receiveAll(type, handler);
          } catch (IOException _) {
            // The child has exited, which awaitResult reports if the run is not over.
          }
        };
    Thread.ofPlatform().daemon().start(receiver);
    return control;
  }

  @Override
  public void close() {
    children.reversed().forEach(child -> child.destroyForcibly().onExit().join());
    proxy.close();
  }
}
