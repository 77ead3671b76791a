package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.aggregator.copies.RegionClients;
import org.nareva.client.RegionClient;
import org.nareva.client.RosterExchange;
import org.nareva.config.CertifiedRoster;
import org.nareva.config.EnrolmentRequest;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.Identity;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;
import org.nareva.config.NodeDirectory;
import org.nareva.config.Provisioner;
import org.nareva.config.RootKey;
import org.nareva.config.Roster;
import org.nareva.config.RosterDraft;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.keyholder.KeyHolderNode;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.CertifiedRosterFile;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.RosterSet;
import org.nareva.protocol.v1.RostersGrpc;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.protocol.v1.SpendRequest;
import org.nareva.protocol.v1.StatusRequest;
import org.nareva.storage.DurableFiles;
import org.nareva.transport.RosterChannels;
import org.nareva.transport.RpcServer;

/** Pairs of nodes, of which one has missed a roster. */
@SuppressWarnings("NullAway.Init")
@Timeout(120)
class RosterChangesTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String NATIONAL_ID = "national-0";
  private static final String REPLICA_ID = "region-0-replica-0";
  private static final String SITE_ID = "region-0-site-0";

  @TempDir Path path;
  private FederationFile plan;
  private FederationDirectory directory;
  private RootKey root;

  private static final class FakeLeader extends AggregatorGrpc.AggregatorImplBase {
    @Override
    public void getStatus(StatusRequest request, StreamObserver<ReplicaStatus> response) {
      response.onNext(ReplicaStatus.newBuilder().setLeader(true).build());
      response.onCompleted();
    }

    @Override
    public void getSpend(SpendRequest request, StreamObserver<SpendRecord> response) {
      response.onNext(SpendRecord.getDefaultInstance());
      response.onCompleted();
    }
  }

  @BeforeEach
  void provisionFederation() throws IOException {
    Settings settings = Settings.create(3000, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
    plan = FederationFile.createLocal(settings, List.of(8, 8), 2, 3);
    directory = Provisioner.create(plan, path.resolve("federation"));
    root = RootKey.load(directory.getRootKeyFile());
  }

  @Test
  void keyHolderGetsTheRosterFromAReplicaWithoutItsFormerKeys() throws Exception {
    NodeConfig holder = directory.loadNode("keyholder-0");
    RootKey successor = RootKey.create(path.resolve("root-2.key"));
    signRoster(draft -> draft.rotateRootKey(successor));
    root = successor;
    NodeConfig national = renewKeys(NATIONAL_ID);
    Files.delete(national.getFile().resolveSibling("signing.key"));
    national.getRosters().activateRoster(certifyRoster(national.getRoster()), DurableFiles::write);

    try (var _ = KeyHolderNode.start(holder, List.of(), _ -> {})) {
      recoverRoster(national, holder);
    }

    assertThat(holder.getRoster().getVersion()).isEqualTo(3);
  }

  @Test
  void keyHolderRefusesTheHandshakeUnlessItsRootListsTheClientInANewerRoster() throws Exception {
    NodeConfig holder = directory.loadNode("keyholder-0");
    NodeConfig national = renewKeys(NATIONAL_ID);
    ByteString revocation = signRoster(draft -> draft.revokeMember(NATIONAL_ID));
    directory = Provisioner.create(plan, path.resolve("foreign"));
    root = RootKey.load(directory.getRootKeyFile());
    NodeConfig foreign = renewKeys(NATIONAL_ID);

    try (var _ = KeyHolderNode.start(holder, List.of(), _ -> {})) {
      assertHandshakeRefused(foreign, foreign.getIdentity(), holder);
      assertHandshakeRefused(national, Identity.generate(NATIONAL_ID), holder);
      holder.getRosters().activateCommitted(revocation, DurableFiles::write);
      assertHandshakeRefused(national, national.getIdentity(), holder);
    }
  }

  @Test
  void serverWithoutAReplicaKeyCannotActivateARoster() throws Exception {
    NodeConfig site = directory.loadNode(SITE_ID);
    NodeConfig replica = directory.loadNode(REPLICA_ID);
    CertifiedRosterFile file = certifyRoster(site.verifyRoster(signRoster(_ -> {}))).toMessage();
    NodeConfig unlisted = renewKeys(REPLICA_ID);

    try (var _ = startLeader(unlisted, file)) {
      recoverRoster(site, replica);
    }
    assertThat(site.getRoster().getVersion()).isOne();

    try (var _ = startLeader(replica, file)) {
      recoverRoster(site, replica);
    }
    assertThat(site.getRoster().getVersion()).isEqualTo(2);
  }

  @Test
  void runningNodesReachARegionThatIsRecreatedWithOtherReplicaIds() throws Exception {
    NodeConfig replica = directory.loadNode(REPLICA_ID);
    recreateRegion(directory.loadNode("region-0-replica-1").getSelf());
    NodeConfig site = directory.loadNode(SITE_ID);
    NodeConfig national = directory.loadNode(NATIONAL_ID);

    try (var siteClient = new RegionClient(site);
        var nationalClients = new RegionClients(national);
        var _ = startLeader(replica, CertifiedRosterFile.getDefaultInstance())) {
      var _ = nationalClients.getClient("region-0");
      ByteString roster = recreateRegion(replica.getSelf());
      site.getRosters().activateCommitted(roster, DurableFiles::write);
      national.getRosters().activateCommitted(roster, DurableFiles::write);

      assertThat(nationalClients.getClient("region-0").reachesLeader(TIMEOUT)).isTrue();
      assertThat(siteClient.getSpend(ByteString.EMPTY)).isEqualTo(SpendRecord.getDefaultInstance());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void replicaCannotDeliverAnUnpublishedRoster(int signatureCount) throws Exception {
    NodeConfig site = directory.loadNode(SITE_ID);
    NodeConfig replica = directory.loadNode(REPLICA_ID);
    var file = certifyRoster(site.verifyRoster(signRoster(_ -> {}))).toMessage().toBuilder();
    for (int index = signatureCount; index < Roster.KEY_HOLDER_COUNT; index++) {
      file.getCertificateBuilder().removeSignatures("keyholder-" + index);
    }

    try (var _ = startLeader(replica, file.build())) {
      recoverRoster(site, replica);
    }

    assertThat(site.getRoster().getVersion()).isOne();
  }

  private CertifiedRoster certifyRoster(Roster roster) {
    return Consortium.certifyRoster(directory, roster);
  }

  private ByteString recreateRegion(Member replica) throws IOException {
    Member site = directory.loadNode(SITE_ID).getSelf();
    signRoster(draft -> draft.removeRegion("region-0"));
    return signRoster(
        draft -> {
          for (Member member : List.of(replica, site)) {
            draft.addMember(new EnrolmentRequest(member, root.getPublicKey(), ""));
          }
        });
  }

  private NodeConfig renewKeys(String id) throws IOException {
    Path request = NodeDirectory.open(directory.getNodeFile(id)).renewKeys();
    signRoster(draft -> draft.replaceMember(EnrolmentRequest.read(request)));
    return directory.loadNode(id);
  }

  private ByteString signRoster(Consumer<RosterDraft> change) throws IOException {
    var draft = new RosterDraft(root, directory.getRosterFile());
    change.accept(draft);
    Files.delete(directory.getRosterFile());
    return draft.signRoster(directory.getRosterFile()).toBytes();
  }

  private static RpcServer startLeader(NodeConfig config, CertifiedRosterFile active)
      throws IOException {
    var rosters =
        new RostersGrpc.RostersImplBase() {
          @Override
          public void exchangeRosters(RosterSet request, StreamObserver<RosterSet> response) {
            response.onNext(RosterSet.newBuilder().setActive(active).build());
            response.onCompleted();
          }
        };
    return RpcServer.start(config, List.of(new FakeLeader(), rosters), List.of());
  }

  private static void recoverRoster(NodeConfig client, NodeConfig server)
      throws InterruptedException {
    client.getPeers().recordAuthenticationFailure(server.getSelf().id());
    new RosterExchange(client, TIMEOUT).exchangeAfterFailures();
  }

  private static void assertHandshakeRefused(
      NodeConfig client, Identity identity, NodeConfig holder) {
    ManagedChannel channel =
        RosterChannels.openChannel(client, holder.getSelf(), identity, client.getRoster(), _ -> {});
    try {
      var stub = RostersGrpc.newBlockingStub(channel);
      assertThatThrownBy(() -> stub.exchangeRosters(RosterSet.getDefaultInstance()))
          .hasMessageStartingWith("UNAVAILABLE");
    } finally {
      channel.shutdownNow();
    }
  }
}
