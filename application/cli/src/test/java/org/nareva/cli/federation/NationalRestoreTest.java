package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.copyDirectory;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.state.StoredFiles;
import org.nareva.cli.CommandResult;
import org.nareva.client.GroupClient;
import org.nareva.client.RosterWatcher;
import org.nareva.client.UnavailableException;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.NodeDirectory;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChainPage;
import org.nareva.protocol.v1.ChainPageRequest;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.CopiesGrpc;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.PublishRequest;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.RoundResult;
import org.nareva.protocol.v1.Version;
import org.nareva.site.ledger.Ledger;
import org.nareva.storage.DurableFiles;
import org.nareva.tensors.FloatTensors;
import org.nareva.tensors.Safetensors;
import org.nareva.tensors.TensorLayout;

/** Restores the national group as docs/reference/recovery.md describes, and reads it over HTTP. */
class NationalRestoreTest {
  private static final String NATIONAL_ID = "national-0";

  private static final String SITE_ID = "region-0-site-0";

  @TempDir Path directory;

  private final HttpClient httpClient = HttpClient.newHttpClient();
  private InProcessFederation federation;

  @AfterEach
  void stopFederation() {
    federation.close();
    httpClient.close();
  }

  @Test
  void restoredGroupRecoversVersionsRoundsAndPause() throws Exception {
    federation = new InProcessFederation(directory, List.of(8), 3, 3);
    federation.startNodes(SITE_ID);
    try (var site = new ScriptedSite(federation, SITE_ID)) {
      federation.resumeTraining();
      // Round 1 waits for this site, so the backup has a round in progress.
      site.awaitPhase(1, Phase.PHASE_OPEN);
      stopNationalGroup();
      backUpData(NATIONAL_ID);
      startNationalGroup();
      site.deliver(site.joinRound(1));
      site.awaitPhase(2, Phase.PHASE_OPEN);
    }
    federation.control(ControlRequest.newBuilder().setSetPaused(true));
    federation.startNode(SITE_ID);
    assertThat(federation.awaitResult(2).getVersion()).isEqualTo(2);
    publishModel(1);
    List<Version> served = readChain();
    assertThat(served).hasSize(4);
    assertThat(runAudit("earlier").status()).isZero();
    awaitCopies(served, "region-0");

    federation.isLinkCut = NationalRestoreTest::isBetweenTiers;
    restoreNationalGroup();
    federation.awaitRoundEnd(0);
    for (Member replica : federation.roster.getReplicas(Roster.NATIONAL_GROUP)) {
      assertThat(fetchResource(replica.id(), "latest").statusCode()).isEqualTo(503);
    }
    assertThat(fetchResource(NATIONAL_ID, "3").statusCode()).isEqualTo(503);
    waitUntil(() -> runStatus().contains("[region-0] may have the only copy"));
    assertThat(runStatus()).contains("latest version unknown");
    federation.isLinkCut = (_, _) -> false;

    assertThat(readChain()).isEqualTo(served);
    assertThat(federation.awaitRoundEnd(1).getPaused()).isTrue();
    federation.resumeTraining();
    RoundResult result = federation.awaitResult(2);
    assertThat(result.getRound()).isEqualTo(3);
    assertThat(result.getVersion()).isEqualTo(4);
    assertThat(Ledger.readEntries(getDataDirectory("region-0-site-1")))
        .extracting(entry -> entry.getHeader().getRound())
        .containsExactly(1L, 2L, 3L);
    assertThat(runAudit("earlier").status()).isZero();
    assertThat(runAudit("new").out()).contains("0 to 4 are verified");

    // A failover needs no region.
    for (Member replica : federation.roster.getReplicas(Roster.NATIONAL_GROUP)) {
      assertThat(readRecord(replica.id(), "latest").getNumber()).isEqualTo(4);
    }
    federation.isLinkCut = NationalRestoreTest::isBetweenTiers;
    String leaderId = federation.awaitRoundEnd(2).getNodeId();
    federation.stopNode(leaderId);
    String survivorId = leaderId.equals(NATIONAL_ID) ? "national-1" : NATIONAL_ID;
    assertThat(readRecord(survivorId, "latest").getNumber()).isEqualTo(4);
  }

