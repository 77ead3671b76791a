package org.nareva.aggregator.transfers;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Context;
import io.grpc.stub.ServerCallStreamObserver;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.GroupFailures;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.serving.FileLease;
import org.nareva.aggregator.serving.FileSource;
import org.nareva.aggregator.serving.StreamQuota;
import org.nareva.aggregator.state.Tier;
import org.nareva.client.Blobs;
import org.nareva.config.Role;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.DownloadChunk;
import org.nareva.protocol.v1.DownloadRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.replication.Payloads;
import org.nareva.storage.BlobId;
import org.nareva.transport.Callers;
import org.nareva.transport.Refusals;

/**
 * Streams models and version artifacts, as fast as each client's flow control allows. Rounds and
 * readers have separate quotas.
 */
public final class Downloads {
  /** At the national tier: the model, and a version's four input files at once. */
  public static final int MAX_ROUND_STREAMS_PER_REGIONAL_REPLICA = 5;

  private static final int MAX_ROUND_STREAMS = 192;
  private static final int MAX_ROUND_STREAMS_PER_MEMBER = 2;
  private static final int MAX_READER_STREAMS = 128;
  private static final int MAX_READER_STREAMS_PER_MEMBER = 8;
  private static final int CHUNK_SIZE = 128 * 1024;

  private final LocalReplica replica;
  private final FileSource readerFiles;
  private final ArrayPool arrays = new ArrayPool(CHUNK_SIZE);
  private final StreamQuota<Stream> roundQuota;
  private final StreamQuota<Stream> readerQuota =
      new StreamQuota<>(MAX_READER_STREAMS_PER_MEMBER, MAX_READER_STREAMS, Stream::getIdleTime);
  private final Map<String, Semaphore> readerPermits = new ConcurrentHashMap<>();

  /** The file that each member requested last for a round. */
  private final Map<String, BlobId> lastRequests = new ConcurrentHashMap<>();

  public Downloads(LocalReplica replica, FileSource readerFiles) {
    this.replica = replica;
    this.readerFiles = readerFiles;
    roundQuota =
        new StreamQuota<>(
            replica.tier == Tier.NATIONAL
                ? MAX_ROUND_STREAMS_PER_REGIONAL_REPLICA
                : MAX_ROUND_STREAMS_PER_MEMBER,
            Math.max(
                MAX_ROUND_STREAMS,
                replica.tier == Tier.NATIONAL
                    ? MAX_ROUND_STREAMS_PER_MEMBER * replica.getRoster().getRegionIds().size()
                    : 0),
            Stream::getIdleTime);
  }

  /** Starts a download. {@code onProgress} runs after each chunk. */
  void start(
      String callerId,
      DownloadRequest request,
      ServerCallStreamObserver<DownloadChunk> response,
      Runnable onProgress)
      throws IOException, InterruptedException {
    replica.requireReady();
    BlobId id = Blobs.toId(request.getBlob());
    if (request.getOffset() < 0 || request.getOffset() > id.size()) {
      throw new RefusedException(
          Reason.MALFORMED, "offset " + request.getOffset() + " is outside [0, " + id.size() + "]");
    }
    Path summary = replica.heldSummaries.get(request.getBlob());
    boolean isSummary = summary != null && Callers.getCaller().role() == Role.REGION;
    FileLease lease =
        isSummary
            ? new FileLease(Objects.requireNonNull(summary))
            : request.getForRound()
                ? leaseRoundFile(callerId, id, request.getOffset())
                : leaseReaderFile(callerId, request.getBlob(), response);
    Stream stream;
    try {
      stream = new Stream(lease, request, response, onProgress);
    } catch (IOException e) {
      lease.close();
      throw e;
    }
    // A version waits for a region's download, so its chunks queue for the event loop.
    boolean isUrgent = isSummary || (replica.tier == Tier.NATIONAL && request.getForRound());
    response.setOnReadyThreshold((isUrgent ? 4 : 1) * CHUNK_SIZE);
    response.setOnCancelHandler(stream::release);
    response.setOnReadyHandler(stream::sendAvailable);
    try {
      stream
          .quota
          .admitStream(callerId, stream)
          .ifPresent(
              replaced ->
                  replaced.abort(
                      new RefusedException(Reason.BUSY, "replaced by a newer download")));
    } catch (RefusedException e) {
      stream.abort(e);
    }
    stream.sendAvailable();
  }

