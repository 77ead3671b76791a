package org.nareva.transport;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Replaces gRPC's reconnection backoff, which grows to two minutes. A failed channel reconnects
 * after an eighth of the failure's duration, within 250 ms and 1 s and with jitter, while calls are
 * attempted on it. Otherwise it becomes idle, and the next call connects.
 */
final class Reconnector implements ClientInterceptor {
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
  private static final long MAX_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int INTERVAL_DIVISOR = 8;
  private static final long IDLE_NANOS = Duration.ofMillis(1500).toNanos();

  private volatile long lastCallNanos = System.nanoTime();
  private volatile OptionalLong failedSinceNanos = OptionalLong.empty();

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    lastCallNanos = System.nanoTime();
    return next.newCall(method, options);
  }

  /** Follows the state of {@code channel} until it is shut down. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void watchChannel(ManagedChannel channel) {
    ConnectivityState state = channel.getState(false);
    if (state == ConnectivityState.TRANSIENT_FAILURE) {
      EventLoops.GROUP.schedule(
          () -> reconnect(channel), drawIntervalNanos(), TimeUnit.NANOSECONDS);
    } else if (state != ConnectivityState.SHUTDOWN) {
      failedSinceNanos = OptionalLong.empty();
      channel.notifyWhenStateChanged(state, () -> watchChannel(channel));
    }
  }

  private long drawIntervalNanos() {
    long now = System.nanoTime();
    long sinceNanos = failedSinceNanos.orElse(now);
    failedSinceNanos = OptionalLong.of(sinceNanos);
    long limitNanos =
        Math.clamp((now - sinceNanos) / INTERVAL_DIVISOR, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
    return ThreadLocalRandom.current().nextLong(limitNanos / 2, limitNanos);
  }

  private void reconnect(ManagedChannel channel) {
    if (System.nanoTime() - lastCallNanos < IDLE_NANOS) {
      channel.resetConnectBackoff();
    } else if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
      channel.enterIdle();
    }
    watchChannel(channel);
  }
}