  @Test
  void emptyGroupRecoversChainAndRosterWhileOneRegionIsDown() throws Exception {
    federation = new InProcessFederation(directory, List.of(8, 8, 9), 1, 1);
    federation.startKeyHolders();
    startNodes(NATIONAL_ID, "region-0-replica-0", "region-1-replica-0", "region-2-replica-0");
    assertThat(readChain()).hasSize(1);
    federation.stopNode("region-2-replica-0");
    publishModel(1);
    publishRoster("--remove", "region-2-site-8");
    runSuccessfully(
        "roster",
        "publish",
        federation.directory.path(),
        directory.resolve("roster-2"),
        "--timeout=120");
    publishModel(2);
    List<Version> served = readChain();
    awaitCopies(served, "region-0", "region-1");

    restoreNationalGroup();

    assertThat(readChain()).hasSize(3).isEqualTo(served);
    assertThat(federation.awaitRoundEnd(0).getRosterVersion()).isEqualTo(2);
    publishModel(3);
    assertThat(runAudit("new").out()).contains("0 to 3 are verified");
  }

  @Test
  void servedVersionSurvivesAnImmediateLossOfTheNationalDisks() throws Exception {
    federation = new InProcessFederation(directory, List.of(8, 8, 8, 8), 1, 1);
    federation.startKeyHolders();
    startNodes(NATIONAL_ID, "region-0-replica-0", "region-1-replica-0");
    String[] assignedIds = {"region-2-replica-0", "region-3-replica-0"};
    startNodes(assignedIds);
    assertThat(readChain()).hasSize(1);
    for (String id : assignedIds) {
      federation.stopNode(id);
    }

    publishModel(1);
    List<Version> served = readChain();
    restoreNationalGroup();
    startNodes(assignedIds);

    assertThat(readChain()).isEqualTo(served);
    assertThat(Hashes.compute(fetchResource(NATIONAL_ID, "1/weights").body()))
        .isEqualTo(served.get(1).getWeights().getHash());
  }

  @Test
  void regionRestoredWithoutItsFilesCopiesThemAgain() throws Exception {
    federation = new InProcessFederation(directory, List.of(8), 1, 1);
    federation.startNodes();
    federation.resumeTraining();
    federation.awaitRoundEnd(1);
    List<Version> served = readChain();
    awaitCopies(served, "region-0");

    federation.stopNode("region-0-replica-0");
    DurableFiles.deleteRecursively(getDataDirectory("region-0-replica-0").resolve("payloads"));
    startNodes("region-0-replica-0");

    awaitReady("region-0");
    awaitCopies(served, "region-0");
  }

  @Test
  void recoveryWaitsForASilentReplicaThatMayHaveAFile() throws Exception {
    federation = new InProcessFederation(directory, List.of(8), 3, 1);
    federation.startKeyHolders();
    String[] regionalIds = {"region-0-replica-0", "region-0-replica-1", "region-0-replica-2"};
    startNationalGroup();
    startNodes(regionalIds);
    assertThat(readChain()).hasSize(1);
    publishModel(1);
    List<Version> served = readChain();
    stopNationalGroup();
    for (String id : regionalIds) {
      federation.stopNode(id);
      restoreData(id);
    }
    federation.isMethodBlocked = "ClaimEpoch"::equals;
    startNationalGroup();
    for (Member replica : federation.roster.getReplicas(Roster.NATIONAL_GROUP)) {
      waitUntil(() -> fetchResource(replica.id(), "1/weights").statusCode() == 200);
    }

    federation.stopNode("national-2");
    BlobRef weights = served.getLast().getWeights();
    for (String id : List.of(NATIONAL_ID, "national-1")) {
      Files.delete(
          getDataDirectory(id)
              .resolve("payloads", Hashes.toHex(weights.getHash()) + "-" + weights.getSize()));
    }
    startNodes(regionalIds);
    federation.isMethodBlocked = _ -> false;
    federation.awaitLeaderStatus(
        status -> status.getRecoveryProgress().contains("[national-2] may have the only copy"));
    startNodes("national-2");
    assertThat(readChain()).isEqualTo(served);
    assertThat(fetchResource(NATIONAL_ID, "1/weights").statusCode()).isEqualTo(200);
  }

