package org.nareva.keyholder.checkpoint;

import io.grpc.stub.StreamObserver;
import java.util.function.Supplier;
import org.nareva.config.Role;
import org.nareva.protocol.v1.BlobPage;
import org.nareva.protocol.v1.BlobsRequest;
import org.nareva.protocol.v1.CertificateRequest;
import org.nareva.protocol.v1.CertifiedCount;
import org.nareva.protocol.v1.CertifiedCountRequest;
import org.nareva.protocol.v1.CheckpointsGrpc;
import org.nareva.protocol.v1.ClaimRequest;
import org.nareva.protocol.v1.HolderReply;
import org.nareva.protocol.v1.JoinRequest;
import org.nareva.protocol.v1.Proposal;
import org.nareva.protocol.v1.SectionRequest;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Vote;
import org.nareva.transport.Callers;

/** Authorizes each call, and passes it to the {@link HolderCheckpoint}. */
public final class CheckpointService extends CheckpointsGrpc.CheckpointsImplBase {
  private final HolderCheckpoint checkpoint;

  public CheckpointService(HolderCheckpoint checkpoint) {
    this.checkpoint = checkpoint;
  }

  @Override
  public void claimEpoch(ClaimRequest request, StreamObserver<HolderReply> response) {
    // An operator may only ask for a report.
    boolean isOperatorQuery =
        Callers.getCaller().role() == Role.OPERATOR
            && request.equals(ClaimRequest.getDefaultInstance());
    handleCall(
        isOperatorQuery ? Role.OPERATOR : Role.NATIONAL,
        response,
        () -> checkpoint.claimEpoch(request));
  }

  @Override
  public void joinHolders(JoinRequest request, StreamObserver<Vote> response) {
    handleCall(Role.NATIONAL, response, () -> checkpoint.joinHolders(request));
  }

  @Override
  public void signCheckpoint(Proposal request, StreamObserver<Vote> response) {
    handleCall(Role.NATIONAL, response, () -> checkpoint.signCheckpoint(request));
  }

  @Override
  public void storeCertificate(CertificateRequest request, StreamObserver<Vote> response) {
    handleCall(Role.NATIONAL, response, () -> checkpoint.storeCertificate(request));
  }

  @Override
  public void storeSection(SectionRequest request, StreamObserver<Vote> response) {
    handleCall(Role.NATIONAL, response, () -> checkpoint.storeSection(request));
  }

  @Override
  public void getCertifiedCount(
      CertifiedCountRequest request, StreamObserver<CertifiedCount> response) {
    handleCall(
        Role.NATIONAL,
        response,
        () -> CertifiedCount.newBuilder().setRecordCount(checkpoint.getCertifiedCount()).build());
  }

  @Override
  public void readBlobs(BlobsRequest request, StreamObserver<BlobPage> response) {
    handleCall(Role.NATIONAL, response, () -> checkpoint.readBlobs(request.getHash()));
  }

  @Override
  public void allowReseed(Signed request, StreamObserver<Vote> response) {
    handleCall(
        Role.OPERATOR,
        response,
        () -> {
          checkpoint.allowReseed(request);
          return Vote.getDefaultInstance();
        });
  }

  private static <T> void handleCall(Role role, StreamObserver<T> response, Supplier<T> handler) {
    Callers.require(caller -> caller.role() == role);
    response.onNext(handler.get());
    response.onCompleted();
  }
}
