package org.nareva.replication.peers;

import io.grpc.netty.shaded.io.netty.handler.ssl.ClientAuth;
import io.grpc.netty.shaded.io.netty.handler.ssl.OpenSslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslProvider;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.GroupConfig;

/** A replica's mutual TLS 1.3 server and its clients, which exchange {@link Frame}s. */
public final class PeerNetwork implements AutoCloseable {
  /**
   * Answers one call. An exception fails the call. A request is pooled memory, which is valid only
   * until the method returns.
   */
  @FunctionalInterface
  public interface Handler {
    /** Runs on a thread of its own, and may block. */
    byte[] handle(ByteBuffer request) throws IOException;

    /**
     * Runs first, on the connection's thread, and so delays the connection's later requests.
     * Returns the reply, or null to pass the request on to {@link #handle}.
     */
    default byte @Nullable [] handleInOrder(ByteBuffer request) throws IOException {
      return null;
    }
  }

  private final GroupConfig config;
  private final ScheduledExecutorService timer;
  private final Map<String, PeerClient> peers = new ConcurrentHashMap<>();
  private final List<PeerConnection> controlConnections = new CopyOnWriteArrayList<>();
  private final SslContext clientTls;
  private final ThreadFactory clientThreads;
  private volatile boolean closed;
  private final LongAdder sentByteCount = new LongAdder();
  private volatile @Nullable PeerServer server;
  private Runnable disconnectListener = () -> {};

  public PeerNetwork(GroupConfig config) throws IOException {
    this.config = config;
    clientTls = buildTls(SslContextBuilder.forClient().keyManager(config.keyManager()));
    timer = Executors.newSingleThreadScheduledExecutor(createThreadFactory("timer"));
    clientThreads = createThreadFactory("client");
  }

  /** Returns the other replicas that {@link GroupConfig#replicaIds} lists now. */
  public List<PeerClient> getPeers() {
    return config.getOtherIds().stream().map(this::getPeer).toList();
  }

  /** The calls to an {@code id} that has no dial address fail. */
  public PeerClient getPeer(String id) {
    PeerClient peer = peers.computeIfAbsent(id, this::createClient);
    if (closed) {
      peer.close();
    }
    return peer;
  }

  private PeerClient createClient(String id) {
    List<PeerConnection> connections =
        Stream.generate(
                () ->
                    new PeerConnection(id, config, clientTls, clientThreads, timer, sentByteCount))
            .limit(1 + PeerClient.BULK_CONNECTION_COUNT)
            .toList();
    controlConnections.add(connections.getFirst());
    return new PeerClient(id, connections.getFirst(), connections.subList(1, connections.size()));
  }

  /** Returns the total size of the requests that peers have answered. */
  public long getSentByteCount() {
    return sentByteCount.sum();
  }

  /** Sets, before {@link #startServer}, what runs when a peer's connection to it has closed. */
  public void setDisconnectListener(Runnable listener) {
    disconnectListener = listener;
  }

  public void startServer(Map<PeerMethod, Handler> handlers) throws IOException {
    SslContext tls =
        buildTls(SslContextBuilder.forServer(config.keyManager()).clientAuth(ClientAuth.REQUIRE));
    server =
        new PeerServer(
            config,
            tls,
            handlers,
            address -> controlConnections.stream().anyMatch(each -> each.hasDialed(address)),
            disconnectListener,
            createThreadFactory("server"),
            createThreadFactory("handler"));
  }

  private SslContext buildTls(SslContextBuilder builder) throws IOException {
    var context =
        (OpenSslContext)
            builder
                .sslProvider(SslProvider.OPENSSL)
                .trustManager(config.trustManager())
                .protocols("TLSv1.3")
                .build();
    // A resumed session would keep the certificates from before a renewal.
    context.sessionContext().setSessionCacheEnabled(false);
    return context;
  }

  /** Platform threads: virtual threads are not preempted, so busy ones would delay heartbeats. */
  private ThreadFactory createThreadFactory(String purpose) {
    return new DefaultThreadFactory(config.selfId() + "-" + purpose, true);
  }

  @Override
  public void close() {
    closed = true;
    peers.values().forEach(PeerClient::close);
    timer.shutdownNow();
    PeerServer started = server;
    if (started != null) {
      started.close();
    }
  }
}
