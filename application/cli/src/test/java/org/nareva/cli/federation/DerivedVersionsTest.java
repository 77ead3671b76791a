package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.cli.federation.Consortium.runSuccessfully;
import static org.nareva.cli.federation.InProcessFederation.waitUntil;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.ScriptedLeader;
import org.nareva.aggregator.ScriptedLeader.Forgery;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Derivations;
import org.nareva.aggregator.state.RecoveryPolicy;
import org.nareva.aggregator.state.StoredFiles;
import org.nareva.aggregator.v1.FinishRecovery;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.aggregator.v1.ServedPrefix;
import org.nareva.client.ModelReader;
import org.nareva.config.Identity;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.Roster;
import org.nareva.documents.OperatorApprovals;
import org.nareva.documents.VersionSignatures;
import org.nareva.documents.Versions;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Checkpoint;
import org.nareva.protocol.v1.SignatureRequest;
import org.nareva.protocol.v1.Version;
import org.nareva.storage.DurableFiles;
import org.nareva.transport.Channels;

/** Three national replicas derive a round's version, under a scripted leader and after crashes. */
@SuppressWarnings("NullAway.Init")
class DerivedVersionsTest {
  private static final List<String> NATIONAL_IDS =
      List.of("national-0", "national-1", "national-2");

  private final CompletableFuture<Boolean> leaderResumed = new CompletableFuture<>();
  @TempDir Path directory;
  private InProcessFederation federation;

  @BeforeEach
  void startFederation() throws Exception {
    federation = new InProcessFederation(directory, List.of(8), 3, 1);
    federation.startNodes();
    assertThat(federation.getLatestVersion().getNumber()).isZero();
  }

  @AfterEach
  void stopFederation() {
    leaderResumed.complete(true);
    federation.close();
  }

  @ParameterizedTest
  @CsvSource({
    "OPTIMIZER_STATE, differs from the one that this replica derived",
    "KEY_SUM, the norm check",
    "AGGREGATE, differs from the one that this replica derived",
    "AGGREGATE_WITH_EQUAL_FINGERPRINT, differs from the one that this replica derived"
  })
  void noReplicaSignsAForgedVersion(Forgery forgery, String expectedMessage) throws Exception {
    assertNoReplicaSigns(suspendLeaderAtUnmasking().saveRound(forgery), expectedMessage);
  }

  @Test
  void forgedWeightsAreNotSignedThroughALaterRecordOrAForgedHead() throws Exception {
    ScriptedLeader leader = suspendLeaderAtUnmasking();
    Version forged = leader.saveRound(Forgery.WEIGHTS);
    assertNoReplicaSigns(forged, "differs from the one that this replica derived");
    assertNoReplicaSigns(
        leader.republishInitial(getOperator()), "differs from the one that this replica derived");

    ServedPrefix.Builder prefix =
        leader.getState().getRecovery().getServed().toBuilder().setCount(2);
    Identity signer = federation.getStartedConfig("national-0").getIdentity();
    prefix
        .getHeadBuilder()
        .getVersionBuilder()
        .setRecord(forged.toByteString())
        .setSignatures(0, VersionSignatures.sign(signer, forged.toByteString()));
    leader.commitCommand(
        Commands.createRecovery(RecoveryCommand.newBuilder().setSetServed(prefix)));
    for (String id : NATIONAL_IDS) {
      waitUntil(() -> getRefusalMessage(id, forged).contains("valid signatures of 1 national"));
    }
  }

