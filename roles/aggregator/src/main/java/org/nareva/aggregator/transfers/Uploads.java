package org.nareva.aggregator.transfers;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.GroupFailures;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.Signal;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.state.UploadMeter;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.Blobs;
import org.nareva.documents.PayloadKind;
import org.nareva.documents.RoundSpec;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Combination;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.Reservation;
import org.nareva.protocol.v1.UploadChunk;
import org.nareva.replication.CorruptPayloadException;
import org.nareva.replication.NotLeaderException;
import org.nareva.replication.PayloadWriter;
import org.nareva.storage.BlobId;
import org.nareva.transport.ReadListeners;
import org.nareva.transport.Refusals;
import org.nareva.transport.ServerLimits;

/**
 * The upload streams in progress: at most one for each child, and in a region as many as its {@link
 * UploadMeter} allows. A stream buffers one flow-control window, so memory does not grow with the
 * number of children.
 */
final class Uploads {
  private static final Duration SLOT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration SLOT_LEASE_DURATION = Duration.ofSeconds(3);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration IDLE_CHECK_INTERVAL = Duration.ofSeconds(1);

  /** A follower may apply the reservation only after the region has started its copy. */
  private static final Duration COPY_RESERVATION_TIMEOUT = Duration.ofSeconds(2);

  /** A summary never waits for a follower, so its next chunk is deframed while one is stored. */
  private static final int SUMMARY_READ_AHEAD_COUNT = 3;

  private record OpenUpload(
      Round round,
      Child child,
      @Nullable Combination combination,
      PayloadWriter writer,
      UploadFingerprint fingerprint) {
    long getSize() {
      return (combination == null ? child.getOffer().getPayload() : combination.getPayload())
          .getSize();
    }
  }

  @FunctionalInterface
  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  /** The national tier measures only trials, and reads no result. */
  final UploadMeter meter;

  private final LocalReplica replica;
  private final UploadValidator validator;
  private final Consumer<String> activityListener;
  private final UploadSlots slots;
  private final Map<String, UploadStream> streams = new HashMap<>();
  private boolean isMonitoring;

  /** For each child, the last round in which its bytes did not match their hash. */
  private final Map<String, Long> mismatchRounds = new ConcurrentHashMap<>();

  /** {@code activityListener} receives a child's id while its bytes arrive. */
  Uploads(
      LocalReplica replica,
      UploadValidator validator,
      Optional<UploadMeter> regionalMeter,
      Consumer<String> activityListener) {
    this.replica = replica;
    this.validator = validator;
    this.activityListener = activityListener;
    meter = regionalMeter.orElseGet(() -> new UploadMeter(System.nanoTime()));
    // The national tier's window shrinks with the number of regions, so that all fit at once.
    slots =
        regionalMeter.isPresent()
            ? new UploadSlots(
                UploadMeter.MAX_UPLOAD_COUNT,
                () -> meter.countFreeStreams(System.nanoTime()),
                SLOT_LEASE_DURATION)
            : new UploadSlots(Integer.MAX_VALUE, () -> Integer.MAX_VALUE, SLOT_LEASE_DURATION);
  }

  /** Returns {@code reservation} once the child may open its stream, or as queued. */
  Reservation admitUpload(String childId, Reservation reservation) throws InterruptedException {
    if (!reservation.hasReceipt() && !slots.awaitLease(childId, SLOT_TIMEOUT)) {
      // After a refusal, the site's backoff would leave slots idle.
      return reservation.toBuilder().setIsQueued(true).build();
    }
    return reservation;
  }

