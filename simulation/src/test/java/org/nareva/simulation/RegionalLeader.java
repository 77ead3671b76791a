package org.nareva.simulation;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.nareva.aggregator.state.Action;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Liveness;
import org.nareva.aggregator.state.RegionalPolicy;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.RoundSpec;
import org.nareva.protocol.SiteHeader;
import org.nareva.protocol.VersionSignatures;
import org.nareva.protocol.config.Identity;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.RoundView;

/** Runs the real {@link RegionalPolicy}. Mirrors the aggregator's {@code RegionalDuties}. */
final class RegionalLeader extends Leader {
  private static final int POLL_INTERVAL_MILLIS = 200;

  private final Map<String, Long> lastHeardMillis = new HashMap<>();
  private RoundView nationalView = RoundView.getDefaultInstance();

  RegionalLeader(World world, Group group, String name) {
    super(world, group, name);
    pollNational();
  }

  @Override
  void recordActivity(String childId) {
    lastHeardMillis.put(childId, scheduler.getNowMillis());
  }

  @Override
  Set<Action> decideActions() {
    Duration timeout = world.roster.getSettings().schedule().getMinSiteTimeout();
    long watchedSinceMillis = Math.max(openedAtMillis, electedAtMillis);
    Set<String> silentSites = new HashSet<>();
    for (Child site : state.getRound().getChildrenList()) {
      long heardMillis =
          Math.max(watchedSinceMillis, lastHeardMillis.getOrDefault(site.getId(), 0L));
      if (measureElapsed(heardMillis).compareTo(timeout) >= 0) {
        silentSites.add(site.getId());
      }
    }
    return RegionalPolicy.decide(
        state.getRound(),
        new RegionalPolicy.Inputs(
            world.roster, group.id, nationalView, Liveness.fromAbsent(silentSites)));
  }

  @Override
  CompletableFuture<?> performAction(Action action, Task task) {
    return switch ((Action.Regional) action) {
      case Action.CopyVersionFiles _ ->
          throw new IllegalStateException("RegionalPolicy does not return " + action);
      case Action.FetchModelAndOpen fetch -> commitCommand(addBaseVersion(fetch.open()));
      case Action.Report report ->
          task.callWithRetry(
              name + " Report",
              () -> world.national.discoverLeader().handleCheckIn(group.id, report.request()));
      case Action.ForwardShares _ -> CompletableFuture.completedFuture(null); // It commits nothing.
      case Action.DeliverSummary delivery -> deliverSummary(delivery.round(), task);
    };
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

  private void pollNational() {
    loop.runOperation(
        () ->
            loop.callWithRetry(
                name + " Poll", () -> world.national.discoverLeader().handlePoll(group.id)),
        view -> {
          if (view.getRound() > nationalView.getRound()
              || (view.getRound() == nationalView.getRound()
                  && view.getPhaseValue() > nationalView.getPhaseValue())) {
            nationalView = view;
          }
          loop.runAfter(POLL_INTERVAL_MILLIS, this::pollNational);
        },
        scheduler::reportException);
  }
}
