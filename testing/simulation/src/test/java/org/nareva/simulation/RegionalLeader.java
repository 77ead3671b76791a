package org.nareva.simulation;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.state.Action;
import org.nareva.aggregator.state.Assignments;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.GrantPolicy;
import org.nareva.aggregator.state.Liveness;
import org.nareva.aggregator.state.PolicyClock;
import org.nareva.aggregator.state.RegionalPolicy;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.RoundSubscription;
import org.nareva.config.Identity;
import org.nareva.config.Member;
import org.nareva.config.Schedule;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.SiteHeader;
import org.nareva.documents.VersionSignatures;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Grant;
import org.nareva.protocol.v1.HostNotice;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReceiptBatch;
import org.nareva.protocol.v1.RoundDirective;
import org.nareva.protocol.v1.RoundView;

/**
 * Runs the real {@link RegionalPolicy} for one region. Mirrors the aggregator's {@code
 * RegionalRounds}, and for the group's own region also {@code AdoptedRegions}.
 */
final class RegionalLeader extends Leader {
  private static final int HEARTBEAT_INTERVAL_MILLIS = 200;
  private static final int HANDOVER_INTERVAL_MILLIS = 3000;

  private final String regionId;

  /** The same replica's leader for the group's own region, or null if this is it. */
  private final @Nullable RegionalLeader home;

  private final Map<String, RegionalLeader> adoptions = new TreeMap<>();

  /** Each still answers for a second, which stands for the last view that its streams carry. */
  private final Map<String, RegionalLeader> endedAdoptions = new TreeMap<>();

  private final SimulatedGrants grants = new SimulatedGrants(this, this::createGrantPolicy);
  private HostNotice nationalNotice = HostNotice.getDefaultInstance();
  private long answeredAtNanos;
  private long appliedAtNanos;
  private ChildReport report = ChildReport.getDefaultInstance();
  private RegionalPolicy.Inputs inputs;
  private RoundDirective directive = RoundDirective.getDefaultInstance();
  private RoundView nationalView = RoundView.getDefaultInstance();

  RegionalLeader(
      World world, Group group, String name, String regionId, @Nullable RegionalLeader home) {
    super(world, group, name);
    this.regionId = regionId;
    this.home = home;
    answeredAtNanos = getNowNanos();
    sendHeartbeats();
  }

  RegionalLeader getRegionLeader(String id) {
    RegionalLeader leader =
        id.equals(regionId) ? this : adoptions.getOrDefault(id, endedAdoptions.get(id));
    if (leader == null) {
      throw new RefusedException(Reason.ROUND_NOT_READY, "this group has not adopted " + id);
    }
    return leader;
  }

  /** Returns this replica's round for a region, whether or not it serves that region now. */
  Round getRound(String id) {
    return Assignments.getRegionState(state, id.equals(regionId) ? "" : id).getRound();
  }

  @Override
  void applyState(GroupState next, long nextOpenedAtMillis) {
    super.applyState(next, nextOpenedAtMillis);
    appliedAtNanos = getNowNanos();
    adoptions.forEach(
        (id, leader) ->
            leader.applyState(Assignments.getRegionState(next, id), scheduler.getNowMillis()));
  }

  @Override
  void stop() {
    super.stop();
    adoptions.values().forEach(Leader::stop);
  }

  @Override
  CompletableFuture<GroupState> commitCommand(Command command) {
    return home == null
        ? super.commitCommand(command)
        : home.commitCommand(command.toBuilder().setAdoptedRegionId(regionId).build());
  }

  private void updateAdoptions() {
    Set<String> requiredIds = new TreeSet<>(Assignments.getActiveIds(state));
    requiredIds.addAll(nationalNotice.getAdoptedRegionIdsList());
    for (String id : List.copyOf(adoptions.keySet())) {
      if (!requiredIds.remove(id)) {
        RegionalLeader ended = adoptions.remove(id);
        ended.stop();
        endedAdoptions.put(id, ended);
        loop.runAfter(1000, () -> endedAdoptions.remove(id, ended));
      }
    }
    for (String id : requiredIds) {
      var leader = new RegionalLeader(world, group, name + "/" + id, id, this);
      adoptions.put(id, leader);
      leader.applyState(Assignments.getRegionState(state, id), scheduler.getNowMillis());
    }
  }

