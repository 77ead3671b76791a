package org.nareva.transport;

import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.ServerChannel;
import io.grpc.netty.shaded.io.netty.channel.epoll.Epoll;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollIoHandler;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollServerSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;

/** The daemon threads that do the socket and TLS work of every server and channel in a process. */
public final class EventLoops {
  /** System property: the number of threads. A process that hosts many nodes raises it. */
  public static final String THREAD_COUNT_PROPERTY = "nareva.eventLoopThreads";

  static final EventLoopGroup GROUP =
      new MultiThreadIoEventLoopGroup(
          Integer.getInteger(THREAD_COUNT_PROPERTY, 2),
          new DefaultThreadFactory("nareva-event-loop", true),
          Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());

  private EventLoops() {}

  static ServerChannel createServerChannel(SubscriptionCounters.ServerCounter subscriptions) {
    return HeartbeatSender.install(
        FrameSizeHandler.install(
            Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel()),
        subscriptions);
  }

  static Channel createChannel() {
    return FrameSizeHandler.install(
        Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel());
  }
}
