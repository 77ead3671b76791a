package org.nareva.replication.payloads;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.Futures;
import org.nareva.replication.consensus.EntryFormat;
import org.nareva.replication.payloads.PrefixVerifier.Origin;
import org.nareva.replication.peers.Frame;
import org.nareva.replication.peers.PeerClient;
import org.nareva.replication.peers.PeerMethod;
import org.nareva.replication.peers.PeerNetwork;
import org.nareva.storage.BlobId;

/**
 * Both ends of the three payload calls. Each request starts with a payload id and an offset. A push
 * continues with a flag for a pipelined chunk, a relay target's id with its length, the origin, and
 * the data. As a handler, this class answers pushes.
 */
public final class PayloadService implements PeerNetwork.Handler {
  /** A power of two, so that the page cache stores a chunk in one large page. */
  static final int CHUNK_SIZE = 512 << 10;

  static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration LIVENESS_INTERVAL = Duration.ofMillis(200);
  private static final Duration REORDER_TIMEOUT = Duration.ofSeconds(2);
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

  private record Push(
      BlobId id,
      long offset,
      boolean pipelined,
      String relayTargetId,
      Origin origin,
      ByteBuffer data) {
    static Push decode(ByteBuffer request) {
      BlobId id = EntryFormat.readBlobId(request);
      long offset = request.getLong();
      boolean pipelined = request.get() != 0;
      byte[] targetId = new byte[request.getShort()];
      request.get(targetId);
      return new Push(
          id, offset, pipelined, new String(targetId, UTF_8), Origin.read(request), request);
    }

    long getEnd() {
      return offset + data.remaining();
    }
  }

  private final BlobStore store;
  private final PeerNetwork network;
  private final PayloadRelays relays;

  public PayloadService(BlobStore store, PeerNetwork network, PayloadRelays relays) {
    this.store = store;
    this.network = network;
    this.relays = relays;
  }

  static CompletableFuture<PayloadStatus> requestStatus(PeerClient peer, BlobId id) {
    return peer.startCall(PeerMethod.GET_PAYLOAD_STATUS, createHeader(id, 0), STATUS_TIMEOUT)
        .thenApply(PayloadStatus::decode);
  }

  public byte[] handleStatus(ByteBuffer request) throws IOException {
    try (BlobStore.Pin pin = store.acquirePin(EntryFormat.readBlobId(request))) {
      boolean complete = pin.getBlob().verify(false);
      return new PayloadStatus(pin.getBlob().getLength(), complete).encode();
    }
  }

  /**
   * Sends {@code size} local bytes from {@code offset}. The last chunk is fsynced.
   *
   * @param pipelined whether the preceding chunk is still in flight, so the peer should wait for it
   * @param relayTarget the replica to which the peer should forward the bytes
   */
  static CompletableFuture<PayloadStatus> pushChunk(
      PeerClient peer,
      Blob blob,
      long offset,
      int size,
      boolean pipelined,
      @Nullable PeerClient relayTarget)
      throws IOException {
    byte[] targetId = (relayTarget == null ? "" : relayTarget.getId()).getBytes(UTF_8);
    ByteBuffer header = ByteBuffer.allocate(HEADER_SIZE + 1 + Short.BYTES + targetId.length);
    header.put(createHeader(blob.getId(), offset)).put((byte) (pipelined ? 1 : 0));
    header.putShort((short) targetId.length).put(targetId);
    return peer.startBulkCall(
            PeerMethod.PUSH_PAYLOAD, () -> createPushRequest(header.array(), blob, offset, size))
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
      return new PayloadStatus(storeChunk(pin, push), false).encode();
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
      if (push.pipelined) {
        blob.awaitLength(push.offset, REORDER_TIMEOUT);
      }
      storeChunk(pin, push);
      boolean complete = blob.seal();
      return new PayloadStatus(blob.getLength(), complete).encode();
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
  }

  /** Appends and relays a chunk, and returns the prefix's length. */
  private long storeChunk(BlobStore.Pin pin, Push push) throws IOException {
    pin.extendLease(BlobStore.TRANSFER_LEASE);
    long length = pin.getBlob().append(push.offset, push.data, push.origin);
    if (length >= push.getEnd() && push.data.hasRemaining() && !push.relayTargetId.isEmpty()) {
      relays.relayRange(push.id, push.offset, push.getEnd(), network.getPeer(push.relayTargetId));
    }
    return length;
  }

  /**
   * Returns the peer's next chunk from {@code offset}, which is empty where its prefix ends.
   *
   * <p>A late chunk is awaited only while the peer answers status requests. The caller can then try
   * another peer, long before the bulk call's timeout.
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

  public byte[] handleRead(ByteBuffer buffer) throws IOException {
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
