package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.AggregatorNode;
import org.nareva.aggregator.health.LeaderStep;
import org.nareva.client.NodeProber;
import org.nareva.client.NodeStatuses;
import org.nareva.client.status.FederationStatus;
import org.nareva.client.status.FederationStatus.Replica;
import org.nareva.config.FederationFile;
import org.nareva.config.Member;
import org.nareva.config.Provisioner;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.RoundResult;
import tools.jackson.databind.JsonNode;

/** A hung or slow fsync needs a process of its own: see workloads/failing-leaders.json. */
@SuppressWarnings("NullAway.Init")
class LeaderHealthTest {
  private record Transfer(String leaderId, LeaderStep step) {}

  /** A fault of the leader of {@code role}, which starts once a round's spec is committed. */
  private record Fault(Role role, Consumer<String> injector) {}

  @TempDir Path directory;
  private final FaultyNetwork apiNetwork = new FaultyNetwork();
  private final FaultyNetwork raftNetwork = new FaultyNetwork();
  private final List<Transfer> transfers = new CopyOnWriteArrayList<>();
  private final List<String> faultyIds = new CopyOnWriteArrayList<>();
  private volatile Consumer<String> leaderListener = _ -> {};
  private InProcessFederation federation;

  @AfterEach
  void stopNodes() throws IOException {
    try (apiNetwork;
        raftNetwork) {
      federation.close();
    }
  }

  @Test
  void leaderThatIsCutOffAfterTheSpecIsReplacedAndTheRoundIsSaved() throws Exception {
    runRounds(
        InProcessFederation.DIMENSION,
        new Fault(Role.NATIONAL, id -> cutLinks(id, Role.KEY_HOLDER)),
        new Fault(Role.REGION, this::closeApiPort),
        new Fault(Role.NATIONAL, id -> cutLinks(id, Role.REGION)),
        new Fault(Role.REGION, id -> cutLinks(id, Role.NATIONAL)),
        new Fault(Role.NATIONAL, id -> cutLinks(id, Role.NATIONAL)));

    assertThat(transfers).extracting(Transfer::leaderId).containsSubsequence(faultyIds);
    assertThat(transfers).contains(new Transfer(faultyIds.getLast(), LeaderStep.SIGNERS));
  }

  @Test
  void leaderWithACappedLinkOrAFailingDiskIsReplacedInMidRound() throws Exception {
    runRounds(
        400_000,
        new Fault(Role.REGION, id -> capLinks(id, 250_000)),
        new Fault(Role.REGION, id -> capLinks(id, 20_000)),
        new Fault(Role.REGION, this::breakPayloadWrites));

    assertThat(transfers)
        .containsSubsequence(
            new Transfer(faultyIds.get(0), LeaderStep.COPY),
            new Transfer(faultyIds.get(1), LeaderStep.COPY),
            new Transfer(faultyIds.get(2), LeaderStep.DISK));
  }

  @Test
  void restartedLeaderThatIsCutFromOneRegionServes() throws Exception {
    restartWithLeaderCutFromOneRegion(() -> {});

    assertThat(federation.getLatestVersion().getNumber()).isZero();
  }

  /** That region may have the only copy of a file which the recovery needs. */
  @Test
  void recoveringLeaderThatIsCutFromOneRegionIsReplaced() throws Exception {
    // No replica gets an epoch, so the leader keeps recovering.
    String firstLeaderId =
        restartWithLeaderCutFromOneRegion(() -> federation.isMethodBlocked = "ClaimEpoch"::equals);

    waitUntil(() -> transfers.contains(new Transfer(firstLeaderId, LeaderStep.RECOVERY)));
    federation.isMethodBlocked = _ -> false;
    assertThat(federation.getLatestVersion().getNumber()).isZero();
  }

  /** Runs {@code injector} while the national group is down, and returns its next leader's id. */
  private String restartWithLeaderCutFromOneRegion(Runnable injector) throws Exception {
    createFederation(List.of(8, 8, 8), 1, InProcessFederation.DIMENSION);
    federation.startNodes();
    waitUntil(() -> federation.getAggregator("national-0").getStatus().getReady());
    assertThat(federation.getLatestVersion().getNumber()).isZero();
    List<Member> nationals = federation.roster.getReplicas(Roster.NATIONAL_GROUP);
    for (Member replica : nationals) {
      federation.stopNode(replica.id());
    }
    var leaderId = new CompletableFuture<String>();
    leaderListener = leaderId::complete;
    federation.isLinkCut =
        (first, second) ->
            first.role() == Role.NATIONAL
                && first.id().equals(leaderId.getNow(first.id()))
                && second.id().equals("region-0-replica-0");
    injector.run();
    for (Member replica : nationals) {
      federation.startNode(replica.id());
    }
    return leaderId.get();
  }

