package org.nareva.transport;

import io.grpc.ClientInterceptor;
import io.grpc.ManagedChannel;
import io.grpc.ProxyDetector;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.nareva.config.Address;
import org.nareva.config.Member;
import org.nareva.config.NodeConfig;

/** Opens channels to roster members. */
public final class Channels {
  /** Under the 60 s after which many proxies close an idle connection. */
  private static final int KEEPALIVE_SECONDS = 45;

  private static final int KEEPALIVE_TIMEOUT_SECONDS = 15;
  private static final int CONNECT_TIMEOUT_MILLIS = 7500;
  private static final Executor CALLBACKS = Thread::startVirtualThread;

  private Channels() {}

  /**
   * Returns a channel that accepts only {@code target}'s certificate. It connects at its first
   * call, never repeats a call by itself, and runs callbacks on virtual threads.
   */
  public static MemberChannel open(NodeConfig config, Member target) {
    return open(config, target, ProxySettings.parse(System.getenv()));
  }

  static MemberChannel open(NodeConfig config, Member target, ProxyDetector proxy) {
    StallPolicy stalls = new StallPolicy();
    return new MemberChannel(
        config,
        target,
        stalls,
        member ->
            dialMember(
                config,
                member,
                proxy,
                Tls.createClientContext(config, member.id()),
                new AuthenticationFailureInterceptor(config, member),
                stalls));
  }

  /** Returns whether a connection to {@code target} goes through {@code HTTPS_PROXY}. */
  public static boolean isProxied(NodeConfig config, Member target) {
    return ProxySettings.parse(System.getenv()).isProxied(config.getApiDialAddress(target));
  }

  static ManagedChannel dialMember(
      NodeConfig config,
      Member target,
      ProxyDetector proxy,
      SslContext tls,
      ClientInterceptor interceptor,
      StallPolicy stalls) {
    Address address = config.getApiDialAddress(target);
    Reconnector reconnector = new Reconnector();
    var subscriptions = new SubscriptionCounters.ClientCounter();
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(address.host(), address.port())
            .sslContext(tls)
            .eventLoopGroup(EventLoops.GROUP)
            .channelFactory(
                () ->
                    StallDetector.install(
                        EventLoops.createChannel(), stalls, subscriptions::getCount),
                InetSocketAddress.class)
            .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .executor(CALLBACKS)
            .offloadExecutor(CALLBACKS)
            .proxyDetector(proxy)
            .disableServiceConfigLookUp()
            .disableRetry()
            .flowControlWindow(ServerLimits.getClientWindow(config.getSelf(), target))
            .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
            .keepAliveTimeout(KEEPALIVE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .keepAliveWithoutCalls(true)
            .intercept(
                subscriptions,
                reconnector,
                interceptor,
                new ProtocolVersion.ClientCheck(config.getSelf().id(), target.id()))
            .build();
    reconnector.watchChannel(channel);
    return channel;
  }
}
