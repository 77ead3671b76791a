package org.nareva.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.ByteBufUtil;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerNetworkTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final PeerMethod ECHO = PeerMethod.APPEND_ENTRIES;
  private static final PeerMethod FAIL = PeerMethod.REQUEST_VOTE;
  private static final PeerMethod BLOCK = PeerMethod.GET_READ_INDEX;
  private static final byte[] MESSAGE = {1, 2, 3};

  private final CompletableFuture<byte[]> blockedReply = new CompletableFuture<>();
  private final List<PeerNetwork> networks = new ArrayList<>();
  private volatile int port;
  private PeerNetwork server;
  private PeerClient peer;

  @BeforeEach
  void startNetworks() throws IOException {
    startServer(TestCluster.CREDENTIALS, TestCluster.CREDENTIALS);
    peer =
        createNetwork("client", TestCluster.CREDENTIALS, TestCluster.CREDENTIALS).getPeer("server");
  }

  @AfterEach
  void closeNetworks() {
    networks.forEach(PeerNetwork::close);
  }

  @Test
  void matchesConcurrentRepliesOfAnySizeToTheirCalls() throws IOException {
    Random random = new Random(1);
    List<byte[]> requests = new ArrayList<>();
    for (int size : new int[] {Frame.MAX_BODY_SIZE, 0, 1, 16_383, 16_384, 700_001, 0, 13}) {
      requests.add(new byte[size]);
      random.nextBytes(requests.getLast());
    }
    var replies = requests.stream().map(request -> peer.startCall(ECHO, request, TIMEOUT)).toList();
    for (int index = 0; index < requests.size(); index++) {
      assertThat(Futures.await(replies.get(index), TIMEOUT)).isEqualTo(requests.get(index));
    }
  }

  @Test
  void failsOnlyTheCallThatThrowsOrIsUnknownOrLate() throws IOException {
    var pending = peer.startCall(BLOCK, MESSAGE, TIMEOUT);
    assertThatThrownBy(() -> peer.call(FAIL, MESSAGE, TIMEOUT)).hasMessageContaining("disk full");
    assertThatThrownBy(() -> peer.call(PeerMethod.GET_LOG_POSITION, MESSAGE, TIMEOUT))
        .hasMessageContaining("unknown method");
    assertThat(peer.call(ECHO, MESSAGE, TIMEOUT)).isEqualTo(MESSAGE);
    var late = peer.startCall(BLOCK, MESSAGE, Duration.ofMillis(50));
    assertThatThrownBy(() -> Futures.await(late, TIMEOUT)).hasMessageContaining("no reply within");
    blockedReply.complete(new byte[] {9});
    assertThat(Futures.await(pending, TIMEOUT)).containsExactly(9);
    assertThat(peer.call(ECHO, MESSAGE, TIMEOUT)).isEqualTo(MESSAGE);
  }

  @Test
  void redialsAtThePeersCurrentAddress() throws IOException {
    assertThat(peer.call(ECHO, MESSAGE, TIMEOUT)).isEqualTo(MESSAGE);
    server.close();
    assertThatThrownBy(() -> peer.call(ECHO, MESSAGE, TIMEOUT)).isInstanceOf(IOException.class);
    startServer(TestCluster.CREDENTIALS, TestCluster.CREDENTIALS);
    assertThat(peer.call(ECHO, MESSAGE, TIMEOUT)).isEqualTo(MESSAGE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesUntrustedCertificateAtEitherEnd(boolean serverIsUntrusted) throws IOException {
    TestCredentials other = TestCredentials.create();
    startServer(
        serverIsUntrusted ? other : TestCluster.CREDENTIALS,
        serverIsUntrusted ? TestCluster.CREDENTIALS : other);
    assertThatThrownBy(() -> peer.call(ECHO, MESSAGE, TIMEOUT))
        .hasMessageContaining("the connection closed");
  }

  @Test
  void decodesFramesThatArriveByteByByteAndSkipsKeepalives() {
    EmbeddedChannel sender = new EmbeddedChannel();
    new Frame(0, Frame.KEEPALIVE, Unpooled.EMPTY_BUFFER).writeTo(sender);
    new Frame(7, ECHO.code, Unpooled.wrappedBuffer(MESSAGE)).writeTo(sender);
    List<Frame> frames = new ArrayList<>();
    var receiver = new EmbeddedChannel(new FrameHandler((_, frame) -> frames.add(frame)));
    for (ByteBuf part; (part = sender.readOutbound()) != null; part.release()) {
      while (part.isReadable()) {
        receiver.writeInbound(part.readRetainedSlice(1));
      }
    }
    assertThat(frames).extracting(Frame::callId).containsExactly(7L);
    assertThat(ByteBufUtil.getBytes(frames.getFirst().body())).isEqualTo(MESSAGE);
    frames.getFirst().body().release();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, Frame.MAX_BODY_SIZE + 1})
  void closesConnectionAfterInvalidFrameSize(int size) {
    FrameHandler handler = new FrameHandler((_, _) -> {});
    EmbeddedChannel channel = new EmbeddedChannel(handler);
    channel.writeInbound(Unpooled.buffer().writeInt(size).writeLong(1).writeByte(ECHO.code));
    assertThat(channel.isOpen()).isFalse();
    assertThat(handler.getCloseCause()).hasMessageContaining("frame size " + size);
  }

  private void startServer(TestCredentials own, TestCredentials trusted) throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    server = createNetwork("server", own, trusted);
    server.startServer(
        Map.of(
            ECHO, PeerNetworkTest::copyBytes,
            BLOCK, _ -> Futures.await(blockedReply, TIMEOUT),
            FAIL,
                _ -> {
                  throw new IOException("disk full");
                }));
  }

  private static byte[] copyBytes(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(bytes);
    return bytes;
  }

  private PeerNetwork createNetwork(String id, TestCredentials own, TestCredentials trusted)
      throws IOException {
    networks.add(
        new PeerNetwork(
            new GroupConfig(
                "group",
                id,
                List.of("client", "server"),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
                _ -> InetSocketAddress.createUnresolved("localhost", port),
                Path.of("unused"),
                own.keyManager(),
                trusted.trustManager(),
                false)));
    return networks.getLast();
  }
}
