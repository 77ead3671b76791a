package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import io.grpc.ManagedChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.RoundView;
import org.nareva.transport.Channels;

/** Rounds under the default timeouts, with slow links and repeated restarts. */
class SlowLinksAndRestartsTest {
  private static final Duration TIMEOUT = InProcessFederation.TIMEOUT;

  @TempDir Path directory;

  @Test
  void siteCountsAlthoughOneChunkTakesLongerThanItsTimeout() throws Exception {
    var schedule = new Schedule(Duration.ZERO, TIMEOUT, TIMEOUT, null, null, 1, true);
    try (var network = new FaultyNetwork();
        var federation = provision(network.routeNodes(createPlan(schedule, 200_000, 9, 1)))) {
      federation.aggregatorListener =
          (_, event) -> {
            if (event instanceof AggregatorEvent.UploadProgressed upload
                && upload.childId().equals("region-0-site-0")) {
              network.findLinks((_, _) -> true).forEach(link -> link.bytesPerSecond = 0);
            }
          };
      for (var link : network.findLinks((node, _) -> node.id().equals("region-0-site-0"))) {
        var sentSize = new AtomicLong();
        link.uploadListener =
            size -> {
              if (sentSize.addAndGet(size) > 32 << 10) {
                link.uploadListener = _ -> {};
                link.bytesPerSecond = 20_000;
              }
            };
      }
      federation.startNodes();
      federation.resumeTraining();
      assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(9);
    }
  }

  @Test
  void restartedNationalReplicasContinueThePeriod() throws Exception {
    Duration period = Duration.ofSeconds(15);
    var schedule = new Schedule(period, TIMEOUT, TIMEOUT, null, null, 2, true);
    try (var federation = provision(createPlan(schedule, InProcessFederation.DIMENSION, 8, 3))) {
      federation.startNodes();
      federation.resumeTraining();
      federation.awaitRoundEnd(1);
      var restartCount = new AtomicLong();
      waitUntil(
          () -> {
            String id = "national-" + restartCount.getAndIncrement() % 3;
            federation.stopNode(id);
            federation.startNode(id);
            waitUntil(() -> federation.getAggregator(id).getStatus().getReady());
            // The heartbeats that follow a replica's catch-up carry the timers.
            Thread.sleep(500);
            return federation.awaitLeaderStatus(_ -> true).getView().getRound() == 2;
          });
    }
  }

  @Test
  void restartOfTheWholeNationalGroupContinuesThePeriod() throws Exception {
    var schedule = new Schedule(Duration.ofHours(1), TIMEOUT, TIMEOUT, null, null, 2, true);
    try (var federation = provision(createPlan(schedule, InProcessFederation.DIMENSION, 8, 1))) {
      federation.startNodes();
      federation.resumeTraining();
      federation.awaitRoundEnd(1);
      long roundEndNanos = System.nanoTime();
      federation.stopNode("national-0");
      federation.startNode("national-0");
      federation.getLatestVersion(); // Waits for the end of the recovery.
      federation.stopNode("region-0-replica-0");

      ManagedChannel channel =
          Channels.open(
              federation.directory.loadNode("region-0-replica-0"),
              federation.roster.findMember("national-0").orElseThrow());
      try {
        RoundView view =
            AggregatorGrpc.newBlockingV2Stub(channel)
                .subscribe()
                .read(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        long minAgeMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - roundEndNanos);

        assertThat(view.getRound()).isOne();
        assertSoftly(softly -> softly.assertThat(view.getAgeMillis()).isGreaterThan(minAgeMillis));
      } finally {
        channel.shutdownNow();
      }
    }
  }

  private static FederationFile createPlan(
      Schedule schedule, int dimension, int siteCount, int nationalCount) {
    Settings settings = Settings.create(dimension, new Budget(8, 1e-6, 2), 8, schedule);
    return FederationFile.createLocal(settings, List.of(siteCount), 1, nationalCount);
  }

  private InProcessFederation provision(FederationFile plan) {
    return new InProcessFederation(Provisioner.create(plan, directory.resolve("federation")));
  }
}