  @Test
  void honestSuccessorDiscardsAnInvalidRecord() throws Exception {
    var leaderId = new CompletableFuture<String>();
    federation.aggregatorListener = createUnmaskingBlocker(leaderId);
    federation.resumeTraining();
    Version forged =
        new ScriptedLeader(federation.getAggregator(awaitId(leaderId))).saveRound(Forgery.WEIGHTS);
    assertNoReplicaSigns(forged, "differs from the one that this replica derived");
    leaderResumed.complete(true);
    federation.stopNode(leaderId.join());

    waitUntil(
        () -> Chains.listVersions(findLeader().getState()),
        records -> !records.contains(forged.toByteString()));

    assertThat(federation.getLatestVersion().getNumber()).isZero();
    assertThat(federation.awaitCommittedResult(1).getRefusal().getDetail()).contains("discarded");
    runSuccessfully("model", "republish", federation.directory.path(), "0");
    assertThat(federation.getLatestVersion().getNumber()).isEqualTo(1);
  }

  @Test
  void honestSuccessorDiscardsARecordThatNoOperatorSigned() throws Exception {
    String leaderId = federation.awaitLeaderStatus(_ -> true).getNodeId();
    var leader = new ScriptedLeader(federation.getAggregator(leaderId));
    Version forged = leader.republishInitial(federation.getStartedConfig(leaderId).getIdentity());
    assertNoReplicaSigns(forged, "OPERATOR in the roster");
    federation.stopNode(leaderId);
    ScriptedLeader successor = findLeader();

    waitUntil(() -> !Chains.listVersions(successor.getState()).contains(forged.toByteString()));
    assertThat(federation.getLatestVersion().getNumber()).isZero();
  }

  @Test
  void leaderGetsOnlyOneOfTwoValidRecordsSigned() throws Exception {
    federation.isMethodBlocked = "StoreCertificate"::equals;
    ScriptedLeader leader = findLeader();
    Version first = leader.republishInitial(getOperator());
    NATIONAL_IDS.forEach(id -> requestSignature(id, first, /* isEndorsement= */ true));
    for (String id : NATIONAL_IDS) {
      assertThatThrownBy(() -> requestSignature(id, first, /* isEndorsement= */ false))
          .hasMessageContaining("5 key holders");
    }

    leader.commitCommand(Commands.createRecovery(RecoveryCommand.newBuilder().setLoseFiles(1)));
    Version.Builder other = first.toBuilder().setRequestId(ByteString.copyFrom(new byte[16]));
    other.setOperatorApproval(OperatorApprovals.sign(getOperator(), other));
    leader.commitCommand(
        Commands.forRound(0).setPublishModel(other.build().toByteString()).build());
    federation.isMethodBlocked = _ -> false;

    Version served = waitUntil(federation::getLatestVersion, version -> version.getNumber() == 1);
    Version rival = served.equals(first) ? other.build() : first;
    for (String id : NATIONAL_IDS) {
      assertThatThrownBy(() -> requestSignature(id, rival, /* isEndorsement= */ false))
          .hasMessageContaining("BUSY");
    }
  }

  @Test
  void noReplicaSignsARollbackPastAVersionThatItStores() throws Exception {
    federation.resumeTraining();
    waitUntil(() -> federation.getLatestVersion().getNumber() == 1);
    ScriptedLeader leader = findLeader();
    List<BlobRef> files = StoredFiles.listVersionFiles(leader.getState(), 1);
    waitUntil(
        () ->
            NATIONAL_IDS.stream()
                .allMatch(id -> files.stream().allMatch(file -> Files.exists(getFile(id, file)))));

    leader.commitCommand(Commands.createRecovery(RecoveryCommand.newBuilder().setLoseFiles(1)));
    FinishRecovery finish =
        RecoveryPolicy.planFinish(leader.getState(), Checkpoint.getDefaultInstance(), 0, false)
            .setEpoch(leader.getState().getRecovery().getEpoch() + 1)
            .setTerm(leader.getState().getRecovery().getTerm())
            .build();
    leader.commitCommand(Commands.createRecovery(RecoveryCommand.newBuilder().setFinish(finish)));

    assertNoReplicaSigns(
        Version.parseFrom(finish.getRestoredVersions(0)), "files of lost version 1");
  }

