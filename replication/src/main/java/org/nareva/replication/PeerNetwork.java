package org.nareva.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.netty.shaded.io.netty.bootstrap.Bootstrap;
import io.grpc.netty.shaded.io.netty.bootstrap.ServerBootstrap;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelFuture;
import io.grpc.netty.shaded.io.netty.channel.ChannelInitializer;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.WriteBufferWaterMark;
import io.grpc.netty.shaded.io.netty.channel.epoll.Epoll;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollIoHandler;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollServerSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.handler.ssl.ClientAuth;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import io.grpc.netty.shaded.io.netty.handler.timeout.IdleStateHandler;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's mutual TLS 1.3 server and its clients, which exchange {@link Frame}s. They use the
 * Netty copy that serves sites, so that a process loads and compiles only one.
 */
final class PeerNetwork implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerNetwork.class);
  private static final int MAX_HANDLER_THREADS = 256;
  private static final int MAX_SEND_QUEUE_SIZE = 4 * Frame.MAX_BODY_SIZE;
  private static final int MAX_READ_SIZE = 256 << 10;
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;
  private static final int KEEPALIVE_SECONDS = 20;
  private static final int SILENCE_TIMEOUT_SECONDS = 2 * KEEPALIVE_SECONDS;

  /** Answers one call, and may block. An exception fails the call. */
  @FunctionalInterface
  interface Handler {
    /** {@code request} is pooled memory, which is valid only until this method returns. */
    byte[] handle(ByteBuffer request) throws IOException;
  }

  private final GroupConfig config;
  private final SslContext clientTls;
  private final EventLoopGroup eventLoops;
  private final ExecutorService handlerThreads;
  private final Map<String, PeerClient> peers = new LinkedHashMap<>();
  private volatile @Nullable Channel listener;

  PeerNetwork(GroupConfig config) throws IOException {
    this.config = config;
    clientTls = buildTls(SslContextBuilder.forClient().keyManager(config.keyManager()));
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            2,
            createThreadFactory("network"),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    // Platform threads: virtual threads are not preempted, so busy ones would delay heartbeats.
    handlerThreads =
        new ThreadPoolExecutor(
            0,
            MAX_HANDLER_THREADS,
            10,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            createThreadFactory("handler"));
    EventLoop controlLoop = eventLoops.next();
    EventLoop bulkLoop = eventLoops.next();
    for (String id : config.getOtherIds()) {
      peers.put(
          id,
          new PeerClient(id, createConnection(id, controlLoop), createConnection(id, bulkLoop)));
    }
  }

  List<PeerClient> getPeers() {
    return List.copyOf(peers.values());
  }

  PeerClient getPeer(String id) throws IOException {
    PeerClient peer = peers.get(id);
    if (peer == null) {
      throw new IOException(id + " is not a peer of " + config.selfId());
    }
    return peer;
  }

  void startServer(Map<PeerMethod, Handler> handlers) throws IOException {
    Map<Byte, Handler> handlersByCode = new HashMap<>();
    handlers.forEach((method, handler) -> handlersByCode.put(method.code, handler));
    SslContext tls =
        buildTls(SslContextBuilder.forServer(config.keyManager()).clientAuth(ClientAuth.REQUIRE));
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    configureChannel(
                        channel,
                        tls.newHandler(Frame.ALLOCATOR),
                        new FrameHandler(
                            (source, request) ->
                                dispatchCall(handlersByCode.get(request.code()), source, request)));
                  }
                })
            .bind(config.listenAddress())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on " + config.listenAddress() + ": " + binding.cause().getMessage(),
          binding.cause());
    }
    listener = binding.channel();
  }

  private void dispatchCall(@Nullable Handler handler, Channel channel, Frame request) {
    String failure = "unknown method code " + request.code();
    if (handler != null) {
      try {
        handlerThreads.execute(() -> answerCall(handler, channel, request));
        return;
      } catch (RejectedExecutionException e) {
        failure = "no handler thread is free";
      }
    }
    request.body().release();
    sendReply(channel, request.callId(), Frame.FAILURE, failure.getBytes(UTF_8));
  }

  private void answerCall(Handler handler, Channel channel, Frame request) {
    try {
      sendReply(channel, request.callId(), Frame.REPLY, handler.handle(request.body().nioBuffer()));
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("{}: call from a peer failed", config.selfId(), e);
      sendReply(channel, request.callId(), Frame.FAILURE, e.toString().getBytes(UTF_8));
    } finally {
      request.body().release();
    }
  }

  /** Disconnects a peer that has stopped reading its replies. */
  private void sendReply(Channel channel, long callId, byte code, byte[] body) {
    Frame reply = new Frame(callId, code, Unpooled.wrappedBuffer(body));
    try {
      channel
          .eventLoop()
          .execute(
              () -> {
                if (channel.isWritable()) {
                  reply.writeTo(channel);
                } else {
                  var _ = channel.close();
                }
              });
    } catch (RejectedExecutionException e) {
      LOGGER.debug("{} closed during a call", config.selfId(), e);
    }
  }

  private PeerConnection createConnection(String peerId, EventLoop eventLoop) {
    return new PeerConnection(
        peerId, eventLoop, () -> config.dialAddress().apply(peerId), this::connect);
  }

  private ChannelFuture connect(EventLoop loop, InetSocketAddress address, FrameHandler handler) {
    return new Bootstrap()
        .group(loop)
        .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                configureChannel(
                    channel,
                    clientTls.newHandler(
                        Frame.ALLOCATOR, address.getHostString(), address.getPort()),
                    handler);
              }
            })
        .connect(address);
  }

  private void configureChannel(Channel channel, SslHandler tls, FrameHandler frames) {
    channel
        .config()
        .setAllocator(Frame.ALLOCATOR)
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(1024, 4096, MAX_READ_SIZE))
        .setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_SEND_QUEUE_SIZE, MAX_SEND_QUEUE_SIZE))
        .setOption(ChannelOption.TCP_NODELAY, true);
    channel
        .pipeline()
        .addLast(
            tls,
            new TrustHandler(tls, config.trustManager()),
            new IdleStateHandler(SILENCE_TIMEOUT_SECONDS, KEEPALIVE_SECONDS, 0),
            frames);
  }

  private SslContext buildTls(SslContextBuilder builder) throws IOException {
    return builder.trustManager(config.trustManager()).protocols("TLSv1.3").build();
  }

  private ThreadFactory createThreadFactory(String purpose) {
    return new DefaultThreadFactory(config.selfId() + "-" + purpose, true);
  }

  /** Closes the port, and waits for running handlers so that none touches the disk afterwards. */
  @Override
  public void close() {
    if (eventLoops.isShuttingDown()) {
      return;
    }
    peers.values().forEach(PeerClient::close);
    handlerThreads.shutdownNow();
    Channel started = listener;
    if (started != null) {
      started.close().awaitUninterruptibly(5000);
    }
    var termination = eventLoops.shutdownGracefully(100, 2000, TimeUnit.MILLISECONDS);
    try {
      handlerThreads.awaitTermination(5, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    termination.awaitUninterruptibly(3000);
  }
}
