package org.nareva.bench.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Asserts only lower bounds on time, which no load can break. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LinkProxyTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final LinkProxy proxy = new LinkProxy();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Socket> sockets = new ArrayList<>();
  private ServerSocket server;

  @BeforeEach
  void startServer() throws IOException {
    server = new ServerSocket(0, 100, LOOPBACK);
  }

  @AfterEach
  void closeAll() throws IOException {
    proxy.close();
    server.close();
    for (Socket socket : sockets) {
      socket.close();
    }
    threads.close();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 20", "400, 0", "400, 20"})
  void deliversAndCountsEveryByteInBothDirections(double megabitsPerSecond, int roundTripMillis)
      throws Exception {
    Link link = proxy.createLink(megabitsPerSecond, Duration.ofMillis(roundTripMillis));
    byte[] request = createBytes(3_000_001);
    byte[] response = createBytes(1_000_003);
    Socket dialer = dial(link);
    Socket target = accept();

    Future<?> upload = sendAndShutDown(dialer, request);
    assertThat(target.getInputStream().readAllBytes()).isEqualTo(request);
    Future<?> download = sendAndShutDown(target, response);
    assertThat(dialer.getInputStream().readAllBytes()).isEqualTo(response);

    upload.get();
    download.get();
    assertThat(link.getUploadedBytes()).isEqualTo(request.length);
    assertThat(link.getDownloadedBytes()).isEqualTo(response.length);
  }

  @Test
  void sharesBandwidthBetweenRoutesAndAddsDelay() throws Exception {
    Link link = proxy.createLink(8, Duration.ofMillis(200));
    long startNanos = System.nanoTime();
    Future<?> first = sendAndShutDown(dial(link), createBytes(200_000));
    Future<?> second = sendAndShutDown(dial(link), createBytes(200_000));

    assertThat(accept().getInputStream().readAllBytes()).hasSize(200_000);
    assertThat(accept().getInputStream().readAllBytes()).hasSize(200_000);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(400 + 100));
    first.get();
    second.get();
  }

  @Test
  void givesEveryBusyConnectionBytesBeforeSeveralHaveFinished() throws Exception {
    Link link = proxy.createLink(16, Duration.ZERO);
    List<Socket> dialers = new ArrayList<>();
    List<Socket> targets = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      dialers.add(dial(link));
      targets.add(accept());
    }
    link.setCut(true);
    for (Socket target : targets) {
      target.getOutputStream().write(new byte[48 << 10]);
    }
    link.setCut(false);

    for (Socket dialer : dialers.subList(0, 4)) {
      assertThat(dialer.getInputStream().readNBytes(48 << 10)).hasSize(48 << 10);
    }

    for (Socket dialer : dialers.subList(4, dialers.size())) {
      assertThat(dialer.getInputStream().available()).isPositive();
    }
  }

  @Test
  void blocksTheSenderWhenTheReceiverDoesNotRead() throws Exception {
    Link link = proxy.createLink(400, Duration.ofMillis(10));
    Socket dialer = dial(link);
    dialer.setSendBufferSize(64 * 1024);
    accept().setReceiveBufferSize(64 * 1024);
    var sentBytes = new AtomicLong();
    Future<?> sender =
        threads.submit(
            () -> {
              while (sentBytes.addAndGet(4096) < 100_000_000) {
                dialer.getOutputStream().write(new byte[4096]);
              }
              return null;
            });

    Thread.sleep(500);

    assertThat(sender).isNotDone();
    // The link could carry 25 MB by now. Linux autotunes the target's send buffer up to 4 MiB.
    assertThat(sentBytes).hasValueLessThan(2_000_000 + (4 << 20));
  }

  @Test
  void forwardsNothingDuringACutAndEverythingAfterIt() throws Exception {
    Link link = proxy.createLink(0, Duration.ZERO);
    Socket dialer = dial(link);
    Socket target = accept();
    link.setCut(true);
    sendAndShutDown(dialer, new byte[] {1}).get();
    sendAndShutDown(target, new byte[] {2}).get();
    sendAndShutDown(dial(link), new byte[] {3}).get();

    for (Socket socket : List.of(dialer, target)) {
      socket.setSoTimeout(100);
      assertThatThrownBy(socket.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
      socket.setSoTimeout(0);
    }
    server.setSoTimeout(100);
    assertThatThrownBy(server::accept).isInstanceOf(SocketTimeoutException.class);
    server.setSoTimeout(0);

    link.setCut(false);
    assertThat(target.getInputStream().readAllBytes()).containsExactly(1);
    assertThat(dialer.getInputStream().readAllBytes()).containsExactly(2);
    assertThat(accept().getInputStream().readAllBytes()).containsExactly(3);
  }

  @Test
  void resetsTheDialerIfTheTargetIsNotListening() throws IOException {
    // Bound, so that no other process can take the port.
    try (var unlistening = new Socket()) {
      unlistening.bind(new InetSocketAddress(LOOPBACK, 0));
      var address = (InetSocketAddress) unlistening.getLocalSocketAddress();
      int port = proxy.openRoute(address, proxy.createLink(100, Duration.ofMillis(20)));

      assertThatThrownBy(() -> connect(port).getInputStream().read())
          .isInstanceOf(SocketException.class);
    }
  }

  @Test
  void forwardsAReset() throws IOException {
    Socket dialer = dial(proxy.createLink(100, Duration.ZERO));
    Socket target = accept();
    target.setSoLinger(true, 0);
    target.close();

    assertThatThrownBy(dialer.getInputStream()::read).isInstanceOf(SocketException.class);
  }

  private Socket dial(Link link) throws IOException {
    return connect(proxy.openRoute((InetSocketAddress) server.getLocalSocketAddress(), link));
  }

  private Socket connect(int port) throws IOException {
    sockets.add(new Socket(LOOPBACK, port));
    return sockets.getLast();
  }

  private Socket accept() throws IOException {
    sockets.add(server.accept());
    return sockets.getLast();
  }

  private Future<?> sendAndShutDown(Socket socket, byte[] bytes) {
    return threads.submit(
        () -> {
          socket.getOutputStream().write(bytes);
          socket.shutdownOutput();
          return null;
        });
  }

  private static byte[] createBytes(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return bytes;
  }
}