  @Test
  void noReplicaSignsTheResultOfAForgedSummary() throws Exception {
    var regionalLeaderId = new CompletableFuture<String>();
    var leaderId = new CompletableFuture<String>();
    federation.aggregatorListener =
        createSummaryBlocker(regionalLeaderId).andThen(createUnmaskingBlocker(leaderId));
    ScriptedLeader leader = acceptForgedSummary(regionalLeaderId);
    awaitId(leaderId);

    assertNoReplicaSigns(leader.saveRound(Forgery.NONE), "signed its summary");
  }

  @Test
  void honestLeaderRefusesARoundWithAForgedSummary() throws Exception {
    var regionalLeaderId = new CompletableFuture<String>();
    federation.aggregatorListener = createSummaryBlocker(regionalLeaderId);
    acceptForgedSummary(regionalLeaderId);

    assertThat(federation.awaitResult(1).getRefusal().getDetail()).contains("signed its summary");
    assertThat(federation.getLatestVersion().getNumber()).isZero();
  }

  @Test
  void regionDownloadsTheInputFilesBeforeItIsGivenTheRecord() throws Exception {
    federation.isMethodBlocked = "CopyVersion"::equals;
    federation.resumeTraining();
    ScriptedLeader leader = findLeader();
    waitUntil(() -> Chains.countVersions(leader.getState()) > 1);

    // Only the regional leader is certain to store a file that its log does not list yet.
    List<Member> replicas = federation.roster.getReplicas("region-0");
    for (BlobRef file :
        Derivations.getInputFiles(Versions.parse(Chains.getVersion(leader.getState(), 1)))) {
      waitUntil(() -> replicas.stream().anyMatch(each -> Files.exists(getFile(each.id(), file))));
    }
  }

  @Test
  void versionSurvivesTheLossOfEveryCopyOfItsDerivedFiles() throws Exception {
    ScriptedLeader leader = suspendLeaderAtUnmasking();
    federation.isMethodBlocked = "SignVersion"::equals;
    Version version = leader.saveRound(Forgery.NONE);
    BlobRef summary = Derivations.getPending(leader.getState(), 1).getSummaries(0).getPayload();
    restartWithoutFiles(version, Derivations.getInputFiles(version));
    federation.isMethodBlocked = _ -> false;
    waitUntil(() -> federation.getLatestVersion().equals(version));

    // The version is now served, so it is signed and derived again without its summary.
    waitUntil(() -> NATIONAL_IDS.stream().noneMatch(id -> Files.exists(getFile(id, summary))));
    restartWithoutFiles(version, List.of());
    assertThat(federation.getLatestVersion()).isEqualTo(version);
    assertThat(
            AuditRunner.runAudit(federation, federation.getHttpUri("national-1"), "audit").status())
        .isZero();
  }

  @Test
  @EnabledIfSystemProperty(named = "nareva.signatures.measure", matches = "true")
  void restartedReplicaServes2000Versions() throws Exception {
    int recordCount = 2000;
    ScriptedLeader leader = findLeader();
    Identity operator = getOperator();
    while (Chains.countVersions(leader.getState()) < recordCount) {
      leader.republishInitial(operator);
    }
    waitUntil(() -> federation.getLatestVersion().getNumber() == recordCount - 1);
    for (String id : NATIONAL_IDS) {
      federation.stopNode(id);
      long startNanos = System.nanoTime();
      federation.startNode(id);
      waitUntil(() -> federation.getAggregator(id).getStatus().getReady());
      printElapsedTime(id + " is ready", startNanos);
      try (ModelReader reader = Readers.openReader(federation, id)) {
        for (int number = 0; number < recordCount; number++) {
          assertThat(reader.getUnlinkedVersion(OptionalLong.of(number)).version().getNumber())
              .isEqualTo(number);
          if (number == 0 || number == recordCount - 1) {
            printElapsedTime(id + " has served versions 0 to " + number, startNanos);
          }
        }
      }
    }
  }

  private static void printElapsedTime(String label, long startNanos) {
    System.out.println(
        label + " after " + Duration.ofNanos(System.nanoTime() - startNanos).toMillis() + " ms");
  }

