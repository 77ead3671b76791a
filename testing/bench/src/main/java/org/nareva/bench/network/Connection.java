package org.nareva.bench.network;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A dialer's socket, a target's socket and the two pipes between them. An error resets both. */
final class Connection implements EventLoop.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  private final Link link;
  private final SocketChannel dialer;
  private final SocketChannel target;
  private final SelectionKey dialerKey;
  private final SelectionKey targetKey;
  private final Pipe upload;
  private final Pipe download;

  private Connection(SocketChannel dialer, SocketChannel target, Link link) throws IOException {
    this.link = link;
    this.dialer = dialer;
    this.target = target;
    dialerKey = link.loop.register(dialer, this);
    targetKey = link.loop.register(target, this);
    upload = new Pipe(this, link.loop, link.upload, dialer, target);
    download = new Pipe(this, link.loop, link.download, target, dialer);
  }

  static void open(SocketChannel dialer, InetSocketAddress targetAddress, Link link) {
    SocketChannel target = null;
    try {
      target = SocketChannel.open();
      dialer.configureBlocking(false);
      target.configureBlocking(false);
      dialer.setOption(StandardSocketOptions.TCP_NODELAY, true);
      target.setOption(StandardSocketOptions.TCP_NODELAY, true);
      link.limitBuffers(dialer);
      target.connect(targetAddress);
      var connection = new Connection(dialer, target, link);
      link.handlers.add(connection);
      connection.resume();
    } catch (IOException e) {
      LOG.debug("cannot connect to {}", targetAddress, e);
      resetSocket(dialer);
      if (target != null) {
        resetSocket(target);
      }
    }
  }

  boolean isActive() {
    return dialer.isOpen() && target.isConnected() && !link.isCut();
  }

  @Override
  public void handleReady(SelectionKey key) {
    if (key.isReadable()) {
      (key.channel().equals(dialer) ? upload : download).requestRead();
    }
    resume();
  }

  @Override
  public void resume() {
    try {
      if (dialer.isOpen() && !link.isCut() && finishConnect()) {
        upload.writeDueBytes();
        download.writeDueBytes();
      }
    } catch (IOException e) {
      reset();
    }
    if (upload.isFinished() && download.isFinished()) {
      close();
    }
    if (dialer.isOpen()) {
      updateInterestSets();
    }
  }

  void reset() {
    resetSocket(dialer);
    resetSocket(target);
    close();
  }

  private boolean finishConnect() throws IOException {
    if (target.isConnected()) {
      return true;
    }
    boolean connected = target.finishConnect();
    // Linux connects a socket to itself if it picks the dead target's port as the source port.
    if (connected && target.getLocalAddress().equals(target.getRemoteAddress())) {
      throw new IOException("the target is not listening");
    }
    return connected;
  }

  private void updateInterestSets() {
    if (isActive()) {
      dialerKey.interestOps(upload.getSourceInterest() | download.getSinkInterest());
      targetKey.interestOps(download.getSourceInterest() | upload.getSinkInterest());
    } else {
      dialerKey.interestOps(0);
      targetKey.interestOps(link.isCut() ? 0 : SelectionKey.OP_CONNECT);
    }
  }

  private void close() {
    link.handlers.remove(this);
    EventLoop.closeChannel(dialer);
    EventLoop.closeChannel(target);
    upload.releaseBuffers();
    download.releaseBuffers();
  }

  private static void resetSocket(SocketChannel socket) {
    try {
      socket.setOption(StandardSocketOptions.SO_LINGER, 0);
    } catch (IOException e) {
      LOG.debug("cannot set SO_LINGER", e);
    }
    EventLoop.closeChannel(socket);
  }
}
