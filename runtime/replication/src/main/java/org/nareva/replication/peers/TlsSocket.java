package org.nareva.replication.peers;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;

/**
 * TLS over a non-blocking socket. No method blocks: after one returns false, the caller repeats it
 * once the socket is ready. Not thread-safe.
 */
final class TlsSocket {
  static final int MAX_PLAINTEXT_SIZE = 16 << 10;

  /**
   * RFC 8446, section 5.5, allows an AES-GCM key 2^24.5 records. BoringSSL never updates a key by
   * itself and Netty cannot request it, so the connection closes after at most 256 GiB instead.
   */
  static final int MAX_RECORDS_PER_KEY = 1 << 24;

  /** Exceeds a TLS record's size, encrypted or not. */
  private static final int RECORD_BUFFER_SIZE = 20 << 10;

  private static final int SOCKET_BUFFER_SIZE = 304 << 10;

  private final SocketChannel socket;
  private final SSLEngine engine;
  private final int maxRecordCount;
  private int sentRecordCount;
  private final ByteBuf memory =
      Frame.ALLOCATOR.directBuffer(2 * SOCKET_BUFFER_SIZE + RECORD_BUFFER_SIZE);

  // Unread bytes are between position and limit.
  private final ByteBuffer received = memory.nioBuffer(0, SOCKET_BUFFER_SIZE).limit(0);
  private final ByteBuffer decrypted =
      memory.nioBuffer(2 * SOCKET_BUFFER_SIZE, RECORD_BUFFER_SIZE).limit(0);

  /** Unsent bytes are before the position. */
  private final ByteBuffer encrypted = memory.nioBuffer(SOCKET_BUFFER_SIZE, SOCKET_BUFFER_SIZE);

  /** Takes over {@code engine}. The caller closes {@code socket}. */
  TlsSocket(SocketChannel socket, SSLEngine engine, int maxRecordCount) {
    this.socket = socket;
    this.engine = engine;
    this.maxRecordCount = maxRecordCount;
  }

  void startHandshake() throws IOException {
    engine.beginHandshake();
  }

  /** Returns whether the handshake is complete. */
  boolean continueHandshake() throws IOException {
    while (flush()) {
      switch (engine.getHandshakeStatus()) {
        case NEED_TASK -> {
          engine.getDelegatedTask().run();
          writeHandshake(); // BoringSSL resumes the handshake only in a wrap or an unwrap.
        }
        case NEED_WRAP -> writeHandshake();
        case NEED_UNWRAP, NEED_UNWRAP_AGAIN -> {
          if (!refillDecrypted() && engine.getHandshakeStatus() == HandshakeStatus.NEED_UNWRAP) {
            return false;
          }
        }
        case FINISHED, NOT_HANDSHAKING -> {
          return true;
        }
      }
    }
    return false;
  }

  private void writeHandshake() throws SSLException {
    checkResult(engine.wrap(ByteBuffer.allocate(0), encrypted));
  }

  X509Certificate getPeerCertificate() throws IOException {
    return (X509Certificate) engine.getSession().getPeerCertificates()[0];
  }

  /** Returns whether {@code target} is full. */
  boolean read(ByteBuffer target) throws IOException {
    while (target.hasRemaining()) {
      if (decrypted.hasRemaining()) {
        int count = Math.min(decrypted.remaining(), target.remaining());
        target.put(decrypted.slice(decrypted.position(), count));
        decrypted.position(decrypted.position() + count);
      } else if (target.remaining() >= RECORD_BUFFER_SIZE
          ? !decryptRecord(target)
          : !refillDecrypted()) {
        return false;
      }
    }
    return true;
  }

  private boolean refillDecrypted() throws IOException {
    try {
      return decryptRecord(decrypted.compact());
    } finally {
      decrypted.flip();
    }
  }

  /** Returns false if no whole record has arrived. */
  private boolean decryptRecord(ByteBuffer target) throws IOException {
    do {
      if (received.hasRemaining()) {
        SSLEngineResult result = engine.unwrap(received, target);
        if (result.getStatus() != SSLEngineResult.Status.BUFFER_UNDERFLOW) {
          checkResult(result);
          return true;
        }
      }
    } while (receiveBytes());
    return false;
  }

  private boolean receiveBytes() throws IOException {
    int count = socket.read(received.compact());
    received.flip();
    if (count < 0) {
      throw new EOFException("end of stream");
    }
    return count > 0;
  }

  /** Returns whether all of {@code source} is consumed. Only {@link #flush} sends all of it. */
  boolean write(ByteBuffer source) throws IOException {
    while (source.hasRemaining()) {
      if (encrypted.remaining() < RECORD_BUFFER_SIZE && !flush()) {
        return false;
      }
      if (++sentRecordCount > maxRecordCount) {
        throw new SSLException(
            "the TLS key has reached its limit of " + maxRecordCount + " records");
      }
      checkResult(engine.wrap(source, encrypted));
    }
    return true;
  }

  /** Returns whether the socket has accepted every encrypted byte. */
  boolean flush() throws IOException {
    if (hasUnsentBytes()) {
      socket.write(encrypted.flip());
      encrypted.compact();
    }
    return !hasUnsentBytes();
  }

  boolean hasUnsentBytes() {
    return encrypted.position() > 0;
  }

  private static void checkResult(SSLEngineResult result) throws SSLException {
    if (result.getStatus() != SSLEngineResult.Status.OK) {
      throw new SSLException("the TLS engine's status is " + result.getStatus());
    }
  }

  /** Frees the engine and the buffers. No method may be called afterwards. */
  void release() {
    ReferenceCountUtil.release(engine);
    memory.release();
  }
}
