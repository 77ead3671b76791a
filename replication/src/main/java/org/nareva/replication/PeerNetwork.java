package org.nareva.replication;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.GrpcSslContexts;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCallStreamObserver;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.thirdparty.io.netty.buffer.ByteBufAllocator;
import org.apache.ratis.thirdparty.io.netty.buffer.PooledByteBufAllocator;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelOption;
import org.apache.ratis.thirdparty.io.netty.channel.EventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.nio.NioEventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.socket.nio.NioServerSocketChannel;
import org.apache.ratis.thirdparty.io.netty.channel.socket.nio.NioSocketChannel;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.ClientAuth;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContextBuilder;
import org.apache.ratis.thirdparty.io.netty.util.concurrent.DefaultThreadFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's mutual TLS 1.3 server and its clients, on the gRPC copy that Ratis ships. */
final class PeerNetwork implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerNetwork.class);
  private static final int MAX_MESSAGE_SIZE = 2 * RaftSettings.MAX_ENTRY_SIZE;
  private static final int FLOW_CONTROL_WINDOW = 4 << 20;
  private static final int MAX_HANDLER_THREADS = 256;
  private static final int KEEPALIVE_SECONDS = 20;

  // One arena of 2 MiB chunks. The default is two arenas for each core, which keep a chunk each.
  private static final ByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(true, 1, 1, 8192, 8, 0, 0, false);

  // gRPC reports its transport at level INFO. The reference keeps the logger, and so its level.
  private static final java.util.logging.Logger GRPC_LOGGER =
      java.util.logging.Logger.getLogger(Status.class.getPackageName());

  static {
    GRPC_LOGGER.setLevel(java.util.logging.Level.WARNING);
  }

  /** Answers one call, and may block. An exception becomes an error status. */
  @FunctionalInterface
  interface Handler {
    byte[] handle(byte[] request) throws IOException;
  }

  private final GroupConfig config;
  private final EventLoopGroup eventLoops;
  private final ExecutorService handlerThreads;
  private final Map<String, PeerClient> peers = new LinkedHashMap<>();
  private volatile @Nullable Server server;

  PeerNetwork(GroupConfig config) throws IOException {
    this.config = config;
    SslContext tls = buildTls(SslContextBuilder.forClient().keyManager(config.keyManager()));
    eventLoops = new NioEventLoopGroup(2, createThreadFactory("network"));
    // Platform threads: virtual threads are not preempted, so busy ones would delay heartbeats.
    handlerThreads =
        new ThreadPoolExecutor(
            0,
            MAX_HANDLER_THREADS,
            10,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            createThreadFactory("handler"));
    for (String id : config.getOtherIds()) {
      peers.put(id, new PeerClient(id, () -> openChannel(id, tls)));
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
    ServerServiceDefinition.Builder service =
        ServerServiceDefinition.builder(PeerMethod.SERVICE_NAME);
    handlers.forEach(
        (method, handler) ->
            service.addMethod(
                method.getDescriptor(),
                ServerCalls.<byte[], byte[]>asyncUnaryCall(
                    (request, reply) -> dispatchCall(handler, request, reply))));
    server =
        NettyServerBuilder.forAddress(config.listenAddress())
            .sslContext(
                buildTls(
                    SslContextBuilder.forServer(config.keyManager())
                        .clientAuth(ClientAuth.REQUIRE)))
            .channelType(NioServerSocketChannel.class)
            .bossEventLoopGroup(eventLoops)
            .workerEventLoopGroup(eventLoops)
            .withOption(ChannelOption.SO_REUSEADDR, true)
            .withChildOption(ChannelOption.ALLOCATOR, ALLOCATOR)
            .directExecutor()
            .flowControlWindow(FLOW_CONTROL_WINDOW)
            .maxInboundMessageSize(MAX_MESSAGE_SIZE)
            .maxConcurrentCallsPerConnection(MAX_HANDLER_THREADS)
            .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
            .permitKeepAliveTime(KEEPALIVE_SECONDS / 2, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .addService(service.build())
            .build()
            .start();
  }

  private void dispatchCall(Handler handler, byte[] request, StreamObserver<byte[]> reply) {
    // With a cancellation handler, replying to a cancelled call does nothing instead of throwing.
    ((ServerCallStreamObserver<byte[]>) reply).setOnCancelHandler(() -> {});
    try {
      handlerThreads.execute(() -> answerCall(handler, request, reply));
    } catch (RejectedExecutionException e) {
      reply.onError(Status.RESOURCE_EXHAUSTED.asException());
    }
  }

  private void answerCall(Handler handler, byte[] request, StreamObserver<byte[]> reply) {
    try {
      reply.onNext(handler.handle(request));
      reply.onCompleted();
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("{}: call from a peer failed", config.selfId(), e);
      reply.onError(Status.ABORTED.withDescription(e.toString()).asException());
    }
  }

  private ManagedChannel openChannel(String peerId, SslContext tls) {
    InetSocketAddress address = config.dialAddress().apply(peerId);
    return NettyChannelBuilder.forAddress(address.getHostString(), address.getPort())
        .sslContext(tls)
        .proxyDetector(target -> null)
        .channelType(NioSocketChannel.class)
        .eventLoopGroup(eventLoops)
        .withOption(ChannelOption.ALLOCATOR, ALLOCATOR)
        .directExecutor()
        .disableRetry()
        .flowControlWindow(FLOW_CONTROL_WINDOW)
        .maxInboundMessageSize(MAX_MESSAGE_SIZE)
        .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
        .keepAliveWithoutCalls(true)
        .build();
  }

  private SslContext buildTls(SslContextBuilder builder) throws IOException {
    return GrpcSslContexts.configure(builder.trustManager(config.trustManager()))
        .protocols("TLSv1.3")
        .build();
  }

  private ThreadFactory createThreadFactory(String purpose) {
    return new DefaultThreadFactory(config.selfId() + "-" + purpose, true);
  }

  /** Closes the port, and waits for running handlers so that none touches the disk afterwards. */
  @Override
  public void close() {
    peers.values().forEach(PeerClient::close);
    handlerThreads.shutdownNow();
    try {
      Server started = server;
      if (started != null) {
        started.shutdownNow().awaitTermination(5, TimeUnit.SECONDS);
      }
      handlerThreads.awaitTermination(5, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    eventLoops.shutdownGracefully(100, 2000, TimeUnit.MILLISECONDS).awaitUninterruptibly(3000);
  }
}
