package org.nareva.bench.node;

import com.google.protobuf.ByteString;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.bench.control.NodeEvent;
import org.nareva.bench.control.NodeEvent.Kind;
import org.nareva.bench.workload.Fault;
import org.nareva.bench.workload.Workload;
import org.nareva.config.Member;
import org.nareva.protocol.v1.UploadChunk;
import org.nareva.replication.PayloadWriter;
import org.nareva.transport.ServerLimits;

/**
 * Reports an aggregator's events to the runner.
 *
 * <p>In a round with an {@code uploading} trigger it also splits each upload's first chunk in two,
 * so that even a payload of one chunk is seen partly stored. That includes other groups' triggers,
 * for a standby.
 */
final class AggregatorProbe implements Consumer<AggregatorEvent>, ServerInterceptor {
  private final RunnerConnection runner;
  private final String nodeId;
  private final String groupId;
  private final Workload workload;

  AggregatorProbe(RunnerConnection runner, Member self, Workload workload) {
    this(runner, self.id(), self.group(), workload);
  }

  /** A standby reports the events of an adopted region under that region's {@code groupId}. */
  private AggregatorProbe(
      RunnerConnection runner, String nodeId, String groupId, Workload workload) {
    this.runner = runner;
    this.nodeId = nodeId;
    this.groupId = groupId;
    this.workload = workload;
  }

  @Override
  public void accept(AggregatorEvent event) {
    switch (event) {
      case AggregatorEvent.LeadershipChanged change ->
          runner.report(
              createEvent(
                  change.leader() ? Kind.LEADERSHIP_GAINED : Kind.LEADERSHIP_LOST,
                  0,
                  change.term(),
                  ""));
      case AggregatorEvent.Committed commit when commit.leader() ->
          runner.report(createEvent(Kind.COMMITTED, commit.round(), 0, ""));
      case AggregatorEvent.RoundOpened opened -> reportTrigger(Kind.OPENED, opened.round(), 0, "");
      case AggregatorEvent.SpecCommitted spec ->
          runner.report(createEvent(Kind.SPEC_COMMITTED, spec.round(), 0, ""));
      case AggregatorEvent.UploadProgressed upload when isHoldPoint(upload) ->
          reportTrigger(Kind.UPLOADING, upload.round(), 0, upload.childId());
      case AggregatorEvent.RegionMoved move ->
          runner.report(
              createEvent(
                  Kind.MOVED, move.round(), 0, move.regionId() + " moved to " + move.groupId()));
      case AggregatorEvent.Adopted(String regionId, AggregatorEvent adopted)
          when adopted instanceof AggregatorEvent.ChildAccepted
              || adopted instanceof AggregatorEvent.Sealed
              || adopted instanceof AggregatorEvent.UploadProgressed
              || adopted instanceof AggregatorEvent.RoundRefused ->
          new AggregatorProbe(runner, nodeId, regionId, workload).accept(adopted);
      case AggregatorEvent.ChildAccepted accepted ->
          reportTrigger(Kind.ACCEPTED, accepted.round(), accepted.acceptedCount(), "");
      case AggregatorEvent.Sealed sealed ->
          reportTrigger(Kind.SEALED, sealed.round(), sealed.childCount(), "");
      case AggregatorEvent.Unmasking unmasking ->
          reportTrigger(Kind.UNMASKING, unmasking.round(), 0, "");
      case AggregatorEvent.VersionSaved saved ->
          reportTrigger(Kind.SAVED, saved.round(), saved.version(), "");
      case AggregatorEvent.RoundRefused refused ->
          reportTrigger(
              Kind.REFUSED,
              refused.round(),
              0,
              refused.refusal().getReason() + ": " + refused.refusal().getDetail());
      default -> {}
    }
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      @Override
      @SuppressWarnings("unchecked") // Q is UploadChunk wherever it is cast.
      public void onMessage(Q message) {
        if (message instanceof UploadChunk chunk
            && chunk.getOffset() == 0
            && hasUploadTrigger(chunk.getRound(), _ -> true)) {
          ByteString data = chunk.getData();
          int half = data.size() / 2;
          super.onMessage((Q) chunk.toBuilder().setData(data.substring(0, half)).build());
          super.onMessage(
              (Q) chunk.toBuilder().setOffset(half).setData(data.substring(half)).build());
        } else {
          super.onMessage(message);
        }
      }
    };
  }

  private boolean hasUploadTrigger(long round, Predicate<String> isTriggerGroup) {
    return workload.faults().stream()
        .filter(fault -> fault.round() == round && fault.trigger() instanceof Fault.Uploading)
        .anyMatch(fault -> isTriggerGroup.test(fault.getTriggerGroupId()));
  }

  private boolean isHoldPoint(AggregatorEvent.UploadProgressed upload) {
    return hasUploadTrigger(upload.round(), groupId::equals)
        && upload.offset() >= computeHoldOffset(upload.size())
        && upload.offset() < upload.size();
  }

  /**
   * Returns the leader's offset at which a majority is certain to store 40% of {@code size} bytes,
   * but at most the half at which {@code mid_upload} sites stop. The leader reports a chunk before
   * it waits for its followers, so they can lag by that chunk too.
   */
  static long computeHoldOffset(long size) {
    long maxLag = PayloadWriter.MAX_MAJORITY_LAG + ServerLimits.MAX_UPLOAD_CHUNK_SIZE;
    return Math.min(size * 2 / 5 + maxLag, size / 2);
  }

  private void reportTrigger(Kind kind, long round, long value, String detail) {
    runner.reportTrigger(createEvent(kind, round, value, detail));
  }

  private NodeEvent createEvent(Kind kind, long round, long value, String detail) {
    return new NodeEvent(0, kind, nodeId, groupId, round, value, detail);
  }
}