  /** Regions and readers take a national replica's {@code NOT_FOUND} for the loss of the file. */
  public static void requirePublished(LocalReplica replica, BlobId id) throws InterruptedException {
    if (replica.tier == Tier.NATIONAL && !replica.applied.isPublished(id)) {
      var _ = replica.readConfirmed();
    }
    if (!replica.applied.isPublished(id)) {
      throw new RefusedException(Reason.NOT_FOUND, "no published file has hash " + id.hash());
    }
  }

  private FileLease leaseRoundFile(String callerId, BlobId id, long offset)
      throws IOException, InterruptedException {
    if (!replica.applied.offeredFiles.contains(id)) {
      requirePublished(replica, id);
    }
    if (replica.applied.files.findDerivingVersion(id).isPresent()) {
      return readerFiles.leaseFile(Blobs.toRef(id));
    }
    // Every client checks the hash, and after a mismatch it requests the whole file again.
    boolean isRepeated = id.equals(lastRequests.put(callerId, id)) && offset == 0;
    Payloads payloads = replica.getPayloads();
    return new FileLease(isRepeated ? payloads.getVerified(id) : payloads.getFile(id));
  }

  /**
   * A call counts until gRPC closes it, which for an aborted stream needs the client to read. So a
   * site's own readers leave most of its calls to its rounds.
   */
  private FileLease leaseReaderFile(
      String callerId, BlobRef file, ServerCallStreamObserver<DownloadChunk> response)
      throws IOException, InterruptedException {
    Semaphore permits =
        readerPermits.computeIfAbsent(callerId, _ -> new Semaphore(MAX_READER_STREAMS_PER_MEMBER));
    if (!permits.tryAcquire()) {
      throw new RefusedException(
          Reason.BUSY,
          callerId + " has " + MAX_READER_STREAMS_PER_MEMBER + " downloads in progress");
    }
    Context.current().addListener(_ -> permits.release(), Runnable::run);
    // Empty chunks restart the client's stall timeout while a region fetches the file.
    return readerFiles.leaseFile(file, () -> response.onNext(DownloadChunk.getDefaultInstance()));
  }

  /** Synchronized, because another call's handler may abort it. */
  private final class Stream {
    private final FileLease lease;
    private final FileChannel file;
    private final long size;
    private final StreamQuota<Stream> quota;
    private final ServerCallStreamObserver<DownloadChunk> response;
    private final Runnable onProgress;
    private volatile long lastActiveNanos = System.nanoTime();
    private long offset;
    private boolean ended;

    Stream(
        FileLease lease,
        DownloadRequest request,
        ServerCallStreamObserver<DownloadChunk> response,
        Runnable onProgress)
        throws IOException {
      this.lease = lease;
      this.response = response;
      this.onProgress = onProgress;
      file = FileChannel.open(lease.path());
      offset = request.getOffset();
      size = request.getBlob().getSize();
      quota = request.getForRound() ? roundQuota : readerQuota;
    }

    Duration getIdleTime() {
      return Duration.ofNanos(System.nanoTime() - lastActiveNanos);
    }

    synchronized void sendAvailable() {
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
          lastActiveNanos = System.nanoTime();
          onProgress.run();
        }
        if (offset >= size) {
          release();
          response.onCompleted();
        }
      } catch (IOException e) {
        abort(GroupFailures.convertToRefusal(e));
      } finally {
        arrays.release(buffer.array());
      }
    }

    synchronized void abort(RefusedException refusal) {
      if (!ended) {
        release();
        response.onError(Refusals.toStatusException(refusal));
      }
    }

    synchronized void release() {
      if (ended) {
        return;
      }
      ended = true;
      quota.removeStream(this);
      lease.close();
      try {
        file.close();
      } catch (IOException e) {
        replica.listener.accept(new AggregatorEvent.StepFailed("Download", e));
      }
    }
  }
}
