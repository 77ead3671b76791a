package org.nareva.aggregator.transfers;

import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.rounds.ChildMonitor;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.Blobs;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.UploadChunk;
import org.nareva.replication.CorruptPayloadException;
import org.nareva.replication.NotLeaderException;
import org.nareva.replication.PayloadWriter;
import org.nareva.transport.Refusals;
import org.nareva.transport.ServerLimits;

/**
 * The upload streams in progress: at most one for each child and {@link #MAX_STREAMS} in all. A
 * stream buffers one flow-control window, so memory does not grow with the number of children.
 */
public final class Uploads {
  private static final int MAX_STREAMS = 128;
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(20);

  private record OpenUpload(Round round, Child child, PayloadWriter writer) {}

  @FunctionalInterface
  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private final LocalReplica replica;
  private final UploadValidator validator;
  private final ChildMonitor children;
  private final Map<String, Stream> streams = new ConcurrentHashMap<>();

  /** For each child, the last round in which its bytes did not match their hash. */
  private final Map<String, Long> mismatchRounds = new ConcurrentHashMap<>();

  public Uploads(LocalReplica replica, UploadValidator validator, ChildMonitor children) {
    this.replica = replica;
    this.validator = validator;
    this.children = children;
  }

  StreamObserver<UploadChunk> openStream(String childId, StreamObserver<Receipt> response) {
    Stream stream = new Stream(childId, response);
    Stream previous;
    synchronized (streams) {
      if (streams.size() >= MAX_STREAMS && !streams.containsKey(childId)) {
        throw new RefusedException(Reason.BUSY, MAX_STREAMS + " uploads are in progress");
      }
      previous = streams.put(childId, stream);
    }
    if (previous != null) {
      // The previous stream may be in the middle of a step, which this one must not wait for.
      Thread.startVirtualThread(
          () ->
              previous.runStep(
                  () -> previous.sendRefusal(Reason.BUSY, "superseded by a newer upload")));
    }
    return stream;
  }

  /** Ends the streams that are idle, or that can no longer be accepted here. Does not block. */
  public void abortStale() {
    streams.values().forEach(Stream::abortIfStale);
  }

  private final class Stream implements StreamObserver<UploadChunk> {
    private final String childId;
    private final StreamObserver<Receipt> response;
    private final ReentrantLock lock = new ReentrantLock();
    private @Nullable OpenUpload upload;
    private long lastActiveNanos = System.nanoTime();
    private long nextOffset;
    private boolean ended;

    Stream(String childId, StreamObserver<Receipt> response) {
      this.childId = childId;
      this.response = response;
    }

    @Override
    public void onNext(UploadChunk chunk) {
      children.recordActivity(childId);
      runStep(() -> receiveChunk(chunk));
    }

    @Override
    public void onCompleted() {
      runStep(this::finishUpload);
    }

    @Override
    public void onError(Throwable cause) {
      runStep(this::release);
    }

    private void receiveChunk(UploadChunk chunk) throws IOException {
      if (upload == null) {
        Round round = replica.getRound();
        Optional<Receipt> receipt = UploadValidator.findReceipt(round, chunk.getRound(), childId);
        if (receipt.isPresent()) {
          sendReceipt(receipt.get());
          return;
        }
        upload = openUpload(round, chunk.getRound());
        nextOffset = chunk.getOffset();
      }
      PayloadWriter writer = upload.writer();
      long size = upload.child().getOffer().getPayload().getSize();
      int length = chunk.getData().size();
      if (chunk.getRound() != upload.round().getNumber()
          || chunk.getOffset() != nextOffset
          || length > ServerLimits.MAX_UPLOAD_CHUNK_SIZE
          || nextOffset < 0
          || nextOffset > size - length) {
        throw new RefusedException(
            Reason.MALFORMED,
            "chunk with offset=%d and length=%d does not continue a payload of size=%d"
                .formatted(chunk.getOffset(), length, size));
      }
      if (nextOffset > writer.getOffset()) {
        throw new RefusedException(
            Reason.WRONG_OFFSET, "the group has only " + writer.getOffset() + " bytes");
      }
      int storedLength = (int) Math.min(length, writer.getOffset() - nextOffset);
      for (ByteBuffer data : chunk.getData().substring(storedLength).asReadOnlyByteBufferList()) {
        if (data.hasRemaining()) {
          writer.write(data);
        }
      }
      nextOffset += length;
      replica.listener.accept(
          new AggregatorEvent.UploadProgressed(chunk.getRound(), childId, nextOffset, size));
    }

