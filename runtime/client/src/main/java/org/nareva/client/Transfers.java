package org.nareva.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusException;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.nareva.client.ReplicaCall.Target;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Combination;
import org.nareva.protocol.v1.DownloadChunk;
import org.nareva.protocol.v1.DownloadRequest;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.PublishChunk;
import org.nareva.protocol.v1.PublishReply;
import org.nareva.protocol.v1.PublishRequest;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.TrialChunk;
import org.nareva.protocol.v1.TrialReply;
import org.nareva.protocol.v1.UploadChunk;
import org.nareva.storage.BlobId;
import org.nareva.transport.ServerLimits;

/** Single attempts at streaming a file to or from one replica, in bounded memory. */
final class Transfers {
  private static final int CHUNK_SIZE = ServerLimits.MAX_UPLOAD_CHUNK_SIZE;

  /** A relay passes on only whole chunks, and the leader hears nothing between two. */
  private static final int RELAYED_CHUNK_SIZE = 16 << 10;

  private static final int FOLLOWER_BLOCK_SIZE = 128 << 10;

  /** A transfer that is still progressing at this deadline resumes in a new call. */
  private static final Duration STREAM_TIMEOUT = Duration.ofMinutes(30);

  private Transfers() {}

  /**
   * Uploads {@code payload} from {@code startOffset}, running {@code onProgress} for each chunk.
   * The file is the {@code combination} if there is one, and otherwise the offered payload.
   */
  static Receipt uploadPayload(
      Target target,
      MethodDescriptor<UploadChunk, Receipt> method,
      Offer offer,
      @Nullable Combination combination,
      Path payload,
      long startOffset,
      Runnable onProgress)
      throws IOException, StatusException, InterruptedException {
    long size = (combination == null ? offer.getPayload() : combination.getPayload()).getSize();
    if (startOffset < 0 || startOffset > size) {
      throw createProtocolError("offset %d is outside [0, %d]".formatted(startOffset, size));
    }
    try (var file = new RandomAccessFile(payload.toFile(), "r")) {
      if (file.length() != size) {
        throw new IOException(
            "%s has %d bytes, expected %d".formatted(payload, file.length(), size));
      }
      file.seek(startOffset);
      int chunkSize = target.replica().relay() == null ? CHUNK_SIZE : RELAYED_CHUNK_SIZE;
      try (var call = new ReplicaCall<>(target, method, createUploadOptions(offer))) {
        // A call that is ready serializes a request before it returns, so one array suffices.
        byte[] buffer = new byte[(int) Math.min(chunkSize, size)];
        boolean open;
        do {
          UploadChunk.Builder chunk = readChunk(file, size, buffer).setRound(offer.getRound());
          if (combination != null && chunk.getOffset() == startOffset) {
            chunk.setCombination(combination);
          }
          open = call.sendRequest(chunk.build());
          if (open) {
            onProgress.run();
          }
        } while (open && file.getFilePointer() < size);
        call.finishRequests();
        return call.receiveOnlyResponse();
      }
    }
  }

  /** A summary's chunks queue for the event loop. A failover would repeat a site's queue. */
  private static CallOptions createUploadOptions(Offer offer) {
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(STREAM_TIMEOUT);
    return offer.hasSignature() ? options.withOnReadyThreshold(2 * CHUNK_SIZE) : options;
  }

  /** Uploads {@code size} new random bytes, which no link can compress and no replica has. */
  static TrialReply uploadTrial(Target target, long size, boolean isProbe, Duration timeout)
      throws StatusException, InterruptedException {
    long seed = ThreadLocalRandom.current().nextLong();
    MessageDigest digest = BlobId.createDigest();
    for (long offset = 0; offset < size; offset += RELAYED_CHUNK_SIZE) {
      digest.update(createTrialData(seed, offset, size));
    }
    var chunk =
        TrialChunk.newBuilder()
            .setIsProbe(isProbe)
            .setContent(Blobs.toRef(BlobId.of(digest.digest(), size)));
    try (var call = new ReplicaCall<>(target, AggregatorGrpc.getUploadTrialMethod(), timeout)) {
      boolean open = true;
      for (long offset = 0; open && offset < size; offset += RELAYED_CHUNK_SIZE) {
        open =
            call.sendRequest(
                chunk
                    .setData(UnsafeByteOperations.unsafeWrap(createTrialData(seed, offset, size)))
                    .build());
      }
      call.finishRequests();
      return call.receiveOnlyResponse();
    }
  }

