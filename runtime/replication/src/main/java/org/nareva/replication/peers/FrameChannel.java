package org.nareva.replication.peers;

import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Either end of a connection between replicas. Its own thread receives frames, sends keepalives,
 * and closes the connection after any error or silence.
 *
 * <p>A sender encrypts and writes its frame itself, unless the socket is full or in use. That saves
 * a thread wake-up for each frame: see journal/performance/regional-cost.md.
 */
final class FrameChannel {
  private static final int MAX_SEND_QUEUE_SIZE = 4 * Frame.MAX_BODY_SIZE;
  private static final long HANDSHAKE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long KEEPALIVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(20);
  private static final long SILENCE_TIMEOUT_NANOS = 2 * KEEPALIVE_INTERVAL_NANOS;

  /** The owner of a channel. Every method runs on the channel's thread, and may block it. */
  interface Endpoint {
    /** Returns a connected socket, which the channel closes. */
    SocketChannel openSocket() throws IOException;

    SSLEngine createEngine(InetSocketAddress peer);

    /** Takes over the body of {@code frame}. */
    void handleFrame(FrameChannel channel, Frame frame);

    /** Is called once, last. */
    void handleClose(FrameChannel channel, String cause);
  }

  private final Endpoint endpoint;
  private final X509ExtendedTrustManager trustManager;
  private final Thread thread;
  private final Queue<Frame> sendQueue = new ConcurrentLinkedQueue<>();
  private final AtomicLong sendQueueSize = new AtomicLong();

  /** Guards the codec and the TLS socket. Only the channel's thread ever waits for it. */
  private final ReentrantLock ioLock = new ReentrantLock();

  private final FrameCodec codec = new FrameCodec();

  /** Set from the end of the handshake until the connection has closed. */
  private volatile @Nullable TlsSocket established;

  private volatile @Nullable Selector selector;
  private volatile boolean closed;

  FrameChannel(Endpoint endpoint, X509ExtendedTrustManager trustManager, ThreadFactory threads) {
    this.endpoint = endpoint;
    this.trustManager = trustManager;
    thread = threads.newThread(this::run);
  }

  void start() {
    thread.start();
  }

  boolean isHandshaking() {
    return established == null && !closed;
  }

  /**
   * Takes over the body of {@code frame}, and never blocks. Returns false if the send queue is
   * full. A closed channel discards the frame.
   */
  boolean send(Frame frame) {
    if (sendQueueSize.get() > MAX_SEND_QUEUE_SIZE) {
      frame.body().release();
      return false;
    }
    sendQueueSize.addAndGet(frame.getSize());
    sendQueue.add(frame);
    if (closed) {
      discardSendQueue();
    } else if (!tryWriteQueue()) {
      wakeThread();
    }
    return true;
  }

  /** Returns whether nothing is left for the channel's thread. */
  private boolean tryWriteQueue() {
    if (!ioLock.tryLock()) {
      return false;
    }
    try {
      TlsSocket tls = established;
      return tls != null && !closed && writeQueue(tls);
    } catch (IOException _) {
      close();
      return true;
    } finally {
      ioLock.unlock();
    }
  }

  /** Writes the frames that are queued now, and returns whether nothing remains to be sent. */
  private boolean writeQueue(TlsSocket tls) throws IOException {
    AtomicInteger frameCount = new AtomicInteger(sendQueue.size());
    codec.writeFrames(() -> frameCount.getAndDecrement() > 0 ? pollSendQueue() : null, tls::write);
    return tls.flush() && !codec.isWriting() && sendQueue.isEmpty();
  }

  private @Nullable Frame pollSendQueue() {
    Frame frame = sendQueue.poll();
    if (frame != null) {
      sendQueueSize.addAndGet(-frame.getSize());
    }
    return frame;
  }

  private void discardSendQueue() {
    for (Frame frame = pollSendQueue(); frame != null; frame = pollSendQueue()) {
      frame.body().release();
    }
  }

