package org.nareva.aggregator.http;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.ServerConnector;

/**
 * Closes the idlest connection when a new one exceeds the limit. Jetty's own limit only stops
 * accepting, so by itself it lets slow readers keep all others out.
 */
final class ConnectionLimiter implements Connection.Listener {
  /** Connections that are accepted beyond the limit, and have not yet displaced the idlest. */
  private static final int MAX_EXCESS_COUNT = 16;

  private final int limit;
  private final Set<SocketChannelEndPoint> sockets = new HashSet<>();

  private ConnectionLimiter(int limit) {
    this.limit = limit;
  }

  /** Gives readers half of the process's file descriptors: each holds a socket and a file. */
  static void install(ServerConnector connector) {
    long descriptorLimit =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : Long.MAX_VALUE;
    int limit = Math.clamp(descriptorLimit / 4, 1, ReadApi.MAX_CONNECTIONS);
    connector.addEventListener(new ConnectionLimiter(limit));
    connector.addBean(new NetworkConnectionLimit(limit + MAX_EXCESS_COUNT, connector));
  }

  @Override
  public void onOpened(Connection connection) {
    // With TLS, a second connection reads the decrypted bytes of the same socket.
    if (!(connection.getEndPoint() instanceof SocketChannelEndPoint socket)) {
      return;
    }
    SocketChannelEndPoint idlest;
    synchronized (sockets) {
      sockets.add(socket);
      if (sockets.size() <= limit) {
        return;
      }
      idlest =
          Collections.max(sockets, Comparator.comparingLong(SocketChannelEndPoint::getIdleFor));
      sockets.remove(idlest);
    }
    idlest.close();
  }

  @Override
  public void onClosed(Connection connection) {
    synchronized (sockets) {
      sockets.remove(connection.getEndPoint());
    }
  }
}
