package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.cli.CommandResult;
import org.nareva.client.GroupClient;
import org.nareva.client.RosterWatcher;
import org.nareva.config.FirstStartMarker;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.keyholder.KeyHolderNode;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.CopiesGrpc;
import org.nareva.protocol.v1.CopyVersionRequest;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.Version;

/** First starts and reseeds, in a federation of 2 regions whose sites do not run. */
class SeedingTest {
  private static final String NATIONAL_ID = "national-0";
  private static final List<String> REGION_IDS =
      List.of("region-0-replica-0", "region-1-replica-0");

  @TempDir Path directory;
  private InProcessFederation federation;
  private Path operator;
  private List<String> holderIds;
  private List<String> serverIds;

  @BeforeEach
  void createFederation() throws IOException {
    federation = new InProcessFederation(directory, List.of(8, 8), 1, 1);
    operator = federation.directory.path();
    holderIds = Lists.transform(federation.roster.getKeyHolders(), Member::id);
    serverIds = new ArrayList<>(holderIds);
    serverIds.addAll(REGION_IDS);
    serverIds.add(NATIONAL_ID);
  }

  @AfterEach
  void stopFederation() {
    federation.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nextLeaderCompletesAReseed(boolean losesLog) throws Exception {
    startNodes(serverIds);
    publishModel(1);
    for (String id : holderIds.subList(5, 7)) {
      waitUntil(() -> federation.getKeyHolder(id).hasCheckpoint());
    }
    publishModel(2);
    stopNodes(holderIds.subList(5, 7));
    Version served = publishModel(3);
    stopNodes(List.of(NATIONAL_ID, REGION_IDS.getLast()));
    stopNodes(holderIds.subList(0, 5));
    federation.deleteData(holderIds.subList(0, 5));
    federation.deleteData(List.of(NATIONAL_ID));
    startNodes(holderIds);
    federation.startNode(NATIONAL_ID);
    assertThat(runReseed("--timeout=5").err()).contains("the key holders store the order");
    awaitRecoveryProgress("[region-1] may have the only copy");

    federation.stopNode(NATIONAL_ID);
    federation.deleteData(losesLog ? List.of(NATIONAL_ID) : List.of());
    federation.startNode(NATIONAL_ID);

    awaitRecoveryProgress("[region-1] may have the only copy of a version");
    federation.startNode(REGION_IDS.getLast());
    assertThat(federation.getLatestVersion()).isEqualTo(served);
  }

  @Test
  void recordsOfRevokedNationalKeysDoNotBlockAReseedFromHoldersThatHaveThem() throws Exception {
    Version served = loseDisksAndReplaceKey(3, List.of("--revoke", NATIONAL_ID));

    assertThat(runReseed("--timeout=120").status()).isZero();
    assertThat(fetchLatestVersion()).isEqualTo(served);
  }

  @Test
  void reseedAdoptsRecordsOfReplacedNationalKeys() throws Exception {
    Version served = loseDisksAndReplaceKey(7, List.of());

    assertThat(runReseed("--timeout=120").status()).isZero();
    assertThat(fetchLatestVersion()).isEqualTo(served);

    federation.stopNode(NATIONAL_ID);
    federation.startNode(NATIONAL_ID);
    assertThat(fetchLatestVersion()).isEqualTo(served);
  }

  @Test
  void reseedAdoptsARecordOfARevokedNationalKeyOnlyIfTheRootNamesIt() throws Exception {
    Version served = loseDisksAndReplaceKey(7, List.of("--revoke", NATIONAL_ID));

    assertThat(runReseed("--timeout=5").err()).contains("the key holders store the order");
    waitUntil(
        () -> federation.getAggregator(NATIONAL_ID).getStatus().getRecoveryProgress(),
        progress -> progress.contains("no majority of unrevoked national keys has signed"));
    String hash = Hashes.toHex(Hashes.compute(served.toByteString()));
    assertThat(federation.getAggregator(NATIONAL_ID).getStatus().getRecoveryProgress())
        .contains("record 1 with hash " + hash);

    Path roster = directory.resolve("roster-3");
    runSuccessfully(
        List.of("roster", "sign", "--emergency", "--output=" + roster),
        "--root-key=" + federation.directory.getRootKeyFile(),
        "--from=" + directory.resolve("roster-2"),
        "--adopt-record=" + hash);
    runSuccessfully("roster", "publish", operator, roster, "--timeout=120");
    assertThat(fetchLatestVersion()).isEqualTo(served);

    federation.stopNode(NATIONAL_ID);
    federation.startNode(NATIONAL_ID);
    assertThat(fetchLatestVersion()).isEqualTo(served);
  }

  /**
   * Empties the national replica and {@code holderCount} holders, and publishes an emergency roster
   * with a new national key. Returns the last version that the former key signed.
   */
  private Version loseDisksAndReplaceKey(int holderCount, List<String> signOptions)
      throws Exception {
    startNodes(serverIds);
    Version served = publishModel(1);
    List<String> ids = new ArrayList<>(holderIds.subList(0, holderCount));
    ids.add(NATIONAL_ID);
    stopNodes(ids);
    federation.deleteData(ids);
    Path nodeFile = federation.directory.getNodeFile(NATIONAL_ID);
    Path roster = directory.resolve("roster-2");
    runSuccessfully("enrol", "rekey", nodeFile);
    runSuccessfully(
        List.of("roster", "sign", "--emergency", "--output=" + roster),
        "--root-key=" + federation.directory.getRootKeyFile(),
        "--from=" + federation.directory.getRosterFile(),
        signOptions,
        "--replace=" + nodeFile.resolveSibling("keys-2/" + NATIONAL_ID + ".request"));
    for (String id : ids) {
      runSuccessfully("enrol", "install", federation.directory.getNodeFile(id), roster);
    }
    startNodes(ids);
    runSuccessfully("roster", "publish", operator, roster, "--timeout=120");
    for (String id : REGION_IDS) {
      NodeConfig region = federation.getStartedConfig(id);
      try (var _ = RosterWatcher.start(region)) {
        waitUntil(() -> region.getRoster().getVersion() == 2);
      }
    }
    waitUntil(
        () -> federation.getAggregator(NATIONAL_ID).getStatus().getRecoveryProgress(),
        progress -> progress.contains("are empty"));
    return served;
  }

  /** Unlike the federation's own client, this one has the published roster. */
  private Version fetchLatestVersion() throws Exception {
    try (var national =
        new GroupClient(federation.directory.loadOperator(), Roster.NATIONAL_GROUP, List.of())) {
      return Version.parseFrom(
          national.getVersion(OptionalLong.empty(), InProcessFederation.TIMEOUT));
    }
  }

  @Test
  void regionRefusesTheFilesOfAnotherHistory() throws Exception {
    startNodes(serverIds);
    Version served = publishModel(1);
    try (var region =
        new GroupClient(federation.directory.loadNode(NATIONAL_ID), "region-0", List.of())) {
      for (Version.Builder rival :
          List.of(served.toBuilder().setOperatorId("other"), served.toBuilder().setNumber(2))) {
        CopyVersionRequest request =
            CopyVersionRequest.newBuilder().setRecord(rival.build().toByteString()).build();
        assertThatThrownBy(
                () ->
                    region.callLeader(
                        CopiesGrpc.getCopyVersionMethod(), request, InProcessFederation.TIMEOUT))
            .hasMessageContaining("conflicts with the 2 served versions");
      }
    }
  }

  @Test
  void markerThatCannotBeDeletedDeclaresNoFirstStart() throws Exception {
    for (String id : holderIds) {
      // Unlike a read-only parent directory, this also stops root.
      Files.delete(getMarker(id));
      Files.createDirectories(getMarker(id).resolve("entry"));
    }
    startNodes(serverIds);
    awaitRecoveryProgress("are empty");
    assertThat(federation.getKeyHolder(holderIds.getFirst()).isReady()).isFalse();
    assertThat(runReseed("--timeout=120").status()).isZero();
    publishModel(1);

    stopNodes(serverIds);
    federation.deleteData(serverIds);
    startNodes(serverIds);

    awaitRecoveryProgress("are empty");
  }

  @Test
  void firstStartSurvivesARestartAndWaitsForEveryHolder() throws Exception {
    startNodes(holderIds);
    stopNodes(holderIds);
    assertThat(getMarker(holderIds.getFirst())).doesNotExist();

    startNodes(serverIds.subList(1, serverIds.size()));

    awaitRecoveryProgress("a first start needs every key holder; start [keyholder-0]");
    federation.startNode(holderIds.getFirst());
    assertThat(federation.getLatestVersion().getNumber()).isZero();
  }

  /** The markers return with key directories that were backed up before the first start. */
  @ParameterizedTest
  @ValueSource(strings = {"keyholder-6", "region-1-replica-0"})
  void oneLateServerWithRecordsRefutesAFirstStart(String intactId) throws Exception {
    startNodes(serverIds);
    waitUntil(() -> federation.getKeyHolder("keyholder-6").hasCheckpoint());
    Version served = publishModel(1);
    stopNodes(serverIds);
    serverIds.remove(intactId);
    federation.deleteData(serverIds);
    for (String id : holderIds) {
      FirstStartMarker.writeMarker(getMarker(id).getParent());
    }

    startNodes(serverIds);
    awaitRecoveryProgress("a first start");
    federation.startNode(intactId);

    awaitRecoveryProgress("are empty");
    assertThat(runReseed("--timeout=120").status()).isZero();
    assertThat(federation.getVersion(1)).isEqualTo(served);
  }

  @Test
  void emptyHolderJoinsAlthoughItAnswersLast() throws Exception {
    startNodes(serverIds);
    publishModel(1);
    String id = holderIds.getLast();
    federation.stopNode(id);
    federation.deleteData(List.of(id));
    ServerInterceptor delay =
        new ServerInterceptor() {
          @Override
          public <Q, R> ServerCall.Listener<Q> interceptCall(
              ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            return next.startCall(call, headers);
          }
        };

    try (var holder =
        KeyHolderNode.start(federation.directory.loadNode(id), List.of(delay), _ -> {})) {
      waitUntil(holder::hasCheckpoint);
      stopNodes(holderIds.subList(0, 2));

      assertThat(publishModel(2).getNumber()).isEqualTo(2);
    }
  }

  /** Fails at once if the group serves a version instead. */
  private void awaitRecoveryProgress(String text) throws InterruptedException {
    ReplicaStatus status =
        federation.awaitLeaderStatus(
            each ->
                each.getRecoveryProgress().isEmpty() || each.getRecoveryProgress().contains(text));
    assertThat(status.getRecoveryProgress()).contains(text);
  }

  private CommandResult runReseed(String timeoutOption) {
    return runCommand(
        "reseed", operator, "--root-key", federation.directory.getRootKeyFile(), timeoutOption);
  }

  /** Returns the new version once both regions have its record. */
  private Version publishModel(float weight) throws Exception {
    Path file = NationalRestoreTest.writeModel(directory, InProcessFederation.DIMENSION, weight);
    runSuccessfully("model", "publish", operator, file, "--timeout=120");
    Version version = federation.getLatestVersion();
    for (String id : REGION_IDS) {
      waitUntil(
          () -> federation.getAggregator(id).getStatus().getLatestVersion() == version.getNumber());
    }
    return version;
  }

  private Path getMarker(String holderId) {
    return FirstStartMarker.getFile(federation.directory.getNodeFile(holderId));
  }

  private void startNodes(List<String> ids) throws IOException {
    for (String id : ids) {
      federation.startNode(id);
    }
  }

  private void stopNodes(List<String> ids) throws Exception {
    for (String id : ids) {
      federation.stopNode(id);
    }
  }
}
