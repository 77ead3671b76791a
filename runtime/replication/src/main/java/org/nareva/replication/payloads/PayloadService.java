package org.nareva.replication.payloads;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.Futures;
import org.nareva.replication.payloads.PrefixVerifier.Origin;
import org.nareva.replication.peers.Frame;
import org.nareva.replication.peers.PeerClient;
import org.nareva.replication.peers.PeerMethod;
import org.nareva.replication.peers.PeerNetwork;
import org.nareva.storage.BlobId;

/**
 * Both ends of the payload calls. Each request starts with a payload id and an offset. A push
 * continues with a gap timeout, whether the file is recyclable, the origin and the data. As a
 * handler, this class answers pushes.
 */
public final class PayloadService implements PeerNetwork.Handler {
  /** A power of two, so that the page cache stores a chunk in one large page. */
  static final int CHUNK_SIZE = 512 << 10;

  static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration LIVENESS_INTERVAL = Duration.ofMillis(200);
  private static final long SLOW_CHUNK_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int HASH_SIZE = 32;
  static final int BLOB_ID_SIZE = HASH_SIZE + Long.BYTES;
  private static final int HEADER_SIZE = BLOB_ID_SIZE + Long.BYTES;

  /** How much of a payload a replica has. Complete means verified and fsynced. */
  record PayloadStatus(long length, boolean complete) {
    private byte[] encode() {
      return ByteBuffer.allocate(Long.BYTES + 1)
          .putLong(length)
          .put((byte) (complete ? 1 : 0))
          .array();
    }

    private static PayloadStatus decode(byte[] message) {
      ByteBuffer buffer = ByteBuffer.wrap(message);
      return new PayloadStatus(buffer.getLong(), buffer.get() != 0);
    }
  }

  private record Push(
      BlobId id,
      long offset,
      Duration gapTimeout,
      boolean isRecyclable,
      Origin origin,
      ByteBuffer data) {
    static Push decode(ByteBuffer request) {
      return new Push(
          readBlobId(request),
          request.getLong(),
          Duration.ofNanos(request.getLong()),
          request.get() != 0,
          Origin.read(request),
          request);
    }

    long appendTo(Blob blob) throws IOException {
      blob.isRecyclable = isRecyclable;
      return blob.append(offset, data, origin);
    }

    long getEnd() {
      return offset + data.remaining();
    }
  }

  private final BlobStore store;

  /**
   * One for each upload. A wait holds one of the server's handler threads, which Raft needs too.
   */
  private final Semaphore waitPermits = new Semaphore(400);

  public PayloadService(BlobStore store) {
    this.store = store;
  }

  static CompletableFuture<PayloadStatus> requestStatus(PeerClient peer, BlobId id) {
    return peer.startCall(PeerMethod.GET_PAYLOAD_STATUS, createHeader(id, 0), STATUS_TIMEOUT)
        .thenApply(PayloadStatus::decode);
  }

  public byte[] handleStatus(ByteBuffer request) throws IOException {
    try (BlobStore.Pin pin = store.acquirePin(readBlobId(request))) {
      boolean complete = pin.getBlob().verify(false);
      pin.getBlob().requireReadable();
      return new PayloadStatus(pin.getBlob().getLength(), complete).encode();
    }
  }

  /** Returns the peer's length once that is {@code minLength}, or after {@code timeout}. */
  static long awaitLength(PeerClient peer, BlobId id, long minLength, Duration timeout)
      throws IOException {
    ByteBuffer request = ByteBuffer.allocate(HEADER_SIZE + Long.BYTES);
    request.put(createHeader(id, minLength)).putLong(timeout.toNanos());
    byte[] reply =
        peer.call(PeerMethod.AWAIT_PAYLOAD_LENGTH, request.array(), timeout.plus(STATUS_TIMEOUT));
    return PayloadStatus.decode(reply).length();
  }

  public byte[] handleAwaitLength(ByteBuffer request) throws IOException {
    try (BlobStore.Pin pin = store.acquirePin(readBlobId(request))) {
      if (waitPermits.tryAcquire()) {
        try {
          pin.getBlob().awaitLength(request.getLong(), Duration.ofNanos(request.getLong()));
        } finally {
          waitPermits.release();
        }
      }
      return new PayloadStatus(pin.getBlob().getLength(), false).encode();
    }
  }

