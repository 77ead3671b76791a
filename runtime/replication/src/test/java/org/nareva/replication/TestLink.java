package org.nareva.replication;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** A loopback proxy for one directed pair of replicas. While it is cut, it forwards nothing. */
final class TestLink implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Supplier<Optional<InetSocketAddress>> targetAddress;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  volatile long bytesPerSecond = Long.MAX_VALUE;
  private boolean cut;
  private long bytesUntilCut = Long.MAX_VALUE;
  private long forwardedByteCount;
  private int discardCount;

  TestLink(Supplier<Optional<InetSocketAddress>> targetAddress) throws IOException {
    this.targetAddress = targetAddress;
    Thread.ofPlatform().daemon().start(this::acceptConnections);
  }

  InetSocketAddress getAddress() {
    return InetSocketAddress.createUnresolved("localhost", listener.getLocalPort());
  }

  synchronized void setCut(boolean cut) {
    this.cut = cut;
    notifyAll();
  }

  /** Closes the connections whose bytes are held, which healing would otherwise deliver late. */
  synchronized void discardHeldBytes() {
    discardCount++;
  }

  /** Cuts the link once {@code byteCount} more bytes have passed, in both directions together. */
  synchronized void cutAfter(long byteCount) {
    bytesUntilCut = byteCount;
  }

  synchronized long getForwardedByteCount() {
    return forwardedByteCount;
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      try {
        Socket client = listener.accept();
        Thread.ofPlatform().daemon().start(() -> serveConnection(client));
      } catch (IOException e) {
        return;
      }
    }
  }

  private void serveConnection(Socket client) {
    sockets.add(client);
    try (client;
        Socket server = new Socket()) {
      Optional<InetSocketAddress> address = targetAddress.get();
      if (address.isPresent()) {
        server.connect(address.get());
        client.setTcpNoDelay(true);
        server.setTcpNoDelay(true);
        Thread.ofPlatform().daemon().start(() -> forwardBytes(server, client));
        forwardBytes(client, server);
      }
    } catch (IOException expected) {
      // The target has just stopped, and the client sees a closed connection.
    } finally {
      sockets.remove(client);
    }
  }

  private void forwardBytes(Socket source, Socket target) {
    byte[] buffer = new byte[64 * 1024];
    try (target) {
      InputStream input = source.getInputStream();
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        awaitHealed(count);
        TimeUnit.MILLISECONDS.sleep(count * 1000L / bytesPerSecond);
        target.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException | InterruptedException expected) {
      // Either side has closed the connection.
    }
  }

  private synchronized void awaitHealed(int byteCount) throws IOException, InterruptedException {
    int startCount = discardCount;
    forwardedByteCount += byteCount;
    bytesUntilCut -= byteCount;
    if (bytesUntilCut < 0) {
      bytesUntilCut = Long.MAX_VALUE;
      cut = true;
    }
    while (cut) {
      wait();
    }
    if (discardCount != startCount) {
      throw new IOException("the held bytes were discarded");
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
    setCut(false);
  }
}
