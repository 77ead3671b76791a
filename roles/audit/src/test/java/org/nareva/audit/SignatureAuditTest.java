package org.nareva.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.audit.ViolationException.Rule;
import org.nareva.client.UnavailableException;
import org.nareva.config.CertifiedRoster;
import org.nareva.config.EnrolmentRequest;
import org.nareva.config.FederationDirectory;
import org.nareva.config.NodeConfig;
import org.nareva.config.NodeDirectory;
import org.nareva.config.NodePlan;
import org.nareva.config.NodePlan.Endpoint;
import org.nareva.config.RootKey;
import org.nareva.config.Roster;
import org.nareva.config.RosterDraft;
import org.nareva.config.TestRootKey;
import org.nareva.documents.VersionSignatures;
import org.nareva.model.Checkpoint;
import org.nareva.model.ServerOptimizer;
import org.nareva.protocol.v1.RosterCertificate;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.Version;
import org.nareva.protocol.v1.Version.Origin;
import org.nareva.tensors.Safetensors;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The national majority's and the operator's signatures, and the record of a restore. */
class SignatureAuditTest extends AuditFixture {
  @Test
  void versionThatOneRegionalReplicaAppendedFails() throws IOException {
    publishSupplied(version -> version.setOperatorId("nobody"));
    editSignedRecord(
        "latest",
        signed ->
            signed.setSignatures(
                0,
                VersionSignatures.sign(
                    federation.getIdentity("region-0-replica-0"), signed.getRecord())));

    assertViolation(2, Rule.SIGNATURE, "0 national replicas");
  }

  @Test
  void unsignedEarlierVersionFails() throws IOException {
    editSignedRecord("0", SignedVersion.Builder::clearSignatures);

    assertViolation(0, Rule.SIGNATURE, "0 national replicas");
  }

  @Test
  void operatorVersionNeedsItsOwnApproval() throws IOException {
    publishSupplied(version -> version.setOperatorId("nobody"));
    assertViolation(2, Rule.SIGNATURE, "'nobody' is not a OPERATOR");

    history.versions.removeLast();
    publishSupplied(version -> version.setOperatorApproval(Signed.getDefaultInstance()));
    assertViolation(2, Rule.SIGNATURE, "signature of operator is invalid");

    history.versions.removeLast();
    publishSupplied(_ -> {});
    publishSupplied(
        version -> version.setOperatorApproval(history.versions.get(2).getOperatorApproval()));
    assertViolation(3, Rule.SIGNATURE, "is for another version");
  }

  @Test
  void format1IsAcceptedOnlyBeforeTheFirstFormat2Record() throws Exception {
    history.versions.clear();
    history.formatVersion = 1;
    history.publishInitial();
    publishSupplied(_ -> {});
    history.formatVersion = 2;
    history.publishRound(_ -> {});
    assertThat(runAudit().newVersionCount()).isEqualTo(3);

    history.formatVersion = 1;
    publishSupplied(_ -> {});
    assertViolation(3, Rule.RECORD, "format_version is 1");
  }

