package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.InProcessFederation.TIMEOUT;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.config.FederationFile;
import org.nareva.config.Member;
import org.nareva.config.Provisioner;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.ReplicaStatus;

/** Disks that fail their probe between rounds, as full ones do, while the log still commits. */
class FailingDisksTest {
  @TempDir Path directory;

  @Test
  void regionCountsOnlyWithAMajorityOfWorkingDisks() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 3, 1)) {
      federation.startNodes();
      federation.awaitLeaderStatus(status -> status.getCheckedInSites() == 8);
      List<Path> faults = new ArrayList<>();
      for (Member replica : federation.roster.getReplicas("region-0")) {
        if (!federation.getAggregator(replica.id()).getStatus().getLeader()) {
          faults.add(breakProbe(federation, replica.id()));
        }
      }
      federation.awaitLeaderStatus(status -> status.getCheckedInSites() == 0);

      for (Path fault : faults.subList(1, faults.size())) {
        Files.delete(fault);
      }

      federation.awaitLeaderStatus(status -> status.getCheckedInSites() == 8);
    }
  }

  @Test
  void specWaitsForTheNationalDisk() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 1, 1)) {
      var specCommitted = new CountDownLatch(1);
      federation.aggregatorListener =
          (_, event) -> {
            if (event instanceof AggregatorEvent.SpecCommitted) {
              specCommitted.countDown();
            }
          };
      federation.startNodes();
      federation.getLatestVersion();
      federation.awaitLeaderStatus(status -> status.getCheckedInSites() == 8);
      Path fault = breakProbe(federation, "national-0");
      federation.awaitLeaderStatus(status -> status.getDelayCause().contains("disks"));
      waitUntil(() -> !federation.getAggregator("national-0").checkReadiness());

      federation.resumeTraining();
      assertThat(specCommitted.await(3, TimeUnit.SECONDS)).as("a spec was issued").isFalse();

      Files.delete(fault);
      assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(8);
    }
  }

  @Test
  void followerKnowsOfItsFailedDiskBeforeItLeads() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 3, 1)) {
      federation.startNodes();
      String leaderId =
          federation.awaitLeaderStatus(status -> status.getCheckedInSites() == 8).getNodeId();
      String followerId = leaderId.equals("national-0") ? "national-1" : "national-0";

      Path fault = breakProbe(federation, followerId);
      waitUntil(
          () -> federation.getAggregator(followerId).getStatus().getDelayCause().contains("disks"));
      assertThat(federation.getAggregator(leaderId).getStatus().getDelayCause())
          .doesNotContain("disks");

      Files.delete(fault);
      waitUntil(() -> federation.getAggregator(followerId).getStatus().getDelayCause().isEmpty());
    }
  }

  @Test
  void newLeaderIssuesNoSpecWhileItsFirstDiskCheckAwaitsASilentPeer() throws Exception {
    try (var federation = new InProcessFederation(directory, List.of(8), 3, 1)) {
      var hasSpec = new AtomicBoolean();
      federation.aggregatorListener =
          (_, event) ->
              hasSpec.compareAndSet(false, event instanceof AggregatorEvent.SpecCommitted);
      federation.startNodes();
      federation.getLatestVersion();
      String leaderId =
          federation.awaitLeaderStatus(status -> status.getCheckedInSites() == 8).getNodeId();
      List<Member> followers =
          federation.roster.getReplicas(Roster.NATIONAL_GROUP).stream()
              .filter(replica -> !replica.id().equals(leaderId))
              .toList();
      for (Member follower : followers) {
        waitUntil(() -> federation.getAggregator(follower.id()).checkReadiness());
      }
      federation.stopNode(followers.getFirst().id());
      breakProbe(federation, followers.getLast().id());
      int port = followers.getFirst().raftAddress().port();
      try (var _ = new ServerSocket(port, 1000, InetAddress.getLoopbackAddress())) {
        Predicate<ReplicaStatus> isDelayed =
            status ->
                status.getNodeId().equals(leaderId) && status.getDelayCause().contains("disks");
        federation.awaitLeaderStatus(isDelayed);
        federation.resumeTraining();

        federation.stopNode(leaderId);
        federation.startNode(leaderId);

        federation.awaitLeaderStatus(isDelayed.or(_ -> hasSpec.get()));
        assertThat(hasSpec).isFalse();
      }
    }
  }

  @Test
  void sitesOfARegionThatHasWithdrawnForItsDiskPayNothing() throws Exception {
    var schedule = new Schedule(Duration.ZERO, TIMEOUT, TIMEOUT, null, null, 1, true);
    Settings settings = Settings.create(16, new Budget(8, 1e-6, 1), 8, schedule);
    var file = FederationFile.createLocal(settings, List.of(8, 8, 8), 1, 1);
    try (var federation =
        new InProcessFederation(Provisioner.create(file, directory.resolve("federation")))) {
      federation.startNodes();
      federation.awaitLeaderStatus(status -> status.getCheckedInSites() == 24);
      breakProbe(federation, "region-2-replica-0");
      federation.awaitLeaderStatus(status -> status.getCheckedInSites() == 16);

      federation.resumeTraining();

      assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(16);
      assertThat(federation.releases.get(1L)).hasSize(16);
    }
  }

  /** Returns the directory that replaces the probe's file. Deleting it ends the fault. */
  private static Path breakProbe(InProcessFederation federation, String id) throws Exception {
    Path path = federation.getStartedConfig(id).getDataDirectory().resolve("latency-probe");
    waitUntil(
        () -> {
          Files.deleteIfExists(path);
          return path.toFile().mkdir();
        });
    return path;
  }
}
