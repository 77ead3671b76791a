package org.nareva.aggregator.transfers;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.rounds.ChildMonitor;
import org.nareva.aggregator.rpc.Authorizer;
import org.nareva.aggregator.rpc.MethodBinder;
import org.nareva.aggregator.state.Tier;
import org.nareva.protocol.config.Member;
import org.nareva.protocol.config.Role;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.DownloadChunk;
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
      UploadValidator validator,
      Uploads uploads,
      Downloads downloads) {
    this.replica = replica;
    this.authorizer = authorizer;
    this.children = children;
    this.validator = validator;
    this.uploads = uploads;
    this.downloads = downloads;
  }

  public void bindMethods(MethodBinder binder, UploadChunkMarshaller marshaller) {
    binder.bindUnary(
        AggregatorGrpc.getReserveMethod(),
        offer -> validator.reserveOffer(authorizer.requireChildAtLeader(), offer));
    binder.bindMethod(
        marshaller.getUploadMethod(), ServerCalls.asyncClientStreamingCall(this::upload));
    binder.bindMethod(
        AggregatorGrpc.getDownloadMethod(), ServerCalls.asyncServerStreamingCall(this::download));
  }

  private StreamObserver<UploadChunk> upload(StreamObserver<Receipt> response) {
    String childId = authorizer.requireChildAtLeader();
    // With a handler, replying to a cancelled call is a no-op instead of an exception.
    ((ServerCallStreamObserver<Receipt>) response).setOnCancelHandler(() -> {});
    return uploads.openStream(childId, response);
  }

  private void download(DownloadRequest request, StreamObserver<DownloadChunk> response) {
    // A restored national group fetches the files that a region has copied.
    Member caller = Callers.getCaller();
    if (caller.role() == Role.NATIONAL && replica.tier == Tier.REGIONAL) {
      request = request.toBuilder().setForRound(true).build();
    } else {
      authorizer.requireReader();
    }
    Runnable onProgress =
        caller.role() == Role.SITE ? () -> children.recordActivity(caller.id()) : () -> {};
    try {
      downloads.start(
          caller.id(), request, (ServerCallStreamObserver<DownloadChunk>) response, onProgress);
    } catch (IOException | InterruptedException e) {
      throw LocalReplica.convertToRefusal(e);
    }
  }
}
