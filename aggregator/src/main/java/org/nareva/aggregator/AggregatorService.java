package org.nareva.aggregator;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import org.nareva.aggregator.http.VersionSource;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.OpeningPolicy;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.state.TrainerFailures;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.ExpiringCertificates;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.config.Member;
import org.nareva.protocol.config.Role;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.BaseVersionRequest;
import org.nareva.protocol.v1.ChainRequest;
import org.nareva.protocol.v1.CheckInReply;
import org.nareva.protocol.v1.CheckInRequest;
import org.nareva.protocol.v1.ControlReply;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.DownloadChunk;
import org.nareva.protocol.v1.DownloadRequest;
import org.nareva.protocol.v1.HeaderBatch;
import org.nareva.protocol.v1.HeaderBatchReply;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.PollRequest;
import org.nareva.protocol.v1.PublishChunk;
import org.nareva.protocol.v1.PublishReply;
import org.nareva.protocol.v1.Reachability;
import org.nareva.protocol.v1.ReachabilityRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.ReplicaSignature;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.Reservation;
import org.nareva.protocol.v1.RosterFile;
import org.nareva.protocol.v1.RosterRequest;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.ShareBatch;
import org.nareva.protocol.v1.ShareBatchReply;
import org.nareva.protocol.v1.SignatureRequest;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.protocol.v1.SpendRequest;
import org.nareva.protocol.v1.StatusRequest;
import org.nareva.protocol.v1.UploadChunk;
import org.nareva.protocol.v1.VersionChain;
import org.nareva.protocol.v1.VersionReply;
import org.nareva.protocol.v1.VersionRequest;
import org.nareva.replication.NotLeaderException;
import org.nareva.transport.Callers;

/** The gRPC service of both tiers. It authorizes each call and delegates it. */
final class AggregatorService extends AggregatorGrpc.AggregatorImplBase {
  private static final int MAX_POLL_MILLIS = 1000;

  /** Bounds what a child can write to the log and to operators' screens. */
  private static final int MAX_CHECK_IN_SIZE = 4096;

  @FunctionalInterface
  interface Handler<T> {
    T handle() throws IOException, InterruptedException;
  }

  private final Replica replica;
  private final TierDuties duties;
  private final Presence presence;
  private final Intake intake;
  private final Uploads uploads;
  private final Downloads downloads;
  private final VersionSource versions;
  private final RosterUpdates rosters;
  private final Handover handover;
  private final SpendRegistry spends;

  AggregatorService(
      Replica replica,
      TierDuties duties,
      Presence presence,
      Intake intake,
      Uploads uploads,
      Downloads downloads,
      VersionSource versions,
      RosterUpdates rosters,
      Handover handover) {
    this.handover = handover;
    this.replica = replica;
    this.duties = duties;
    this.presence = presence;
    this.intake = intake;
    this.uploads = uploads;
    this.rosters = rosters;
    spends = new SpendRegistry(replica);
    this.downloads = downloads;
    this.versions = versions;
  }

  @Override
  public void getStatus(StatusRequest request, StreamObserver<ReplicaStatus> response) {
    // National replicas show the status on their dashboard.
    Member caller = Callers.getCaller();
    boolean isMonitor = caller.role() == Role.NATIONAL || caller.role() == Role.OPERATOR;
    if (!isMonitor) {
      // A child that is looking for the leader does not poll.
      presence.recordActivity(duties.getChildId(caller));
    }
    sendReply(response, () -> isMonitor ? createStatus() : createLeaderStatus().build());
  }

  @Override
  public void poll(PollRequest request, StreamObserver<RoundView> response) {
    requireChildAtLeader();
    sendReply(
        response,
        () -> {
          Signal.Subscription change = replica.applied.viewChanged.subscribe();
          if (isKnown(replica.getRound(), request)) {
            change.await(
                Duration.ofMillis(Math.clamp(request.getWaitMillis(), 0, MAX_POLL_MILLIS)));
            replica.requireLeader();
          }
          Round round = replica.getRound();
          RoundView view = Rounds.createView(round);
          return isKnown(round, request)
              ? view.toBuilder().clearSpec().clearBaseVersion().build()
              : view;
        });
  }

  @Override
  public void checkIn(CheckInRequest request, StreamObserver<CheckInReply> response) {
    String childId = requireChildAtLeader();
    if (request.getSerializedSize() > MAX_CHECK_IN_SIZE) {
      throw new RefusedException(
          Reason.MALFORMED, "check-in exceeds " + MAX_CHECK_IN_SIZE + " bytes");
    }
    sendReply(
        response,
        () -> {
          // Committing even a repeated check-in makes the read of the highest header linearizable.
          replica.commit(
              Commands.forChild(request.getRound(), childId).setCheckIn(request).build());
          Signed highest = replica.getState().getHighestHeadersMap().get(childId);
          return highest == null
              ? CheckInReply.getDefaultInstance()
              : CheckInReply.newBuilder().setHighestHeader(highest).build();
        });
  }

