package org.nareva.keyholder;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.nareva.documents.testing.TestFederation.MODEL_HASH;

import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.config.NodeConfig;
import org.nareva.documents.ManifestApprovals;
import org.nareva.documents.RoundManifest;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.testing.TestFederation;
import org.nareva.keyholder.checkpoint.CheckpointFile;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ApproveRequest;
import org.nareva.protocol.v1.CheckpointsGrpc;
import org.nareva.protocol.v1.HolderSpendsGrpc;
import org.nareva.protocol.v1.KeyHolderGrpc;
import org.nareva.protocol.v1.KeyHolderGrpc.KeyHolderBlockingStub;
import org.nareva.protocol.v1.KeyHolderStatusRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundKeyRequest;
import org.nareva.protocol.v1.SectionRequest;
import org.nareva.protocol.v1.ShareDelivery;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SpendRequests;
import org.nareva.protocol.v1.StoredHeaders;
import org.nareva.protocol.v1.UnmaskRequest;
import org.nareva.storage.DurableFiles;
import org.nareva.transport.Channels;
import org.nareva.transport.Refusals;

/** One key holder on a loopback port, called over mutual TLS. */
class KeyHolderNodeTest {
  private static final RoundKeyRequest ROUND_1 = RoundKeyRequest.newBuilder().setRound(1).build();
  private static final KeyHolderStatusRequest STATUS = KeyHolderStatusRequest.getDefaultInstance();

  private final List<KeyHolderEvent> events = new CopyOnWriteArrayList<>();
  private final List<ManagedChannel> channels = new ArrayList<>();
  private TestFederation federation;
  private NodeConfig config;
  private KeyHolderNode node;

  @BeforeEach
  void startNode(@TempDir Path directory) throws IOException {
    federation = new TestFederation(directory, 100, 8, List.of(8));
    config = federation.getNode("keyholder-0");
    node = KeyHolderNode.start(config, List.of(), events::add);
  }

  @AfterEach
  void stopNode() {
    channels.forEach(ManagedChannel::shutdownNow);
    node.close();
  }

  @Test
  void servesOneRoundToNationalReplica() {
    KeyHolderBlockingStub stub = connect("national-0");
    List<Signed> keys = new ArrayList<>(federation.createRoundKeys(1));
    keys.set(0, stub.getRoundKey(ROUND_1));
    RoundSpec spec = federation.createSpec(1, MODEL_HASH, keys);
    var sites = federation.createContributions(spec);
    ByteString manifest =
        TestFederation.createManifest(spec.getBytes(), TestFederation.getDocuments(sites));
    ByteString hash = Hashes.compute(manifest);

    ApproveRequest approve =
        ApproveRequest.newBuilder()
            .setManifest(RoundManifest.abbreviate(manifest))
            .setFullHash(hash)
            .build();
    stub.deliverShares(TestRound.createDelivery(spec, 0, sites));
    assertThatThrownBy(() -> stub.approve(approve.toBuilder().setFullHash(MODEL_HASH).build()))
        .hasMessageContaining("full_hash");
    assertThat(events.removeLast()).isInstanceOf(KeyHolderEvent.Refused.class);
    UnmaskRequest.Builder request = UnmaskRequest.newBuilder().setManifestHash(hash);
    var approvals = request.getApprovalsBuilder();
    approvals.addApprovals(stub.approve(approve));
    for (int index = 1; index < 5; index++) {
      approvals.addApprovals(ManifestApprovals.sign(federation.getHolder(index), hash));
    }

    assertThat(stub.unmask(request.build()).getValuesCount()).isEqualTo(2048);
    assertThat(events)
        .containsExactly(
            new KeyHolderEvent.RoundKeyIssued(1),
            new KeyHolderEvent.SharesDelivered(8, List.of()),
            new KeyHolderEvent.ManifestApproved(hash),
            new KeyHolderEvent.ShareSumReleased(hash));
  }