  @Test
  void outsideOutageAndEvenlySlowLinksMoveNothingButShowInTheStatus() throws Exception {
    createFederation(
        List.of(8),
        3,
        InProcessFederation.DIMENSION,
        new Fault(
            Role.NATIONAL,
            _ -> {
              federation.isLinkCut = (first, _) -> first.role() == Role.KEY_HOLDER;
              raftNetwork
                  .findLinks((_, _) -> true)
                  .forEach(link -> link.bytesPerSecond = 1_562_500);
            }));
    federation.startNodes();
    federation.resumeTraining();
    waitUntil(() -> !faultyIds.isEmpty());
    AggregatorNode leader = federation.getAggregator(faultyIds.getFirst());

    waitUntil(() -> leader.getStatus().getFailedStepsList().contains("reach 5 key holders"));
    Thread.sleep(Duration.ofSeconds(5));

    assertThat(transfers).isEmpty();
    assertThat(leader.checkReadiness()).isTrue();
  }

  @Test
  void followerWithoutRaftLinksIsNotReadyAndItsPeersAreUnsafe() throws Exception {
    createFederation(List.of(8), 1, InProcessFederation.DIMENSION);
    for (Member replica : federation.roster.getReplicas(Roster.NATIONAL_GROUP)) {
      federation.startNode(replica.id());
    }
    federation.startNode("region-0-replica-0");
    for (Member holder : federation.roster.getKeyHolders()) {
      federation.startNode(holder.id());
    }
    try (var prober = new NodeProber(federation.directory.loadOperator(), 1 << 20)) {
      Callable<FederationStatus> probe =
          () -> FederationStatus.create(prober.probeNodes(Duration.ofSeconds(10)), Instant.now());
      Predicate<FederationStatus> isSafe =
          status -> status.getNationalGroup().replicas().stream().allMatch(Replica::safeToRestart);
      String followerId =
          waitUntil(probe, isSafe).getNationalGroup().replicas().stream()
              .filter(replica -> replica.state().equals("follower"))
              .findFirst()
              .orElseThrow()
              .id();

      raftNetwork
          .findLinks((first, _) -> first.id().equals(followerId))
          .forEach(link -> link.fault = FaultyNetwork.Fault.REFUSE);

      waitUntil(() -> !federation.getAggregator(followerId).checkReadiness());
      FederationStatus status =
          waitUntil(
              probe,
              each ->
                  each.problems()
                      .toString()
                      .contains("No leader reaches 1 replica: " + followerId));
      assertThat(status.problems().toString()).contains("Raft links");
      assertThat(status.getNationalGroup().replicas()).noneMatch(Replica::safeToRestart);
      assertThat(DashboardTest.fetchState(federation, followerId).get("latest_version"))
          .as("the dashboard of a replica that cannot catch up")
          .hasToString("null");

      raftNetwork.clearFaults();
      waitUntil(probe, isSafe);
    }
  }

