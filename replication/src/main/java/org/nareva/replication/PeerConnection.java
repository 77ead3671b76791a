package org.nareva.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.ByteBufUtil;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelFuture;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Concurrent calls over one connection to a peer, which is dialled whenever a call finds none. Each
 * call ends within its timeout, and is sent at most once. All state is confined to one event loop.
 */
final class PeerConnection {
  private static final long REDIAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long STALLED_CONNECTION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Starts a TLS connection on an event loop, with a handler behind the decryption. */
  @FunctionalInterface
  interface Dialer {
    ChannelFuture connect(EventLoop eventLoop, InetSocketAddress address, FrameHandler handler);
  }

  private record Call(PeerMethod method, CompletableFuture<byte[]> result, Future<?> timer) {}

  private final String peerId;
  private final EventLoop eventLoop;
  private final Supplier<InetSocketAddress> address;
  private final Dialer dialer;
  private final Map<Long, Call> calls = new HashMap<>();
  private final Map<Long, Frame> unsentRequests = new LinkedHashMap<>();
  private volatile long lastReplyNanos = System.nanoTime();
  private long lastDialNanos = lastReplyNanos - REDIAL_INTERVAL_NANOS;
  private long lastCallId;
  private @Nullable Channel channel;
  private boolean dialing;
  private boolean closed;

  PeerConnection(
      String peerId, EventLoop eventLoop, Supplier<InetSocketAddress> address, Dialer dialer) {
    this.peerId = peerId;
    this.eventLoop = eventLoop;
    this.address = address;
    this.dialer = dialer;
  }

  long getLastReplyNanos() {
    return lastReplyNanos;
  }

  /** Takes over {@code request}. The future completes on the event loop. */
  CompletableFuture<byte[]> startCall(PeerMethod method, ByteBuf request, Duration timeout) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    try {
      eventLoop.execute(() -> sendRequest(method, request, timeout, result));
    } catch (RejectedExecutionException e) {
      request.release();
      result.completeExceptionally(new IOException("the replica is closed", e));
    }
    return result;
  }

  void close() {
    eventLoop.execute(
        () -> {
          closed = true;
          disconnect("the replica is closed");
        });
  }

  private void sendRequest(
      PeerMethod method, ByteBuf body, Duration timeout, CompletableFuture<byte[]> result) {
    long id = ++lastCallId;
    Future<?> timer =
        eventLoop.schedule(() -> handleTimeout(id, timeout), timeout.toNanos(), NANOSECONDS);
    calls.put(id, new Call(method, result, timer));
    Frame request = new Frame(id, method.code, body);
    if (!dialing && channel != null && channel.isWritable()) {
      request.writeTo(channel);
      return;
    }
    unsentRequests.put(id, request);
    if (closed) {
      failCall(id, "the replica is closed");
    } else if (!dialing && channel != null) {
      failCall(id, "the connection's send queue is full");
    } else if (!dialing) {
      dialing = true;
      long delayNanos = lastDialNanos + REDIAL_INTERVAL_NANOS - System.nanoTime();
      var _ = eventLoop.schedule(this::resolveAddress, delayNanos, NANOSECONDS);
    }
  }

  /** Name resolution blocks, so it runs on another thread. */
  private void resolveAddress() {
    var _ =
        Futures.startTask(
                () -> {
                  InetSocketAddress target = address.get();
                  var resolved = new InetSocketAddress(target.getHostString(), target.getPort());
                  if (resolved.isUnresolved()) {
                    throw new IOException("cannot resolve " + target.getHostString());
                  }
                  return resolved;
                })
            .whenCompleteAsync(this::connect, eventLoop);
  }

  private void connect(@Nullable InetSocketAddress target, @Nullable Throwable resolutionFailure) {
    lastDialNanos = System.nanoTime();
    if (target == null || closed) {
      disconnect(String.valueOf(resolutionFailure));
      return;
    }
    FrameHandler handler = new FrameHandler((_, reply) -> handleReply(reply));
    ChannelFuture connection = dialer.connect(eventLoop, target, handler);
    Channel dialed = connection.channel();
    channel = dialed;
    var _ =
        connection.addListener(
            _ -> {
              if (!dialed.equals(channel)) {
                return;
              }
              if (!connection.isSuccess()) {
                disconnect(connection.cause().toString());
                return;
              }
              dialing = false;
              List<Frame> requests = List.copyOf(unsentRequests.values());
              unsentRequests.clear();
              requests.forEach(request -> request.writeTo(dialed));
              var _ =
                  dialed
                      .closeFuture()
                      .addListener(_ -> handleClose(dialed, handler.getCloseCause()));
            });
  }

  private void handleClose(Channel closedChannel, @Nullable Throwable cause) {
    if (closedChannel.equals(channel)) {
      disconnect("the connection closed" + (cause == null ? "" : ": " + cause));
    }
  }

  private void handleReply(Frame reply) {
    try {
      if (reply.code() != Frame.REPLY) {
        failCall(reply.callId(), reply.body().toString(UTF_8));
        return;
      }
      Call call = calls.remove(reply.callId());
      if (call != null) {
        lastReplyNanos = System.nanoTime();
        call.timer().cancel(false);
        call.result().complete(ByteBufUtil.getBytes(reply.body()));
      }
    } finally {
      reply.body().release();
    }
  }

  /** Abandons a connection that drops all packets, since TCP would back off for minutes. */
  private void handleTimeout(long callId, Duration timeout) {
    failCall(callId, "no reply within " + timeout.toMillis() + " ms");
    long now = System.nanoTime();
    if (channel != null
        && now - lastReplyNanos > Math.max(STALLED_CONNECTION_NANOS, timeout.toNanos())
        && now - lastDialNanos > STALLED_CONNECTION_NANOS) {
      disconnect("the connection has stalled");
    }
  }

  private void disconnect(String reason) {
    Channel previous = channel;
    channel = null;
    dialing = false;
    if (previous != null) {
      var _ = previous.close();
    }
    List.copyOf(calls.keySet()).forEach(id -> failCall(id, reason));
  }

  private void failCall(long callId, String reason) {
    Frame unsent = unsentRequests.remove(callId);
    if (unsent != null) {
      unsent.body().release();
    }
    Call call = calls.remove(callId);
    if (call != null) {
      call.timer().cancel(false);
      call.result()
          .completeExceptionally(
              new IOException(call.method() + " to " + peerId + " failed: " + reason));
    }
  }
}
