package org.nareva.aggregator.transfers;

import io.grpc.stub.ServerCallStreamObserver;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.Rounds;
import org.nareva.client.Blobs;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.CopyRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.replication.CopySource;
import org.nareva.storage.BlobId;

/** The leader's side of one site's {@code WatchCopyRequests} call. Thread-safe. */
final class CopyRequests implements CopySource {
  private final ServerCallStreamObserver<CopyRequest> response;

  private CopyRequests(ServerCallStreamObserver<CopyRequest> response) {
    this.response = response;
  }

  static void startCall(
      LocalReplica replica,
      String siteId,
      BlobRef payload,
      ServerCallStreamObserver<CopyRequest> response) {
    BlobId id = Blobs.toId(payload);
    if (!Rounds.getChild(replica.getRound(), siteId).getOffer().getPayload().equals(payload)) {
      throw new RefusedException(Reason.NOT_RESERVED, siteId + " has not reserved this payload");
    }
    // Only a standby's leader serves the sites of an adopted region.
    if (replica.isAdopted()) {
      response.onCompleted();
      return;
    }
    var source = new CopyRequests(response);
    response.setOnCancelHandler(() -> replica.getPayloads().removeCopySource(id, source));
    replica.getPayloads().addCopySource(id, source);
  }

  @Override
  public synchronized void startCopy(String replicaId, long offset) {
    response.onNext(CopyRequest.newBuilder().setReplicaId(replicaId).setOffset(offset).build());
  }

  @Override
  public synchronized void stopCopy() {
    response.onNext(CopyRequest.getDefaultInstance());
  }
}