  /** A copy is only stored, so that the leader need not push it. Its receipt is empty. */
  StreamObserver<UploadChunk> openStream(
      String childId, StreamObserver<Receipt> response, boolean isCopy) {
    var stream = new UploadStream(childId, (ServerCallStreamObserver<Receipt>) response, isCopy);
    // With a handler, replying to a cancelled call is a no-op instead of an exception.
    stream.response.setOnCancelHandler(() -> {});
    stream.response.disableAutoRequest();
    UploadStream previous = addStream(stream);
    if (previous != null) {
      previous.sendRefusal(new RefusedException(Reason.BUSY, "superseded by a newer upload"));
    }
    if (!isCopy) {
      ReadListeners.setListener(stream::recordRead);
    }
    stream.response.request(replica.tier == Tier.NATIONAL ? SUMMARY_READ_AHEAD_COUNT : 1);
    return stream;
  }

  private synchronized @Nullable UploadStream addStream(UploadStream stream) {
    if ((stream.isCopy && streams.containsKey(stream.childId))
        || !slots.tryClaim(stream.childId, stream)) {
      stream.metered.ifPresent(upload -> upload.endUpload(System.nanoTime()));
      throw createBusyRefusal();
    }
    if (!isMonitoring) {
      isMonitoring = true;
      Thread.ofVirtual().name("upload-monitor").start(this::monitorStreams);
    }
    return streams.put(stream.childId, stream);
  }

  private synchronized RefusedException createBusyRefusal() {
    return new RefusedException(Reason.BUSY, streams.size() + " uploads are in progress");
  }

  private synchronized void removeStream(UploadStream stream) {
    stream.metered.ifPresent(upload -> upload.endUpload(System.nanoTime()));
    streams.remove(stream.childId, stream);
    slots.releaseSlot(stream.childId, stream);
  }

  private synchronized List<UploadStream> listStreamsOrStopMonitor() {
    isMonitoring = !streams.isEmpty();
    return List.copyOf(streams.values());
  }

