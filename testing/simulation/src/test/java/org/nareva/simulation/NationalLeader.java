package org.nareva.simulation;

import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.state.Action;
import org.nareva.aggregator.state.AssignmentPolicy;
import org.nareva.aggregator.state.Assignments;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.Liveness;
import org.nareva.aggregator.state.NationalPolicy;
import org.nareva.aggregator.state.NationalTally;
import org.nareva.aggregator.state.PaidRounds;
import org.nareva.aggregator.state.PolicyClock;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.StoragePolicy;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Initialize;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.aggregator.v1.Round;
import org.nareva.aggregator.v1.ServedPrefix;
import org.nareva.config.Roster;
import org.nareva.documents.RoundSpec;
import org.nareva.documents.SiteHeader;
import org.nareva.documents.Unmasking;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Approvals;
import org.nareva.protocol.v1.Assignment;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.HostNotice;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundDirective;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.ShareDelivery;
import org.nareva.protocol.v1.ShareDeliveryReply;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Version;
import org.nareva.tensors.IntSource;

/** Runs the real {@link NationalPolicy}. Mirrors {@code NationalDuties} and the unmasking. */
final class NationalLeader extends Leader {
  private static final int KEY_REFRESH_MILLIS = 500;

  private final Map<String, AssignmentPolicy.Availability> availabilities = new TreeMap<>();
  private @Nullable NationalTally tally;
  private long keyRound;
  private PaidRounds.@Nullable KeyReport keyReport;
  private int @Nullable [] previousAggregate;

  NationalLeader(World world, Group group, String name) {
    super(world, group, name);
  }

  @Override
  List<String> getChildIds() {
    return world.roster.getRegionIds();
  }

  @Override
  Set<Action> decideActions(Liveness liveness, PolicyClock clock) {
    tally = null;
    if (!PaidRounds.isBaseVersionServed(state)) {
      // RestoreSchedule simulates the exchange with the key holders.
      var prefix = ServedPrefix.newBuilder().setCount(Chains.countVersions(state));
      return Set.of(
          new Action.Propose(
              Commands.createRecovery(RecoveryCommand.newBuilder().setSetServed(prefix))));
    }
    var inputs =
        new NationalPolicy.Inputs(
            world.roster,
            keyRound == NationalPolicy.getKeyRound(state) ? keyReport : null,
            /* reachesRegion= */ true,
            Assignments.dropStaleReports(state.getRound(), liveness),
            TimeUnit.MILLISECONDS.toNanos(openedAtMillis),
            TimeUnit.MILLISECONDS.toNanos(phaseStartedAtMillis),
            clock);
    if (!StoragePolicy.isBeforeSpec(state.getRound())) {
      tally = new NationalTally(state, inputs, /* hasBlockedDisk= */ false);
    }
    Set<Action> actions = new LinkedHashSet<>(NationalPolicy.decide(state, inputs));
    List<Command> moves = AssignmentPolicy.decideMoves(state.getRound(), inputs, availabilities);
    if (!moves.isEmpty()) {
      actions.removeIf(Action.Propose.class::isInstance);
      for (Command move : moves) {
        recordActivity(move.getChildId());
        actions.add(new Action.Propose(move));
      }
    }
    return actions;
  }

  /** Only a region's assignee counts as its voice, and gets its directive. */
  CompletableFuture<RoundView> handleGroupReport(
      String regionId, String groupId, ChildReport report) {
    Assignment assignment = Assignments.getAssignment(state.getRound(), regionId);
    boolean isAssignee = Assignments.getAssigneeId(regionId, assignment).equals(groupId);
    if (regionId.equals(groupId) && world.federation.hasStandbys) {
      AssignmentPolicy.Availability previous = availabilities.get(groupId);
      AssignmentPolicy.Availability next =
          AssignmentPolicy.recordReport(previous, report, getNowNanos());
      availabilities.put(groupId, next);
      if (previous == null || previous.sinceNanos() != next.sinceNanos() || !isAssignee) {
        raiseSignal();
      }
    }
    HostNotice notice =
        HostNotice.newBuilder()
            .addAllAdoptedRegionIds(Assignments.listAdoptedIds(state.getRound(), groupId))
            .build();
    return (isAssignee
            ? handleReport(regionId, report)
            : CompletableFuture.completedFuture(createView(regionId)))
        .thenApply(view -> view.toBuilder().setNotice(notice).build());
  }

