package org.nareva.aggregator.rounds;

import io.grpc.BindableService;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.checkpoint.CheckpointClient;
import org.nareva.aggregator.checkpoint.HolderConnections;
import org.nareva.aggregator.copies.CopyAuditor;
import org.nareva.aggregator.copies.RegionClients;
import org.nareva.aggregator.copies.RegionUpdates;
import org.nareva.aggregator.group.AppliedState;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.http.VersionSource;
import org.nareva.aggregator.recovery.Certifier;
import org.nareva.aggregator.recovery.InvalidVersions;
import org.nareva.aggregator.recovery.NationalRecovery;
import org.nareva.aggregator.rpc.Authorizer;
import org.nareva.aggregator.rpc.MethodBinder;
import org.nareva.aggregator.rpc.OperatorHandlers;
import org.nareva.aggregator.serving.FileSource;
import org.nareva.aggregator.signing.NationalVersions;
import org.nareva.aggregator.signing.SignatureCollector;
import org.nareva.aggregator.signing.SummarySignatures;
import org.nareva.aggregator.signing.VersionSigner;
import org.nareva.aggregator.spend.SpendRegistry;
import org.nareva.aggregator.state.Action;
import org.nareva.aggregator.state.AssignmentPolicy;
import org.nareva.aggregator.state.Assignments;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.GrantPolicy;
import org.nareva.aggregator.state.Liveness;
import org.nareva.aggregator.state.NationalPolicy;
import org.nareva.aggregator.state.NationalTally;
import org.nareva.aggregator.state.PaidRounds;
import org.nareva.aggregator.state.PolicyClock;
import org.nareva.aggregator.state.RecoveryGrace;
import org.nareva.aggregator.state.Rosters;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.ServedVersions;
import org.nareva.aggregator.state.StoragePolicy;
import org.nareva.aggregator.state.TaskOpenings;
import org.nareva.aggregator.unmasking.KeyHolders;
import org.nareva.aggregator.unmasking.KeyUsageReporter;
import org.nareva.aggregator.unmasking.ShareRelay;
import org.nareva.aggregator.unmasking.VersionPublisher;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.Summary;
import org.nareva.aggregator.versions.DerivationScheduler;
import org.nareva.aggregator.versions.FileRepair;
import org.nareva.aggregator.versions.ModelPublisher;
import org.nareva.aggregator.versions.NationalFileSource;
import org.nareva.aggregator.versions.VersionDeriver;
import org.nareva.aggregator.versions.VersionWriter;
import org.nareva.aggregator.watermarks.NationalWatermarks;
import org.nareva.config.Member;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.documents.RoundSpec;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.AggregatorGrpc;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.HostNotice;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.RoundDirective;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.ShareBatchReply;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.transport.Delegation;

/** The national tier: its children are regions, and it drives the key holders. */
public final class NationalRole implements TierRole {

  private final LocalReplica replica;

  private final ShareRelay shareRelay;
  private final VersionPublisher versionPublisher;
  private final NationalVersions versions;
  private final KeyHolders keyHolders;
  private final KeyUsageReporter keyUsage;
  private final NationalWatermarks watermarks;
  private final VersionWriter versionWriter;
  private final ModelPublisher publisher;
  private final VersionDeriver deriver;
  private final DerivationScheduler derivationScheduler;
  private final FileRepair fileRepair;
  private final VersionSigner signer;
  private final SignatureCollector signatures;
  private final RegionClients regions;
  private final RegionUpdates regionUpdates;
  private final CopyAuditor copyAuditor;
  private final HolderConnections holderConnections;
  private final Certifier certifier;
  private final RoundKeyMonitor keys;
  private final ChildMonitor children;

  /** By group id, in this term. */
  private final Map<String, AssignmentPolicy.Availability> availabilities =
      new ConcurrentHashMap<>();

  /** Only the leader loop uses these three. */
  private boolean wasRecovering;

  private long lastConfirmedNanos;

  private DeliveryOutage deliveryOutage = new DeliveryOutage();

  private volatile TaskOpenings taskOpenings = new TaskOpenings();

  /** Null unless the last decision was about a round with a spec. */
  private volatile @Nullable NationalTally tally;

  /** Only the leader loop uses it, to replace {@code tally} once a decision is complete. */
  private @Nullable NationalTally nextTally;