  private ScriptedLeader suspendLeaderAtUnmasking() throws Exception {
    var leaderId = new CompletableFuture<String>();
    federation.aggregatorListener = createUnmaskingBlocker(leaderId);
    federation.resumeTraining();
    return new ScriptedLeader(federation.getAggregator(awaitId(leaderId)));
  }

  private ScriptedLeader acceptForgedSummary(CompletableFuture<String> regionalLeaderId)
      throws Exception {
    federation.resumeTraining();
    var region = federation.getAggregator(awaitId(regionalLeaderId));
    ScriptedLeader leader = findLeader();
    leader.acceptForgedSummary(region);
    return leader;
  }

  private BiConsumer<String, AggregatorEvent> createUnmaskingBlocker(
      CompletableFuture<String> leaderId) {
    return (id, event) -> {
      if (event instanceof AggregatorEvent.Unmasking && leaderId.complete(id)) {
        leaderResumed.join();
      }
    };
  }

  private BiConsumer<String, AggregatorEvent> createSummaryBlocker(
      CompletableFuture<String> regionalLeaderId) {
    return (id, event) -> {
      if (event instanceof AggregatorEvent.Sealed) {
        federation.isMethodBlocked = "Reserve"::equals;
        regionalLeaderId.complete(id);
      }
    };
  }

  private ScriptedLeader findLeader() throws Exception {
    return new ScriptedLeader(
        federation.getAggregator(federation.awaitLeaderId(Roster.NATIONAL_GROUP)));
  }

  private static String awaitId(CompletableFuture<String> id) throws Exception {
    return id.get(InProcessFederation.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  /** Deletes every replica's cache and {@code inputFiles}. */
  private void restartWithoutFiles(Version version, List<BlobRef> inputFiles) throws Exception {
    for (String id : NATIONAL_IDS) {
      waitUntil(
          () ->
              Derivations.getInputFiles(version).stream()
                  .allMatch(file -> Files.exists(getFile(id, file))));
    }
    for (String id : NATIONAL_IDS) {
      federation.stopNode(id);
    }
    for (String id : NATIONAL_IDS) {
      assertThat(getFile(id, version.getWeights())).doesNotExist();
      DurableFiles.deleteRecursively(
          federation.getStartedConfig(id).getDataDirectory().resolve("cache"));
      for (BlobRef file : inputFiles) {
        Files.delete(getFile(id, file));
      }
    }
    for (String id : NATIONAL_IDS) {
      federation.startNode(id);
    }
  }

  private Path getFile(String replicaId, BlobRef file) {
    return federation
        .getStartedConfig(replicaId)
        .getDataDirectory()
        .resolve("payloads", Hashes.toHex(file.getHash()) + "-" + file.getSize());
  }

  private void assertNoReplicaSigns(Version version, String expectedMessage) throws Exception {
    for (String id : NATIONAL_IDS) {
      waitUntil(() -> !getRefusalMessage(id, version).contains("BUSY"));
      assertThat(getRefusalMessage(id, version)).contains(expectedMessage);
    }
  }

  /** Fails if the replica endorses {@code version}. */
  private String getRefusalMessage(String replicaId, Version version) {
    return assertThatThrownBy(() -> requestSignature(replicaId, version, /* isEndorsement= */ true))
        .actual()
        .toString();
  }

  private void requestSignature(String replicaId, Version version, boolean isEndorsement) {
    NodeConfig replica = federation.getStartedConfig(replicaId);
    var request =
        SignatureRequest.newBuilder()
            .setRecord(version.toByteString())
            .setIsEndorsement(isEndorsement)
            .build();
    ManagedChannel channel = Channels.open(replica, replica.getSelf());
    try {
      var _ = AggregatorGrpc.newBlockingStub(channel).signVersion(request);
    } finally {
      channel.shutdownNow();
    }
  }

  private Identity getOperator() {
    return federation.directory.loadOperator().getIdentity();
  }
}
