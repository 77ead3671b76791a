package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.client.RosterWatcher;
import org.nareva.config.EnrolmentRequest;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.NodeDirectory;
import org.nareva.config.Provisioner;
import org.nareva.config.RootKey;
import org.nareva.config.RosterDraft;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;

class RosterWatcherTest {
  @Test
  void installedRosterDoesNotWaitForARoundWhoseKeyHoldersHaveExpired(@TempDir Path path)
      throws Exception {
    Settings settings = Settings.create(3000, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
    FederationDirectory directory =
        Provisioner.create(FederationFile.createLocal(settings, List.of(8), 1, 1), path);
    installHolderCertificates(directory, Instant.parse("2020-01-01T00:00:00Z"));
    NodeConfig config = directory.loadNode("national-0");

    try (var _ = RosterWatcher.start(config, () -> OptionalLong.of(1))) {
      installHolderCertificates(directory, Instant.now().plus(Duration.ofDays(100)));

      waitUntil(() -> config.getRoster().getVersion() == 3);
    }
  }

  @Test
  void keyHolderReportsAPaidRoundBeforeItHasAnyShare(@TempDir Path path) throws Exception {
    try (var federation = new InProcessFederation(path, List.of(8), 1, 1)) {
      federation.isMethodBlocked = "Upload"::equals;
      federation.startNodes();
      assertThat(federation.getKeyHolder("keyholder-0").findRoundInProgress()).isEmpty();

      federation.resumeTraining();
      waitUntil(() -> federation.releases.containsKey(1L));

      waitUntil(() -> federation.getKeyHolder("keyholder-0").findRoundInProgress().isPresent());
      assertThat(federation.getKeyHolder("keyholder-0").findRoundInProgress()).hasValue(1);
    }
  }

  @Test
  void urgentRosterDoesNotWaitForTheRound(@TempDir Path path) throws Exception {
    var consortium = new Consortium(path);
    Path node = consortium.getNode("national-0");
    NodeConfig config = NodeConfig.load(node);

    try (var _ = RosterWatcher.start(config, () -> OptionalLong.of(1))) {
      runSuccessfully(
          "enrol", "install", "--now", node, consortium.signRoster("--revoke", "national-1"));

      waitUntil(() -> config.getRoster().getVersion() == 2);
    }
  }

  @Test
  void pendingRosterWaitsWhileAnElectionHidesTheRound(@TempDir Path path) throws Exception {
    var consortium = new Consortium(path);
    Path node = consortium.getNode("national-0");
    NodeConfig config = NodeConfig.load(node);
    Path rosterFile = consortium.signRoster("--revoke", "north-site-8");
    config.recordPublishedRoster(config.readRoster(rosterFile));
    runSuccessfully("enrol", "install", node, rosterFile);
    var pollCount = new AtomicInteger();

    try (var _ =
        RosterWatcher.start(
            config,
            () -> pollCount.incrementAndGet() == 1 ? OptionalLong.of(1) : OptionalLong.empty())) {
      waitUntil(() -> pollCount.get() > 3 || config.getRoster().getVersion() > 1);

      assertThat(config.getRoster().getVersion()).isOne();
    }
  }

  @Test
  void onlyARestartedReplicaAdoptsAPendingRosterWithoutALeader(@TempDir Path path)
      throws Exception {
    var consortium = new Consortium(path);
    Path rosterFile = consortium.signRoster("--revoke", "north-site-8");
    NodeConfig running = installPendingRoster(consortium.getNode("national-0"), rosterFile);
    installPendingRoster(consortium.getNode("national-1"), rosterFile);
    NodeConfig restarted = NodeConfig.load(consortium.getNode("national-1"));
    var pollCount = new AtomicInteger();

    try (var _ =
        RosterWatcher.start(
            running,
            () -> {
              pollCount.incrementAndGet();
              return OptionalLong.of(1);
            },
            () -> false)) {
      waitUntil(() -> pollCount.get() > 10);
      try (var _ = RosterWatcher.start(restarted, () -> OptionalLong.of(1), () -> false)) {
        waitUntil(() -> restarted.getRoster().getVersion() == 2);
      }

      assertThat(running.getRoster().getVersion()).isOne();
    }
  }

  private static NodeConfig installPendingRoster(Path node, Path rosterFile) throws Exception {
    NodeConfig config = NodeConfig.load(node);
    config.recordPublishedRoster(config.readRoster(rosterFile));
    config.storePendingRoster(Files::write);
    runSuccessfully("enrol", "install", node, rosterFile);
    return config;
  }

  /** The peers defer a roster that a replica only started with, and must ask for it again. */
  @Test
  void rosterInUseIsAnnouncedOnceItIsUrgent(@TempDir Path path) throws Exception {
    var consortium = new Consortium(path);
    Path node = consortium.getNode("national-0");
    Path rosterFile = consortium.signRoster("--revoke", "north-site-8");
    runSuccessfully("enrol", "install", node, rosterFile);
    NodeConfig config = NodeConfig.load(node);
    var announced = new CountDownLatch(1);
    config.addRosterListener(announced::countDown);

    try (var _ = RosterWatcher.start(config, () -> OptionalLong.of(1))) {
      runSuccessfully("enrol", "install", "--now", node, rosterFile);

      assertThat(announced.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }

  @Test
  void stoppingReplicaAdoptsOnlyTheRevocationOfAPeer(@TempDir Path path) throws Exception {
    var consortium = new Consortium(path);
    Path node = consortium.getNode("national-0");
    NodeConfig config = NodeConfig.load(node);

    for (String revokedId : List.of("north-site-8", "national-1")) {
      assertThat(config.getRoster().getVersion()).isOne();
      consortium.rosterFile = consortium.signRoster("--revoke", revokedId);
      runSuccessfully("enrol", "install", node, consortium.rosterFile);
      RosterWatcher.start(config, () -> OptionalLong.of(1)).close();
    }

    assertThat(config.getRoster().getVersion()).isEqualTo(3);
  }

  /** Passes each request as unexpired, so that {@code expiry} may be in the past. */
  private static void installHolderCertificates(FederationDirectory directory, Instant expiry)
      throws IOException {
    var draft =
        new RosterDraft(RootKey.load(directory.getRootKeyFile()), directory.getRosterFile());
    for (String id : List.of("keyholder-0", "keyholder-1", "keyholder-2")) {
      var request =
          EnrolmentRequest.read(NodeDirectory.open(directory.getNodeFile(id)).renewKeys(expiry));
      draft.replaceMember(
          new EnrolmentRequest(request.member(), request.rootPublicKey(), Instant.MAX, ""));
    }
    Files.delete(directory.getRosterFile());
    draft.signRoster(directory.getRosterFile());
  }
}
