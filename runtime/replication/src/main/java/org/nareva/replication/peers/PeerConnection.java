package org.nareva.replication.peers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.ByteBufUtil;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.Futures;
import org.nareva.replication.GroupConfig;
import org.nareva.storage.TaskFailures;

/**
 * Concurrent calls over one connection to a peer, which is dialled whenever a call finds none. Each
 * call ends within its timeout, and is sent at most once. No future completes under the monitor.
 */
final class PeerConnection implements FrameChannel.Endpoint {
  private static final long REDIAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long STALLED_CONNECTION_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;

  private record Call(
      PeerMethod method,
      int size,
      CompletableFuture<byte[]> result,
      Duration timeout,
      long deadlineNanos) {}

  private final String peerId;
  private final GroupConfig config;
  private final SslContext tls;
  private final ThreadFactory threads;
  private final ScheduledExecutorService timer;
  private final LongAdder sentByteCount;
  private final Map<Long, Call> calls = new ConcurrentHashMap<>();
  private volatile long lastReplyNanos = System.nanoTime();
  private volatile @Nullable InetAddress dialedAddress;
  private volatile long lastDialNanos = lastReplyNanos - REDIAL_INTERVAL_NANOS;

  // Guarded by this object's monitor.
  private long lastCallId;
  private @Nullable FrameChannel channel;
  private boolean closed;

  /** One task for the earliest deadline. A task for each call would wake the timer each time. */
  private @Nullable Future<?> timeoutCheck;

  private long timeoutCheckNanos;

  PeerConnection(
      String peerId,
      GroupConfig config,
      SslContext tls,
      ThreadFactory threads,
      ScheduledExecutorService timer,
      LongAdder sentByteCount) {
    this.peerId = peerId;
    this.config = config;
    this.tls = tls;
    this.threads = threads;
    this.timer = timer;
    this.sentByteCount = sentByteCount;
    lastCallId = Frame.computeFirstCallId(peerId);
  }

  long getLastReplyNanos() {
    return lastReplyNanos;
  }

  /** Takes over {@code request}. The future completes on a network thread. */
  CompletableFuture<byte[]> startCall(PeerMethod method, ByteBuf request, Duration timeout) {
    var call =
        new Call(
            method,
            request.readableBytes(),
            new CompletableFuture<>(),
            timeout,
            System.nanoTime() + timeout.toNanos());
    long callId;
    FrameChannel current;
    synchronized (this) {
      if (closed) {
        request.release();
        return CompletableFuture.failedFuture(new IOException("the replica is closed"));
      }
      if (channel == null) {
        channel = new FrameChannel(this, config.trustManager(), threads);
        channel.start();
      }
      current = channel;
      callId = ++lastCallId;
      calls.put(callId, call);
      scheduleTimeoutCheck(call.deadlineNanos());
    }
    if (!current.send(new Frame(callId, method.code, request))) {
      failCall(callId, "the connection's send queue is full");
    }
    return call.result();
  }

  void close() {
    FrameChannel current;
    synchronized (this) {
      closed = true;
      current = channel;
    }
    if (current != null) {
      handleClose(current, "the replica is closed");
    }
  }

  /** Returns whether the last dial was to {@code address}. */
  boolean hasDialed(InetAddress address) {
    return address.equals(dialedAddress);
  }

  @Override
  public SocketChannel openSocket() throws IOException {
    try {
      NANOSECONDS.sleep(lastDialNanos + REDIAL_INTERVAL_NANOS - System.nanoTime());
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
    lastDialNanos = System.nanoTime();
    InetSocketAddress target = config.dialAddress().apply(peerId);
    var resolved = new InetSocketAddress(target.getHostString(), target.getPort());
    if (resolved.isUnresolved()) {
      throw new IOException("cannot resolve " + target.getHostString());
    }
    dialedAddress = resolved.getAddress();
    SocketChannel socket = SocketChannel.open();
    try {
      socket.socket().connect(resolved, CONNECT_TIMEOUT_MILLIS);
      return socket;
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  @Override
  public SSLEngine createEngine(InetSocketAddress peer) {
    return tls.newEngine(Frame.ALLOCATOR, peer.getHostString(), peer.getPort());
  }

  @Override
  public void handleFrame(FrameChannel source, Frame reply) {
    try {
      if (reply.code() != Frame.REPLY) {
        failCall(reply.callId(), reply.body().toString(UTF_8));
        return;
      }
      Call call = calls.remove(reply.callId());
      if (call != null) {
        lastReplyNanos = System.nanoTime();
        sentByteCount.add(call.size());
        call.result().complete(ByteBufUtil.getBytes(reply.body()));
      }
    } finally {
      reply.body().release();
    }
  }

  @Override
  public void handleClose(FrameChannel source, String cause) {
    List<Long> callIds;
    synchronized (this) {
      if (!source.equals(channel)) {
        return;
      }
      channel = null;
      callIds = List.copyOf(calls.keySet());
    }
    source.close();
    callIds.forEach(callId -> failCall(callId, cause));
  }

  private synchronized void scheduleTimeoutCheck(long deadlineNanos) {
    if (closed || (timeoutCheck != null && deadlineNanos - timeoutCheckNanos >= 0)) {
      return;
    }
    if (timeoutCheck != null) {
      timeoutCheck.cancel(false);
    }
    timeoutCheckNanos = deadlineNanos;
    timeoutCheck =
        timer.schedule(
            TaskFailures.reportFailures(this::failExpiredCalls),
            deadlineNanos - System.nanoTime(),
            NANOSECONDS);
  }

  private void failExpiredCalls() {
    FrameChannel current;
    synchronized (this) {
      timeoutCheck = null;
      current = channel;
    }
    long now = System.nanoTime();
    calls.forEach(
        (callId, call) -> {
          if (call.deadlineNanos() - now > 0) {
            scheduleTimeoutCheck(call.deadlineNanos());
            return;
          }
          failCall(callId, "no reply within " + call.timeout().toMillis() + " ms");
          // Abandons a connection that drops all packets, since TCP would back off for minutes.
          if (current != null
              && now - lastReplyNanos > Math.max(STALLED_CONNECTION_NANOS, call.timeout().toNanos())
              && now - lastDialNanos > STALLED_CONNECTION_NANOS) {
            handleClose(current, "the connection has stalled");
          }
        });
  }

  private void failCall(long callId, String reason) {
    Call call = calls.remove(callId);
    if (call != null) {
      call.result()
          .completeExceptionally(
              new IOException(call.method() + " to " + peerId + " failed: " + reason));
    }
  }
}
