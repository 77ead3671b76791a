package org.nareva.bench.network;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A TCP proxy for many listeners, served by a few event loops. Thread-safe.
 *
 * <p>A route takes one file descriptor and a connection takes two. If the target refuses a
 * connection, the dialer's connection is reset.
 */
public final class LinkProxy implements AutoCloseable {
  private final List<EventLoop> loops = new ArrayList<>();
  private final AtomicInteger linkCount = new AtomicInteger();

  public LinkProxy() {
    int loopCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8);
    for (int index = 0; index < loopCount; index++) {
      loops.add(EventLoop.start("link-proxy-" + index));
    }
  }

  /** Returns a random loopback address, which another program is unlikely to use. */
  public static String pickLoopbackHost() {
    var random = ThreadLocalRandom.current();
    return "127.%d.%d.%d"
        .formatted(random.nextInt(1, 255), random.nextInt(256), random.nextInt(1, 255));
  }

  /** Creates a link with the given bandwidth in each direction; 0 means unlimited. */
  public Link createLink(double megabitsPerSecond, Duration roundTrip) {
    if (!(megabitsPerSecond >= 0) || roundTrip.isNegative()) {
      throw new IllegalArgumentException(
          "megabitsPerSecond (%s) and roundTrip (%s) must not be negative"
              .formatted(megabitsPerSecond, roundTrip));
    }
    EventLoop loop = loops.get(linkCount.getAndIncrement() % loops.size());
    return new Link(loop, megabitsPerSecond * 1e6 / 8, roundTrip);
  }

  /** Forwards a free loopback port to {@code target} over {@code link}, and returns that port. */
  public int openRoute(InetSocketAddress target, Link link) {
    try {
      return openRoute(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), target, link);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open a route to " + target, e);
    }
  }

  /** Forwards {@code listenAddress} to {@code target}, and returns the bound port. */
  public int openRoute(InetSocketAddress listenAddress, InetSocketAddress target, Link link)
      throws IOException {
    if (target.isUnresolved()) {
      throw new IllegalArgumentException("target " + target + " is unresolved");
    }
    return Route.open(listenAddress, target, link);
  }

  /** Closes every route and connection. */
  @Override
  public void close() {
    loops.forEach(EventLoop::close);
  }
}