  @Override
  public void getSpend(SpendRequest request, StreamObserver<SpendRecord> response) {
    String childId = requireChildAtLeader();
    sendReply(
        response,
        () ->
            duties instanceof RegionalDuties region
                ? region.getSpend(childId)
                : spends.getSpend(childId, request.getSiteId()));
  }

  @Override
  public void recordHeaders(HeaderBatch batch, StreamObserver<HeaderBatchReply> response) {
    Callers.require(_ -> replica.tier == Tier.NATIONAL);
    String regionId = requireChildAtLeader();
    sendReply(response, () -> spends.recordHeaders(regionId, batch));
  }

  @Override
  public void reserve(Offer offer, StreamObserver<Reservation> response) {
    String childId = requireChildAtLeader();
    sendReply(response, () -> intake.reserveOffer(childId, offer));
  }

  @Override
  public StreamObserver<UploadChunk> upload(StreamObserver<Receipt> response) {
    String childId = requireChildAtLeader();
    // With a handler, replying to a cancelled call is a no-op instead of an exception.
    ((ServerCallStreamObserver<Receipt>) response).setOnCancelHandler(() -> {});
    return uploads.openStream(childId, response);
  }

  @Override
  public void forwardShares(ShareBatch batch, StreamObserver<ShareBatchReply> response) {
    NationalDuties national = requireNationalTier();
    String regionId = requireChildAtLeader();
    sendReply(
        response,
        () -> {
          national.relayBatch(regionId, batch);
          return ShareBatchReply.getDefaultInstance();
        });
  }

  @Override
  public void download(DownloadRequest request, StreamObserver<DownloadChunk> response) {
    // A restored national group fetches the files that a region has copied.
    Member caller = Callers.getCaller();
    if (caller.role() == Role.NATIONAL && replica.tier == Tier.REGIONAL) {
      request = request.toBuilder().setForRound(true).build();
    } else {
      requireReader();
    }
    Runnable onProgress =
        caller.role() == Role.SITE ? () -> presence.recordActivity(caller.id()) : () -> {};
    try {
      downloads.start(
          caller.id(), request, (ServerCallStreamObserver<DownloadChunk>) response, onProgress);
    } catch (IOException | InterruptedException e) {
      throw Replica.convertToRefusal(e);
    }
  }

  @Override
  public void getVersion(VersionRequest request, StreamObserver<VersionReply> response) {
    requireReader();
    OptionalLong number =
        request.hasNumber() ? OptionalLong.of(request.getNumber()) : OptionalLong.empty();
    sendVersion(response, () -> versions.getVersion(number));
  }

  @Override
  public void getVersionChain(ChainRequest request, StreamObserver<VersionChain> response) {
    requireReader();
    sendReply(response, () -> versions.getChain(request));
  }

  @Override
  public void getBaseVersion(BaseVersionRequest request, StreamObserver<VersionReply> response) {
    NationalDuties national = requireNationalTier();
    requireChildAtLeader();
    sendVersion(response, () -> national.getBaseVersion(request.getRound()));
  }

  @Override
  public void signVersion(SignatureRequest request, StreamObserver<ReplicaSignature> response) {
    NationalDuties national = requireNationalTier();
    Callers.require(this::isPeer);
    sendReply(response, () -> national.signRecord(request.getRecord()));
  }

  @Override
  public void control(ControlRequest request, StreamObserver<ControlReply> response) {
    requireOperatorAtLeader();
    sendReply(
        response,
        () -> {
          if (request.hasPublishRoster()) {
            rosters.publishRoster(request.getPublishRoster());
          } else {
            replica.commit(Commands.forRound(0).setControl(request).build());
          }
          return ControlReply.getDefaultInstance();
        });
  }

  @Override
  public StreamObserver<PublishChunk> publishModel(StreamObserver<PublishReply> response) {
    requireOperatorAtLeader();
    requireConfirmedTerm();
    ModelPublisher.Call call = requireNationalTier().openPublication(Callers.getCaller().id());
    ((ServerCallStreamObserver<PublishReply>) response).setOnCancelHandler(() -> {});
    return new StreamObserver<>() {
      @Override
      public void onNext(PublishChunk chunk) {
        call.receiveChunk(chunk);
      }

      @Override
      public void onCompleted() {
        sendReply(response, call::finish);
      }

      @Override
      public void onError(Throwable cause) {
        // Nothing is stored before the stream completes.
      }
    };
  }