  @Test
  void lostFilesAreRecordedInChain() throws Throwable {
    List<Version> served = loseVersions(() -> publishModel(2));

    List<Version> chain = readChain();
    assertThat(chain).hasSize(4).containsSequence(served);
    assertThat(chain.getLast().getOrigin()).isEqualTo(Version.Origin.RESTORED);
    assertThat(chain.getLast().getLostVersionsList()).containsExactly(2L);
    assertThat(Hashes.compute(fetchResource(NATIONAL_ID, "latest/weights").body()))
        .isEqualTo(served.get(1).getWeights().getHash());
    assertThat(fetchResource(NATIONAL_ID, "2/weights").statusCode()).isEqualTo(404);
    assertThat(CommandResult.runCommand("model", "republish", federation.directory.path(), 2).err())
        .contains("lost");
    assertThat(federation.awaitRoundEnd(0).getPauseCause()).contains("operator's version");
    assertThat(runStatus())
        .contains(
            "WARNING: A recovery lost the files of 1 version: 2.", "have lost their files: 1");
    federation.resumeTraining();
    assertThat(federation.awaitResult(1).getVersion()).isEqualTo(4);
    CommandResult audit = runAudit("new");
    assertThat(audit.status()).as("%s", audit).isZero();
    assertThat(audit.out()).contains("lost");
    assertThat(runStatus()).contains("INFO: A recovery lost the files of 1 version: 2.");
  }

  @Test
  void lostApprovedVersionIsCriticalUntilAnotherIsApproved() throws Throwable {
    loseVersions(
        () -> {
          publishModel(2);
          runSuccessfully("model", "approve", federation.directory.path(), 2);
        });
    assertThat(readChain().getLast().getLostVersionsList()).contains(2L);

    assertThat(fetchResource(NATIONAL_ID, "approved/weights").statusCode()).isEqualTo(404);
    assertThat(runStatus()).contains("CRITICAL: The approved version 2 has lost its weights");
    runSuccessfully("model", "approve", federation.directory.path(), 1);
    assertThat(runStatus()).doesNotContain("approved version").contains("A recovery lost");
  }

  /** Loses the files of what {@code publisher} adds to version 1, and returns the served chain. */
  private List<Version> loseVersions(Executable publisher) throws Throwable {
    federation = new InProcessFederation(directory, List.of(8), 1, 1);
    federation.startNodes();
    publishModel(1);
    awaitCopies(readChain(), "region-0");
    federation.stopNode("region-0-replica-0");
    backUpData("region-0-replica-0");
    startNodes("region-0-replica-0");
    publisher.execute();
    List<Version> served = readChain();

    // The restored region gets the record again, but not its files.
    federation.isMethodBlocked = "Download"::equals;
    federation.stopNode("region-0-replica-0");
    restoreData("region-0-replica-0");
    startNodes("region-0-replica-0");
    waitUntil(() -> readRegion("region-0").getProgress().getServedCount() == served.size());
    stopNationalGroup();
    federation.isMethodBlocked = _ -> false;
    restoreData(NATIONAL_ID);
    startNationalGroup();
    return served;
  }

  @Test
  void restoredRegionsDoNotCompleteARecovery() throws Exception {
    federation = new InProcessFederation(directory, List.of(8, 8, 8), 1, 1);
    federation.startKeyHolders();
    String[] restoredIds = {NATIONAL_ID, "region-0-replica-0", "region-1-replica-0"};
    String currentId = "region-2-replica-0";
    startNodes(restoredIds);
    startNodes(currentId);
    assertThat(readChain()).hasSize(1);
    for (String id : restoredIds) {
      federation.stopNode(id);
      runSuccessfully("backup", federation.directory.getNodeFile(id), directory.resolve(id));
    }
    startNodes(restoredIds);
    publishModel(1);
    publishModel(2);
    List<Version> served = readChain();
    awaitCopies(served.subList(1, 3), "region-2");
    federation.stopNode(currentId);
    for (String id : restoredIds) {
      federation.stopNode(id);
      DurableFiles.deleteRecursively(getDataDirectory(id));
      runSuccessfully("restore", federation.directory.getNodeFile(id), directory.resolve(id));
    }
    startNodes(restoredIds);
    waitUntil(() -> runStatus().contains("[region-2] may have the only copy"));

    assertThat(CommandResult.runCommand("waive", federation.directory.path(), "region-2").err())
        .contains("could lose a served version");
    assertThat(fetchResource(NATIONAL_ID, "latest").statusCode()).isEqualTo(503);

    startNodes(currentId);

    assertThat(readChain()).isEqualTo(served);
  }