  @Override
  List<String> getChildIds() {
    return world.roster.getSites(regionId).stream().map(Member::id).toList();
  }

  @Override
  Set<Action> decideActions(Liveness liveness, PolicyClock clock) {
    if (home == null) {
      updateAdoptions();
    }
    inputs =
        new RegionalPolicy.Inputs(
            world.roster,
            regionId,
            group.id,
            nationalView,
            /* isLate= */ false,
            directive,
            liveness);
    report = RegionalPolicy.createReport(state.getRound(), inputs);
    return Sets.union(
        RegionalPolicy.decide(state.getRound(), inputs),
        grants.serveWaitingRequests(getLastCommitNanos()));
  }

  @Override
  CompletableFuture<?> performAction(Action action, Task task) {
    return switch ((Action.Regional) action) {
      case Action.CopyVersionFiles _, Action.CheckReceipts _, Action.UploadTrial _ ->
          throw new IllegalStateException("RegionalPolicy does not return " + action);
      case Action.FetchModelAndOpen _ ->
          commitCommand(addBaseVersion(RegionalPolicy.createOpening(state.getRound(), inputs)));
      case Action.ForwardShares _ -> CompletableFuture.completedFuture(null); // It commits nothing.
      case Action.RenewGrant renewal -> commitCommand(renewal.command());
      case Action.RequestHandover request -> requestHandover(request, task);
      case Action.DeliverSummary delivery -> deliverSummary(delivery.round(), task);
    };
  }

  @Override
  RoundView completeView(RoundView view, String childId, ChildReport report) {
    RoundView.Builder result = view.toBuilder();
    result
        .getNoticeBuilder()
        .setIsDetached(getNowNanos() - answeredAtNanos >= Schedule.SEARCH_DELAY.toNanos());
    boolean sendsSpec = RegionalPolicy.mayOfferSpec(state.getRound(), nationalView);
    return (sendsSpec ? result : result.clearSpec()).build();
  }

  @Override
  CompletableFuture<Boolean> confirmAcceptance(String childId, Offer offer) {
    Command command =
        Commands.forChild(offer.getRound(), regionId)
            .setStandbyId(home == null ? "" : group.id)
            .setRecordReceipts(
                ReceiptBatch.newBuilder()
                    .setAssignmentNumber(getAssignmentNumber())
                    .addSiteIds(childId))
            .build();
    return loop.callOnce(
            name + " RecordReceipts", () -> group.discoverNationalLeader().commitCommand(command))
        .thenApply(_ -> true);
  }

  /** Acknowledges a site's report. {@code stream} receives a grant that had to wait. */
  CompletableFuture<RoundView> handleSiteReport(
      String siteId, ChildReport report, Consumer<Grant> stream) {
    return handleReport(siteId, report)
        .thenApply(
            view -> view.toBuilder().setGrant(grants.handleReport(siteId, report, stream)).build());
  }

  private long getLastCommitNanos() {
    return home == null ? appliedAtNanos : home.appliedAtNanos;
  }

  private GrantPolicy createGrantPolicy() {
    Duration lease =
        Duration.ofMillis(
                directive.getRound() == state.getRound().getNumber()
                    ? directive.getLeaseMillis()
                    : 0)
            .minusNanos(getNowNanos() - directive.getReportSentAtNanos());
    var grantInputs =
        new GrantPolicy.Inputs(
            scheduler.mutation == Mutation.IGNORE_LEASE ? GrantPolicy.MAX_EVIDENCE_AGE : lease,
            directive.getDenial(),
            /* hasBlockedDisk= */ false,
            inputs == null ? new Liveness(Map.of(), Set.of(), Set.of()) : inputs.liveness(),
            getContactAges(),
            Duration.ofNanos(getNowNanos() - getLastCommitNanos()));
    return new GrantPolicy(state.getRound(), grantInputs);
  }