  /**
   * Sends {@code size} local bytes from {@code offset}. The last chunk is fsynced.
   *
   * @param gapTimeout how long the peer waits for the bytes before {@code offset}
   * @param previousPushNanos when this payload's previous chunk was sent
   */
  static CompletableFuture<PayloadStatus> pushChunk(
      PeerClient peer,
      Blob blob,
      long offset,
      int size,
      Duration gapTimeout,
      long previousPushNanos)
      throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_SIZE + Long.BYTES + 1);
    header.put(createHeader(blob.getId(), offset)).putLong(gapTimeout.toNanos());
    header.put((byte) (blob.isRecyclable ? 1 : 0));
    return peer.startBulkCall(
            PeerMethod.PUSH_PAYLOAD,
            previousPushNanos,
            () -> createPushRequest(header.array(), blob, offset, size))
        .thenApply(PayloadStatus::decode);
  }

  /** Reads the file straight into the buffer that TLS encrypts. */
  private static ByteBuf createPushRequest(byte[] header, Blob blob, long offset, int size)
      throws IOException {
    int dataIndex = header.length + Origin.SIZE;
    ByteBuf request = Frame.ALLOCATOR.directBuffer(dataIndex + size);
    try {
      Origin origin =
          size > 0 ? blob.read(offset, request.nioBuffer(dataIndex, size)) : Origin.UNKNOWN;
      origin.write(request.nioBuffer(0, dataIndex).put(header));
      return request.writerIndex(dataIndex + size);
    } catch (IOException | RuntimeException e) {
      request.release();
      throw e;
    }
  }

  /** Stores a chunk while it is in this core's cache, unless that needs a wait or an fsync. */
  @Override
  public byte @Nullable [] handleInOrder(ByteBuffer request) throws IOException {
    Push push = Push.decode(request);
    try (BlobStore.Pin pin = store.acquirePin(push.id)) {
      if (push.getEnd() >= push.id.size()
          || !pin.getBlob().isContinuedBy(push.offset, push.origin)) {
        return null;
      }
      return new PayloadStatus(push.appendTo(pin.getBlob()), false).encode();
    }
  }

  @Override
  public byte[] handle(ByteBuffer request) throws IOException {
    Push push = Push.decode(request);
    try (BlobStore.Pin pin = store.acquirePin(push.id)) {
      Blob blob = pin.getBlob();
      if (blob.verify(false)) {
        return new PayloadStatus(blob.getLength(), true).encode();
      }
      blob.awaitLength(push.offset, push.gapTimeout);
      push.appendTo(blob);
      boolean complete = blob.seal();
      return new PayloadStatus(blob.getLength(), complete).encode();
    }
  }

  /** Requests the peer's chunk at {@code offset}, which is empty where its prefix ends. */
  static CompletableFuture<byte[]> requestChunk(PeerClient peer, BlobId id, long offset) {
    Callable<byte[]> call =
        () ->
            peer.callBulk(
                PeerMethod.READ_PAYLOAD, () -> Unpooled.wrappedBuffer(createHeader(id, offset)));
    return peer.reads.submitRead(
        Math.min(CHUNK_SIZE, id.size() - offset), () -> Futures.startTask(call));
  }

  /**
   * Waits for a late chunk only while the peer answers status requests, and for only 1 s if another
   * peer can send it.
   */
  static byte[] awaitChunk(
      PeerClient peer, BlobId id, CompletableFuture<byte[]> chunk, BooleanSupplier hasAlternative)
      throws IOException {
    long startNanos = System.nanoTime();
    while (!Futures.awaitCompletion(chunk, LIVENESS_INTERVAL)) {
      if (System.nanoTime() - startNanos > SLOW_CHUNK_NANOS && hasAlternative.getAsBoolean()) {
        throw new IOException(peer.getId() + " sends " + id + " too slowly");
      }
      Futures.await(
          CompletableFuture.anyOf(chunk, requestStatus(peer, id)), STATUS_TIMEOUT.multipliedBy(2));
    }
    return Futures.await(chunk, Duration.ZERO);
  }

  public byte[] handleRead(ByteBuffer buffer) throws IOException {
    try (BlobStore.Pin pin = store.acquirePin(readBlobId(buffer))) {
      long offset = buffer.getLong();
      if (offset == 0) {
        // A peer that rejects this copy starts again at offset 0, and may have no other source.
        pin.getBlob().verify(true);
      }
      pin.getBlob().repairPrefix(offset, offset + CHUNK_SIZE);
      byte[] chunk = new byte[Math.clamp(pin.getBlob().getLength() - offset, 0, CHUNK_SIZE)];
      if (chunk.length > 0) {
        pin.getBlob().read(offset, ByteBuffer.wrap(chunk));
      }
      return chunk;
    }
  }

  private static byte[] createHeader(BlobId id, long offset) {
    byte[] request = new byte[HEADER_SIZE];
    writeBlobId(ByteBuffer.wrap(request), id).putLong(offset);
    return request;
  }

  static ByteBuffer writeBlobId(ByteBuffer buffer, BlobId id) {
    return buffer.put(id.getHashBytes()).putLong(id.size());
  }

  static BlobId readBlobId(ByteBuffer buffer) {
    byte[] hash = new byte[HASH_SIZE];
    buffer.get(hash);
    return BlobId.of(hash, buffer.getLong());
  }
}
