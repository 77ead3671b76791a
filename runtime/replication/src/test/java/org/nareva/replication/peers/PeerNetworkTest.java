package org.nareva.replication.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.grpc.netty.shaded.io.netty.buffer.ByteBufUtil;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.replication.Futures;
import org.nareva.replication.GroupConfig;
import org.nareva.replication.TestCluster;
import org.nareva.replication.TestCredentials;
import org.opentest4j.MultipleFailuresError;

class PeerNetworkTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final PeerMethod ECHO = PeerMethod.APPEND_ENTRIES;
  private static final PeerMethod FAIL = PeerMethod.REQUEST_VOTE;
  private static final PeerMethod BLOCK = PeerMethod.GET_READ_INDEX;
  private static final byte[] MESSAGE = {1, 2, 3};

  private final CompletableFuture<byte[]> blockedReply = new CompletableFuture<>();
  private final List<PeerNetwork> networks = new ArrayList<>();
  private volatile InetSocketAddress serverAddress =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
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
  void transfersFramesByteByByte() throws IOException {
    ByteBuffer wire = ByteBuffer.allocate(2 * Frame.HEADER_SIZE + MESSAGE.length);
    Queue<Frame> unsent = new ArrayDeque<>();
    unsent.add(new Frame(0, Frame.KEEPALIVE, Unpooled.EMPTY_BUFFER));
    unsent.add(new Frame(7, ECHO.code, Unpooled.wrappedBuffer(MESSAGE)));
    FrameCodec codec = new FrameCodec();
    while (wire.hasRemaining()) {
      codec.writeFrames(unsent::poll, source -> !copyByte(source, wire, source).hasRemaining());
    }

    wire.flip();
    List<Frame> frames = new ArrayList<>();
    while (wire.hasRemaining()) {
      Frame frame = codec.readFrame(target -> !copyByte(wire, target, target).hasRemaining());
      if (frame != null) {
        frames.add(frame);
      }
    }

    assertThat(frames).extracting(Frame::callId).containsExactly(0L, 7L);
    assertThat(ByteBufUtil.getBytes(frames.getLast().body())).isEqualTo(MESSAGE);
  }

  private static ByteBuffer copyByte(ByteBuffer source, ByteBuffer target, ByteBuffer result) {
    if (source.hasRemaining() && target.hasRemaining()) {
      target.put(source.get());
    }
    return result;
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, Frame.MAX_BODY_SIZE + 1})
  void rejectsInvalidFrameSize(int size) {
    FrameCodec.Transfer input =
        header -> !header.putInt(size).putLong(1).put(ECHO.code).hasRemaining();

    assertThatThrownBy(() -> new FrameCodec().readFrame(input))
        .hasMessageContaining("frame size " + size);
  }

  @Test
  void closesOldestPendingHandshakeToAdmitPeer() throws IOException {
    List<Socket> idleSockets = new ArrayList<>();
    try {
      while (idleSockets.size() < PeerServer.MAX_PENDING_HANDSHAKES) {
        idleSockets.add(new Socket(serverAddress.getAddress(), serverAddress.getPort()));
      }

      assertThat(peer.call(ECHO, MESSAGE, TIMEOUT)).isEqualTo(MESSAGE);
      assertThat(idleSockets.getFirst().getInputStream().read()).isEqualTo(-1);
      idleSockets.getLast().setSoTimeout(1);
      assertThatThrownBy(() -> idleSockets.getLast().getInputStream().read())
          .isInstanceOf(SocketTimeoutException.class);
    } finally {
      for (Socket socket : idleSockets) {
        socket.close();
      }
    }
  }

  @Test
  void connectionsFromOneAddressDoNotDisplaceHandshakeFromAnother() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() <= PeerServer.MAX_PENDING_HANDSHAKES) {
        InetAddress source = InetAddress.ofLiteral(sockets.isEmpty() ? "127.0.0.1" : "127.0.0.2");
        sockets.add(new Socket(serverAddress.getAddress(), serverAddress.getPort(), source, 0));
      }

      assertThat(sockets.get(1).getInputStream().read()).isEqualTo(-1);
      sockets.getFirst().setSoTimeout(1);
      assertThatThrownBy(() -> sockets.getFirst().getInputStream().read())
          .isInstanceOf(SocketTimeoutException.class);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void refusesCallThatWasDialledForAnotherReplica() throws IOException {
    PeerClient third =
        createNetwork("client", TestCluster.CREDENTIALS, TestCluster.CREDENTIALS).getPeer("third");

    assertThatThrownBy(() -> third.callBulk(ECHO, () -> Unpooled.wrappedBuffer(MESSAGE)))
        .hasMessageContaining("leads to server");
  }

  @Test
  void keepsFramesOfConcurrentSendersIntact() throws IOException {
    List<CompletableFuture<Boolean>> senders = new ArrayList<>();
    for (int seed = 0; seed < 8; seed++) {
      Random random = new Random(seed);
      senders.add(Futures.startTask(() -> echoRandomRequests(random)));
    }
    for (CompletableFuture<Boolean> sender : senders) {
      assertThat(Futures.await(sender, TIMEOUT)).isTrue();
    }
  }

  @Test
  void connectionsFromManyAddressesDoNotDisplaceHandshakeFromDialAddress() throws IOException {
    // As the fence does at each start. In this test, every dial address is the server's own.
    assertThatThrownBy(() -> server.getPeer("client").call(ECHO, MESSAGE, TIMEOUT))
        .hasMessageContaining("leads to server");

    assertThat(readDuringFlood(serverAddress.getAddress()))
        .isInstanceOf(SocketTimeoutException.class);
  }

  @Test
  @ExpectedToFail(
      value = "before its handshake, a peer behind a NAT is like any other host",
      withExceptions = MultipleFailuresError.class)
  void connectionsFromManyAddressesDoNotDisplaceAHandshake() throws IOException {
    Throwable readFailure = readDuringFlood(InetAddress.ofLiteral("127.0.0.1"));

    assertSoftly(
        softly ->
            softly
                .assertThat(readFailure)
                .as("a read of the open connection")
                .isInstanceOf(SocketTimeoutException.class));
  }

  /** Returns the failure of a read of the first connection from {@code peerAddress}, or null. */
  private Throwable readDuringFlood(InetAddress peerAddress) throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() <= 2 * PeerServer.MAX_PENDING_HANDSHAKES) {
        InetAddress source =
            sockets.size() < 2 ? peerAddress : InetAddress.ofLiteral("127.0.0." + sockets.size());
        sockets.add(new Socket(serverAddress.getAddress(), serverAddress.getPort(), source, 0));
      }
      // The server accepts in order, so it has handled every earlier connection after this call.
      assertThat(peer.call(ECHO, MESSAGE, TIMEOUT)).isEqualTo(MESSAGE);

      sockets.getFirst().setSoTimeout(1000);
      return catchThrowable(() -> sockets.getFirst().getInputStream().read());
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private boolean echoRandomRequests(Random random) throws IOException {
    for (int count = 0; count < 100; count++) {
      byte[] request = new byte[random.nextInt(1 << random.nextInt(22))];
      random.nextBytes(request);
      if (!Arrays.equals(peer.call(ECHO, request, TIMEOUT), request)) {
        return false;
      }
    }
    return true;
  }

  private void startServer(TestCredentials own, TestCredentials trusted) throws IOException {
    serverAddress = TestCluster.allocateAddress();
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
                () -> List.of("client", "server", "third"),
                () -> true,
                serverAddress,
                _ ->
                    InetSocketAddress.createUnresolved(
                        serverAddress.getHostString(), serverAddress.getPort()),
                Path.of("unused"),
                own.keyManager(),
                trusted.trustManager())));
    return networks.getLast();
  }
}