  public NationalRole(LocalReplica replica, ChildMonitor children) throws IOException {
    this.children = children;
    this.replica = replica;
    keyHolders = new KeyHolders(replica.config);
    watermarks = new NationalWatermarks(replica, keyHolders);
    replica.group.getWatermarks().setStore(watermarks);
    keyUsage = new KeyUsageReporter(replica, keyHolders);
    keys = new RoundKeyMonitor(replica, keyHolders, this);
    versionWriter = new VersionWriter(replica);
    deriver = new VersionDeriver(replica);
    derivationScheduler = new DerivationScheduler(replica, deriver);
    holderConnections = new HolderConnections(replica.config);
    var checkpoints =
        new CheckpointClient(holderConnections, replica::getRoster, new SecureRandom());
    signer = new VersionSigner(replica, deriver, checkpoints);
    signatures = new SignatureCollector(replica, signer);
    regions = new RegionClients(replica.config);
    fileRepair = new FileRepair(replica, deriver, regions);
    regionUpdates = new RegionUpdates(replica, regions, signatures);
    copyAuditor = new CopyAuditor(replica, regions, regionUpdates);
    var invalidVersions = new InvalidVersions(replica, signatures);
    var recovery =
        new NationalRecovery(
            replica, checkpoints, keyHolders, regions, fileRepair, invalidVersions);
    certifier =
        new Certifier(replica, checkpoints, recovery, signatures, regionUpdates, invalidVersions);
    publisher = new ModelPublisher(replica, certifier, deriver);
    shareRelay = new ShareRelay(replica, keyHolders);
    versionPublisher =
        new VersionPublisher(
            replica, keyHolders, shareRelay, versionWriter, deriver, regionUpdates);
    versions = new NationalVersions(replica, signatures, checkpoints);
  }

  @Override
  public VersionSource getVersionSource() {
    return versions;
  }

  @Override
  public void bindMethods(MethodBinder binder, Authorizer authorizer) {
    var spends = new SpendRegistry(replica, holderConnections);
    binder.bindUnary(
        AggregatorGrpc.getGetSpendMethod(),
        request -> spends.getSpend(authorizer.requireHostAtLeader(), request));
    binder.bindUnary(
        AggregatorGrpc.getRecordHeadersMethod(),
        batch -> spends.recordHeaders(authorizer.requireChildAtLeader(), batch));

    binder.bindUnary(
        AggregatorGrpc.getRecordReceiptsMethod(),
        batch -> ReceiptForwarder.recordBatch(replica, authorizer.requireChildAtLeader(), batch));
    binder.bindUnary(
        AggregatorGrpc.getForwardSharesMethod(),
        batch -> {
          shareRelay.relayBatch(authorizer.requireChildAtLeader(), batch);
          return ShareBatchReply.getDefaultInstance();
        });

    binder.bindUnary(
        AggregatorGrpc.getSignVersionMethod(),
        request -> {
          authorizer.requirePeer();
          return signer.signRecord(request);
        });

    OperatorHandlers.bindPublishModel(binder, authorizer, publisher);
  }

  @Override
  public void confirmAcceptance(long round, String childId) throws InterruptedException {
    NationalWatermarks.awaitStored(replica);
  }

  @Override
  public void checkShares(Offer offer, ShareBundle shares, RoundSpec spec)
      throws InterruptedException {
    shareRelay.checkShares(offer, shares, spec);
  }

  @Override
  public List<BindableService> getServices() {
    return List.of(watermarks);
  }

  @Override
  public String getChildId(Member caller) {
    if (caller.role() != Role.REGION) {
      throw new RefusedException(Reason.UNAUTHORIZED, caller.id() + " is not a regional replica");
    }
    String regionId = Delegation.findChildId().orElse(caller.group());
    if (!regionId.equals(caller.group()) && !replica.getRoster().isHost(caller, regionId)) {
      throw new RefusedException(
          Reason.UNAUTHORIZED, caller.group() + " is no standby of the region that it names");
    }
    return regionId;
  }

  @Override
  public boolean isAssignee(String regionId, Member caller) {
    return Assignments.getAssigneeId(
            regionId, Assignments.getAssignment(replica.getRound(), regionId))
        .equals(caller.group());
  }

  @Override
  public void recordReport(String regionId, Member caller, ChildReport report) {
    if (regionId.equals(caller.group())) {
      AssignmentPolicy.Availability previous = availabilities.get(regionId);
      AssignmentPolicy.Availability next =
          availabilities.compute(
              regionId,
              (_, last) -> AssignmentPolicy.recordReport(last, report, System.nanoTime()));
      if (next != null
          && (previous == null
              || previous.sinceNanos() != next.sinceNanos()
              || !isAssignee(regionId, caller))) {
        replica.applied.stateChanged.raise();
      }
    }
  }

  @Override
  public HostNotice createNotice(Member caller) {
    return HostNotice.newBuilder()
        .addAllAdoptedRegionIds(Assignments.listAdoptedIds(replica.getRound(), caller.group()))
        .build();
  }