  private void monitorStreams() {
    try {
      while (true) {
        Signal.Subscription change = replica.applied.viewChanged.subscribe();
        List<UploadStream> openStreams = listStreamsOrStopMonitor();
        if (openStreams.isEmpty()) {
          return;
        }
        openStreams.forEach(stream -> stream.runStep(stream::requireUseful));
        slots.issueLeases();
        change.await(IDLE_CHECK_INTERVAL);
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("nothing interrupts the upload monitor", e);
    }
  }

  /**
   * gRPC serializes its callbacks. Any thread may end it, also while one is blocked on the disk.
   */
  private final class UploadStream implements StreamObserver<UploadChunk> {
    private final String childId;
    private final ServerCallStreamObserver<Receipt> response;
    private final boolean isCopy;
    private final AtomicBoolean ended = new AtomicBoolean();
    private volatile @Nullable OpenUpload upload;
    private volatile long lastChunkNanos = System.nanoTime();
    private volatile boolean isFinishing;
    private long nextOffset;

    /** Present for a site's own upload. */
    private final Optional<UploadMeter.Upload> metered;

    // A chunk can take seconds, and a relay's connection reports no reads.
    private long readByteCount;
    private long chunkByteCount;

    UploadStream(String childId, ServerCallStreamObserver<Receipt> response, boolean isCopy) {
      this.childId = childId;
      this.response = response;
      this.isCopy = isCopy;
      metered =
          replica.tier == Tier.REGIONAL && !isCopy
              ? Optional.of(meter.startUpload(childId, System.nanoTime()))
              : Optional.empty();
    }

    @Override
    public void onNext(UploadChunk chunk) {
      chunkByteCount += chunk.getData().size();
      recordActivity(chunkByteCount);
      runStep(() -> receiveChunk(chunk));
    }

    private void recordRead(long byteCount) {
      readByteCount += byteCount;
      recordActivity(readByteCount);
    }

    private void recordActivity(long totalBytes) {
      lastChunkNanos = System.nanoTime();
      activityListener.accept(childId);
      metered.ifPresent(upload -> upload.recordTotal(totalBytes, System.nanoTime()));
      slots.issueLeases();
    }

    @Override
    public void onCompleted() {
      isFinishing = true;
      metered.ifPresent(upload -> upload.recordLastByte(System.nanoTime()));
      slots.issueLeases();
      runStep(this::finishUpload);
    }

    @Override
    public void onError(Throwable cause) {
      ended.set(true);
      releaseResources();
    }

    private void receiveChunk(UploadChunk chunk) throws IOException, InterruptedException {
      if (upload == null) {
        Optional<Receipt> receipt =
            UploadValidator.findReceipt(replica.getRound(), chunk.getRound(), childId);
        if (receipt.isPresent() && !isCopy) {
          sendReceipt(validator.confirmReceipt(receipt.get()));
          return;
        }
        // The chunk's byte strings share a pooled array.
        Combination combination =
            chunk.hasCombination() && replica.tier == Tier.NATIONAL
                ? Combination.parseFrom(chunk.getCombination().toByteArray())
                : null;
        upload = openUpload(chunk.getRound(), combination);
        nextOffset = chunk.getOffset();
        metered.ifPresent(started -> started.setStartOffset(nextOffset));
        if (ended.get()) {
          releaseResources();
        }
      }
      boolean isReplicated = writeChunk(upload, chunk);
      if (!isCopy) {
        upload.fingerprint().startStoredSegments();
      }
      long size = upload.getSize();
      if (replica.group.isLeader()) {
        replica.listener.accept(
            new AggregatorEvent.UploadProgressed(chunk.getRound(), childId, nextOffset, size));
      }
      if (isReplicated || nextOffset == size) {
        response.request(1);
        return;
      }
      // On another thread, so that the waiting uploads hold no chunk in the heap.
      PayloadWriter writer = upload.writer();
      Step wait =
          () -> {
            writer.awaitFollowers();
            response.request(1);
          };
      Thread.startVirtualThread(() -> runStep(wait));
    }

    private OpenUpload openUpload(long number, @Nullable Combination combination)
        throws IOException, InterruptedException {
      if (isCopy) {
        List<String> ids = combination == null ? List.of(childId) : combination.getRegionIdsList();
        replica.applied.stateChanged.waitUntil(
            () -> hasOffers(number, ids), COPY_RESERVATION_TIMEOUT);
      }
      Round round = replica.getRound();
      Rounds.requireCollecting(round, number);
      Child child = Rounds.getChild(round, childId);
      if (child.hasRefusal()) {
        throw new RefusedException(child.getRefusal());
      }
      if (!child.hasOffer()) {
        throw new RefusedException(Reason.NOT_RESERVED, childId + " has no reservation");
      }
      RoundSpec spec = replica.getSpec(round.getSpec());
      if (combination != null) {
        validator.verifyCombination(round, childId, combination);
      }
      BlobId id =
          Blobs.toId(
              combination == null ? child.getOffer().getPayload() : combination.getPayload());
      PayloadKind kind = PayloadKind.fromSiteCount(child.getOffer().getHeadersCount());
      PayloadWriter writer =
          replica
              .getPayloads()
              .openUpload(id, /* isDirect= */ isCopy || replica.tier == Tier.NATIONAL);
      return new OpenUpload(
          round,
          child,
          combination,
          writer,
          new UploadFingerprint(writer, spec, kind, replica.work));
    }

    private boolean hasOffers(long number, List<String> childIds) {
      Round round = replica.getRound();
      return round.getNumber() == number
          && childIds.stream().allMatch(id -> Rounds.getChild(round, id).hasOffer());
    }

    /** Skips the bytes that this replica already has. Returns false if the followers lag. */
    private boolean writeChunk(OpenUpload open, UploadChunk chunk) throws IOException {
      PayloadWriter writer = open.writer();
      int length = chunk.getData().size();
      if (chunk.getRound() != open.round().getNumber()
          || chunk.getOffset() != nextOffset
          || length > ServerLimits.MAX_UPLOAD_CHUNK_SIZE
          || nextOffset < 0
          || nextOffset > open.getSize() - length) {
        throw new RefusedException(
            Reason.MALFORMED,
            "chunk with offset=%d and length=%d does not continue a payload of size=%d"
                .formatted(chunk.getOffset(), length, open.getSize()));
      }
      if (nextOffset > writer.getOffset()) {
        throw new RefusedException(
            Reason.WRONG_OFFSET, "the group has only " + writer.getOffset() + " bytes");
      }
      int storedLength = (int) Math.min(length, writer.getOffset() - nextOffset);
      nextOffset += length;
      return writer.append(chunk.getData().substring(storedLength).asReadOnlyByteBuffer());
    }

    private void finishUpload() throws IOException, InterruptedException {
      OpenUpload open = upload;
      if (open == null) {
        throw new RefusedException(Reason.MALFORMED, "the upload has no chunk");
      }
      long number = open.round().getNumber();
      if (open.writer().getOffset() < open.getSize()) {
        throw new RefusedException(Reason.WRONG_OFFSET, "the upload ended before its last byte");
      }
      try {
        if (isCopy) {
          open.writer().finish();
          sendReceipt(Receipt.getDefaultInstance());
        } else if (open.combination() != null) {
          sendReceipt(
              validator.acceptCombination(
                  open.round(),
                  open.child(),
                  open.combination(),
                  open.writer(),
                  open.fingerprint()));
        } else {
          sendReceipt(
              validator.acceptPayload(
                  open.round(),
                  open.child(),
                  open.writer(),
                  open.fingerprint(),
                  () -> metered.ifPresent(durable -> durable.recordDurability(System.nanoTime()))));
        }
      } catch (CorruptPayloadException e) {
        // The first mismatch may be this group's own stored prefix, so the child starts again.
        boolean isRepeated =
            !isCopy
                && open.combination() == null
                && Objects.equals(mismatchRounds.put(childId, number), number);
        String detail = "the uploaded bytes do not match the payload's hash";
        throw isRepeated
            ? validator.rejectChild(
                number, childId, new RefusedException(Reason.HASH_MISMATCH, detail))
            : new RefusedException(Reason.WRONG_OFFSET, detail);
      }
    }

    /** Refuses a stream that is idle, or that can no longer be accepted here. */
    private void requireUseful() {
      if (!isCopy) {
        replica.requireLeader();
      }
      if (isFinishing) {
        return;
      }
      // A sealed round still answers a child that it has accepted, so the child must ask again.
      OpenUpload open = upload;
      Round round = replica.getRound();
      if (open != null
          && (round.getNumber() != open.round().getNumber()
              || Rounds.isAtLeast(
                  round.getPhase(), isCopy ? Phase.PHASE_ENDED : Phase.PHASE_SEALED))) {
        throw new RefusedException(Reason.WRONG_OFFSET, "the round's list is sealed");
      }
      if (System.nanoTime() - lastChunkNanos > IDLE_TIMEOUT.toNanos()) {
        throw new RefusedException(Reason.BUSY, "no bytes for " + IDLE_TIMEOUT.toSeconds() + " s");
      }
    }

    private void runStep(Step step) {
      try {
        if (!ended.get()) {
          step.run();
        }
      } catch (IOException | InterruptedException | RuntimeException e) {
        if (!(ended.get() || e instanceof RefusedException || e instanceof NotLeaderException)) {
          replica.listener.accept(new AggregatorEvent.StepFailed("Upload from " + childId, e));
        }
        sendRefusal(GroupFailures.convertToRefusal(e));
      }
    }

    private void sendReceipt(Receipt receipt) {
      if (tryEnd()) {
        response.onNext(receipt);
        response.onCompleted();
      }
    }

    private void sendRefusal(RefusedException refusal) {
      if (tryEnd()) {
        response.onError(Refusals.toStatusException(refusal));
      }
    }

    private boolean tryEnd() {
      if (ended.getAndSet(true)) {
        return false;
      }
      releaseResources();
      return true;
    }

    private void releaseResources() {
      removeStream(this);
      OpenUpload open = upload;
      if (open != null) {
        open.writer().close();
        if (!isFinishing) {
          open.fingerprint().cancelSegments();
        }
      }
    }
  }
}
