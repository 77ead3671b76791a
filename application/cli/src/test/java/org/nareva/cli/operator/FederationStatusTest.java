package org.nareva.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nareva.client.NodeStatuses;
import org.nareva.client.ProbeFailure;
import org.nareva.client.ProbeFailure.State;
import org.nareva.client.status.FederationStatus;
import org.nareva.client.status.FederationStatus.Holder;
import org.nareva.client.status.FederationStatus.Replica;
import org.nareva.client.status.Problem;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ExpiringCertificate;
import org.nareva.protocol.v1.KeyHolderStatus;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.RoundResult;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.Spec;

class FederationStatusTest {
  private final Map<String, ReplicaStatus> replicas = new HashMap<>();
  private final Map<String, KeyHolderStatus> holders = new HashMap<>();
  private final Map<String, ProbeFailure> failures = new HashMap<>();
  private Roster roster;

  @BeforeEach
  void createHealthyFederation(@TempDir Path directory) {
    Settings settings = Settings.create(10, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
    roster =
        Provisioner.create(FederationFile.createLocal(settings, List.of(1), 1, 3), directory)
            .loadOperator()
            .getRoster();
    for (String id : List.of("national-1", "national-2", "region-0-replica-0")) {
      replicas.put(id, ReplicaStatus.newBuilder().setNodeId(id).setReady(true).build());
    }
    replicas.put("national-0", createLeader(Phase.PHASE_COLLECTING).build());
    roster
        .getKeyHolders()
        .forEach(
            holder -> holders.put(holder.id(), KeyHolderStatus.newBuilder().setRound(4).build()));
  }

  private static ReplicaStatus.Builder createLeader(Phase phase) {
    return ReplicaStatus.newBuilder()
        .setNodeId("national-0")
        .setReady(true)
        .setLeader(true)
        .setView(RoundView.newBuilder().setRound(4).setPhase(phase));
  }

  private FederationStatus createStatus() {
    return FederationStatus.create(
        new NodeStatuses(roster, replicas, holders, failures), Instant.EPOCH);
  }

  private void failProbe(String id, State state) {
    replicas.remove(id);
    holders.remove(id);
    failures.put(id, new ProbeFailure(state, "a cause"));
  }

  @ParameterizedTest
  @EnumSource(value = State.class, names = "DOWN", mode = EnumSource.Mode.EXCLUDE)
  void serverThatMayBeRunningIsNeitherDownNorSafe(State state) {
    failProbe("national-2", state);
    failProbe("keyholder-6", state);

    assertThat(createStatus().getNationalGroup().replicas().getLast())
        .isEqualTo(new Replica("national-2", state.toString(), 0, 0, false, null, null));
    assertThat(createStatus().keyHolders().getLast())
        .isEqualTo(new Holder("keyholder-6", state.toString(), 0, false, null));
  }

  @Test
  void noServerIsSafeIfEveryConnectionIsRefused() {
    roster.getMembers().forEach(member -> failProbe(member.id(), State.DOWN));

    assertThat(createStatus().getNationalGroup().replicas()).noneMatch(Replica::safeToRestart);
    assertThat(createStatus().keyHolders()).noneMatch(Holder::safeToRestart);
  }

  @Test
  void replicaIsSafeOnlyWhileEveryPeerIsReady() {
    assertThat(createStatus().getNationalGroup().replicas()).allMatch(Replica::safeToRestart);

    replicas.put("national-2", ReplicaStatus.getDefaultInstance());
    assertThat(createStatus().getNationalGroup().replicas())
        .map(Replica::safeToRestart)
        .containsExactly(false, false, true);

    failProbe("national-2", State.DOWN);
    assertThat(createStatus().getNationalGroup().replicas())
        .map(Replica::safeToRestart)
        .containsExactly(false, false, true);
  }

  @Test
  void cutLinkBetweenFollowersIsAProblemAndMakesEveryReplicaUnsafe() {
    Map.of("national-1", "national-2", "national-2", "national-1")
        .forEach(
            (id, peerId) -> {
              ReplicaStatus.Builder status =
                  ReplicaStatus.newBuilder().setNodeId(id).setReady(true);
              status.getDetailsBuilder().addUnreachablePeers(peerId);
              replicas.put(id, status.build());
            });

    assertThat(createStatus().getNationalGroup().replicas()).noneMatch(Replica::safeToRestart);
    assertThat(createStatus().problems())
        .map(Problem::summary)
        .contains(
            "Calls fail on 2 Raft links: national-1 to national-2, national-2 to national-1.");
  }

  @Test
  void latestVersionAndPauseAreUnknownWithoutANationalLeader() {
    replicas.put(
        "national-0", createLeader(Phase.PHASE_ENDED).setLatestVersion(5).setPaused(true).build());
    assertThat(createStatus().latestVersion()).isEqualTo(5);
    assertThat(createStatus().paused()).isTrue();

    // A replica at the start-up fence has applied nothing.
    replicas.put("national-0", ReplicaStatus.newBuilder().setAppliedIndex(-1).build());
    failProbe("national-1", State.DOWN);
    failProbe("national-2", State.DOWN);
    assertThat(createStatus().latestVersion()).isNull();
    assertThat(createStatus().paused()).isNull();
  }

  @Test
  void httpsCertificateIsReportedFrom30DaysBeforeItsExpiry() {
    long limit = Duration.ofDays(30).toSeconds();
    replicas.compute(
        "national-0",
        (_, status) ->
            status.toBuilder()
                .setHttpsCertificate(ExpiringCertificate.newBuilder().setExpiry(limit - 1))
                .build());
    replicas.compute(
        "national-1",
        (_, status) ->
            status.toBuilder()
                .setHttpsCertificate(ExpiringCertificate.newBuilder().setExpiry(limit))
                .build());

    assertThat(createStatus().problems())
        .extracting(problem -> problem.summary())
        .contains("HTTPS certificate renewal is due for 1 node: national-0.");
  }

  @Test
  void serversThatRejectTheOperatorAreNotReportedAsStopped() {
    List.copyOf(replicas.keySet()).forEach(id -> failProbe(id, State.UNKNOWN));
    List.copyOf(holders.keySet()).forEach(id -> failProbe(id, State.UNKNOWN));
    failProbe("national-2", State.DOWN);

    List<Problem> problems = createStatus().problems();

    assertThat(problems).hasSize(2);
    assertThat(problems.getFirst().severity()).isEqualTo(Problem.Severity.CRITICAL);
    assertThat(problems.getFirst().action()).contains("may be healthy", "a cause");
    assertThat(problems.getLast().summary()).isEqualTo("No answer from 1 replica: national-2.");
    assertThat(createStatus().canServeNewVersions()).isFalse();

    failProbe("national-1", State.DOWN);
    assertThat(createStatus().problems())
        .map(Problem::summary)
        .contains("No national leader answers, so no round can run.");
  }

  @Test
  void outdatedServersAreTheFirstProblem() {
    failProbe("region-0-replica-0", State.OUTDATED);

    assertThat(createStatus().problems().getFirst().summary())
        .isEqualTo("Another protocol version runs on 1 server: region-0-replica-0.");
  }

  @Test
  void unreadyReplicaIsAProblem() {
    replicas.put("national-2", ReplicaStatus.getDefaultInstance());

    assertThat(createStatus().problems())
        .anyMatch(problem -> problem.summary().endsWith("unfinished on 1 replica: national-2."));
  }

  @Test
  void keyThatTheSpecLacksMakesNoOtherHolderSafe() {
    Spec.Builder spec = Spec.newBuilder();
    for (int index = 0; index < Roster.KEY_THRESHOLD; index++) {
      ByteString body = ByteString.copyFromUtf8("key " + index);
      spec.addRoundKeysBuilder().setBody(body);
      holders.put(
          "keyholder-" + index,
          KeyHolderStatus.newBuilder().setRound(4).setKeyHash(Hashes.compute(body)).build());
    }
    ReplicaStatus.Builder leader = createLeader(Phase.PHASE_COLLECTING);
    leader.getViewBuilder().setSpec(spec.build().toByteString());
    replicas.put("national-0", leader.build());

    assertThat(createStatus().keyHolders())
        .filteredOn(Holder::safeToRestart)
        .map(Holder::id)
        .containsExactly("keyholder-5", "keyholder-6");
  }

  @Test
  void holderWithAnOlderRosterIsNamedAndDoesNotCount() {
    replicas.put("national-0", createLeader(Phase.PHASE_ENDED).setRosterVersion(2).build());
    for (int index = 0; index < 7; index++) {
      holders.put(
          "keyholder-" + index,
          KeyHolderStatus.newBuilder().setRosterVersion(index < 5 ? 2 : 1).build());
    }

    assertThat(createStatus().keyHolders())
        .filteredOn(Holder::safeToRestart)
        .map(Holder::state)
        .containsExactly("old roster", "old roster");
    assertThat(createStatus().problems())
        .map(Problem::summary)
        .contains("Roster 2 has not reached 2 key holders: keyholder-5, keyholder-6.");
  }

  @Test
  void holderWithAFailedDiskIsNamedAndDoesNotCount() {
    for (String id : List.of("keyholder-5", "keyholder-6")) {
      holders.put(id, holders.get(id).toBuilder().setHasFailedDisk(true).build());
    }

    assertThat(createStatus().keyHolders())
        .filteredOn(Holder::safeToRestart)
        .map(Holder::state)
        .containsExactly("disk failed", "disk failed");
    assertThat(createStatus().problems())
        .map(Problem::summary)
        .filteredOn(summary -> summary.contains("keyholder-5"))
        .containsExactly(
            "The checkpoint cannot be written at 2 key holders: keyholder-5, keyholder-6.");
  }

  @Test
  void emptyHolderIsNamedAlthoughTheLeaderGetsNoAnswerFromIt() {
    holders.put("keyholder-6", KeyHolderStatus.newBuilder().setIsEmpty(true).build());
    ReplicaStatus.Builder leader = createLeader(Phase.PHASE_ENDED);
    leader.getDetailsBuilder().addUnreachableHolders("keyholder-6");
    replicas.put("national-0", leader.build());

    assertThat(createStatus().problems())
        .map(Problem::summary)
        .contains(
            "No checkpoint is stored at 1 key holder: keyholder-6.",
            "The national leader gets no answer from 1 key holder: keyholder-6.");
  }

  @Test
  void onlyReplicaOfGroupIsNeverSafe() {
    assertThat(createStatus().groups().getLast().replicas())
        .map(Replica::safeToRestart)
        .containsExactly(false);
  }

  @Test
  void holderIsUnsafeWhileRoundNeedsItsKey() {
    holders.put("keyholder-0", KeyHolderStatus.getDefaultInstance());
    assertThat(createStatus().keyHolders()).allMatch(Holder::safeToRestart);

    holders.put("keyholder-1", KeyHolderStatus.getDefaultInstance());
    assertThat(createStatus().keyHolders())
        .filteredOn(Holder::safeToRestart)
        .map(Holder::id)
        .containsExactly("keyholder-0", "keyholder-1");

    replicas.put("national-0", createLeader(Phase.PHASE_ENDED).build());
    assertThat(createStatus().keyHolders()).allMatch(Holder::safeToRestart);
  }

  @Test
  void tableShowsRefusalsWithoutControlCharacters() {
    RoundResult.Builder result =
        RoundResult.newBuilder()
            .setRound(3)
            .setRefusal(RefusedException.createRefusal(Reason.BELOW_FLOOR, "7 of 8"))
            .putRefusedChildren(
                "region-0", RefusedException.createRefusal(Reason.REGION_TOO_SMALL, "a\n\033b"));
    replicas.put("national-0", createLeader(Phase.PHASE_OPEN).addRecentRounds(result).build());
    StringWriter text = new StringWriter();
    StatusCommand.printStatus(new PrintWriter(text), createStatus(), /* allSites= */ false);

    assertThat(text.toString())
        .contains(
            "refused: too few sites (7 of 8)",
            "left out region-0: too few sites in the region (a  b)");
  }
}