  @Override
  public List<Header> verifyOffer(String childId, Offer offer, RoundSpec spec) {
    Summary summary =
        Summary.newBuilder()
            .setRegionId(childId)
            .setPayload(offer.getPayload())
            .setSignature(offer.getSignature())
            .build();
    SummarySignatures.verifySummary(summary, spec, replica.getRoster());
    return shareRelay.verifyHeaders(childId, offer.getHeadersList(), spec);
  }

  @Override
  public Optional<RoundView> createView(GroupState state) {
    boolean needsBase =
        state.getRound().getNumber() > 0
            && !Rounds.isAtLeast(state.getRound().getPhase(), Phase.PHASE_SEALED);
    if (!replica.recovery.isConfirmed() || (needsBase && !PaidRounds.isBaseVersionServed(state))) {
      return Optional.empty();
    }
    SignedVersion base = state.getRecovery().getServed().getHead().getVersion();
    return Optional.of(
        Rounds.createView(state.getRound()).toBuilder().setBaseVersion(base).build());
  }

  @Override
  public boolean mayOfferSpec(Round round, String childId, long subscribedAtNanos) {
    return keys.confirmsSpec(round, subscribedAtNanos);
  }

  @Override
  public Optional<Function<String, RoundDirective>> createDirectives(
      Map<String, Duration> contactAges, long nowNanos) {
    Duration quorumAge = replica.group.getQuorumAge();
    return Optional.ofNullable(tally)
        .map(current -> current.createDirectives(contactAges, nowNanos))
        .map(directives -> directives.andThen(each -> GrantPolicy.limitLease(each, quorumAge)));
  }

  @Override
  public Set<Action> decide(
      AppliedState.TimedState timed, long activeSinceNanos, Liveness liveness, PolicyClock clock) {
    nextTally = null;
    try {
      return decideActions(timed, activeSinceNanos, liveness, clock);
    } finally {
      tally = nextTally;
    }
  }

  private Set<Action> decideActions(
      AppliedState.TimedState timed, long activeSinceNanos, Liveness liveness, PolicyClock clock) {
    if (!replica.recovery.isConfirmed()) {
      // A failover's recovery takes a few round trips, and so extends no deadline.
      wasRecovering |=
          !replica.recovery.hasConfirmedTerm()
              || timed.state().getRecovery().getInProgress()
              || clock.hasElapsed(lastConfirmedNanos, OutageDetector.THRESHOLD);
      return certifier.decideActions(timed.state());
    }
    lastConfirmedNanos = clock.getNowNanos();
    // A recovery may have finished since the caller read its state.
    AppliedState.TimedState confirmed = replica.applied.getCurrent();

    Set<Action> actions = certifier.decideActions(confirmed.state());
    wasRecovering |=
        deliveryOutage.recordState(
            liveness.reports().isEmpty(),
            replica.isStorageUnavailable || replica.work.hasOverdueOperation(),
            confirmed,
            replica.getSchedule(),
            clock);
    if (ServedVersions.mayExtendChain(confirmed.state())) {
      if (wasRecovering) {
        wasRecovering = false;
        replica.recoveryGrace = new RecoveryGrace(clock.getNowNanos());
      }
      actions.addAll(decideRound(confirmed, activeSinceNanos, liveness, clock));
    }
    return actions;
  }

  private Set<Action> decideRound(
      AppliedState.TimedState timed, long activeSinceNanos, Liveness liveness, PolicyClock clock) {
    if (publisher.isWaiting(clock)
        && Chains.countVersions(timed.state()) > 0
        && !Rounds.isInProgress(timed.state().getRound())) {
      return Set.of();
    }
    // The disks are checked from the first region's report on, without which there is no spec.
    boolean awaitsDiskCheck = !liveness.reports().isEmpty() && !replica.hasCheckedDisks();
    if ((awaitsDiskCheck || replica.isStorageUnavailable)
        && StoragePolicy.isBeforeSpec(timed.state().getRound())) {
      // Not even a refusal is proposed, since a failed log write stops a replica.
      return Set.of();
    }
    Roster roster = replica.getRoster();
    Round round = timed.state().getRound();
    if (Rounds.isInProgress(round) && roster.getVersion() > round.getRosterVersion()) {
      String detail =
          "roster " + roster.getVersion() + " is an emergency, and took effect during the round";
      return Set.of(
          new Action.Propose(
              Commands.createRefusal(round.getNumber(), Reason.INVALID_SPEC, detail)));
    }
    if (roster.getVersion() != Rosters.getActive(timed.state()).getVersion()) {
      // RosterUpdates is about to adopt the committed roster, or to commit this one.
      return Set.of();
    }
    long inPhaseSinceNanos =
        activeSinceNanos + Math.max(0, timed.phaseStartedAtNanos() - activeSinceNanos);
    PaidRounds.KeyReport keyReport = keys.getReport(NationalPolicy.getKeyRound(timed.state()));
    var inputs =
        new NationalPolicy.Inputs(
            roster,
            keyReport,
            keys.reachesRegion(),
            Assignments.dropStaleReports(round, liveness),
            getOpenedAtNanos(timed),
            replica.recoveryGrace.adjustPhaseStart(inPhaseSinceNanos),
            clock,
            taskOpenings);
    if (!StoragePolicy.isBeforeSpec(round)) {
      nextTally =
          new NationalTally(
              timed.state(),
              inputs,
              replica.isStorageUnavailable || replica.work.hasOverdueOperation());
    }
    Set<Action> actions = new LinkedHashSet<>(NationalPolicy.decide(timed.state(), inputs));
    List<Command> moves = AssignmentPolicy.decideMoves(round, inputs, availabilities);
    if (!moves.isEmpty()) {
      // No list omits a region that is about to move, and its silence counts from the move.
      actions.removeIf(Action.Propose.class::isInstance);
      for (Command move : moves) {
        children.recordActivity(move.getChildId());
        actions.add(new Action.Propose(move));
      }
    }
    return actions;
  }

