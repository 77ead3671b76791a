package org.nareva.aggregator.transfers;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.rounds.ChildMonitor;
import org.nareva.aggregator.rounds.RoundRole;
import org.nareva.aggregator.rpc.Authorizer;
import org.nareva.aggregator.rpc.MethodBinder;
import org.nareva.aggregator.state.Tier;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.CopyRequest;
import org.nareva.protocol.v1.DownloadRequest;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.UploadChunk;
import org.nareva.transport.Callers;

/** Authorizes reservations, uploads and downloads. */
public final class TransferHandlers {
  private final LocalReplica replica;
  private final Authorizer authorizer;
  private final ChildMonitor children;
  private final UploadValidator validator;
  private final Uploads uploads;
  private final Downloads downloads;

  public TransferHandlers(
      LocalReplica replica,
      Authorizer authorizer,
      ChildMonitor children,
      RoundRole role,
      Downloads downloads) {
    this.replica = replica;
    this.authorizer = authorizer;
    this.children = children;
    validator = new UploadValidator(replica, role, children, new SummaryQueue(replica));
    uploads = new Uploads(replica, validator, role.findUploadMeter(), children::recordUpload);
    this.downloads = downloads;
  }

  public void bindMethods(MethodBinder binder, UploadChunkMarshaller marshaller) {
    binder.bindUnary(
        AggregatorGrpc.getReserveMethod(),
        offer -> {
          String childId = authorizer.requireChildAtLeader();
          return uploads.admitUpload(childId, validator.reserveOffer(childId, offer));
        });
    binder.bindMethod(
        marshaller.attachTo(AggregatorGrpc.getUploadMethod()),
        ServerCalls.asyncClientStreamingCall(
            response ->
                uploads.openStream(
                    authorizer.requireChildAtLeader(), response, /* isCopy= */ false)));
    var trials = new TrialUploads(replica, uploads.meter);
    binder.bindMethod(
        AggregatorGrpc.getUploadTrialMethod(),
        ServerCalls.asyncClientStreamingCall(
            response -> trials.openStream(authorizer.requireHostAtLeader(), response)));
    if (replica.tier == Tier.NATIONAL) {
      binder.bindUnary(
          AggregatorGrpc.getPlanSummaryMethod(),
          request ->
              validator.planSummary(
                  authorizer.requireChildAtLeader(), Callers.getCaller().id(), request));
    } else {
      binder.bindMethod(
          AggregatorGrpc.getWatchCopyRequestsMethod(),
          ServerCalls.asyncServerStreamingCall(
              (payload, response) ->
                  CopyRequests.startCall(
                      replica,
                      authorizer.requireChildAtLeader(),
                      payload,
                      (ServerCallStreamObserver<CopyRequest>) response)));
    }
    binder.bindMethod(
        marshaller.attachTo(AggregatorGrpc.getUploadCopyMethod()),
        ServerCalls.asyncClientStreamingCall(this::receiveCopy));
    binder.bindMethod(
        AggregatorGrpc.getDownloadMethod(),
        (call, _) ->
            downloads.createListener(call, this::authorizeDownload, children::recordActivity));
  }

  private StreamObserver<UploadChunk> receiveCopy(StreamObserver<Receipt> response) {
    return uploads.openStream(authorizer.requireChild(), response, /* isCopy= */ true);
  }

  private DownloadRequest authorizeDownload(DownloadRequest request) {
    // A restored national group fetches a region's copies, and another region its held summary.
    Member caller = Callers.getCaller();
    boolean isHeldSummary =
        caller.role() == Role.REGION && replica.heldSummaries.containsKey(request.getBlob());
    if (isHeldSummary || (caller.role() == Role.NATIONAL && replica.tier == Tier.REGIONAL)) {
      return request.toBuilder().setForRound(true).build();
    }
    authorizer.requireReader();
    return request;
  }
}