  @Override
  void verifyOffer(String childId, Offer offer, RoundSpec spec) {
    SiteHeader.verify(offer.getHeaders(0), spec, world.roster);
  }

  /** Signs the committed national record of the round's model, without simulating that exchange. */
  private Command addBaseVersion(Command open) {
    ByteString record =
        Chains.listVersions(world.national.getState()).stream()
            .filter(
                each -> Rounds.parseVersion(each).getWeights().equals(open.getOpen().getModel()))
            .findAny()
            .orElseThrow();
    Identity signer = Objects.requireNonNull(world.federation.identities.get("national-0"));
    Command.Builder command = open.toBuilder();
    command
        .getOpenBuilder()
        .getBaseVersionBuilder()
        .setRecord(record)
        .addSignatures(VersionSignatures.sign(signer, record));
    return command.build();
  }

  private CompletableFuture<?> deliverSummary(long number, Task task) {
    Round round = state.getRound();
    Rounds.requireSealed(round, number);
    Payload summary = sumPayloads(round);
    Offer offer =
        Offer.newBuilder()
            .setRound(number)
            .setPayload(summary.reference())
            .setAssignmentNumber(getAssignmentNumber())
            .addAllHeaders(Rounds.getAcceptedHeaders(round))
            .build();
    CompletableFuture<Command.Builder> outcome = new CompletableFuture<>();
    task.runOperation(
        () -> deliverOffer(task, group::discoverNationalLeader, regionId, offer, () -> summary),
        _ -> outcome.complete(Commands.forRound(number).setConfirmDelivery(Commands.MARKER)),
        refusal -> outcome.complete(Commands.forRound(number).setRefuse(refusal.getRefusal())));
    return outcome.thenCompose(
        command -> commitCommand(command.setAssignmentNumber(offer.getAssignmentNumber()).build()));
  }

  private long getAssignmentNumber() {
    return state.getRound().getAssignment().getNumber();
  }

  /** Never completes: the policy cancels it. */
  private CompletableFuture<?> requestHandover(Action.RequestHandover request, Task task) {
    task.runAfter(
        HANDOVER_INTERVAL_MILLIS,
        () -> {
          for (Group host : world.listHosts(regionId)) {
            if (!host.equals(group)) {
              task.runOperation(() -> handOver(host, request, task), _ -> {}, _ -> {});
            }
          }
          var _ = requestHandover(request, task);
        });
    return new CompletableFuture<>();
  }

  private CompletableFuture<Boolean> handOver(
      Group host, Action.RequestHandover request, Task task) {
    Round round = ((RegionalLeader) host.discoverLeader()).getRound(regionId);
    if (round.getNumber() != request.round()
        || !Assignments.keepsPayloads(round)
        || !Rounds.getChild(round, request.siteId()).getAccepted()) {
      throw new RefusedException(Reason.NOT_FOUND, host.id + " has no such payload");
    }
    scheduler.incrementCounter("payload handed over");
    Offer offer = Rounds.getChild(round, request.siteId()).getOffer();
    return deliverOffer(
        task,
        () -> group.discoverLeader(regionId),
        request.siteId(),
        offer,
        () -> host.payloads.get(offer.getPayload()));
  }

  private void sendHeartbeats() {
    ChildReport stamped = report.toBuilder().setSentAtNanos(getNowNanos()).build();
    loop.runOperation(
        () ->
            loop.callWithRetry(
                name + " Report",
                () ->
                    group.discoverNationalLeader().handleGroupReport(regionId, group.id, stamped)),
        view -> {
          if (grants.hasWaitingRequests()
              || !view.getNotice().equals(nationalNotice)
              || view.getDirective().getSealRule() != directive.getSealRule()
              || view.getDirective().getRound() != directive.getRound()) {
            raiseSignal();
          }
          directive = view.getDirective();
          nationalNotice = view.getNotice();
          answeredAtNanos = getNowNanos();
          if (RoundSubscription.isLater(view, nationalView)) {
            nationalView = view;
            raiseSignal();
          }
          loop.runAfter(HEARTBEAT_INTERVAL_MILLIS, this::sendHeartbeats);
        },
        scheduler::reportException);
  }
}