  @Override
  public void perform(Action action) throws IOException, InterruptedException {
    switch ((Action.National) action) {
      case Action.Initialize _ -> versionWriter.saveInitial();
      case Action.Certify certification -> certifier.certifyChanges(certification.term());
      case Action.PrepareVersion preparation -> certifier.prepareVersion(preparation);
      case Action.CheckHolders _ -> certifier.checkHolders();
      case Action.UpdateRegion update -> regionUpdates.updateRegion(update.regionId());
      case Action.CopyNewVersions _ -> copyAuditor.copyNewVersions();
      case Action.ScanArchive _ -> copyAuditor.scanArchive();
      case Action.CollectKeys collection -> keys.collectKeys(collection.round());
      case Action.ConfirmKeys _ -> keys.confirmKeys(replica.getSpec(replica.getRound().getSpec()));
      case Action.Publish publication -> versionPublisher.publishVersion(publication.round());
    }
  }

  @Override
  public FileSource openFileSource() {
    return new NationalFileSource(replica, deriver);
  }

  @Override
  public boolean reachesUpstream(Duration timeout) throws InterruptedException {
    return keyHolders.reachesThreshold(timeout);
  }

  @Override
  public CompletableFuture<List<String>> findUnreachableHolders(Duration timeout) {
    return replica.group.isLeader()
        ? keyHolders.findUnreachableIds(timeout)
        : CompletableFuture.completedFuture(List.of());
  }

  @Override
  public boolean reachesRegion(Duration timeout) throws InterruptedException {
    return regionUpdates.reachesRegions(1, timeout);
  }

  @Override
  public boolean reachesEveryRegion(Duration timeout) throws InterruptedException {
    return regionUpdates.reachesRegions(replica.getRoster().getRegionIds().size(), timeout);
  }

  @Override
  public void addLeaderStatus(ReplicaStatus.Builder status) {
    GroupState state = replica.getState();
    status.addAllConflictingRegions(regionUpdates.listConflictingIds());
    status.addAllUndercopiedVersions(copyAuditor.listDeficientVersions());
    String unserved =
        "version %d is not served yet".formatted(Math.max(0, Chains.countVersions(state) - 1));
    String failure = certifier.getFailure();
    if (!replica.recovery.isConfirmed()) {
      status.setRecoveryProgress(replica.recovery.getDetail());
    } else if (ServedVersions.findLatest(state).isEmpty()) {
      status.setRecoveryProgress(failure.isEmpty() ? unserved : unserved + "; " + failure);
    } else if (!failure.isEmpty() && !PaidRounds.isBaseVersionServed(state)) {
      status.setDelayCause(unserved + "; " + failure);
    }
  }

  @Override
  public void setLeading(boolean leading) {
    lastConfirmedNanos = System.nanoTime();
    tally = null;
    deliveryOutage = new DeliveryOutage();
    availabilities.clear();
    copyAuditor.discardFindings();
    taskOpenings = new TaskOpenings();
  }

  @Override
  public void recordOutage() {
    wasRecovering = true;
  }

  @Override
  public long getOpenedAtNanos(AppliedState.TimedState timed) {
    return replica.recoveryGrace.adjustOpening(
        timed.state().getRound(), replica.getSchedule(), timed.openedAtNanos());
  }

  @Override
  public void exchangeRosters(Duration timeout) throws InterruptedException {
    var _ = keyHolders.exchangeRosters(KeyHolders.KEY_TIMEOUT);
  }

  @Override
  public void close() {
    derivationScheduler.close();
    fileRepair.close();
    holderConnections.close();
    regions.close();
    signatures.close();
    keyUsage.close();
    keyHolders.close();
  }
}
