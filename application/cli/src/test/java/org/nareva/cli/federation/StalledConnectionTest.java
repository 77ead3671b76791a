package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.federation.FaultyNetwork.Fault;
import org.nareva.cli.federation.FaultyNetwork.Link;
import org.nareva.client.Blobs;
import org.nareva.client.GroupClient;
import org.nareva.client.RoundSubscription;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.DownloadChunk;
import org.nareva.protocol.v1.DownloadRequest;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.Reservation;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.StatusRequest;
import org.nareva.protocol.v1.UploadChunk;
import org.nareva.storage.BlobId;
import org.nareva.transport.Channels;
import org.nareva.transport.MemberChannel;
import org.nareva.transport.RpcServer;

/** A site's real client and transport, against three mock replicas behind a faulty network. */
@Timeout(60)
class StalledConnectionTest {
  private static final String SITE_ID = "region-0-site-0";
  private static final String LEADER_ID = "region-0-replica-0";
  private static final List<String> FOLLOWER_IDS =
      List.of("region-0-replica-1", "region-0-replica-2");

  /** Below the 30 s after which gRPC's keepalive closes a connection. */
  private static final Duration VIEW_TIMEOUT = Duration.ofSeconds(19);

  private static final ByteString CHUNK = ByteString.copyFrom(new byte[128 << 10]);

  @TempDir Path directory;
  private final FaultyNetwork network = new FaultyNetwork();
  private final List<RpcServer> servers = new ArrayList<>();
  private final AtomicInteger reservationCount = new AtomicInteger();
  private final AtomicInteger downloadCount = new AtomicInteger();

  /**
   * The sources of the mock leader's calls. A link probe has its own connection, and is omitted.
   */
  private final Set<SocketAddress> leaderConnections = ConcurrentHashMap.newKeySet();

  private volatile Duration reservationDelay = Duration.ZERO;
  private volatile Runnable uploadListener = () -> {};
  private volatile Offer offer;
  private NodeConfig site;
  private GroupClient client;

  @BeforeEach
  void startGroup() throws Exception {
    Settings settings = Settings.create(2048, new Budget(8, 1e-6, 5), 8, Schedule.DEFAULT);
    FederationDirectory federation =
        Provisioner.create(
            network.routeNodes(FederationFile.createLocal(settings, List.of(8), 3, 3)),
            directory.resolve("nodes"));
    for (int index = 0; index < 3; index++) {
      servers.add(
          RpcServer.start(
              federation.loadNode("region-0-replica-" + index),
              List.of(new MockReplica(index == 0)),
              index == 0 ? List.of(new ConnectionRecorder()) : List.of()));
    }
    site = federation.loadNode(SITE_ID);
    client = new GroupClient(site, "region-0", List.of());
    var _ = client.getStatuses(VIEW_TIMEOUT);
    receiveView();
  }

  @AfterEach
  void stopGroup() throws IOException {
    client.close();
    servers.forEach(RpcServer::close);
    network.close();
  }

  @Test
  void replacesStalledConnectionWithoutAnyRelay() throws Exception {
    FOLLOWER_IDS.forEach(id -> getSiteLink(id).fault = Fault.DROP);
    getSiteLink(LEADER_ID).stallConnections();

    receiveView();

    assertThat(getSiteLink(LEADER_ID).connectionCount).hasValue(2);
  }

  @Test
  void keepsConnectionAndRouteToBusyLeader() throws Exception {
    reservationDelay = Duration.ofSeconds(4);

    deliverPayload(1000);

    assertThat(reservationCount).hasValue(1);
    assertThat(leaderConnections).hasSize(1);
  }

  @Test
  void keepsConnectionAndRouteOnSlowLink() throws Exception {
    getSiteLink(LEADER_ID).bytesPerSecond = 50_000;

    deliverPayload(250_000);

    assertThat(reservationCount).hasValue(1);
    assertThat(leaderConnections).hasSize(1);
  }

  /** The chunk takes 6.5 s, and a read's first stall timeout is 4 s. */
  @Test
  void keepsDownloadWhileTheBytesOfOneChunkArrive() throws Exception {
    getSiteLink(LEADER_ID).bytesPerSecond = 20_000;
    ByteString.Output content = ByteString.newOutput();

    client.download(
        BlobRef.newBuilder().setSize(CHUNK.size()).build(),
        0,
        data -> ByteString.copyFrom(data).writeTo(content),
        VIEW_TIMEOUT);

    assertThat(content.toByteString()).isEqualTo(CHUNK);
    assertThat(downloadCount).hasValue(1);
  }

