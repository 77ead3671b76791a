package org.nareva.replication.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.GroupConfig;
import org.nareva.replication.peers.PeerNetwork.Handler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts the peers' connections and answers their calls. */
final class PeerServer {
  static final int MAX_PENDING_HANDSHAKES = 32;

  private static final Logger LOGGER = LoggerFactory.getLogger(PeerServer.class);
  private static final int MAX_HANDLER_THREADS = 512;
  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private final GroupConfig config;
  private final long firstCallId;
  private final SslContext tls;
  private final Predicate<InetAddress> isPeerAddress;
  private final Runnable disconnectListener;
  private final ThreadFactory networkThreads;
  private final Map<Byte, Handler> handlersByCode = new HashMap<>();
  private final ServerSocketChannel listener;
  private final ExecutorService handlerPool;
  private final Thread acceptor;
  private final AtomicBoolean mismatchLogged = new AtomicBoolean();

  /** Oldest first. */
  private final Queue<FrameChannel> channels = new ConcurrentLinkedQueue<>();

  private final Map<FrameChannel, InetAddress> sourceAddresses = new ConcurrentHashMap<>();

  PeerServer(
      GroupConfig config,
      SslContext tls,
      Map<PeerMethod, Handler> handlers,
      Predicate<InetAddress> isPeerAddress,
      Runnable disconnectListener,
      ThreadFactory networkThreads,
      ThreadFactory handlerThreads)
      throws IOException {
    this.config = config;
    firstCallId = Frame.computeFirstCallId(config.selfId());
    this.tls = tls;
    this.isPeerAddress = isPeerAddress;
    this.disconnectListener = disconnectListener;
    this.networkThreads = networkThreads;
    handlers.forEach((method, handler) -> handlersByCode.put(method.code, handler));
    listener = ServerSocketChannel.open();
    try {
      listener.setOption(StandardSocketOptions.SO_REUSEADDR, true);
      listener.socket().bind(config.listenAddress());
    } catch (IOException e) {
      listener.close();
      throw new IOException(
          "cannot listen on " + config.listenAddress() + ": " + e.getMessage(), e);
    }
    handlerPool =
        new ThreadPoolExecutor(
            0, MAX_HANDLER_THREADS, 10, TimeUnit.SECONDS, new SynchronousQueue<>(), handlerThreads);
    acceptor = networkThreads.newThread(this::acceptConnections);
    acceptor.start();
  }

  private void acceptConnections() {
    while (listener.isOpen()) {
      try {
        var connection = new AcceptedConnection(listener.accept());
        limitPendingHandshakes();
        var channel = new FrameChannel(connection, config.trustManager(), networkThreads);
        sourceAddresses.put(channel, connection.socket.socket().getInetAddress());
        channels.add(channel);
        if (!listener.isOpen()) {
          channel.close();
        }
        channel.start();
      } catch (ClosedChannelException _) {
        return;
      } catch (IOException e) {
        LOGGER.warn("{} cannot accept a connection: {}", config.selfId(), e.toString());
        LockSupport.parkNanos(ACCEPT_RETRY_DELAY.toNanos());
      }
    }
  }

  /**
   * Each connection has a thread, so those without a verified certificate are limited. The address
   * with the most loses its oldest, so a flood from one host displaces no other host's. A peer's
   * own connections are not counted, so a flood from many hosts displaces none of those.
   */
  private void limitPendingHandshakes() {
    List<FrameChannel> pending = channels.stream().filter(FrameChannel::isHandshaking).toList();
    if (pending.size() >= MAX_PENDING_HANDSHAKES) {
      var channelsBySource =
          pending.stream()
              .collect(
                  Collectors.groupingBy(
                      channel -> Optional.ofNullable(sourceAddresses.get(channel)),
                      LinkedHashMap::new,
                      Collectors.toList()));
      Collections.max(
              channelsBySource.entrySet(),
              Comparator.comparingInt(
                  source -> source.getValue().size() - getExemptCount(source.getKey())))
          .getValue()
          .getFirst()
          .close();
    }
  }

  private int getExemptCount(Optional<InetAddress> source) {
    return source.filter(isPeerAddress).isPresent() ? 1 + PeerClient.BULK_CONNECTION_COUNT : 0;
  }

  private final class AcceptedConnection implements FrameChannel.Endpoint {
    private final SocketChannel socket;
    private boolean hasCalled;

    AcceptedConnection(SocketChannel socket) {
      this.socket = socket;
    }

    @Override
    public SocketChannel openSocket() {
      return socket;
    }

    @Override
    public SSLEngine createEngine(InetSocketAddress peer) {
      return tls.newEngine(Frame.ALLOCATOR);
    }

    @Override
    public void handleFrame(FrameChannel channel, Frame request) {
      hasCalled = true;
      answerCall(channel, request, () -> dispatchCall(channel, request));
    }

    @Override
    public void handleClose(FrameChannel channel, String cause) {
      channels.remove(channel);
      sourceAddresses.remove(channel);
      if (hasCalled) {
        disconnectListener.run();
      }
    }
  }

  /** Returns the reply, or null if a handler thread has taken over {@code request}. */
  private byte @Nullable [] dispatchCall(FrameChannel channel, Frame request) throws IOException {
    requireProtocolVersion(PeerMethod.getProtocolVersion(request.code()));
    if (!request.hasRecipientOf(firstCallId)) {
      throw new IOException("the dial address leads to " + config.selfId());
    }
    Handler handler = handlersByCode.get(request.code());
    if (handler == null) {
      throw new IOException("unknown method code " + request.code());
    }
    byte[] reply = handler.handleInOrder(request.body().nioBuffer());
    if (reply == null) {
      try {
        handlerPool.execute(
            () -> answerCall(channel, request, () -> handler.handle(request.body().nioBuffer())));
      } catch (RejectedExecutionException e) {
        throw new IOException("no handler thread is free", e);
      }
    }
    return reply;
  }

  private void requireProtocolVersion(int peerVersion) throws IOException {
    if (peerVersion != PeerMethod.PROTOCOL_VERSION) {
      String message =
          "%s uses protocol version %d and refuses a replica that uses %d; upgrade Nareva on the older one"
              .formatted(config.selfId(), PeerMethod.PROTOCOL_VERSION, peerVersion);
      if (mismatchLogged.compareAndSet(false, true)) {
        LOGGER.warn(message);
      }
      throw new IOException(message);
    }
  }

  @FunctionalInterface
  private interface ReplySupplier {
    byte @Nullable [] get() throws IOException;
  }

  private void answerCall(FrameChannel channel, Frame request, ReplySupplier supplier) {
    byte code = Frame.REPLY;
    byte[] reply;
    try {
      reply = supplier.get();
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("{}: call from a peer failed", config.selfId(), e);
      code = Frame.FAILURE;
      reply = e.toString().getBytes(UTF_8);
    }
    if (reply != null) {
      request.body().release();
      if (!channel.send(new Frame(request.callId(), code, Unpooled.wrappedBuffer(reply)))) {
        channel.close(); // The peer has stopped reading its replies.
      }
    }
  }

  /** Closes the port, and waits for running handlers so that none touches the disk afterwards. */
  void close() {
    try {
      listener.close();
    } catch (IOException e) {
      LOGGER.warn("{} cannot close its port: {}", config.selfId(), e.toString());
    }
    handlerPool.shutdownNow();
    channels.forEach(FrameChannel::close);
    try {
      acceptor.join(CLOSE_TIMEOUT);
      handlerPool.awaitTermination(CLOSE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
      for (FrameChannel channel : channels) {
        channel.awaitClose(CLOSE_TIMEOUT);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