  @Override
  CompletableFuture<?> performAction(Action action, Task task) {
    return switch ((Action.National) action) {
      case Action.Certify _,
          Action.PrepareVersion _,
          Action.CheckHolders _,
          Action.CopyNewVersions _,
          Action.ScanArchive _,
          Action.UpdateRegion _ ->
          throw new IllegalStateException("NationalPolicy does not return " + action);
      case Action.Initialize _ ->
          commitCommand(
              Commands.forRound(0)
                  .setInitialize(
                      Initialize.newBuilder().setVersion(createVersion(0).build().toByteString()))
                  .build());
      case Action.CollectKeys collection -> collectKeys(collection.round(), task);
      case Action.ConfirmKeys confirmation -> collectKeys(confirmation.round(), task);
      case Action.Publish publication -> publishRound(publication.round(), task);
    };
  }

  @Override
  RoundView completeView(RoundView view, String childId, ChildReport report) {
    if (tally == null) {
      return view;
    }
    RoundDirective directive = tally.createDirective(childId, getContactAges(), getNowNanos());
    return view.toBuilder()
        .setDirective(directive.toBuilder().setReportSentAtNanos(report.getSentAtNanos()))
        .build();
  }

  @Override
  void verifyOffer(String childId, Offer offer, RoundSpec spec) {
    SiteHeader.verifyRegion(childId, offer.getHeadersList(), spec, world.roster);
  }

  /** Does not wait for the holders, so one may lack shares when it is asked to approve. */
  @Override
  CompletableFuture<?> relayShares(Offer offer, Payload payload) {
    Rounds.requirePhase(
        state.getRound(), offer.getRound(), Phase.PHASE_COLLECTING, Phase.PHASE_ENDED);
    if (!state.getRound().getSpec().isEmpty()) {
      RoundSpec spec = world.verifySpec(state.getRound().getSpec());
      for (int index = 0; index < spec.getHolderKeys().size(); index++) {
        int keyIndex = index;
        loop.runOperation(() -> deliverShares(spec, keyIndex, offer, loop), _ -> {}, _ -> {});
      }
    }
    return super.relayShares(offer, payload);
  }

  private CompletableFuture<?> collectKeys(long round, Task task) {
    long requestedAtNanos = getNowNanos();
    Map<Integer, Signed> keys = new TreeMap<>();
    for (SimulatedHolder holder : world.holders) {
      task.runOperation(
          () -> callHolder(holder, "GetRoundKey", task, () -> holder.getRoundKey(round)),
          key -> keys.put(world.holders.indexOf(holder), key),
          _ -> {});
    }
    CompletableFuture<Boolean> collected = new CompletableFuture<>();
    task.runAfter(KEY_REFRESH_MILLIS, () -> collected.complete(true));
    return collected.thenCompose(
        _ -> {
          keyRound = round;
          List<Signed> heldKeys = List.copyOf(keys.values());
          keyReport = new PaidRounds.KeyReport(heldKeys, countLostKeys(keys), requestedAtNanos);
          raiseSignal();
          return collectKeys(round, task).thenApply(_ -> true);
        });
  }

  /** A holder that has restarted answers with another key than that of the spec. */
  private int countLostKeys(Map<Integer, Signed> keysByHolderIndex) {
    if (state.getRound().getNumber() != keyRound || state.getRound().getSpec().isEmpty()) {
      return 0;
    }
    RoundSpec spec = world.verifySpec(state.getRound().getSpec());
    return (int)
        spec.getHolderKeys().stream()
            .map(key -> keysByHolderIndex.get(key.point() - 1))
            .filter(key -> key != null && !spec.getMessage().getRoundKeysList().contains(key))
            .count();
  }

  private CompletableFuture<?> publishRound(long number, Task task) {
    GroupState sealed = state;
    Round round = sealed.getRound();
    Rounds.requireSealed(round, number);
    RoundSpec spec = world.verifySpec(round.getSpec());
    ByteString manifest = Rounds.createManifest(round);
    Approvals.Builder approvals = Approvals.newBuilder();
    CompletableFuture<Approvals> quorum = new CompletableFuture<>();
    Map<Integer, int[]> shareSums = new TreeMap<>();
    CompletableFuture<Command> outcome = new CompletableFuture<>();
    for (int index = 0; index < spec.getHolderKeys().size(); index++) {
      int keyIndex = index;
      SimulatedHolder holder = world.getHolder(spec, keyIndex);
      task.runOperation(
          () ->
              task.retryOperation(() -> requestApproval(round, manifest, keyIndex, task))
                  .thenCompose(
                      approval -> {
                        approvals.addApprovals(approval);
                        if (approvals.getApprovalsCount() == Roster.KEY_THRESHOLD) {
                          quorum.complete(approvals.build());
                        }
                        return quorum;
                      })
                  .thenCompose(
                      signed ->
                          task.retryOperation(
                              () ->
                                  callHolder(
                                      holder,
                                      "Unmask",
                                      task,
                                      () -> holder.unmask(manifest, signed)))),
          shareSum -> {
            shareSums.put(
                spec.getHolderKeys().get(keyIndex).point(), Ints.toArray(shareSum.getValuesList()));
            if (shareSums.size() == Roster.KEY_THRESHOLD) {
              outcome.complete(unmaskTotal(sealed, manifest, shareSums));
            }
          },
          _ -> {});
    }
    task.runAfter(
        world.roster.getSettings().schedule().grace().toMillis(),
        () -> outcome.complete(Commands.createRefusal(number, Reason.TOO_FEW_KEY_HOLDERS, "")));
    return outcome.thenCompose(this::commitCommand);
  }