  @Test
  void releasesItsShareSumOnlyOnceTheHeadersAreDurable() throws IOException {
    KeyHolderBlockingStub stub = connect("national-0");
    List<Signed> keys = new ArrayList<>(federation.createRoundKeys(1));
    keys.set(0, stub.getRoundKey(ROUND_1));
    RoundSpec spec = federation.createSpec(1, MODEL_HASH, keys);
    var sites = federation.createContributions(spec);
    List<Signed> headers = TestFederation.getDocuments(sites);
    ByteString manifest = TestFederation.createManifest(spec.getBytes(), headers);
    UnmaskRequest.Builder request =
        UnmaskRequest.newBuilder().setManifestHash(Hashes.compute(manifest));
    for (int index = 0; index < 5; index++) {
      request
          .getApprovalsBuilder()
          .addApprovals(
              ManifestApprovals.sign(federation.getHolder(index), request.getManifestHash()));
    }
    stub.deliverShares(TestRound.createDelivery(spec, 0, sites));
    Path data = config.getDataDirectory();
    DurableFiles.deleteRecursively(data);
    Files.createFile(data);

    var _ = stub.approve(ApproveRequest.newBuilder().setManifest(manifest).build());
    assertThat(
            Refusals.find(catchThrowable(() -> stub.unmask(request.build())))
                .map(RefusedException::getReason))
        .contains(Reason.STORAGE_FAILURE);

    Files.delete(data);
    var _ = stub.unmask(request.build());
    assertThat(
            StoredHeaders.parseFrom(new CheckpointFile(data).get("section/headers"))
                .getHeadersList())
        .containsExactlyInAnyOrderElementsOf(headers);
  }

  /** A forged header with a high total would hide the site's true one. */
  @Test
  void emptyHolderGivesNoAnswerAndNoLeaderWritesItsHeaders() {
    Channel channel = connect("national-0").getChannel();

    assertThatThrownBy(
            () ->
                HolderSpendsGrpc.newBlockingStub(channel)
                    .readSpends(SpendRequests.getDefaultInstance()))
        .hasMessageContaining("has not caught up");
    assertThatThrownBy(
            () ->
                CheckpointsGrpc.newBlockingStub(channel)
                    .storeSection(SectionRequest.newBuilder().setName("headers").build()))
        .hasMessageContaining("only the key holder itself");
  }

  @Test
  void refusesEveryOtherRole() {
    for (String id : List.of("region-0-site-0", "region-0-replica-0", "keyholder-1", "operator")) {
      KeyHolderBlockingStub stub = connect(id);
      assertUnauthorized(() -> stub.getRoundKey(ROUND_1));
      assertUnauthorized(() -> stub.deliverShares(ShareDelivery.getDefaultInstance()));
      assertUnauthorized(() -> stub.approve(ApproveRequest.getDefaultInstance()));
      assertUnauthorized(() -> stub.unmask(UnmaskRequest.getDefaultInstance()));
      assertUnauthorized(
          () ->
              HolderSpendsGrpc.newBlockingStub(stub.getChannel())
                  .readSpends(SpendRequests.getDefaultInstance()));
      if (!id.equals("operator")) {
        assertUnauthorized(() -> stub.getStatus(STATUS));
      }
    }

    assertThat(connect("operator").getStatus(STATUS).getRound()).isZero();
  }

  @Test
  void restartYieldsAnotherKeyForTheSameRound() throws IOException {
    Signed before = connect("national-0").getRoundKey(ROUND_1);

    node.close();
    node = KeyHolderNode.start(config, List.of(), events::add);

    assertThat(connect("national-0").getRoundKey(ROUND_1).getBody()).isNotEqualTo(before.getBody());
  }

  private KeyHolderBlockingStub connect(String callerId) {
    ManagedChannel channel = Channels.open(federation.getNode(callerId), config.getSelf());
    channels.add(channel);
    return KeyHolderGrpc.newBlockingStub(channel).withDeadlineAfter(60, SECONDS);
  }

  private static void assertUnauthorized(ThrowingCallable call) {
    assertThat(Refusals.find(catchThrowable(call)).map(RefusedException::getReason))
        .contains(Reason.UNAUTHORIZED);
  }
}
