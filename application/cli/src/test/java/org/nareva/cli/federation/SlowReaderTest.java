package org.nareva.cli.federation;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.BlockingClientCall;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.AggregatorNode;
import org.nareva.aggregator.AggregatorOptions;
import org.nareva.client.GroupClient;
import org.nareva.config.FederationFile;
import org.nareva.config.NodeConfig;
import org.nareva.config.Provisioner;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.DownloadChunk;
import org.nareva.protocol.v1.DownloadRequest;
import org.nareva.protocol.v1.Version;
import org.nareva.transport.Channels;

/** Readers request weights that exceed every network buffer, and stop reading. */
@SuppressWarnings("NullAway.Init")
class SlowReaderTest {
  private static final String REGIONAL_ID = "region-0-replica-0";
  private static final String NATIONAL_ID = "national-0";

  /** Below the 30 s after which a replica closes an idle connection. */
  private static final int READ_TIMEOUT_MILLIS = 25_000;

  private final Closer readers = Closer.create();
  private InProcessFederation federation;
  private BlobRef weights;

  @BeforeEach
  void startFederation(@TempDir Path directory) throws Exception {
    Duration timeout = InProcessFederation.TIMEOUT;
    Schedule schedule = new Schedule(Duration.ZERO, timeout, timeout, timeout, timeout, 1, true);
    Settings settings = Settings.create(2_000_000, new Budget(8, 1e-6, 1), 8, schedule);
    federation =
        new InProcessFederation(
            Provisioner.create(FederationFile.createLocal(settings, List.of(8), 1, 1), directory));
    federation.startNodes();
    federation.control(ControlRequest.newBuilder().setSetPaused(true)); // Waits for version 0.
    weights = Version.parseFrom(readResource(NATIONAL_ID, "/v1/models/0/record")).getWeights();
  }

  @AfterEach
  void stopFederation() throws IOException {
    readers.close();
    federation.close();
  }

  @Test
  void stalledHttpReadersBlockNeitherOtherReadersNorARound() throws Exception {
    for (String replicaId : List.of(REGIONAL_ID, NATIONAL_ID)) {
      for (int count = 0; count < 200; count++) {
        startHttpDownload(federation.getHttpUri(replicaId));
      }

      assertThat(readResource(replicaId, "/v1/models/latest")).isNotEmpty();
      assertThat(Hashes.compute(readResource(replicaId, "/v1/models/0/weights")))
          .isEqualTo(weights.getHash());
    }
    assertThat(readResource(NATIONAL_ID, "/dashboard/state.json")).isNotEmpty();
    federation.resumeTraining();
    assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(8);
  }

  @Test
  void stalledDownloadsOfOneMemberDoNotBlockARound() throws Exception {
    DownloadRequest request = DownloadRequest.newBuilder().setBlob(weights).build();
    for (int count = 0; count < 4; count++) {
      startRpcDownloads(federation.directory.loadNode(REGIONAL_ID), request);
      startRpcDownloads(
          federation.directory.loadOperator(), request.toBuilder().setForRound(true).build());
    }

    federation.resumeTraining();

    assertThat(federation.awaitResult(1).getSiteCount()).isEqualTo(8);
  }

  /** They exceed the downloads that may start at once, so the last ones first get empty chunks. */
  @Test
  void downloadsWithoutAcknowledgementsGetOneWindowAndPassOnTheirTurn() throws Exception {
    DownloadRequest request =
        DownloadRequest.newBuilder().setBlob(weights).setSendsAcknowledgements(true).build();
    List<BlockingClientCall<DownloadRequest, DownloadChunk>> calls = new ArrayList<>();
    for (int site = 0; site < 4; site++) {
      ManagedChannel channel =
          Channels.open(
              federation.directory.loadNode("region-0-site-" + site),
              federation.roster.findMember(REGIONAL_ID).orElseThrow());
      readers.register(channel::shutdownNow);
      for (int count = 0; count < 6; count++) {
        calls.add(AggregatorGrpc.newBlockingV2Stub(channel).download());
        calls.getLast().write(request);
      }
    }

    for (var call : calls.reversed()) {
      for (int size = 0; size < 64 << 10; ) {
        size += call.read(1, TimeUnit.MINUTES).getData().size();
      }
    }
    var first = calls.getFirst();
    assertThat(first.write(DownloadRequest.newBuilder().setOffset(-1).build())).isTrue();
    first.halfClose();
    long size = 64 << 10;
    for (DownloadChunk chunk; (chunk = first.read(1, TimeUnit.MINUTES)) != null; ) {
      size += chunk.getData().size();
    }
    assertThat(size).isEqualTo(weights.getSize());
  }

  @Test
  void siteDoesNotTimeOutWhileItsRegionFetchesTheFileSlowly() throws Exception {
    Duration stallTimeout = Duration.ofSeconds(6);
    var slowLink =
        new ReplyInterceptor<>(
            DownloadChunk.class,
            chunk -> {
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(130)); // 8 s for 62 chunks.
              return chunk;
            });
    federation.stopNode(NATIONAL_ID);
    ByteString.Output content = ByteString.newOutput();

    try (var _ =
            AggregatorNode.start(
                federation.directory.loadNode(NATIONAL_ID),
                new AggregatorOptions(_ -> {}, List.of(slowLink)));
        var site =
            new GroupClient(
                federation.directory.loadNode("region-0-site-0"), "region-0", List.of())) {
      site.getSignedVersion(OptionalLong.empty(), InProcessFederation.TIMEOUT);
      site.download(weights, 0, data -> ByteString.copyFrom(data).writeTo(content), stallTimeout);
    }

    assertThat(Hashes.compute(content.toByteString())).isEqualTo(weights.getHash());
  }

  private byte[] readResource(String replicaId, String path) throws IOException {
    URLConnection connection =
        federation.getHttpUri(replicaId).resolve(path).toURL().openConnection();
    connection.setReadTimeout(READ_TIMEOUT_MILLIS);
    try (InputStream input = connection.getInputStream()) {
      return input.readAllBytes();
    }
  }

  private void startHttpDownload(URI server) throws IOException {
    Socket socket = readers.register(new Socket());
    socket.setReceiveBufferSize(4096);
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    socket.connect(new InetSocketAddress(server.getHost(), server.getPort()));
    socket
        .getOutputStream()
        .write("GET /v1/models/0/weights HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(US_ASCII));
    assertThat(socket.getInputStream().readNBytes(12)).asString(US_ASCII).isEqualTo("HTTP/1.1 200");
  }

  /** Starts 60 downloads on a new connection, and waits until each is served or refused. */
  private void startRpcDownloads(NodeConfig caller, DownloadRequest request)
      throws InterruptedException {
    ManagedChannel channel =
        Channels.open(caller, federation.roster.findMember(NATIONAL_ID).orElseThrow());
    readers.register(channel::shutdownNow);
    for (int count = 0; count < 60; count++) {
      CountDownLatch answered = new CountDownLatch(1);
      var call = channel.newCall(AggregatorGrpc.getDownloadMethod(), CallOptions.DEFAULT);
      call.start(
          new ClientCall.Listener<DownloadChunk>() {
            @Override
            public void onHeaders(Metadata headers) {
              answered.countDown();
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
              answered.countDown();
            }
          },
          new Metadata());
      // gRPC releases the buffers of a finished call only once its messages are read.
      readers.register(() -> call.request(Integer.MAX_VALUE));
      call.sendMessage(request);
      call.halfClose();
      assertThat(answered.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }
}
