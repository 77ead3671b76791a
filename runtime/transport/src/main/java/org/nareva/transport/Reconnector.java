package org.nareva.transport;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Replaces gRPC's reconnection backoff, which grows to two minutes. A failed channel reconnects
 * every 250 ms while calls are attempted on it, and every 5 s otherwise.
 */
final class Reconnector implements ClientInterceptor {
  private static final long INTERVAL_MILLIS = 250;
  private static final long IDLE_NANOS = Duration.ofSeconds(5).toNanos();

  private volatile long lastCallNanos = System.nanoTime();
  private volatile long lastResetNanos = System.nanoTime();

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
      EventLoops.GROUP.schedule(() -> reconnect(channel), INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    } else if (state != ConnectivityState.SHUTDOWN) {
      channel.notifyWhenStateChanged(state, () -> watchChannel(channel));
    }
  }

  private void reconnect(ManagedChannel channel) {
    long now = System.nanoTime();
    if (now - lastCallNanos < IDLE_NANOS || now - lastResetNanos >= IDLE_NANOS) {
      lastResetNanos = now;
      channel.resetConnectBackoff();
    }
    watchChannel(channel);
  }
}
