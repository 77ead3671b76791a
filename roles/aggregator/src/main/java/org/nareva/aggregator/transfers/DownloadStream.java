package org.nareva.aggregator.transfers;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.GroupFailures;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.serving.FileLease;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.DownloadChunk;
import org.nareva.protocol.v1.DownloadRequest;
import org.nareva.transport.Refusals;

/** The responses of one download. Synchronized, because other calls abort and resume it. */
final class DownloadStream {
  private record OpenFile(
      FileLease lease, FileChannel channel, DownloadRequest request, Runnable onRelease) {}

  private final ServerCall<DownloadRequest, DownloadChunk> call;
  private final LocalReplica replica;
  private final ArrayPool arrays;
  private final DownloadScheduler scheduler;
  private volatile long lastActiveNanos = System.nanoTime();

  /** Is null before {@link #openFile} and after {@link #release}. */
  private @Nullable OpenFile file;

  /** Is set while the client sends acknowledgements, and the scheduler knows this stream. */
  private @Nullable DownloadWindow window;

  private long offset;
  private boolean hasSentHeaders;

  DownloadStream(
      ServerCall<DownloadRequest, DownloadChunk> call,
      LocalReplica replica,
      ArrayPool arrays,
      DownloadScheduler scheduler) {
    this.call = call;
    this.replica = replica;
    this.arrays = arrays;
    this.scheduler = scheduler;
  }

  /** Takes over {@code lease}. Up to {@code queuedChunkCount} chunks wait for the event loop. */
  synchronized void openFile(
      FileLease lease, DownloadRequest request, int queuedChunkCount, Runnable onRelease)
      throws IOException {
    try {
      file = new OpenFile(lease, FileChannel.open(lease.path()), request, onRelease);
    } catch (IOException e) {
      lease.close();
      throw e;
    }
    offset = request.getOffset();
    lastActiveNanos = System.nanoTime();
    call.setOnReadyThreshold(queuedChunkCount * DownloadWindow.MAX_CHUNK_SIZE);
  }

  synchronized void start() {
    if (file != null && file.request().getSendsAcknowledgements()) {
      long size = file.request().getBlob().getSize();
      window = new DownloadWindow(offset, size);
      scheduler.addStream(this, size - offset, file.request().getForRound());
    }
    sendAvailable();
  }

  Duration getIdleTime() {
    return Duration.ofNanos(System.nanoTime() - lastActiveNanos);
  }

  /** Restarts the client's stall timeout while a region fetches the file. */
  synchronized void sendEmptyChunk() {
    sendChunk(DownloadChunk.getDefaultInstance());
  }

  /** Restarts the client's stall timeout while the stream waits for its turn. */
  synchronized void sendKeepalive() {
    if (file != null && call.isReady()) {
      sendEmptyChunk();
    }
  }

  synchronized void recordAcknowledgement(long receivedOffset) {
    if (window != null) {
      scheduler.recordBytes(this, window.recordAcknowledgement(receivedOffset, System.nanoTime()));
      sendAvailable();
    }
  }

  /** Flow control alone limits whatever is left to send. */
  synchronized void finishAcknowledgements() {
    recordAcknowledgement(offset);
    leaveScheduler();
    sendAvailable();
  }

  synchronized void sendAvailable() {
    if (file == null) {
      return;
    }
    long size = file.request().getBlob().getSize();
    try {
      for (int length; offset < size && call.isReady() && (length = getChunkSize()) > 0; ) {
        sendData(file.channel(), length, size);
      }
    } catch (IOException e) {
      abort(GroupFailures.convertToRefusal(e));
      return;
    }
    if (offset >= size && (window == null || window.getUnacknowledgedSize() == 0)) {
      release();
      call.close(Status.OK, new Metadata());
    }
  }

  private int getChunkSize() {
    if (window == null) {
      return DownloadWindow.MAX_CHUNK_SIZE;
    }
    return scheduler.isRunning(this) ? window.getChunkSize() : 0;
  }

  private void sendData(FileChannel channel, int maxLength, long size) throws IOException {
    byte[] array = arrays.acquire();
    try {
      int length = channel.read(ByteBuffer.wrap(array, 0, maxLength), offset);
      if (length < 0) {
        throw new IOException("a stored file is shorter than its size of " + size);
      }
      offset += length;
      // The call serializes the chunk before it returns, so the array can be reused.
      sendChunk(
          DownloadChunk.newBuilder()
              .setData(UnsafeByteOperations.unsafeWrap(array, 0, length))
              .setNeedsAcknowledgement(
                  window != null && window.recordChunk(length, System.nanoTime()))
              .build());
    } finally {
      arrays.release(array);
    }
  }

  private void sendChunk(DownloadChunk chunk) {
    if (!hasSentHeaders) {
      hasSentHeaders = true;
      call.sendHeaders(new Metadata());
    }
    call.sendMessage(chunk);
    lastActiveNanos = System.nanoTime();
  }

  synchronized void abort(RefusedException refusal) {
    if (file != null) {
      release();
      var failure = Refusals.toStatusException(refusal);
      call.close(failure.getStatus(), Objects.requireNonNull(failure.getTrailers()));
    }
  }

  synchronized void release() {
    OpenFile open = file;
    if (open == null) {
      return;
    }
    file = null;
    leaveScheduler();
    open.onRelease().run();
    open.lease().close();
    try {
      open.channel().close();
    } catch (IOException e) {
      replica.listener.accept(new AggregatorEvent.StepFailed("Download", e));
    }
  }

  private void leaveScheduler() {
    if (window != null) {
      window = null;
      scheduler.removeStream(this);
    }
  }
}
