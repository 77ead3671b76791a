package org.nareva.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.bouncycastle.util.io.pem.PemObject;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.config.NodePlan.Endpoint;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.EnrolmentBatchDocument;
import org.nareva.protocol.v1.Signed;

/** What the root refuses of a voucher that does not use {@code enrol vouch} and its checks. */
class EnrolmentBatchTest {
  private static final String REGION_ID = "region-0";
  private static final String VOUCHER_ID = "region-0-replica-0";

  @TempDir Path directory;
  private FederationDirectory federation;
  private RootKey root;
  private Path rosterFile;
  private int fileCount;

  @BeforeEach
  void provisionFederation() {
    Settings settings = Settings.create(10, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
    federation =
        Provisioner.create(FederationFile.createLocal(settings, List.of(9, 9), 3, 1), createPath());
    root = RootKey.load(federation.getRootKeyFile());
    rosterFile = federation.getRosterFile();
  }

  @Test
  void replicaEnrolsASiteOfItsRegion() throws IOException {
    EnrolmentBatch batch = signBatch(VOUCHER_ID, planSite(REGION_ID, 20));

    assertThat(signRoster(draft -> draft.addBatch(batch)).hasSite("region-0-site-20")).isTrue();
  }

  @Test
  void batchCannotHoldAnotherRoleRegionOrASizeClass() {
    var endpoint = new Endpoint(Address.createLoopback(1));
    for (NodePlan node :
        List.of(
            planSite("region-1", 20),
            planSite(REGION_ID, 20).withMaxPatientCount(5),
            NodePlan.createOperator(),
            NodePlan.createKeyHolder(7, endpoint),
            NodePlan.createReplica(REGION_ID, 3, endpoint, endpoint, endpoint.listenAddress()),
            NodePlan.createReplica("national", 3, endpoint, endpoint, endpoint.listenAddress()))) {
      assertThatThrownBy(() -> signBatch(VOUCHER_ID, node))
          .as(node.id())
          .hasMessageContaining("not an intact batch of one region's sites");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"region-1-replica-0", "region-0-site-0", "national-0", "operator"})
  void onlyTheRegionsOwnReplicaCanVouch(String voucherId) throws IOException {
    EnrolmentBatch batch = signBatch(voucherId, planSite(REGION_ID, 20));

    assertRefused(draft -> draft.addBatch(batch), "no replica of region region-0");
  }

  @Test
  void revokedReplicaCannotVouch() throws IOException {
    EnrolmentBatch batch = signBatch(VOUCHER_ID, planSite(REGION_ID, 20));
    Consumer<RosterDraft> revocation = draft -> draft.revokeMember(VOUCHER_ID);
    Consumer<RosterDraft> addition = draft -> draft.addBatch(batch);

    assertRefused(addition.andThen(revocation), "no replica of region region-0");
    signRoster(revocation);
    assertRefused(addition, "no replica of region region-0");
  }

  @Test
  void batchCannotTakeTheIdOfAListedOrRemovedSite() throws IOException {
    EnrolmentBatch batch = signBatch(VOUCHER_ID, planSite(REGION_ID, 0));

    assertRefused(draft -> draft.addBatch(batch), "already a member");
    signRoster(draft -> draft.removeMember("region-0-site-0"));
    assertRefused(draft -> draft.addBatch(batch), "the id of a removed site");
  }

  @Test
  void batchCannotNameAVoucherThatHasNotSignedIt() throws IOException {
    EnrolmentBatchDocument document = createDocument(VOUCHER_ID, planSite(REGION_ID, 20));
    Signed forged = Identity.generate(VOUCHER_ID).sign(EnrolmentBatch.DOMAIN, document);

    assertThatThrownBy(() -> readBatch(forged)).hasMessageContaining("not an intact batch");
  }

  private static NodePlan planSite(String regionId, int index) {
    return NodePlan.createSite(regionId, index, 1, new RecordsConfig.Synthetic(0, index, 100));
  }

  private EnrolmentBatchDocument createDocument(String voucherId, NodePlan node)
      throws IOException {
    return EnrolmentBatchDocument.newBuilder()
        .setVoucherKey(federation.loadNode(voucherId).getSelf().signingKey())
        .setRegionId(REGION_ID)
        .addRequests(
            EnrolmentRequest.readSigned(
                NodeDirectory.create(createPath(), null, node, root.getPublicKey())))
        .build();
  }

  private EnrolmentBatch signBatch(String voucherId, NodePlan node) throws IOException {
    Identity voucher = federation.loadNode(voucherId).getIdentity();
    return readBatch(voucher.sign(EnrolmentBatch.DOMAIN, createDocument(voucherId, node)));
  }

  private EnrolmentBatch readBatch(Signed signed) throws IOException {
    Path file = createPath();
    PemFiles.write(file, new PemObject(EnrolmentBatch.PEM_TYPE, signed.toByteArray()));
    return EnrolmentBatch.read(file);
  }

  private Roster signRoster(Consumer<RosterDraft> change) throws IOException {
    var draft = new RosterDraft(root, rosterFile);
    change.accept(draft);
    Path output = createPath();
    Roster roster = draft.signRoster(output);
    rosterFile = output;
    return roster;
  }

  private void assertRefused(Consumer<RosterDraft> change, String expectedMessage) {
    assertThatThrownBy(() -> signRoster(change)).hasMessageContaining(expectedMessage);
  }

  private Path createPath() {
    return directory.resolve("file-" + fileCount++);
  }
}