  @Test
  void leaderReportsNoLatestVersionWhileItsFirstTermIsUnconfirmed() throws Exception {
    createFederation(List.of(8), 1, InProcessFederation.DIMENSION);
    List<String> ids = List.of("national-0", "national-1", "national-2");
    federation.startKeyHolders();
    federation.startNode("region-0-replica-0");
    for (String id : ids) {
      federation.startNode(id);
    }
    federation.awaitLeaderStatus(status -> status.getRecoveryProgress().isEmpty());
    federation.isMethodBlocked = "ClaimEpoch"::equals;
    for (String id : ids) {
      federation.stopNode(id);
    }

    for (String id : ids) {
      federation.startNode(id);
    }

    List<ReplicaStatus> leaders =
        waitUntil(
            () ->
                ids.stream()
                    .map(id -> federation.getAggregator(id).getStatus())
                    .filter(ReplicaStatus::getLeader)
                    .toList(),
            statuses -> !statuses.isEmpty());
    assertThat(leaders.getFirst().getRecoveryProgress()).contains("checking its versions");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void replicaWhoseDiskHangsIsNotReady() throws Exception {
    createFederation(List.of(8), 1, InProcessFederation.DIMENSION);
    String id = "region-0-replica-0";
    federation.startNode(id);
    AggregatorNode node = federation.getAggregator(id);
    waitUntil(() -> node.getStatus().getReady());
    // Opening a named pipe for writing blocks until it has a reader.
    Path probeFile = federation.getStartedConfig(id).getDataDirectory().resolve("latency-probe");
    assertThat(new ProcessBuilder("mkfifo", probeFile.toString()).start().waitFor()).isZero();

    assertThat(node.checkReadiness()).isFalse();
    assertThat(node.getStatus().getReady()).isFalse();
    assertThat(NodeStatuses.describeState(node.getStatus())).isEqualTo("disk failed");

    try (var _ = Files.newInputStream(probeFile)) {
      Files.delete(probeFile);
      waitUntil(node::checkReadiness);
    }
  }

  @Test
  void keyHolderThatOnlyTheOperatorReachesIsNoSpare(@TempDir Path path) throws Exception {
    federation = new InProcessFederation(path, List.of(8), 1, 1);
    federation.isLinkCut =
        (first, second) -> first.id().equals("national-0") && second.id().matches("keyholder-[56]");
    federation.startNodes();
    federation.awaitLeaderStatus(_ -> true);

    JsonNode status =
        waitUntil(
            () -> runCommand("status", federation.directory.path(), "--json").parseJson(),
            json -> json.required("failures").isEmpty());

    boolean isSafe = status.requiredAt("/key_holders/0/safe_to_restart").asBoolean();
    assertThat(isSafe).as("one of 5 usable holders is safe to restart").isFalse();
    assertThat(status.requiredAt("/key_holders/6/state").asString()).isEqualTo("isolated");
    assertThat(status.required("problems").toString())
        .contains("The national leader gets no answer from");
  }

  private void runRounds(int dimension, Fault... faults) throws Exception {
    createFederation(List.of(8), 3, dimension, faults);
    federation.startNodes();
    federation.resumeTraining();
    for (int round = 1; round <= faults.length; round++) {
      RoundResult result = federation.awaitResult(round);
      assertThat(result.getVersion()).as("%s after %s", result, transfers).isEqualTo(round);
      assertThat(result.getSiteCount()).isEqualTo(8);
    }
    waitUntil(() -> federation.getLatestVersion().getNumber() == faults.length);
    assertThat(faultyIds).hasSize(faults.length);
  }

  private void createFederation(
      List<Integer> regionSizes, int regionalReplicaCount, int dimension, Fault... faults) {
    Duration timeout = InProcessFederation.TIMEOUT;
    Duration siteTimeout = Duration.ofSeconds(5);
    int roundCount = Math.max(1, faults.length);
    var schedule =
        new Schedule(Duration.ZERO, timeout, timeout, timeout, siteTimeout, roundCount, true);
    Settings settings = Settings.create(dimension, new Budget(8, 1e-6, roundCount), 8, schedule);
    var plan = FederationFile.createLocal(settings, regionSizes, regionalReplicaCount, 3);
    federation =
        new InProcessFederation(
            Provisioner.create(
                raftNetwork.routeRaftPorts(apiNetwork.routeNodes(plan)),
                directory.resolve("federation")));
    federation.aggregatorListener =
        (id, event) -> {
          if (event instanceof AggregatorEvent.SteppingDown transfer) {
            transfers.add(new Transfer(id, transfer.step()));
          } else if (event instanceof AggregatorEvent.LeadershipChanged change && change.leader()) {
            leaderListener.accept(id);
          } else if (event instanceof AggregatorEvent.SpecCommitted spec) {
            injectFault(id, faults[(int) spec.round() - 1]);
          }
        };
  }

  private void injectFault(String leaderId, Fault fault) {
    if (federation.roster.findMember(leaderId).orElseThrow().role() == fault.role()) {
      federation.isLinkCut = (_, _) -> false;
      apiNetwork.clearFaults();
      raftNetwork.findLinks((_, _) -> true).forEach(link -> link.bytesPerSecond = 0);
      fault.injector().accept(leaderId);
      faultyIds.add(leaderId);
    }
  }

  private void cutLinks(String id, Role lostRole) {
    federation.isLinkCut = (first, second) -> first.id().equals(id) && second.role() == lostRole;
  }

  /** No follower can forward to it either. */
  private void closeApiPort(String id) {
    cutLinks(id, Role.SITE);
    apiNetwork.findInboundLinks(id).forEach(link -> link.fault = FaultyNetwork.Fault.REFUSE);
  }

  private void capLinks(String id, int bytesPerSecond) {
    raftNetwork
        .findLinks((first, _) -> first.id().equals(id))
        .forEach(link -> link.bytesPerSecond = bytesPerSecond);
  }

  private void breakPayloadWrites(String id) {
    Path uploads = federation.getStartedConfig(id).getDataDirectory().resolve("uploads");
    assertThat(uploads.toFile().renameTo(directory.resolve("detached").toFile())).isTrue();
  }
}
