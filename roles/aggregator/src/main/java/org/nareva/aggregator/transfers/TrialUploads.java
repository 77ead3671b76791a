package org.nareva.aggregator.transfers;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.group.GroupFailures;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.PayloadSizes;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.state.UploadMeter;
import org.nareva.client.Blobs;
import org.nareva.config.Roster;
import org.nareva.config.TaskDimensions;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.TrialChunk;
import org.nareva.protocol.v1.TrialReply;
import org.nareva.replication.PayloadWriter;
import org.nareva.storage.BlobId;
import org.nareva.transport.Refusals;

/** Stores trial uploads on a majority, like payloads. Each child has at most one in progress. */
final class TrialUploads {
  private final LocalReplica replica;
  private final UploadMeter meter;
  private final Map<String, PayloadWriter> writers = new ConcurrentHashMap<>();

  TrialUploads(LocalReplica replica, UploadMeter meter) {
    this.meter = meter;
    this.replica = replica;
  }

  StreamObserver<TrialChunk> openStream(String childId, StreamObserver<TrialReply> response) {
    // With a handler, replying to a cancelled call is a no-op instead of an exception.
    ((ServerCallStreamObserver<TrialReply>) response).setOnCancelHandler(() -> {});
    return new TrialStream(childId, response);
  }

  private PayloadWriter openWriter(String childId, BlobRef content) throws IOException {
    Roster roster = replica.getRoster();
    int siteCount = replica.tier == Tier.NATIONAL ? roster.getSites(childId).size() : 1;
    long limit =
        PayloadSizes.computeLimit(TaskDimensions.getLimit(roster.getSettings()), siteCount);
    if (content.getSize() > limit) {
      throw new RefusedException(
          Reason.MALFORMED,
          "the trial has size=%d; the limit is %d".formatted(content.getSize(), limit));
    }
    // A child that named a stored or a future payload could supersede its writer.
    BlobId id = Blobs.toId(content);
    if (replica.getPayloads().contains(id)
        || replica.getRound().getChildrenList().stream()
            .anyMatch(child -> Rounds.getStoredFile(child).equals(content))) {
      throw new RefusedException(Reason.MALFORMED, "the trial's content is not new");
    }
    PayloadWriter writer = replica.getPayloads().openUpload(id, /* isDirect= */ false);
    Optional.ofNullable(writers.put(childId, writer)).ifPresent(PayloadWriter::close);
    return writer;
  }

  /** gRPC serializes its callbacks. */
  private final class TrialStream implements StreamObserver<TrialChunk> {
    private final String childId;
    private final StreamObserver<TrialReply> response;
    private final UploadMeter.Upload metered = meter.startUpload(null, System.nanoTime());
    private @Nullable PayloadWriter writer;
    private boolean isProbe;
    private boolean hasFailed;

    TrialStream(String childId, StreamObserver<TrialReply> response) {
      this.childId = childId;
      this.response = response;
    }

    @Override
    public void onNext(TrialChunk chunk) {
      if (hasFailed) {
        return;
      }
      try {
        if (writer == null) {
          writer = openWriter(childId, chunk.getContent());
          isProbe = chunk.getIsProbe();
        }
        writer.write(chunk.getData().asReadOnlyByteBuffer());
        metered.recordTotal(writer.getOffset(), System.nanoTime());
      } catch (IOException | RuntimeException e) {
        sendRefusal(e);
      }
    }

    @Override
    public void onCompleted() {
      if (hasFailed) {
        return;
      }
      try {
        if (writer == null) {
          throw new RefusedException(Reason.MALFORMED, "the trial has no chunk");
        }
        metered.recordLastByte(System.nanoTime());
        writer.finish();
        writer.awaitMajority();
        metered.recordDurability(System.nanoTime());
        replica.applied.stateChanged.raise();
      } catch (IOException | RuntimeException e) {
        sendRefusal(e);
        return;
      }
      closeWriter();
      response.onNext(
          TrialReply.newBuilder()
              .setNextProbeSize(isProbe ? metered.computeNextProbeSize() : 0)
              .build());
      response.onCompleted();
    }

    @Override
    public void onError(Throwable cause) {
      closeWriter();
    }

    private void sendRefusal(Exception failure) {
      hasFailed = true;
      closeWriter();
      response.onError(Refusals.toStatusException(GroupFailures.convertToRefusal(failure)));
    }

    private void closeWriter() {
      metered.endUpload(System.nanoTime());
      if (writer != null && writers.remove(childId, writer)) {
        writer.close();
      }
    }
  }
}
