package org.nareva.bench.network;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A listener. While its link is cut, new connections stay in the kernel's backlog. */
final class Route implements EventLoop.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(Route.class);
  private static final int BACKLOG = 1024;
  private static final long ACCEPT_RETRY_NANOS = 200_000_000;

  private final ServerSocketChannel listener;
  private final InetSocketAddress target;
  private final Link link;
  private final SelectionKey listenerKey;

  private Route(ServerSocketChannel listener, InetSocketAddress target, Link link)
      throws ClosedChannelException {
    this.listener = listener;
    this.target = target;
    this.link = link;
    listenerKey = link.loop.register(listener, this);
  }

  /** Starts a route and returns its port. */
  static int open(InetSocketAddress listenAddress, InetSocketAddress target, Link link)
      throws IOException {
    ServerSocketChannel listener = ServerSocketChannel.open();
    try {
      link.limitReceiveBuffer(listener);
      listener.bind(listenAddress, BACKLOG).configureBlocking(false);
    } catch (IOException e) {
      EventLoop.closeChannel(listener);
      throw e;
    }
    link.loop.runAndWait(
        () -> {
          try {
            var route = new Route(listener, target, link);
            link.handlers.add(route);
            route.resume();
          } catch (ClosedChannelException e) {
            throw new UncheckedIOException(e);
          }
        });
    return listener.socket().getLocalPort();
  }

  @Override
  public void handleReady(SelectionKey key) {
    try {
      SocketChannel dialer = listener.accept();
      if (dialer != null) {
        Connection.open(dialer, target, link);
      }
    } catch (IOException e) {
      // Usually the file descriptor limit. Without a delay, the loop would spin.
      LOG.warn("cannot accept a connection for {}: {}", target, e.toString());
      listenerKey.interestOps(0);
      link.loop.schedule(link.loop.getTime() + ACCEPT_RETRY_NANOS, this::resume);
    }
  }

  @Override
  public void resume() {
    listenerKey.interestOps(link.isCut() ? 0 : SelectionKey.OP_ACCEPT);
  }
}
