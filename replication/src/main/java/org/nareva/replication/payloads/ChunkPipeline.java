package org.nareva.replication.payloads;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.nareva.replication.Futures;
import org.nareva.replication.payloads.PayloadService.PayloadStatus;
import org.nareva.replication.peers.PeerClient;

/** The chunks of one payload that are in flight to one peer. Not thread-safe. */
final class ChunkPipeline {
  private record Chunk(long end, Future<PayloadStatus> reply) {}

  private final PeerClient peer;
  private final Blob blob;
  private final Deque<Chunk> chunks = new ArrayDeque<>();
  private long nextOffset;

  /** {@code offset} may be a guess: the first reply corrects it. */
  ChunkPipeline(PeerClient peer, Blob blob, long offset) {
    this.peer = peer;
    this.blob = blob;
    nextOffset = offset;
  }

  boolean isEmpty() {
    return chunks.isEmpty();
  }

  /**
   * Sends the next chunk below {@code limit} and returns the oldest reply. While the peer is
   * underused it sends whole chunks ahead, so that one payload can fill a link with a long delay.
   */
  PayloadStatus sendChunks(long limit, @Nullable PeerClient relayTarget) throws IOException {
    while (chunks.isEmpty() || (hasWholeChunk(limit) && peer.estimateLoad().underused())) {
      int size =
          Math.clamp(Math.min(limit, getChunkEnd()) - nextOffset, 0, PayloadService.CHUNK_SIZE);
      var reply =
          PayloadService.pushChunk(peer, blob, nextOffset, size, !chunks.isEmpty(), relayTarget);
      nextOffset += size;
      chunks.add(new Chunk(nextOffset, reply));
    }
    Chunk oldest = chunks.remove();
    PayloadStatus status = Futures.await(oldest.reply);
    if (status.length() < oldest.end || status.length() > nextOffset) {
      chunks.clear();
      nextOffset = status.length();
    }
    return status;
  }

  /** Returns where the next chunk ends if it is whole. */
  long getChunkEnd() {
    long chunkIndex = nextOffset / PayloadService.CHUNK_SIZE;
    return Math.min(blob.getId().size(), (chunkIndex + 1) * PayloadService.CHUNK_SIZE);
  }

  private boolean hasWholeChunk(long limit) {
    return limit > nextOffset && limit >= getChunkEnd();
  }
}