  @Override
  public void getRoster(RosterRequest request, StreamObserver<RosterFile> response) {
    // A restored national group may need a region's roster before it can authenticate.
    Member caller = Callers.getCaller();
    if (!isPeer(caller) && caller.role() != Role.NATIONAL) {
      requireReader();
    }
    Roster roster = replica.getRoster();
    sendReply(
        response,
        () ->
            roster.getVersion() > request.getKnownVersion()
                ? RosterFile.newBuilder().setContent(roster.toBytes()).build()
                : RosterFile.getDefaultInstance());
  }

  @Override
  public void getReachability(ReachabilityRequest request, StreamObserver<Reachability> response) {
    Member leader = Callers.require(this::isPeer);
    replica.requireReady();
    sendReply(response, () -> handover.measureReachability(leader.id(), request));
  }

  ReplicaStatus createStatus() {
    GroupState state = replica.getState();
    Round round = state.getRound();
    ReplicaStatus.Builder status = createLeaderStatus();
    if (status.getLeader()) {
      status.setConnectedChildren(
          presence.countConnected(replica.getSchedule().getMinSiteTimeout()));
    }
    if (replica.tier == Tier.NATIONAL) {
      OpeningPolicy.findFinishCause(state, replica.getRoster()).ifPresent(status::setFinishCause);
      status.setReady(status.getReady() && replica.confirmation.getConfirmedTerm() > 0);
      if (status.getLeader() && replica.confirmation.needsRecovery()) {
        status.setRecoveryProgress(replica.confirmation.getDetail());
      }
    }
    return status
        .setReady(status.getReady() && replica.group.hasAllPayloads())
        .setView(Rounds.createView(round))
        .setCheckedInSites(Rounds.countCheckedInSites(round))
        .setAcceptedChildren(Rounds.getAcceptedChildren(round).size())
        .addAllRecentRounds(state.getRecentRoundsList())
        .setLatestVersion(Math.max(0, state.getVersionsCount() - 1))
        .setPaused(!state.getPauseCause().isEmpty())
        .setPauseCause(state.getPauseCause())
        .setFailureEvidence(TrainerFailures.getEvidence(state))
        .addAllExpiringCertificates(
            new ExpiringCertificates(replica.config, Instant.now()).createReport())
        .build();
  }

  /** Returns the few fields that leader discovery needs, since children ask often. */
  private ReplicaStatus.Builder createLeaderStatus() {
    return ReplicaStatus.newBuilder()
        .setNodeId(replica.config.getSelf().id())
        .setRosterVersion(replica.getRoster().getVersion())
        .setTerm(replica.group.getTerm())
        .setLeaderId(replica.group.findLeaderId().orElse(""))
        .setLeader(replica.group.isLeader())
        .setReady(replica.group.isReady())
        .setAppliedIndex(replica.group.getAppliedIndex());
  }

  private NationalDuties requireNationalTier() {
    if (duties instanceof NationalDuties national) {
      return national;
    }
    throw new RefusedException(Reason.UNAUTHORIZED, "only the national tier serves this call");
  }

  private boolean isPeer(Member caller) {
    return caller.role().isAggregator() && caller.group().equals(replica.config.getSelf().group());
  }

  /** Admits operators and this group's children. */
  private Member requireReader() {
    Member caller = Callers.getCaller();
    if (caller.role() != Role.OPERATOR) {
      duties.getChildId(caller);
    }
    return caller;
  }

  private void requireOperatorAtLeader() {
    Callers.require(caller -> caller.role() == Role.OPERATOR && replica.tier == Tier.NATIONAL);
    replica.requireLeader();
  }

  private String requireChildAtLeader() {
    String childId = duties.getChildId(Callers.getCaller());
    replica.requireLeader();
    presence.recordActivity(childId);
    requireConfirmedTerm();
    return childId;
  }

  /** A national group that may have been restored must not act on its state. */
  private void requireConfirmedTerm() {
    try {
      if (replica.tier == Tier.NATIONAL) {
        replica.confirmation.awaitConfirmed();
      }
    } catch (InterruptedException e) {
      throw handleInterrupt();
    }
  }

  private static RefusedException handleInterrupt() {
    Thread.currentThread().interrupt();
    return new RefusedException(Reason.BUSY, "the replica is stopping");
  }

  private static boolean isKnown(Round round, PollRequest request) {
    return round.getNumber() == request.getKnownRound()
        && round.getPhase() == request.getKnownPhase();
  }

  private static void sendVersion(
      StreamObserver<VersionReply> response, Handler<SignedVersion> handler) {
    sendReply(response, () -> VersionReply.newBuilder().setVersion(handler.handle()).build());
  }

  static <T> void sendReply(StreamObserver<T> response, Handler<T> handler) {
    try {
      response.onNext(handler.handle());
      response.onCompleted();
    } catch (IOException | NotLeaderException e) {
      throw Replica.convertToRefusal(e);
    } catch (InterruptedException e) {
      throw handleInterrupt();
    }
  }
}