  private void run() {
    String cause = "the connection closed";
    try (SocketChannel socket = endpoint.openSocket();
        Selector opened = Selector.open()) {
      selector = opened;
      socket.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      serveSocket(socket, socket.register(opened, SelectionKey.OP_READ));
    } catch (IOException | CertificateException | RuntimeException e) {
      cause += ": " + e;
    } finally {
      closed = true;
      discardSendQueue();
      endpoint.handleClose(this, cause);
    }
  }

  private void serveSocket(SocketChannel socket, SelectionKey key)
      throws IOException, CertificateException {
    SSLEngine engine = endpoint.createEngine((InetSocketAddress) socket.getRemoteAddress());
    var tls = new TlsSocket(socket, engine, TlsSocket.MAX_RECORDS_PER_KEY);
    try {
      performHandshake(tls, key);
      exchangeFrames(tls, key);
    } finally {
      ioLock.lock();
      try {
        established = null;
        codec.release();
        tls.release();
      } finally {
        ioLock.unlock();
      }
    }
  }

  private void performHandshake(TlsSocket tls, SelectionKey key) throws IOException {
    long startNanos = System.nanoTime();
    tls.startHandshake();
    while (!tls.continueHandshake()) {
      if (closed || System.nanoTime() - startNanos > HANDSHAKE_TIMEOUT_NANOS) {
        throw new IOException("the TLS handshake did not complete");
      }
      awaitSocket(
          key,
          tls.hasUnsentBytes() ? SelectionKey.OP_WRITE : SelectionKey.OP_READ,
          startNanos + HANDSHAKE_TIMEOUT_NANOS);
    }
  }

  private void exchangeFrames(TlsSocket tls, SelectionKey key)
      throws IOException, CertificateException {
    X509Certificate[] chain = {tls.getPeerCertificate()};
    String algorithm = chain[0].getPublicKey().getAlgorithm();
    // The handshake of a resumed session does not consult the trust manager.
    trustManager.checkClientTrusted(chain, algorithm);
    established = tls;
    long lastFrameNanos = System.nanoTime();
    long lastKeepaliveNanos = lastFrameNanos;
    while (!closed) {
      long now = System.nanoTime();
      if (now - lastKeepaliveNanos > KEEPALIVE_INTERVAL_NANOS) {
        lastKeepaliveNanos = now;
        send(new Frame(0, Frame.KEEPALIVE, Unpooled.EMPTY_BUFFER));
      }
      boolean flushed;
      Frame frame;
      ioLock.lock();
      try {
        flushed = writeQueue(tls);
        frame = codec.readFrame(tls::read);
      } finally {
        ioLock.unlock();
      }
      if (frame != null) {
        lastFrameNanos = now;
        dispatchFrame(frame, chain, algorithm);
      } else if (now - lastFrameNanos > SILENCE_TIMEOUT_NANOS) {
        throw new IOException("the peer sent no keepalive");
      } else {
        awaitSocket(
            key,
            SelectionKey.OP_READ | (flushed ? 0 : SelectionKey.OP_WRITE),
            lastKeepaliveNanos + KEEPALIVE_INTERVAL_NANOS);
      }
    }
  }

  /** Checks the peer's certificate again, since it may have been revoked after the handshake. */
  private void dispatchFrame(Frame frame, X509Certificate[] chain, String algorithm)
      throws CertificateException {
    try {
      trustManager.checkClientTrusted(chain, algorithm);
    } catch (CertificateException e) {
      frame.body().release();
      throw e;
    }
    if (frame.code() == Frame.KEEPALIVE) {
      frame.body().release();
    } else {
      endpoint.handleFrame(this, frame);
    }
  }

  private static void awaitSocket(SelectionKey key, int operations, long deadlineNanos)
      throws IOException {
    long timeoutMillis =
        TimeUnit.NANOSECONDS.toMillis(Math.max(0, deadlineNanos - System.nanoTime()));
    key.interestOps(operations).selector().select(_ -> {}, timeoutMillis + 1);
  }

  private void wakeThread() {
    Selector current = selector;
    if (current != null) {
      current.wakeup();
    }
  }

  /** Does not wait for the channel's thread. */
  void close() {
    closed = true;
    wakeThread();
  }

  void awaitClose(Duration timeout) throws InterruptedException {
    thread.join(timeout.toMillis());
  }
}
