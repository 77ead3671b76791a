package org.nareva.aggregator.http;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.SocketChannelEndPoint;

/**
 * Closes the idlest connection when a new one exceeds the limit. Jetty's own limit stops accepting
 * instead, so slow readers would keep all others out.
 */
final class ConnectionLimiter implements Connection.Listener {
  private final int limit;
  private final Set<SocketChannelEndPoint> sockets = new HashSet<>();

  ConnectionLimiter(int limit) {
    this.limit = limit;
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