  private CompletableFuture<Signed> requestApproval(
      Round round, ByteString manifest, int keyIndex, Task task) {
    RoundSpec spec = world.verifySpec(round.getSpec());
    SimulatedHolder holder = world.getHolder(spec, keyIndex);
    Supplier<CompletableFuture<Signed>> approve =
        () -> callHolder(holder, "Approve", task, () -> holder.approve(manifest));
    return approve
        .get()
        .exceptionallyCompose(
            failure -> {
              if (!(Throwables.getRootCause(failure) instanceof RefusedException refusal)
                  || refusal.getReason() != Reason.MISSING_SHARES) {
                return CompletableFuture.failedFuture(failure);
              }
              scheduler.incrementCounter("shares delivered again");
              return CompletableFuture.allOf(
                      Rounds.getAcceptedChildren(round).stream()
                          .map(region -> deliverShares(spec, keyIndex, region.getOffer(), task))
                          .toArray(CompletableFuture[]::new))
                  .thenCompose(_ -> approve.get());
            });
  }

  private Command unmaskTotal(
      GroupState sealed, ByteString manifest, Map<Integer, int[]> shareSums) {
    Round round = sealed.getRound();
    List<Header> headers = SiteHeader.parseAll(Rounds.getAcceptedHeaders(round));
    RoundSpec spec = world.verifySpec(round.getSpec());
    int[] aggregate = new int[spec.getPaddedLength()];
    boolean isUnmasked;
    try {
      isUnmasked =
          Unmasking.removeMask(
              IntSource.wrap(sumPayloads(round).vector()),
              Unmasking.interpolateKeySums(shareSums, spec).getFirst(),
              spec,
              headers,
              values -> values.read(0, aggregate, 0, aggregate.length));
    } catch (IOException | RefusedException _) {
      isUnmasked = false;
    }
    // Every simulated site is honest, so only a bug can cause an integrity failure.
    scheduler.checkRule(
        Rule.P2_EXACT_SUM, isUnmasked, "round %d does not unmask", round.getNumber());
    int[] published =
        scheduler.mutation == Mutation.REPEAT_PREVIOUS_AGGREGATE && previousAggregate != null
            ? previousAggregate
            : aggregate;
    previousAggregate = aggregate;
    ByteString version =
        createVersion(Chains.countVersions(sealed))
            .setRound(round.getNumber())
            .setPreviousHash(Hashes.compute(Chains.listVersions(sealed).getLast()))
            .setSiteCount(headers.size())
            .setManifest(BlobRef.newBuilder().setHash(Hashes.compute(manifest)))
            .build()
            .toByteString();
    world.oracle.recordArtifacts(version, manifest, published);
    return Commands.forRound(round.getNumber()).setSave(version).build();
  }

  private CompletableFuture<ShareDeliveryReply> deliverShares(
      RoundSpec spec, int keyIndex, Offer offer, Task task) {
    SimulatedHolder holder = world.getHolder(spec, keyIndex);
    ShareDelivery delivery =
        Payload.createDelivery(
            spec,
            keyIndex,
            offer.getHeadersList(),
            group.payloads.get(offer.getPayload()).shares());
    return callHolder(holder, "DeliverShares", task, () -> holder.deliverShares(delivery));
  }

  private <T> CompletableFuture<T> callHolder(
      SimulatedHolder holder, String method, Task task, Supplier<T> handler) {
    return task.callOnce(
        holder.id + " " + method, () -> CompletableFuture.completedFuture(handler.get()));
  }

  /** The state machines never read a model, so its hash depends on {@code number} alone. */
  private Version.Builder createVersion(long number) {
    ByteString hash = Hashes.compute(ByteString.copyFromUtf8("model " + number));
    return Version.newBuilder()
        .setFederation(world.roster.getFederation())
        .setNumber(number)
        .setWeights(BlobRef.newBuilder().setHash(hash).setSize(1));
  }
}
