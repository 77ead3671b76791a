package org.nareva.replication;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.nareva.storage.BlobId;

/** Both ends of the three payload calls. Each request is a payload id, an offset and any data. */
final class PayloadService {
  /** Whole pages that, with the header, fit a pooled buffer of 512 KiB. */
  static final int CHUNK_SIZE = 508 * 1024;

  static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration LIVENESS_INTERVAL = Duration.ofMillis(200);
  private static final int HEADER_SIZE = EntryFormat.BLOB_ID_SIZE + Long.BYTES;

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

  private final BlobStore store;

  PayloadService(BlobStore store) {
    this.store = store;
  }

  static CompletableFuture<PayloadStatus> requestStatus(PeerClient peer, BlobId id) {
    return peer.startCall(PeerMethod.GET_PAYLOAD_STATUS, createHeader(id, 0), STATUS_TIMEOUT)
        .thenApply(PayloadStatus::decode);
  }

  byte[] handleStatus(ByteBuffer request) throws IOException {
    try (BlobStore.Pin pin = store.acquirePin(EntryFormat.readBlobId(request))) {
      boolean complete = pin.getBlob().verify(false);
      return new PayloadStatus(pin.getBlob().getLength(), complete).encode();
    }
  }

  /** Sends up to {@code maxSize} local bytes from {@code offset}. The last chunk is fsynced. */
  static PayloadStatus pushChunk(PeerClient peer, Blob blob, long offset, int maxSize)
      throws IOException {
    return PayloadStatus.decode(
        peer.callBulk(PeerMethod.PUSH_PAYLOAD, () -> createPushRequest(blob, offset, maxSize)));
  }

  /** Reads the file straight into the buffer that TLS encrypts. */
  private static ByteBuf createPushRequest(Blob blob, long offset, int maxSize) throws IOException {
    int size = Math.clamp(blob.getLength() - offset, 0, maxSize);
    ByteBuf request = Frame.ALLOCATOR.directBuffer(HEADER_SIZE + size);
    try {
      request.writeBytes(createHeader(blob.getId(), offset));
      if (size > 0) {
        blob.read(offset, request.nioBuffer(HEADER_SIZE, size));
      }
      return request.writerIndex(HEADER_SIZE + size);
    } catch (IOException | RuntimeException e) {
      request.release();
      throw e;
    }
  }

  byte[] handlePush(ByteBuffer buffer) throws IOException {
    try (BlobStore.Pin pin = store.acquirePin(EntryFormat.readBlobId(buffer))) {
      Blob blob = pin.getBlob();
      if (blob.verify(false)) {
        return new PayloadStatus(blob.getLength(), true).encode();
      }
      pin.extendLease(BlobStore.TRANSFER_LEASE);
      blob.append(buffer.getLong(), buffer);
      boolean complete = blob.seal();
      return new PayloadStatus(blob.getLength(), complete).encode();
    }
  }

  /**
   * Returns the peer's next chunk from {@code offset}, which is empty where its prefix ends.
   *
   * <p>A late chunk is awaited only while the peer answers status requests. The caller may be an
   * append from a leader that has fallen silent, and the successor's appends wait behind it.
   */
  static byte[] readChunk(PeerClient peer, BlobId id, long offset) throws IOException {
    CompletableFuture<byte[]> chunk =
        Futures.startTask(
            () ->
                peer.callBulk(
                    PeerMethod.READ_PAYLOAD,
                    () -> Unpooled.wrappedBuffer(createHeader(id, offset))));
    while (!Futures.awaitCompletion(chunk, LIVENESS_INTERVAL)) {
      Futures.await(
          CompletableFuture.anyOf(chunk, requestStatus(peer, id)), STATUS_TIMEOUT.multipliedBy(2));
    }
    return Futures.await(chunk, Duration.ZERO);
  }

  byte[] handleRead(ByteBuffer buffer) throws IOException {
    try (BlobStore.Pin pin = store.acquirePin(EntryFormat.readBlobId(buffer))) {
      long offset = buffer.getLong();
      if (offset == 0) {
        // A peer that rejects this copy starts again at offset 0, and may have no other source.
        pin.getBlob().verify(true);
      }
      byte[] chunk = new byte[Math.clamp(pin.getBlob().getLength() - offset, 0, CHUNK_SIZE)];
      if (chunk.length > 0) {
        pin.getBlob().read(offset, ByteBuffer.wrap(chunk));
      }
      return chunk;
    }
  }

  private static byte[] createHeader(BlobId id, long offset) {
    byte[] request = new byte[HEADER_SIZE];
    EntryFormat.writeBlobId(ByteBuffer.wrap(request), id).putLong(offset);
    return request;
  }
}