  @Test
  void pauseIsConfirmedOnlyOnceItSurvivesARestore() throws Exception {
    federation = new InProcessFederation(directory, List.of(8), 1, 1);
    federation.startKeyHolders();
    startNodes(NATIONAL_ID, "region-0-replica-0");
    assertThat(readChain()).hasSize(1);
    stopNationalGroup();
    backUpData(NATIONAL_ID);
    startNationalGroup();
    federation.resumeTraining();
    Path operator = federation.directory.path();
    // A later version shows that the holders store the controls before it.
    publishModel(1);

    restoreNationalGroup();
    assertThat(readChain()).hasSize(2);
    assertThat(federation.awaitRoundEnd(0).getPaused()).isFalse();
    federation.isMethodBlocked = "StoreCertificate"::equals;
    CommandResult pause = CommandResult.runCommand("pause", operator, "--timeout=5");
    assertThat(pause.status()).isEqualTo(1);
    for (List<?> command :
        List.of(List.of("resume", operator), List.of("readmit", operator, "region-0-site-0"))) {
      assertThat(
              CommandResult.runCommand(
                      Stream.concat(command.stream(), Stream.of("--timeout=2")).toArray())
                  .status())
          .isEqualTo(1);
    }
    federation.isMethodBlocked = _ -> false;
    runSuccessfully("pause", operator, "--timeout=120");
    restoreNationalGroup();

    assertThat(readChain()).hasSize(2);
    assertThat(federation.awaitRoundEnd(0).getPaused()).isTrue();
  }

  @Test
  void operatorVersionIsRefusedWhileNoRegionCanStoreIt() throws Exception {
    federation = new InProcessFederation(directory, List.of(8, 8), 1, 1);
    federation.startKeyHolders();
    startNodes(NATIONAL_ID, "region-0-replica-0", "region-1-replica-0");
    assertThat(readChain()).hasSize(1);
    federation.stopNode("region-0-replica-0");
    publishModel(1);
    federation.stopNode("region-1-replica-0");

    PublishRequest request =
        PublishRequest.newBuilder()
            .setRequestId(ByteString.copyFrom(new byte[16]))
            .setRepublishedVersion(0)
            .build();
    try (var operator =
        new GroupClient(federation.directory.loadOperator(), Roster.NATIONAL_GROUP, List.of())) {
      assertThatThrownBy(() -> operator.publishModel(request, null, Duration.ofSeconds(4)))
          .isInstanceOf(UnavailableException.class);
    }
    assertThat(readChain()).hasSize(2);
  }

  @Test
  void emptyGroupGetsTheRosterOfItsRenewedKeysFromARegion() throws Exception {
    federation = new InProcessFederation(directory, List.of(8), 1, 1);
    federation.startKeyHolders();
    startNodes(NATIONAL_ID, "region-0-replica-0");
    assertThat(readChain()).hasSize(1);
    renewNationalKeys("region-0-replica-0");
    publishModel(1);
    List<Version> served = readChain();
    awaitCopies(served, "region-0");

    restoreNationalGroup();

    try (var _ = startRosterWatcher(NATIONAL_ID)) {
      assertThat(readChain()).isEqualTo(served);
    }
  }

  private void renewNationalKeys(String regionalReplicaId) throws Exception {
    Path request = NodeDirectory.open(federation.directory.getNodeFile(NATIONAL_ID)).renewKeys();
    publishRoster("--replace", request);
    try (var _ = startRosterWatcher(regionalReplicaId)) {
      waitUntil(() -> federation.getStartedConfig(regionalReplicaId).getRoster().getVersion() == 2);
    }
  }

  private RosterWatcher startRosterWatcher(String id) {
    return RosterWatcher.start(federation.getStartedConfig(id));
  }

  private void publishRoster(Object... changes) {
    publishChanges(federation, directory, changes);
  }

  static void publishChanges(InProcessFederation federation, Path directory, Object... changes) {
    Path rosterFile = directory.resolve("roster-2");
    runSuccessfully(
        List.of("roster", "sign", "-o", rosterFile),
        List.of("--root-key", federation.directory.getRootKeyFile()),
        List.of("--from", federation.directory.getRosterFile()),
        List.of(changes));
    runSuccessfully("roster", "publish", federation.directory.path(), rosterFile, "--timeout=120");
  }

  private static <Q, R> R callRegion(
      NodeConfig caller, String regionId, MethodDescriptor<Q, R> method, Q request)
      throws InterruptedException {
    try (var region = new GroupClient(caller, regionId, List.of())) {
      return region.callLeader(method, request, InProcessFederation.TIMEOUT);
    }
  }

  private void publishModel(float weight) throws IOException {
    runSuccessfully(
        "model",
        "publish",
        federation.directory.path(),
        writeModel(directory, InProcessFederation.DIMENSION, weight));
  }