    private OpenUpload openUpload(Round round, long number) throws IOException {
      Rounds.requireCollecting(round, number);
      Child child = Rounds.getChild(round, childId);
      if (child.hasRefusal()) {
        throw new RefusedException(child.getRefusal());
      }
      if (!child.hasOffer()) {
        throw new RefusedException(Reason.NOT_RESERVED, childId + " has no reservation");
      }
      return new OpenUpload(
          round,
          child,
          replica.getPayloads().openWriter(Blobs.toId(child.getOffer().getPayload())));
    }

    private void finishUpload() throws IOException, InterruptedException {
      if (upload == null) {
        throw new RefusedException(Reason.MALFORMED, "the upload has no chunk");
      }
      long number = upload.round().getNumber();
      if (upload.writer().getOffset() < upload.child().getOffer().getPayload().getSize()) {
        throw new RefusedException(Reason.WRONG_OFFSET, "the upload ended before its last byte");
      }
      Path payload;
      try {
        payload = upload.writer().finish();
      } catch (CorruptPayloadException e) {
        // The first mismatch may be this group's own stored prefix, so the child starts again.
        Long previousRound = mismatchRounds.put(childId, number);
        String detail = "the uploaded bytes do not match the payload's hash";
        throw previousRound != null && previousRound == number
            ? validator.rejectChild(
                number, childId, new RefusedException(Reason.HASH_MISMATCH, detail))
            : new RefusedException(Reason.WRONG_OFFSET, detail);
      }
      sendReceipt(validator.acceptPayload(upload.round(), upload.child(), payload));
    }

    void abortIfStale() {
      if (!lock.tryLock()) {
        return;
      }
      try {
        if (ended) {
          return;
        }
        replica.requireLeader();
        if (upload != null) {
          // A sealed round still answers a child that it has accepted, so the child must ask again.
          Round round = replica.getRound();
          if (round.getNumber() != upload.round().getNumber()
              || Rounds.isAtLeast(round.getPhase(), Phase.PHASE_SEALED)) {
            throw new RefusedException(Reason.WRONG_OFFSET, "the round's list is sealed");
          }
        }
        if (System.nanoTime() - lastActiveNanos > IDLE_TIMEOUT.toNanos()) {
          sendRefusal(Reason.BUSY, "no chunk for " + IDLE_TIMEOUT.toSeconds() + " s");
        }
      } catch (RefusedException e) {
        sendRefusal(e);
      } finally {
        lock.unlock();
      }
    }

    private void runStep(Step step) {
      lock.lock();
      try {
        if (!ended) {
          step.run();
          lastActiveNanos = System.nanoTime();
        }
      } catch (RefusedException | NotLeaderException e) {
        sendRefusal(LocalReplica.convertToRefusal(e));
      } catch (IOException | InterruptedException | RuntimeException e) {
        replica.listener.accept(new AggregatorEvent.StepFailed("Upload from " + childId, e));
        sendRefusal(LocalReplica.convertToRefusal(e));
      } finally {
        lock.unlock();
      }
    }

    private void sendReceipt(Receipt receipt) {
      release();
      response.onNext(receipt);
      response.onCompleted();
    }

    private void sendRefusal(Reason reason, String detail) {
      sendRefusal(new RefusedException(reason, detail));
    }

    private void sendRefusal(RefusedException refusal) {
      if (!ended) {
        release();
        response.onError(Refusals.toStatusException(refusal));
      }
    }

    private void release() {
      ended = true;
      streams.remove(childId, this);
      if (upload != null) {
        upload.writer().close();
      }
    }
  }
}
