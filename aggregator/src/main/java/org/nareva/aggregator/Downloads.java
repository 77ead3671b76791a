package org.nareva.aggregator;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.stub.ServerCallStreamObserver;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.nareva.client.Blobs;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.DownloadChunk;
import org.nareva.protocol.v1.DownloadRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.replication.Payloads;
import org.nareva.storage.BlobId;
import org.nareva.transport.Refusals;

/** Streams models and version artifacts, as fast as each client's flow control allows. */
final class Downloads {
  private static final int MAX_STREAMS = 192;
  private static final int CHUNK_SIZE = 128 * 1024;

  private final Replica replica;
  private final ArrayPool arrays = new ArrayPool(CHUNK_SIZE);
  private final Semaphore streamPermits = new Semaphore(MAX_STREAMS);

  /** The file that each member requested last. */
  private final Map<String, BlobId> lastRequests = new ConcurrentHashMap<>();

  Downloads(Replica replica) {
    this.replica = replica;
  }

  /** Starts a download. {@code onProgress} runs after each chunk. */
  void start(
      String callerId,
      DownloadRequest request,
      ServerCallStreamObserver<DownloadChunk> response,
      Runnable onProgress)
      throws IOException {
    replica.requireReady();
    BlobId id = Blobs.toId(request.getBlob());
    if (!replica.applied.isPublished(id)) {
      throw new RefusedException(
          Reason.NOT_FOUND,
          "no published file has hash " + Hashes.toHex(request.getBlob().getHash()));
    }
    requireValidOffset(request);
    if (!streamPermits.tryAcquire()) {
      throw new RefusedException(Reason.BUSY, MAX_STREAMS + " downloads are in progress");
    }
    FileChannel file;
    try {
      // Every client checks the hash, and after a mismatch it requests the whole file again.
      boolean isRepeated = id.equals(lastRequests.put(callerId, id)) && request.getOffset() == 0;
      Payloads payloads = replica.getPayloads();
      file = FileChannel.open(isRepeated ? payloads.getVerified(id) : payloads.getFile(id));
    } catch (IOException | RuntimeException e) {
      streamPermits.release();
      throw e;
    }
    Stream stream = new Stream(file, request.getOffset(), id.size(), response, onProgress);
    response.setOnReadyThreshold(CHUNK_SIZE);
    response.setOnCancelHandler(stream::release);
    response.setOnReadyHandler(stream::sendAvailable);
    stream.sendAvailable();
  }

  static void requireValidOffset(DownloadRequest request) {
    long size = Blobs.toId(request.getBlob()).size();
    if (request.getOffset() < 0 || request.getOffset() > size) {
      throw new RefusedException(
          Reason.MALFORMED, "offset " + request.getOffset() + " is outside [0, " + size + "]");
    }
  }

  /** gRPC serializes a call's handlers, so a stream needs no lock. */
  private final class Stream {
    private final FileChannel file;
    private final long size;
    private final ServerCallStreamObserver<DownloadChunk> response;
    private final Runnable onProgress;
    private long offset;
    private boolean ended;

    Stream(
        FileChannel file,
        long offset,
        long size,
        ServerCallStreamObserver<DownloadChunk> response,
        Runnable onProgress) {
      this.file = file;
      this.offset = offset;
      this.size = size;
      this.response = response;
      this.onProgress = onProgress;
    }

    void sendAvailable() {
      if (ended) {
        return;
      }
      ByteBuffer buffer = ByteBuffer.wrap(arrays.acquire());
      try {
        while (offset < size && response.isReady()) {
          int length = file.read(buffer.clear(), offset);
          if (length < 0) {
            throw new IOException("a stored file is shorter than its size of " + size);
          }
          // onNext serializes the chunk before it returns, so the buffer can be reused.
          response.onNext(
              DownloadChunk.newBuilder()
                  .setData(UnsafeByteOperations.unsafeWrap(buffer.array(), 0, length))
                  .build());
          offset += length;
          onProgress.run();
        }
        if (offset >= size) {
          release();
          response.onCompleted();
        }
      } catch (IOException e) {
        release();
        response.onError(Refusals.toStatusException(Replica.convertToRefusal(e)));
      } finally {
        arrays.release(buffer.array());
      }
    }

    void release() {
      if (ended) {
        return;
      }
      ended = true;
      streamPermits.release();
      try {
        file.close();
      } catch (IOException e) {
        replica.listener.accept(new AggregatorEvent.StepFailed("Download", e));
      }
    }
  }
}