  static Path writeModel(Path directory, int dimension, float weight) throws IOException {
    float[] weights = new float[dimension];
    Arrays.fill(weights, weight);
    Path file = directory.resolve("model-" + weight);
    try (OutputStream output = Files.newOutputStream(file)) {
      Safetensors.writeFloats(
          output,
          new FloatTensors(TensorLayout.ofVector("weights", weights.length), weights, Map.of()));
    }
    return file;
  }

  private void restoreNationalGroup() throws Exception {
    stopNationalGroup();
    for (Member replica : federation.roster.getReplicas(Roster.NATIONAL_GROUP)) {
      restoreData(replica.id());
    }
    startNationalGroup();
  }

  private void stopNationalGroup() throws Exception {
    for (Member replica : federation.roster.getReplicas(Roster.NATIONAL_GROUP)) {
      federation.stopNode(replica.id());
    }
  }

  private void startNationalGroup() throws IOException {
    for (Member replica : federation.roster.getReplicas(Roster.NATIONAL_GROUP)) {
      federation.startNode(replica.id());
    }
  }

  private void startNodes(String... ids) throws IOException {
    for (String id : ids) {
      federation.startNode(id);
    }
  }

  private void backUpData(String id) throws IOException {
    copyDirectory(getDataDirectory(id), directory.resolve("backup-" + id));
  }

  /** Empties the node's data directory, and copies its backup there if it has one. */
  private void restoreData(String id) throws IOException {
    Path dataDirectory = getDataDirectory(id);
    DurableFiles.deleteRecursively(dataDirectory);
    if (Files.exists(directory.resolve("backup-" + id))) {
      copyDirectory(directory.resolve("backup-" + id), dataDirectory);
    }
  }

  /** Waits until each file of {@code versions} is committed by one of the regions. */
  private void awaitCopies(List<Version> versions, String... regionIds) throws Exception {
    List<BlobRef> expectedFiles =
        versions.stream()
            .flatMap(version -> StoredFiles.listReplayFiles(version.toByteString()).stream())
            .toList();
    waitUntil(
        () -> {
          List<BlobRef> files = new ArrayList<>();
          for (String regionId : regionIds) {
            files.addAll(federation.findCopiedFiles(regionId, expectedFiles));
          }
          return files.containsAll(expectedFiles);
        });
  }

  private void awaitReady(String groupId) throws Exception {
    try (var group = new GroupClient(federation.directory.loadOperator(), groupId, List.of())) {
      waitUntil(
          () ->
              group.getStatuses(InProcessFederation.TIMEOUT).values().stream()
                  .allMatch(status -> status.filter(ReplicaStatus::getReady).isPresent()));
    }
  }

  private ChainPage readRegion(String regionId) throws InterruptedException {
    return callRegion(
        federation.directory.loadNode(NATIONAL_ID),
        regionId,
        CopiesGrpc.getReadChainMethod(),
        ChainPageRequest.getDefaultInstance());
  }

  /** Returns every record up to the first latest one that is served. */
  private List<Version> readChain() throws Exception {
    long latestNumber = readRecord(NATIONAL_ID, "latest").getNumber();
    List<Version> chain = new ArrayList<>();
    for (long number = 0; number <= latestNumber; number++) {
      chain.add(readRecord(NATIONAL_ID, Long.toString(number)));
    }
    return chain;
  }

  /** Repeats the request only while its status is 503. */
  private Version readRecord(String replicaId, String version) throws Exception {
    List<HttpResponse<byte[]>> responses = new ArrayList<>();
    waitUntil(
        () -> {
          responses.add(fetchResource(replicaId, version + "/record"));
          return responses.getLast().statusCode() != 503;
        });
    assertThat(responses.getLast().statusCode()).isEqualTo(200);
    return Version.parseFrom(responses.getLast().body());
  }

  private HttpResponse<byte[]> fetchResource(String replicaId, String path) throws Exception {
    URI uri = federation.getHttpUri(replicaId).resolve("/v1/models/" + path);
    return httpClient.send(
        HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofByteArray());
  }

  private String runStatus() {
    return CommandResult.runCommand("status", federation.directory.path()).out();
  }

  private CommandResult runAudit(String stateName) {
    return AuditRunner.runAudit(federation, federation.getHttpUri(NATIONAL_ID), stateName);
  }

  private Path getDataDirectory(String id) {
    return federation.directory.loadNode(id).getDataDirectory();
  }

  private static boolean isBetweenTiers(Member first, Member second) {
    return first.role() == Role.NATIONAL && second.role() == Role.REGION;
  }
}
