package org.nareva.keyholder;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.stub.StreamObserver;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.config.RosterState;
import org.nareva.keyholder.checkpoint.ApprovedHeaders;
import org.nareva.keyholder.checkpoint.HolderCheckpoint;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ApproveRequest;
import org.nareva.protocol.v1.KeyHolderGrpc;
import org.nareva.protocol.v1.KeyHolderStatus;
import org.nareva.protocol.v1.KeyHolderStatusRequest;
import org.nareva.protocol.v1.KeyUsageReply;
import org.nareva.protocol.v1.KeyUsageReport;
import org.nareva.protocol.v1.Manifest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RosterVote;
import org.nareva.protocol.v1.RosterVoteRequest;
import org.nareva.protocol.v1.RoundKeyRequest;
import org.nareva.protocol.v1.ShareDelivery;
import org.nareva.protocol.v1.ShareDeliveryReply;
import org.nareva.protocol.v1.ShareSum;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.UnmaskRequest;
import org.nareva.transport.Callers;

/** Authorizes each call, passes it to the state machine and reports the outcome. */
final class KeyHolderService extends KeyHolderGrpc.KeyHolderImplBase {
  private static final Set<Role> ROUND_CALLERS = EnumSet.of(Role.NATIONAL);
  private static final Set<Role> STATUS_CALLERS = EnumSet.of(Role.NATIONAL, Role.OPERATOR);

  private final NodeConfig config;
  private final KeyHolderState state;
  private final HolderCheckpoint checkpoint;
  private final RosterVoter voter;
  final ApprovedHeaders headers;
  final DrainState drain = new DrainState(System::nanoTime);
  private final Consumer<KeyHolderEvent> listener;

  KeyHolderService(
      NodeConfig config,
      KeyHolderState state,
      HolderCheckpoint checkpoint,
      Consumer<KeyHolderEvent> listener) {
    this.checkpoint = checkpoint;
    voter = new RosterVoter(config, checkpoint);
    this.config = config;
    this.state = state;
    headers = new ApprovedHeaders(checkpoint, config::getMembership);
    this.listener = listener;
  }

  @Override
  public void getRoundKey(RoundKeyRequest request, StreamObserver<Signed> response) {
    handleCall(
        "GetRoundKey",
        ROUND_CALLERS,
        response,
        () -> {
          requireRosterVersion(request.getRosterVersion());
          requireNoPendingRevocation(request.getRound());
          drain.admitKeyRequest(request.getRound());
          checkpoint.recordKeyRound(request.getRound());
          Signed key = state.getRoundKey(request.getRound());
          listener.accept(new KeyHolderEvent.RoundKeyIssued(request.getRound()));
          return key;
        });
  }

  @Override
  public void deliverShares(ShareDelivery request, StreamObserver<ShareDeliveryReply> response) {
    handleCall(
        "DeliverShares",
        ROUND_CALLERS,
        response,
        () -> {
          ShareDeliveryReply reply = state.deliverShares(request);
          listener.accept(
              new KeyHolderEvent.SharesDelivered(
                  request.getHeadersCount(), reply.getUnopenableSitesList()));
          return reply;
        });
  }

  @Override
  public void approve(ApproveRequest request, StreamObserver<Signed> response) {
    handleCall(
        "Approve",
        ROUND_CALLERS,
        response,
        () -> {
          ByteString manifest = readManifest(request);
          Signed approval = state.approve(manifest);
          headers.startStoring(manifest);
          listener.accept(new KeyHolderEvent.ManifestApproved(Hashes.compute(manifest)));
          return approval;
        });
  }

  @Override
  public void unmask(UnmaskRequest request, StreamObserver<ShareSum> response) {
    handleCall(
        "Unmask",
        ROUND_CALLERS,
        response,
        () -> {
          // A site that loses its ledger must be able to find every release that was unmasked.
          headers.storeManifest(state.getApprovedManifest(request.getManifestHash()));
          ShareSum sum = state.unmask(request.getManifestHash(), request.getApprovals());
          listener.accept(new KeyHolderEvent.ShareSumReleased(request.getManifestHash()));
          return sum;
        });
  }

  @Override
  public void reportKeyUsage(KeyUsageReport report, StreamObserver<KeyUsageReply> response) {
    handleCall(
        "ReportKeyUsage",
        ROUND_CALLERS,
        response,
        () -> drain.applyReport(report, state.getStatus()));
  }

  @Override
  public void getStatus(KeyHolderStatusRequest request, StreamObserver<KeyHolderStatus> response) {
    handleCall(
        "GetStatus",
        STATUS_CALLERS,
        response,
        () ->
            state.getStatus().toBuilder()
                .setIsEmpty(!checkpoint.isReady())
                .setHasFailedDisk(!checkpoint.isWritable())
                .build());
  }

  @Override
  public void signRoster(RosterVoteRequest request, StreamObserver<RosterVote> response) {
    handleCall(
        "SignRoster",
        STATUS_CALLERS,
        response,
        () ->
            RosterVote.newBuilder()
                .setSignature(voter.signRoster(request.getContent(), Callers.getCaller()))
                .build());
  }

  private ByteString readManifest(ApproveRequest request) {
    try {
      return request.getFullHash().isEmpty()
          ? request.getManifest()
          : state.expandManifest(Manifest.parseFrom(request.getManifest()), request.getFullHash());
    } catch (InvalidProtocolBufferException e) {
      throw new RefusedException(Reason.MALFORMED, "the manifest is invalid: " + e.getMessage());
    }
  }

  /** Aggregators that never activate a roster must not keep its revoked members in new rounds. */
  private void requireNoPendingRevocation(long round) {
    RosterState rosters = config.getRosters().getState();
    Roster published = rosters.published().roster();
    if (round > state.getStatus().getRound()
        && published.getRevocations().size() > rosters.active().roster().getRevocations().size()) {
      throw new RefusedException(
          Reason.ROUND_NOT_READY,
          "round %d needs roster %d, which revokes a member"
              .formatted(round, published.getVersion()));
    }
  }

  /** A key under another roster would enter the spec, and then refuse its shares. */
  private void requireRosterVersion(long requested) {
    long version = config.getRoster().getVersion();
    if (requested != 0 && requested != version) {
      throw new RefusedException(
          requested > version ? Reason.ROUND_NOT_READY : Reason.INVALID_SPEC,
          "the round names roster %d, and this holder has %d".formatted(requested, version));
    }
  }

  private <T> void handleCall(
      String method, Set<Role> allowedRoles, StreamObserver<T> response, Supplier<T> handler) {
    T reply;
    try {
      Callers.require(caller -> allowedRoles.contains(caller.role()));
      reply = handler.get();
    } catch (RefusedException e) {
      listener.accept(new KeyHolderEvent.Refused(method, e.getRefusal()));
      throw e;
    }
    response.onNext(reply);
    response.onCompleted();
  }
}
