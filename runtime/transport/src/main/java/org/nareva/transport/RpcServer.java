package org.nareva.transport;

import com.google.common.base.Throwables;
import io.grpc.BindableService;
import io.grpc.Server;
import io.grpc.ServerInterceptor;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.nareva.config.Address;
import org.nareva.config.NodeConfig;

/**
 * A node's gRPC server. Handlers run on virtual threads and may block. They learn the caller from
 * {@link Callers}, and refuse a call by throwing a {@code RefusedException}.
 */
public final class RpcServer implements AutoCloseable {
  private static final int KEEPALIVE_SECONDS = 55;
  private static final int KEEPALIVE_TIMEOUT_SECONDS = 20;
  private static final int MIN_CLIENT_KEEPALIVE_SECONDS = 5;
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;

  static {
    var _ = CarrierWatchdog.startThread();
  }

  private final Server server;
  private final ExecutorService handlers;
  private final ForwardingInterceptor forwarder;

  private RpcServer(Server server, ExecutorService handlers, ForwardingInterceptor forwarder) {
    this.forwarder = forwarder;
    this.server = server;
    this.handlers = handlers;
  }

  /**
   * Binds the node's API port. {@code interceptors} see only admitted calls that this node handles
   * itself, the first in the list first, and see a handler's refusal as the status of the call.
   */
  public static RpcServer start(
      NodeConfig config, List<BindableService> services, List<ServerInterceptor> interceptors)
      throws IOException {
    Address address = config.getApiListenAddress();
    ServerLimits limits = ServerLimits.getForRole(config.getSelf().role());
    ExecutorService handlers =
        Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("nareva-rpc").factory());
    var subscriptions = new SubscriptionCounters.ServerCounter();
    var reads = new ReadListeners();
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(address.toSocketAddress())
            .sslContext(Tls.createServerContext(config))
            .bossEventLoopGroup(EventLoops.GROUP)
            .workerEventLoopGroup(EventLoops.GROUP)
            .channelFactory(() -> reads.install(EventLoops.createServerChannel(subscriptions)))
            .withOption(ChannelOption.SO_REUSEADDR, true)
            .executor(task -> executeHandler(handlers, task))
            .flowControlWindow(ServerLimits.getFlowControlWindow(config))
            .maxInboundMessageSize(limits.maxMessageSize())
            .maxConcurrentCallsPerConnection(limits.maxCallsPerConnection())
            .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
            .keepAliveTimeout(KEEPALIVE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .permitKeepAliveTime(MIN_CLIENT_KEEPALIVE_SECONDS, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true);
    services.forEach(builder::addService);
    // The interceptor that is added last runs first.
    builder.intercept(new RefusalInterceptor());
    interceptors.reversed().forEach(builder::intercept);
    var forwarder = new ForwardingInterceptor(config, limits);
    builder.intercept(forwarder);
    builder.intercept(subscriptions);
    builder.intercept(reads);
    builder.intercept(new ProtocolVersion.ServerCheck(config.getSelf().id()));
    var admission = new AdmissionInterceptor(config, limits);
    config.addRosterListener(admission::closeRevokedCalls);
    builder.intercept(admission);
    builder.intercept(new RefusalInterceptor());
    try {
      return new RpcServer(builder.build().start(), handlers, forwarder);
    } catch (IOException e) {
      throw new IOException(
          "cannot listen on " + address + ": " + Throwables.getRootCause(e).getMessage(), e);
    }
  }

  /** A cancellation that arrives after {@link #close} must still reach its listener. */
  private static void executeHandler(ExecutorService handlers, Runnable task) {
    try {
      handlers.execute(task);
    } catch (RejectedExecutionException e) {
      Thread.startVirtualThread(task);
    }
  }

  /** Releases the port, cancels every call and interrupts the handlers. */
  @Override
  public void close() {
    server.shutdownNow();
    forwarder.close();
    try {
      server.awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      handlers.shutdownNow();
      handlers.awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      handlers.shutdownNow();
      Thread.currentThread().interrupt();
    }
  }
}