  private static byte[] createTrialData(long seed, long offset, long size) {
    byte[] data = new byte[(int) Math.min(RELAYED_CHUNK_SIZE, size - offset)];
    new SplittableRandom(seed + offset).nextBytes(data);
    return data;
  }

  static PublishReply publishModel(
      Target target, PublishRequest request, @Nullable Path file, LongConsumer onProgress)
      throws IOException, StatusException, InterruptedException {
    try (InputStream input =
            file == null ? InputStream.nullInputStream() : Files.newInputStream(file);
        var call =
            new ReplicaCall<>(target, AggregatorGrpc.getPublishModelMethod(), STREAM_TIMEOUT)) {
      PublishChunk chunk = PublishChunk.newBuilder().setRequest(request).build();
      for (long size = 0; call.sendRequest(chunk); size += chunk.getData().size()) {
        onProgress.accept(size);
        byte[] data = input.readNBytes(CHUNK_SIZE);
        if (data.length == 0) {
          break;
        }
        chunk = PublishChunk.newBuilder().setData(UnsafeByteOperations.unsafeWrap(data)).build();
      }
      call.finishRequests();
      return call.receiveOnlyResponse();
    }
  }

  /** Passes the requested blob, from the requested offset to its end, to {@code sink}. */
  static void downloadBlob(Target target, DownloadRequest request, Upstream.Sink sink)
      throws IOException, StatusException, InterruptedException {
    try (var call = new ReplicaCall<>(target, AggregatorGrpc.getDownloadMethod(), STREAM_TIMEOUT)) {
      if (request.getSendsAcknowledgements()) {
        call.enqueueRequest(request);
      } else {
        call.sendOnlyRequest(request);
      }
      BlobRef blob = request.getBlob();
      long offset = request.getOffset();
      long blockOffset = offset;
      long blockStartNanos = System.nanoTime();
      for (DownloadChunk chunk; (chunk = call.receiveResponse()) != null; ) {
        ByteString data = chunk.getData();
        offset += data.size();
        if (offset > blob.getSize()) {
          throw createProtocolError("the stream exceeds the size of " + blob.getSize());
        }
        long sinkStartNanos = System.nanoTime();
        sink.accept(data.asReadOnlyByteBuffer());
        blockStartNanos += System.nanoTime() - sinkStartNanos;
        if (chunk.getNeedsAcknowledgement() && request.getSendsAcknowledgements()) {
          if (offset == blob.getSize()) {
            call.finishAndDetach();
            return;
          }
          // The leadership may have left a slow link, and a move repeats only one short window.
          if (target.tracker().hasSuccessor(target.replica(), target.term())) {
            throw Status.ABORTED.withDescription("the leader has changed").asException();
          }
          call.enqueueRequest(DownloadRequest.newBuilder().setOffset(offset).build());
        }
        if (offset < blob.getSize()) {
          requireTimelyFollower(target, blockStartNanos);
        }
        if (offset - blockOffset >= FOLLOWER_BLOCK_SIZE) {
          blockOffset = offset;
          blockStartNanos = System.nanoTime();
        }
      }
      if (offset < blob.getSize()) {
        throw createProtocolError("the stream ended at %d of %d".formatted(offset, blob.getSize()));
      }
    }
  }

  /** Small chunks must not keep a download at a follower whose link is slow. */
  private static void requireTimelyFollower(Target target, long blockStartNanos)
      throws StatusException {
    if (target.tracker().isFollower(target.replica())
        && System.nanoTime() - blockStartNanos > target.stallTimeout().toNanos()) {
      throw Status.DEADLINE_EXCEEDED
          .withDescription(
              "a follower sent under %d bytes in %d ms"
                  .formatted(FOLLOWER_BLOCK_SIZE, target.stallTimeout().toMillis()))
          .asException();
    }
  }

  private static UploadChunk.Builder readChunk(RandomAccessFile file, long size, byte[] buffer)
      throws IOException {
    long offset = file.getFilePointer();
    int length = (int) Math.min(buffer.length, size - offset);
    file.readFully(buffer, 0, length);
    return UploadChunk.newBuilder()
        .setOffset(offset)
        .setData(UnsafeByteOperations.unsafeWrap(buffer, 0, length));
  }

  private static StatusException createProtocolError(String description) {
    return Status.DATA_LOSS.withDescription(description).asException();
  }
}
