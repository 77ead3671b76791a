package org.nareva.experiments.pairwise;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.control.ControlChannel;
import org.nareva.bench.history.SecretFingerprint;
import org.nareva.bench.node.RandomTrainer;
import org.nareva.bench.workload.SiteIndex;
import org.nareva.bench.workload.SitePlan;
import org.nareva.bench.workload.Workload;
import org.nareva.bench.workload.WorkloadParser;
import org.nareva.cli.node.ParentWatchdog;
import org.nareva.config.FederationDirectory;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.experiments.pairwise.ServerRound.Aggregate;
import org.nareva.protocol.RefusedException;

/** A child of {@link PairwiseRun}: the server, or all sites. It exits at the end of its input. */
final class NodeProcess {
  static final String SERVER_ID = SiteIndex.formatRegionId(0) + "-replica-0";

  record OpenRound(long round) {}

  /** Round 0 means that all sites are connected. {@code timeline} is in seconds. */
  record RoundEnded(
      long round,
      @Nullable String refusal,
      double seconds,
      Map<String, Double> timeline,
      Set<Integer> sites,
      int maskCount,
      long fingerprint) {}

  record ReleaseDrawn(long round, int site, long fingerprint) {}

  private final ControlChannel control = new ControlChannel(System.in, System.out);
  private final FederationDirectory federation;
  private final int neighborCount;
  private final SecretFingerprint fingerprint;

  private NodeProcess(Path directory, int neighborCount, long fingerprintSeed) {
    this.neighborCount = neighborCount;
    federation = new FederationDirectory(directory);
    fingerprint = new SecretFingerprint(fingerprintSeed);
  }

  /** Arguments: role, federation directory, neighbor count, fingerprint seed and workload file. */
  static void main(String[] arguments) throws IOException, InterruptedException {
    MaskSum.warmUp();
    var process =
        new NodeProcess(
            Path.of(arguments[1]), Integer.parseInt(arguments[2]), Long.parseLong(arguments[3]));
    if (Role.valueOf(arguments[0]) == Role.SITE) {
      process.runSites(WorkloadParser.parse(WorkloadParser.readFile(Path.of(arguments[4]))));
    } else {
      process.runServer();
    }
  }

  private void runSites(Workload workload) throws InterruptedException {
    SitePlan plan = new SitePlan(workload);
    List<SiteIndex> sites = workload.listSites();
    for (SiteIndex site : sites) {
      NodeConfig config = federation.loadNode(site.formatId());
      int index = config.getRoster().getSites().indexOf(config.getSelf());
      RandomTrainer trainer = new RandomTrainer(plan, site);
      PairwiseSite.start(
          config,
          new PairwiseSite.Options(
              neighborCount,
              (model, round) -> {
                Thread.sleep(plan.getExtraTrainingTime(site, round));
                return trainer.computeUpdate(model, round);
              },
              round -> plan.findDropout(site, round),
              (release, round) ->
                  control.send(new ReleaseDrawn(round, index, fingerprint.compute(release)))));
    }
    ParentWatchdog.start();
    Thread.currentThread().join();
  }

  private void runServer() throws IOException, InterruptedException {
    try (var server = new PairwiseServer(federation.loadNode(SERVER_ID), neighborCount)) {
      server.awaitSites();
      control.send(new RoundEnded(0, null, 0, Map.of(), Set.of(), 0, 0));
      control.receiveAll(OpenRound.class, open -> control.send(runRound(server, open.round())));
    }
  }

  private RoundEnded runRound(PairwiseServer server, long round) {
    long start = System.nanoTime();
    Map<String, Double> timeline = new LinkedHashMap<>();
    try {
      Aggregate sum = server.runRound(round, step -> timeline.put(step, getSecondsSince(start)));
      return new RoundEnded(
          round,
          null,
          getSecondsSince(start),
          timeline,
          sum.sites(),
          sum.maskCount(),
          fingerprint.compute(sum.values()));
    } catch (RefusedException e) {
      return new RoundEnded(
          round, e.getMessage(), getSecondsSince(start), timeline, Set.of(), 0, 0);
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("round " + round + " failed", e);
    }
  }

  private static double getSecondsSince(long startNanos) {
    return Math.round((System.nanoTime() - startNanos) / 1e6) / 1e3;
  }
}
