package org.nareva.simulation;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.nareva.aggregator.state.Action;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.GrantPolicy;
import org.nareva.aggregator.state.Liveness;
import org.nareva.aggregator.state.PolicyClock;
import org.nareva.aggregator.state.RegionalPolicy;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.RoundSubscription;
import org.nareva.config.Identity;
import org.nareva.config.Member;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.SiteHeader;
import org.nareva.documents.VersionSignatures;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.GrantRequest;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.ReceiptBatch;
import org.nareva.protocol.v1.RoundDirective;
import org.nareva.protocol.v1.RoundView;

/** Runs the real {@link RegionalPolicy}. Mirrors the aggregator's {@code RegionalDuties}. */
final class RegionalLeader extends Leader {
  private static final int HEARTBEAT_INTERVAL_MILLIS = 200;

  private ChildReport report = ChildReport.getDefaultInstance();
  private RegionalPolicy.Inputs inputs;
  private RoundDirective directive = RoundDirective.getDefaultInstance();
  private RoundView nationalView = RoundView.getDefaultInstance();

  RegionalLeader(World world, Group group, String name) {
    super(world, group, name);
    sendHeartbeats();
  }

  @Override
  List<String> getChildIds() {
    return world.roster.getSites(group.id).stream().map(Member::id).toList();
  }

  @Override
  Set<Action> decideActions(Liveness liveness, PolicyClock clock) {
    inputs =
        new RegionalPolicy.Inputs(
            world.roster, group.id, nationalView, /* isLate= */ false, directive, liveness);
    report = RegionalPolicy.createReport(state.getRound(), inputs);
    return RegionalPolicy.decide(state.getRound(), inputs);
  }

  @Override
  CompletableFuture<?> performAction(Action action, Task task) {
    return switch ((Action.Regional) action) {
      case Action.CopyVersionFiles _,
          Action.CheckReceipts _,
          Action.UploadTrial _,
          Action.RequestHandover _ ->
          throw new IllegalStateException("RegionalPolicy does not return " + action);
      case Action.FetchModelAndOpen _ ->
          commitCommand(addBaseVersion(RegionalPolicy.createOpening(state.getRound(), inputs)));
      case Action.ForwardShares _ -> CompletableFuture.completedFuture(null); // It commits nothing.
      case Action.DeliverSummary delivery -> deliverSummary(delivery.round(), task);
    };
  }

  @Override
  RoundView completeView(RoundView view, String childId, ChildReport report) {
    return RegionalPolicy.mayOfferSpec(state.getRound(), nationalView)
        ? view
        : view.toBuilder().clearSpec().build();
  }

  @Override
  CompletableFuture<Boolean> confirmAcceptance(String childId, Offer offer) {
    Command command =
        Commands.forChild(offer.getRound(), group.id)
            .setRecordReceipts(ReceiptBatch.newBuilder().addSiteIds(childId))
            .build();
    return loop.callOnce(
            name + " RecordReceipts", () -> world.national.discoverLeader().commitCommand(command))
        .thenApply(_ -> true);
  }

  /** Returns the time at which the grant expires. Each simulated site has one process. */
  CompletableFuture<Long> handleGrantRequest(String siteId, GrantRequest request) {
    var _ = decideGrant(siteId, request);
    return commitCommand(Commands.createGrant(Rounds.getChild(state.getRound(), siteId), request))
        .thenApply(_ -> getNowNanos() + decideGrant(siteId, request).toNanos());
  }

  private Duration decideGrant(String siteId, GrantRequest request) {
    Duration lease =
        Duration.ofMillis(
                directive.getRound() == request.getRound() ? directive.getLeaseMillis() : 0)
            .minusNanos(getNowNanos() - directive.getReportSentAtNanos());
    return GrantPolicy.decideGrant(
        state.getRound(),
        siteId,
        request,
        new GrantPolicy.Inputs(
            scheduler.mutation == Mutation.IGNORE_LEASE ? GrantPolicy.MAX_EVIDENCE_AGE : lease,
            directive.getDenial(),
            /* hasBlockedDisk= */ false,
            inputs == null ? new Liveness(Map.of(), Set.of(), Set.of()) : inputs.liveness(),
            getContactAges(),
            /* otherGrantAge= */ Duration.ofDays(1)));
  }

  @Override
  void verifyOffer(String childId, Offer offer, RoundSpec spec) {
    SiteHeader.verify(offer.getHeaders(0), spec, world.roster);
  }

  /** Signs the committed national record of the round's model, without simulating that exchange. */
  private Command addBaseVersion(Command open) {
    ByteString record =
        world.national.getState().getVersionsList().stream()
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
            .addAllHeaders(Rounds.getAcceptedHeaders(round))
            .build();
    CompletableFuture<Command.Builder> outcome = new CompletableFuture<>();
    task.runOperation(
        () -> deliverOffer(task, world.national, group.id, offer, () -> summary),
        _ -> outcome.complete(Commands.forRound(number).setConfirmDelivery(Commands.MARKER)),
        refusal -> outcome.complete(Commands.forRound(number).setRefuse(refusal.getRefusal())));
    return outcome.thenCompose(command -> commitCommand(command.build()));
  }

  private void sendHeartbeats() {
    ChildReport stamped = report.toBuilder().setSentAtNanos(getNowNanos()).build();
    loop.runOperation(
        () ->
            loop.callWithRetry(
                name + " Report",
                () -> world.national.discoverLeader().handleReport(group.id, stamped)),
        view -> {
          if (view.getDirective().getSealRule() != directive.getSealRule()
              || view.getDirective().getRound() != directive.getRound()) {
            raiseSignal();
          }
          directive = view.getDirective();
          if (RoundSubscription.isLater(view, nationalView)) {
            nationalView = view;
            raiseSignal();
          }
          loop.runAfter(HEARTBEAT_INTERVAL_MILLIS, this::sendHeartbeats);
        },
        scheduler::reportException);
  }
}
