package org.nareva.aggregator.transfers;

import io.grpc.Context;
import io.grpc.ServerCall;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.nareva.aggregator.group.GroupFailures;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.serving.FileLease;
import org.nareva.aggregator.serving.FileSource;
import org.nareva.aggregator.serving.StreamQuota;
import org.nareva.aggregator.state.Tier;
import org.nareva.client.Blobs;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.DownloadChunk;
import org.nareva.protocol.v1.DownloadRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.replication.Payloads;
import org.nareva.storage.BlobId;
import org.nareva.transport.Callers;

/**
 * Streams models and version artifacts, as fast as each client's flow control allows. Rounds and
 * readers have separate quotas. Sites take turns while the link is full.
 */
public final class Downloads {
  /** At the national tier: the model, and a version's four input files at once. */
  public static final int MAX_ROUND_STREAMS_PER_REGIONAL_REPLICA = 5;

  private static final int MAX_ROUND_STREAMS = 192;
  private static final int MAX_ROUND_STREAMS_PER_MEMBER = 2;
  private static final int MAX_READER_STREAMS = 128;
  private static final int MAX_READER_STREAMS_PER_MEMBER = 8;

  private final LocalReplica replica;
  private final FileSource readerFiles;
  private final ArrayPool arrays = new ArrayPool(DownloadWindow.MAX_CHUNK_SIZE);
  private final DownloadScheduler scheduler = new DownloadScheduler();
  private final StreamQuota<DownloadStream> roundQuota;
  private final StreamQuota<DownloadStream> readerQuota =
      new StreamQuota<>(
          MAX_READER_STREAMS_PER_MEMBER, MAX_READER_STREAMS, DownloadStream::getIdleTime);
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
            DownloadStream::getIdleTime);
  }

  /**
   * Serves one call. {@code authorizer} returns the request as the caller may make it, and {@code
   * activityListener} receives a site's id whenever it acknowledges bytes.
   */
  ServerCall.Listener<DownloadRequest> createListener(
      ServerCall<DownloadRequest, DownloadChunk> call,
      UnaryOperator<DownloadRequest> authorizer,
      Consumer<String> activityListener) {
    Member caller = Callers.getCaller();
    var stream = new DownloadStream(call, replica, arrays, scheduler);
    call.request(1);
    return new ServerCall.Listener<>() {
      private boolean hasRequest;

      @Override
      public void onMessage(DownloadRequest request) {
        if (hasRequest) {
          stream.recordAcknowledgement(request.getOffset());
          if (caller.role() == Role.SITE) {
            activityListener.accept(caller.id());
          }
        } else {
          hasRequest = true;
          try {
            startStream(caller.id(), authorizer.apply(request), stream);
          } catch (IOException | InterruptedException e) {
            throw GroupFailures.convertToRefusal(e);
          }
        }
        call.request(1);
      }

      @Override
      public void onHalfClose() {
        if (!hasRequest) {
          throw new RefusedException(Reason.MALFORMED, "the download has no request");
        }
        stream.finishAcknowledgements();
      }

      @Override
      public void onReady() {
        stream.sendAvailable();
      }

      @Override
      public void onCancel() {
        stream.release();
      }

      @Override
      public void onComplete() {
        stream.release();
      }
    };
  }

  private void startStream(String callerId, DownloadRequest request, DownloadStream stream)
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
                : leaseReaderFile(callerId, request.getBlob(), stream);
    StreamQuota<DownloadStream> quota = request.getForRound() ? roundQuota : readerQuota;
    // A version waits for a region's download, so its chunks queue for the event loop.
    boolean isUrgent = isSummary || (replica.tier == Tier.NATIONAL && request.getForRound());
    stream.openFile(lease, request, isUrgent ? 4 : 1, () -> quota.removeStream(stream));
    try {
      quota
          .admitStream(callerId, stream)
          .ifPresent(
              replaced ->
                  replaced.abort(
                      new RefusedException(Reason.BUSY, "replaced by a newer download")));
    } catch (RefusedException e) {
      stream.abort(e);
    }
    stream.start();
  }

  /** Returns the downloads' bytes per second while one waits for its turn. */
  public OptionalDouble findSaturatedRate() {
    return scheduler.findSaturatedRate();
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
  private FileLease leaseReaderFile(String callerId, BlobRef file, DownloadStream stream)
      throws IOException, InterruptedException {
    Semaphore permits =
        readerPermits.computeIfAbsent(callerId, _ -> new Semaphore(MAX_READER_STREAMS_PER_MEMBER));
    if (!permits.tryAcquire()) {
      throw new RefusedException(
          Reason.BUSY,
          callerId + " has " + MAX_READER_STREAMS_PER_MEMBER + " downloads in progress");
    }
    Context.current().addListener(_ -> permits.release(), Runnable::run);
    return readerFiles.leaseFile(file, stream::sendEmptyChunk);
  }
}