  @Test
  void seesProgressOfAnUploadWithinItsFlowControlWindow() throws Exception {
    MemberChannel channel =
        Channels.open(site, site.getRoster().findMember(LEADER_ID).orElseThrow());
    try {
      var _ = AggregatorGrpc.newBlockingStub(channel).getStatus(StatusRequest.getDefaultInstance());
      long initialCount = channel.getProgressCount();
      getSiteLink(LEADER_ID).bytesPerSecond = 20_000;

      StreamObserver<UploadChunk> upload =
          AggregatorGrpc.newStub(channel).upload(new IgnoringObserver<>());
      upload.onNext(UploadChunk.newBuilder().setData(CHUNK.concat(CHUNK)).build());

      InProcessFederation.waitUntil(() -> channel.getProgressCount() > initialCount);
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void keepsUploadAndRouteThroughAShortStall() throws Exception {
    Link direct = getSiteLink(LEADER_ID);
    uploadListener =
        () -> {
          direct.fault = Fault.DROP;
          Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
          direct.fault = Fault.NONE;
        };

    deliverPayload(3_000_000);

    assertThat(reservationCount).hasValue(1);
  }

  @Test
  void returnsToDirectRouteAfterPartition() throws Exception {
    Link direct = getSiteLink(LEADER_ID);
    direct.fault = Fault.DROP;
    deliverPayload(3_000_000);
    direct.fault = Fault.NONE;

    InProcessFederation.waitUntil(
        () -> {
          long previousCount = direct.byteCount.get();
          deliverPayload(100_000);
          return direct.byteCount.get() - previousCount > 90_000;
        });
  }

  @Test
  void replacesRelayThatCannotReachLeader() throws Exception {
    getSiteLink(LEADER_ID).fault = Fault.REFUSE;
    Link secondRelay = getSiteLink(FOLLOWER_IDS.getLast());
    secondRelay.fault = Fault.REFUSE;
    receiveView();
    secondRelay.fault = Fault.NONE;
    findLinks(FOLLOWER_IDS.getFirst(), LEADER_ID).forEach(link -> link.fault = Fault.REFUSE);

    deliverPayload(100_000);

    assertThat(secondRelay.byteCount).hasValueGreaterThan(90_000);
  }

  private Link getSiteLink(String replicaId) {
    return findLinks(SITE_ID, replicaId).getFirst();
  }

  private List<Link> findLinks(String firstId, String secondId) {
    return network.findLinks(
        (first, second) -> first.id().equals(firstId) && second.id().equals(secondId));
  }

  private void receiveView() throws InterruptedException {
    try (var subscription = new RoundSubscription(site, client, () -> {})) {
      subscription.start();
      assertThat(subscription.awaitView(view -> view.getRound() > 0, VIEW_TIMEOUT).getRound())
          .isPositive();
    }
  }

  private void deliverPayload(int size) throws IOException, InterruptedException {
    Path payload = Files.write(directory.resolve("payload"), new byte[size]);
    offer = Offer.newBuilder().setPayload(Blobs.toRef(BlobId.compute(payload))).build();
    assertThat(client.deliver(offer, payload).getPayload()).isEqualTo(offer.getPayload());
  }

  private static <T> void sendReply(StreamObserver<T> response, T reply) {
    response.onNext(reply);
    response.onCompleted();
  }

  private static class IgnoringObserver<T> implements StreamObserver<T> {
    @Override
    public void onNext(T message) {}

    @Override
    public void onError(Throwable failure) {}

    @Override
    public void onCompleted() {}
  }

  private final class ConnectionRecorder implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      leaderConnections.add(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
      return next.startCall(call, headers);
    }
  }

  private final class MockReplica extends AggregatorGrpc.AggregatorImplBase {
    private final boolean isLeader;

    MockReplica(boolean isLeader) {
      this.isLeader = isLeader;
    }

    @Override
    public void getStatus(StatusRequest request, StreamObserver<ReplicaStatus> response) {
      sendReply(
          response,
          ReplicaStatus.newBuilder().setLeader(isLeader).setLeaderId(LEADER_ID).setTerm(1).build());
    }

    @Override
    public StreamObserver<ChildReport> subscribe(StreamObserver<RoundView> response) {
      assertThat(isLeader).isTrue();
      return new IgnoringObserver<>() {
        @Override
        public void onNext(ChildReport report) {
          response.onNext(RoundView.newBuilder().setRound(1).build());
        }
      };
    }

    @Override
    public StreamObserver<DownloadRequest> download(StreamObserver<DownloadChunk> response) {
      downloadCount.incrementAndGet();
      sendReply(response, DownloadChunk.newBuilder().setData(CHUNK).build());
      return new IgnoringObserver<>();
    }

    @Override
    public void reserve(Offer request, StreamObserver<Reservation> response) {
      assertThat(isLeader).isTrue();
      reservationCount.incrementAndGet();
      Uninterruptibles.sleepUninterruptibly(reservationDelay);
      sendReply(response, Reservation.getDefaultInstance());
    }

    @Override
    public StreamObserver<UploadChunk> upload(StreamObserver<Receipt> response) {
      uploadListener.run();
      return new StreamObserver<>() {
        private long size;

        @Override
        public void onNext(UploadChunk chunk) {
          size += chunk.getData().size();
        }

        @Override
        public void onError(Throwable cause) {}

        @Override
        public void onCompleted() {
          sendReply(
              response,
              Receipt.newBuilder()
                  .setPayload(offer.getPayload().toBuilder().setSize(size))
                  .build());
        }
      };
    }
  }
}
