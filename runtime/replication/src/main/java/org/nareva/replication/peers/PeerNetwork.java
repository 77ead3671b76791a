package org.nareva.replication.peers;

import io.grpc.netty.shaded.io.netty.handler.ssl.ClientAuth;
import io.grpc.netty.shaded.io.netty.handler.ssl.OpenSslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslProvider;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  private final Map<String, PeerClient> peers = new LinkedHashMap<>();
  private final List<PeerConnection> controlConnections = new ArrayList<>();
  private final LongAdder sentByteCount = new LongAdder();
  private volatile @Nullable PeerServer server;
  private Runnable disconnectListener = () -> {};

  public PeerNetwork(GroupConfig config) throws IOException {
    this.config = config;
    SslContext tls = buildTls(SslContextBuilder.forClient().keyManager(config.keyManager()));
    timer = Executors.newSingleThreadScheduledExecutor(createThreadFactory("timer"));
    ThreadFactory threads = createThreadFactory("client");
    for (String id : config.getOtherIds()) {
      var control = new PeerConnection(id, config, tls, threads, timer, sentByteCount);
      List<PeerConnection> bulk =
          Stream.generate(() -> new PeerConnection(id, config, tls, threads, timer, sentByteCount))
              .limit(PeerClient.BULK_CONNECTION_COUNT)
              .toList();
      controlConnections.add(control);
      peers.put(id, new PeerClient(id, control, bulk));
    }
  }

  public List<PeerClient> getPeers() {
    return List.copyOf(peers.values());
  }

  public PeerClient getPeer(String id) throws IOException {
    PeerClient peer = peers.get(id);
    if (peer == null) {
      throw new IOException(id + " is not a peer of " + config.selfId());
    }
    return peer;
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
    peers.values().forEach(PeerClient::close);
    timer.shutdownNow();
    PeerServer started = server;
    if (started != null) {
      started.close();
    }
  }
}