  @Test
  void doesNotReturnToTheKeysOfAnOlderRoster() throws Exception {
    Roster newerRoster = TestRootKey.signVersion(federationDirectory, federation.getRoster(), 2);
    serveCertifiedRoster(newerRoster);
    editSignedRecord("latest", signed -> signed.setRosterVersion(2));
    assertThat(runAudit().newVersionCount()).isEqualTo(2);

    publishSupplied(_ -> {});
    assertThat(runAudit().state().getSigningRoster().toByteArray())
        .isEqualTo(newerRoster.toBytes().toByteArray());

    // A state file of format 2 has only the roster's version.
    var state = (ObjectNode) JsonMapper.shared().readTree(getStateFile());
    state.put("format_version", 2).remove("signing_roster");
    JsonMapper.shared().writeValue(getStateFile(), state);
    publishSupplied(_ -> {});
    assertThatIllegalArgumentException()
        .isThrownBy(this::runAudit)
        .withMessageContaining("used roster 2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsMissingFilesOnlyIfARestoreListsThem(boolean wasAuditedBefore) throws Exception {
    if (wasAuditedBefore) {
      assertThat(runAudit().newVersionCount()).isEqualTo(2);
    }
    history.publishRound(_ -> {});
    history.publishRound(_ -> {});
    for (String name : List.of("1.optimizer_state", "1.manifest", "3.weights")) {
      Files.delete(history.getFile(name));
    }
    publishRestored(2, List.of(3L));
    assertViolation(1, Rule.FILE, "does not exist");

    history.versions.removeLast();
    publishRestored(2, List.of(1L, 3L));
    history.publishRound(_ -> {});
    assertThat(runAudit().state().getVersions()).hasSize(6);
    assertThat(runAudit().state().getRestores())
        .containsExactly(new AuditState.Restore(4, 2, List.of(1L, 3L)));
  }

  /** A region keeps the input files of more versions than it can derive. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void versionsWithOnlyTheirInputsStayLostUntilTheirBaseReturns(boolean omitsContributions)
      throws Exception {
    history.packsAggregates = true;
    for (int number = 2; number <= 4; number++) {
      history.publishRound(_ -> {});
    }
    publishRestored(4, List.of(1L, 2L, 3L));
    Files.move(history.getFile("1.optimizer_state"), directory.resolve("base"));
    for (String number : List.of("2", "3")) {
      Files.delete(history.getFile(number + ".weights"));
      Files.delete(history.getFile(number + ".optimizer_state"));
      if (omitsContributions) {
        var description = (ObjectNode) JsonMapper.shared().readTree(history.getFile(number));
        description.remove("contributions");
        JsonMapper.shared().writeValue(history.getFile(number), description);
      }
    }

    assertThat(runAudit().state().getLostVersions()).containsExactly(1L, 2L, 3L);
    api.requestedFiles.clear();
    assertThat(runAudit().newVersionCount()).isZero();
    assertThat(api.requestedFiles).doesNotContain("4.manifest");

    Files.move(directory.resolve("base"), history.getFile("1.optimizer_state"));
    assertThat(runAudit().state().getLostVersions()).isEmpty();
  }

  /** Version 1 is verified before its loss, and stays lost. Version 3 is not, and returns. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumedAuditVerifiesReturnedVersionAndKeepsEarlierFindings(boolean isStateOfRelease040)
      throws Exception {
    assertThat(runAudit().newVersionCount()).isEqualTo(2);
    history.publishRound(_ -> {});
    history.publishRound(_ -> {});
    byte[] manifest = Files.readAllBytes(history.getFile("3.manifest"));
    Files.delete(history.getFile("1.manifest"));
    Files.delete(history.getFile("3.manifest"));
    publishRestored(2, List.of(1L, 3L));
    AuditState before = runAudit().state();
    assertThat(before.getLostVersions()).containsExactly(1L, 3L);
    if (isStateOfRelease040) {
      var state = (ObjectNode) JsonMapper.shared().readTree(getStateFile());
      state.remove("lost_versions");
      JsonMapper.shared().writeValue(getStateFile(), state);
    }

    Files.write(history.getFile("3.manifest"), new byte[manifest.length]);
    assertViolation(3, Rule.FILE, "does not have the hash");
    Files.write(history.getFile("3.manifest"), manifest);
    AuditState after = runAudit().state();

    assertThat(after.getLostVersions()).containsExactly(1L);
    String siteId = after.getSites().firstKey();
    assertThat(after.getSites().get(siteId).versions().stream()).containsExactly(1, 2, 3);
    assertThat(after.getSites().get(siteId).totalSpent())
        .isGreaterThan(before.getSites().get(siteId).totalSpent());
    api.requestedFiles.clear();
    assertThat(runAudit().state().getLostVersions()).containsExactly(1L);
    assertThat(api.requestedFiles).doesNotContain("2.manifest", "3.manifest");
  }

  @Test
  void pendingRevocationGivesNoVerdict() throws Exception {
    Roster pending =
        signNextRoster(
            draft -> {
              draft.revokeMember("national-0");
              draft.declareEmergency();
            });
    editSignedRecord("latest", signed -> signed.setRosterVersion(1));

    assertThatThrownBy(() -> runAuditWith(pending))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("not yet roster 2");
  }

  @Test
  void servedDraftGivesNoVerdictAndIsNotStored() throws Exception {
    Roster draft = TestRootKey.signVersion(federationDirectory, federation.getRoster(), 2);
    Files.write(history.getFile("roster"), draft.toBytes().toByteArray());
    editSignedRecord("latest", signed -> signed.setRosterVersion(2));

    assertThatThrownBy(this::runAudit)
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("no valid certificate");

    editSignedRecord("latest", signed -> signed.setRosterVersion(1));
    assertThat(runAudit().state().getSigningRoster()).isEqualTo(federation.getRoster().toBytes());
  }

  private void serveCertifiedRoster(Roster roster) throws IOException {
    var certificate = RosterCertificate.newBuilder();
    for (int index = 0; index < Roster.KEY_THRESHOLD; index++) {
      var holder = federation.getHolder(index);
      certificate.putSignatures(holder.getId(), CertifiedRoster.signVote(roster, holder));
    }
    Files.write(history.getFile("roster"), roster.toBytes().toByteArray());
    Files.write(history.getFile("roster.certificate"), certificate.build().toByteArray());
  }

  @Test
  void laterAuditRefusesARotatedRootKey() throws Exception {
    RootKey newKey = RootKey.create(directory.resolve("new.key"));
    Roster rotated = signNextRoster(draft -> draft.rotateRootKey(newKey));
    assertThat(runAuditWith(rotated).newVersionCount()).isEqualTo(2);

    Roster forged = TestRootKey.signVersion(federationDirectory, federation.getRoster(), 3);
    serveCertifiedRoster(forged);
    editSignedRecord("latest", signed -> signed.setRosterVersion(3));

    assertViolation(1, Rule.SIGNATURE, "a root key that roster 2 replaced");
  }

  @Test
  void acceptsAMissingRosterOnlyIfARestoreListsItsVersion() throws Exception {
    publishSupplied(_ -> {});
    Files.delete(history.getFile("2.roster"));
    assertViolation(2, Rule.ROSTER, "does not exist");

    publishRestored(1, List.of(2L));
    Files.delete(history.getFile("3.roster"));
    assertThat(runAudit().state().getVersions()).hasSize(4);
  }

  private Roster signNextRoster(Consumer<RosterDraft> edit) throws IOException {
    var draft =
        new RosterDraft(
            RootKey.load(federationDirectory.getRootKeyFile()),
            federationDirectory.getRosterFile());
    edit.accept(draft);
    return draft.signRoster(directory.resolve("roster-2"));
  }

  @Test
  void restoreThatDiscardsAnIntactVersionFails() throws IOException {
    publishRestored(0, List.of());

    assertViolation(2, Rule.RECORD, "does not list every later version as lost");
  }

  @Test
  void publishedRosterReplacesAStoredDraft() throws Exception {
    Roster discarded = TestRootKey.signVersion(federationDirectory, federation.getRoster(), 2);
    assertThat(runAuditWith(discarded).newVersionCount()).isEqualTo(2);
    // The other tests share federationDirectory, so the keys are renewed in a copy.
    var copy = new FederationDirectory(directory.resolve("copy"));
    try (var paths = Files.walk(federationDirectory.path())) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.path().resolve(federationDirectory.path().relativize(path)));
      }
    }
    Path request = NodeDirectory.open(copy.getNodeFile("national-0")).renewKeys();
    Roster published = signNextRoster(draft -> draft.replaceMember(EnrolmentRequest.read(request)));
    serveCertifiedRoster(published);
    Files.write(copy.getRosterFile(), published.toBytes().toByteArray());
    var identity = copy.loadNode("national-0").getIdentity();
    for (String name : List.of("0", "1", "latest")) {
      editSignedRecord(
          name,
          signed ->
              signed
                  .setRosterVersion(2)
                  .clearSignatures()
                  .addSignatures(VersionSignatures.sign(identity, signed.getRecord())));
    }

    assertThat(runAudit().state().getSigningRoster()).isEqualTo(published.toBytes());

    assertFormerKeyIsRefused(discarded);
  }

  @Test
  void publishedRosterWithANewMachineReplacesAStoredDraft() throws Exception {
    Roster discarded = TestRootKey.signVersion(federationDirectory, federation.getRoster(), 2);
    assertThat(runAuditWith(discarded).newVersionCount()).isEqualTo(2);
    Path machine = directory.resolve("machine");
    NodePlan plan =
        NodePlan.createReplica(
            Roster.NATIONAL_GROUP,
            0,
            Endpoint.allocateLoopback(),
            Endpoint.allocateLoopback(),
            Endpoint.allocateLoopback().listenAddress());
    Path request =
        NodeDirectory.create(
            machine, null, plan, TestRootKey.getRootPublicKey(federationDirectory));
    Roster published = signNextRoster(draft -> draft.replaceMember(EnrolmentRequest.read(request)));
    serveCertifiedRoster(published);
    Files.write(NodeDirectory.open(machine).getRosterFile(), published.toBytes().toByteArray());
    var identity = NodeConfig.load(machine).getIdentity();
    for (String name : List.of("0", "1", "latest")) {
      editSignedRecord(
          name,
          signed ->
              signed
                  .setRosterVersion(2)
                  .clearSignatures()
                  .addSignatures(VersionSignatures.sign(identity, signed.getRecord())));
    }

    assertThat(runAudit().state().getSigningRoster()).isEqualTo(published.toBytes());

    assertFormerKeyIsRefused(discarded);
  }

  private void assertFormerKeyIsRefused(Roster discarded) throws IOException {
    Files.write(history.getFile("roster"), discarded.toBytes().toByteArray());
    var formerIdentity = federationDirectory.loadNode("national-0").getIdentity();
    editSignedRecord(
        "latest",
        signed ->
            signed
                .clearSignatures()
                .addSignatures(VersionSignatures.sign(formerIdentity, signed.getRecord())));
    assertViolation(1, Rule.SIGNATURE, "signature");
  }

  private void publishSupplied(Consumer<Version.Builder> edit) throws IOException {
    Checkpoint model =
        ServerOptimizer.createInitial(Safetensors.readFloats(history.getFile("0.weights")));
    history.publishModel(
        TestHistory.encodeTensors(model.weights()),
        TestHistory.encodeTensors(model.optimizerState()),
        version -> edit.accept(version.setOrigin(Origin.SUPPLIED)));
  }

  private void publishRestored(int number, List<Long> lostVersions) throws IOException {
    publishCopy(
        number,
        version ->
            version
                .setOrigin(Origin.RESTORED)
                .setRepublishedVersion(number)
                .addAllLostVersions(lostVersions));
  }

  private void publishCopy(int number, Consumer<Version.Builder> edit) throws IOException {
    history.publishModel(
        Files.readAllBytes(history.getFile(number + ".weights")),
        Files.readAllBytes(history.getFile(number + ".optimizer_state")),
        edit);
  }

  private void editSignedRecord(String name, Consumer<SignedVersion.Builder> edit)
      throws IOException {
    Path file = history.getFile(name + ".signed_record");
    SignedVersion.Builder signed = SignedVersion.parseFrom(Files.readAllBytes(file)).toBuilder();
    edit.accept(signed);
    Files.write(file, signed.build().toByteArray());
  }
}
