package org.nareva.aggregator.state;

import com.google.protobuf.ByteString;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Initialize;
import org.nareva.aggregator.v1.KeySum;
import org.nareva.aggregator.v1.Open;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Roster;
import org.nareva.documents.Versions;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.RoundResult;
import org.nareva.protocol.v1.Version;

/**
 * The replicated state machine of both tiers: a deterministic function from a state and a command
 * to the next state.
 *
 * <p>Safety rests on the guards here, not on the leader that proposes. A command from a deposed
 * leader, or one that arrives twice, is refused or changes nothing: (round, assignment, phase) only
 * increases, a round has one spec and one national list, and a version must extend the hash chain.
 */
public final class GroupTransitions {
  public static final GroupState INITIAL_STATE =
      GroupState.newBuilder().setFormatVersion(Commands.FORMAT_VERSION).build();

  private static final int RECENT_ROUND_COUNT = 32;

  private static final Set<Reason> MISSING_SITE_REASONS =
      EnumSet.of(Reason.REGION_TOO_SMALL, Reason.BELOW_FLOOR, Reason.DEADLINE_MISSED);

  private GroupTransitions() {}

  /**
   * Returns the state after {@code command}.
   *
   * @throws RefusedException if the command is not valid in {@code state}, which then stands
   */
  public static GroupState apply(Tier tier, GroupState state, Command command) {
    requireFormatVersion(command.getFormatVersion());
    String regionId = command.getAdoptedRegionId();
    if (!regionId.isEmpty()) {
      GroupState region =
          apply(
              tier,
              Assignments.getRegionState(state, regionId),
              command.toBuilder().clearAdoptedRegionId().build());
      return state.toBuilder().putAdoptedRegions(regionId, region).build();
    }
    AssignmentTransitions.requireCurrent(tier, state.getRound(), command);
    GroupState next =
        RecoveryTransitions.updateControlRevision(state, applyKind(tier, state, command));
    next = RoundTimings.update(state, next, command);
    return tier == Tier.NATIONAL ? PaidRounds.updateCount(state, next, command) : next;
  }

  private static GroupState applyKind(Tier tier, GroupState state, Command command) {
    long round = command.getRound();
    return switch (command.getKindCase()) {
      case START_TERM -> SpendTransitions.recordTermStart(tier, state);
      case INITIALIZE -> saveInitialVersion(state, command.getInitialize());
      case OPEN ->
          ChildTransitions.recordCheckIns(
              openRound(tier, state, round, command.getOpen()), command);
      case ANSWER -> ChildTransitions.recordAnswer(tier, state, command);
      case SET_SPEC ->
          ChildTransitions.recordCheckIns(setSpec(state, round, command.getSetSpec()), command);
      case GRANT -> ChildTransitions.assignGrant(state, command);
      case RECORD_RECEIPTS -> WatermarkTransitions.recordReceipts(state, command);
      case RESERVE -> ChildTransitions.reserveOffer(tier, state, command);
      case RECORD_HEADERS -> SpendTransitions.recordHeaders(state, command.getRecordHeaders());
      case RECORD_LOST_ROUNDS ->
          LostReceipts.recordLostRounds(state, command.getRecordLostRounds());
      case ACCEPT -> ChildTransitions.acceptPayload(state, command);
      case REJECT -> ChildTransitions.rejectChild(state, command);
      case ANNOUNCE_DEADLINE -> announceDeadline(state, round);
      case SEAL -> sealRound(tier, state, round);
      case CONFIRM_DELIVERY -> confirmDelivery(state, round);
      case ANNOUNCE_KEY_SUM ->
          Derivations.announceKeySum(state, round, command.getAnnounceKeySum());
      case SAVE -> {
        GroupState saved = saveVersion(state, round, command.getSave(), command.getKeySum());
        yield command.hasFailureCount()
            ? TrainerFailures.recordCount(saved, command.getFailureCount())
            : saved;
      }
      case REFUSE -> refuseRound(tier, state, round, command.getRefuse());
      case BAR_SITE -> barSite(state, command.getBarSite());
      case SUSPEND_SITE -> Suspensions.suspendSite(state, round, command.getSuspendSite());
      case UPDATE_WATERMARK ->
          WatermarkTransitions.updateRegister(
              state, command.getChildId(), command.getUpdateWatermark());
      case RECORD_LOSS_EPOCH ->
          WatermarkTransitions.recordLoss(state, command.getRecordLossEpoch());
      case CONTROL -> OperatorTransitions.applyControl(state, command.getControl());
      case PUBLISH_MODEL -> OperatorTransitions.publishModel(state, command.getPublishModel());
      case ADD_ROSTER -> Rosters.addRoster(state, command.getAddRoster());
      case RECOVERY ->
          RecoveryTransitions.apply(state, command.getRecovery(), Commands.isFormat5(command));
      case COPY -> CopyTransitions.apply(state, command.getCopy());
      case MOVE_TO -> AssignmentTransitions.moveRegion(state, command);
      case REASSIGN -> AssignmentTransitions.reassignRound(state, command);
      case KIND_NOT_SET -> throw new IllegalStateException("command has an unknown kind");
    };
  }

  /** Returns whether the national list is complete, so that its seal needs no entry of its own. */
  public static boolean isSealImplied(Tier tier, GroupState state) {
    Round round = state.getRound();
    return tier == Tier.NATIONAL
        && round.getChildrenList().stream().noneMatch(Rounds::isUndecided)
        && Rounds.countAcceptedSites(round) >= Rounds.parseSpec(round).getFloor();
  }

  /** Stops a replica that would otherwise misread data written by a newer release. */
  public static void requireFormatVersion(int formatVersion) {
    if (formatVersion < Commands.OLDEST_FORMAT_VERSION || formatVersion > Commands.FORMAT_VERSION) {
      throw new IllegalStateException(
          "aggregator log has format_version=%d; this release reads 1 to %d"
              .formatted(formatVersion, Commands.FORMAT_VERSION));
    }
  }

  private static GroupState saveInitialVersion(GroupState state, Initialize initialize) {
    if (Chains.countVersions(state) > 0) {
      return state;
    }
    if (!Rounds.hasCurrentFormatAndRoster(state, Rounds.parseVersion(initialize.getVersion()))) {
      throw new RefusedException(Reason.ROUND_NOT_READY, "version 0 has an old format or roster");
    }
    return state.toBuilder()
        .addRecentVersions(initialize.getVersion())
        .setPauseCause(initialize.getPaused() ? OperatorTransitions.START_PAUSE_CAUSE : "")
        .build();
  }

  private static GroupState openRound(Tier tier, GroupState state, long number, Open open) {
    Round previous = state.getRound();
    if (number <= previous.getNumber()) {
      throw new RefusedException(Reason.ROUND_CLOSED, "round " + number + " has already opened");
    }
    boolean inProgress = Rounds.isInProgress(previous);
    if (tier == Tier.NATIONAL
        && (inProgress || Tasks.isStoppedByPause(state, open.getTask().getDefinition()))) {
      throw new RefusedException(
          Reason.ROUND_NOT_READY, "training is paused, or the previous round has not ended");
    }
    if (Chains.countVersions(state) > 0) {
      Tasks.requireOpening(state, number, open);
    }
    Rosters.requireLast(state, open.getRosterVersion());
    GroupState base = inProgress ? supersedeRound(state, number) : state;
    Round.Builder round =
        Round.newBuilder()
            .setNumber(number)
            .setPhase(open.getSpec().isEmpty() ? Phase.PHASE_OPEN : Phase.PHASE_COLLECTING)
            .setSpec(open.getSpec())
            .setRosterVersion(open.getRosterVersion())
            .setModel(open.getModel())
            .putAllSuspendedSites(open.getSuspendedSitesMap())
            .putAllSuspendedSites(Suspensions.getActive(state, number))
            .addAllBarredSites(open.getBarredSitesList());
    if (open.hasTask()) {
      round.setTask(open.getTask());
    }
    if (tier == Tier.NATIONAL && open.getTask().hasDefinition()) {
      base = base.toBuilder().setOtherTaskRoundCount(Tasks.countOtherRounds(base) + 1).build();
    }
    if (open.hasBaseVersion()) {
      round.setBaseVersion(open.getBaseVersion());
    }
    for (Child child : open.getChildrenList()) {
      Child.Builder entry = child.toBuilder();
      Rounds.findExclusion(round, child.getId())
          .ifPresent(refusal -> entry.setAnswered(true).setRefusal(refusal));
      round.addChildren(entry);
    }
    AssignmentTransitions.assignOpening(tier, round, previous, open);
    if (tier == Tier.REGIONAL) {
      round.setWastedRounds(PaidRounds.getWastedRounds(base.getRound()));
    }
    if (open.hasRefusal()) {
      // The group keeps the last model that it has.
      round = previous.hasModel() ? round.setModel(previous.getModel()) : round.clearModel();
    }
    GroupState next =
        SpendTransitions.recordOpening(
            tier,
            base.toBuilder()
                .setRound(round)
                .setIntegrityFailureLimit(open.getIntegrityFailureLimit())
                .build(),
            previous,
            open.getIsLate());
    return open.hasRefusal() ? endRound(next, 0, open.getRefusal()) : next;
  }

  /** Ends a regional round that the national tier has moved past. */
  private static GroupState supersedeRound(GroupState state, long nextRound) {
    boolean sealed = state.getRound().getPhase() == Phase.PHASE_SEALED;
    return endRound(
        state,
        0,
        sealed
            ? null
            : RefusedException.createRefusal(
                Reason.DEADLINE_MISSED, "round " + nextRound + " opened before the seal"));
  }

  private static GroupState setSpec(GroupState state, long number, ByteString spec) {
    Rounds.requirePhase(state.getRound(), number, Phase.PHASE_OPEN, Phase.PHASE_OPEN);
    return state.toBuilder()
        .setRound(state.getRound().toBuilder().setSpec(spec).setPhase(Phase.PHASE_COLLECTING))
        .build();
  }

  private static GroupState announceDeadline(GroupState state, long number) {
    Rounds.requireCollecting(state.getRound(), number);
    return setPhase(state, Phase.PHASE_DEADLINE_PASSED);
  }

  private static GroupState sealRound(Tier tier, GroupState state, long number) {
    Round round = state.getRound();
    Rounds.requireCollecting(round, number);
    AssignmentTransitions.requireSealable(round);
    int siteCount = Rounds.countAcceptedSites(round);
    int required =
        tier == Tier.NATIONAL ? Rounds.parseSpec(round).getFloor() : Roster.MIN_REGION_SITES;
    if (siteCount >= required) {
      return setPhase(state, Phase.PHASE_SEALED);
    }
    return endRound(
        state,
        0,
        RefusedException.createRefusal(
            tier == Tier.NATIONAL ? Reason.BELOW_FLOOR : Reason.REGION_TOO_SMALL,
            "%d sites delivered; %d are required".formatted(siteCount, required)));
  }

  private static GroupState confirmDelivery(GroupState state, long number) {
    Rounds.requireSealed(state.getRound(), number);
    return endRound(
        state.toBuilder().setRound(state.getRound().toBuilder().setIsDelivered(true)).build(),
        0,
        null);
  }

  private static GroupState saveVersion(
      GroupState state, long number, ByteString bytes, KeySum keySum) {
    Rounds.requireSealed(state.getRound(), number);
    Version version = Rounds.parseVersion(bytes);
    if (version.getRound() != number
        || !version.getTask().getId().equals(state.getRound().getTask().getId())
        || !Rounds.extendsChain(state, version)) {
      throw new RefusedException(
          Reason.MALFORMED, "version " + version.getNumber() + " does not extend the hash chain");
    }
    GroupState saved =
        Derivations.addPending(state.toBuilder().addRecentVersions(bytes).build(), version, keySum);
    return FaultSearchTransitions.recordOutcome(endRound(saved, version.getNumber(), null));
  }

  private static GroupState refuseRound(Tier tier, GroupState state, long number, Refusal refusal) {
    Rounds.requirePhase(state.getRound(), number, Phase.PHASE_OPEN, Phase.PHASE_SEALED);
    if (refusal.getReason() == Reason.REGION_TOO_SMALL
        && Rounds.countAcceptedSites(state.getRound()) >= Roster.MIN_REGION_SITES) {
      // An acceptance that was in flight when the leader decided has been committed first.
      throw new RefusedException(Reason.ROUND_NOT_READY, "8 sites hold receipts");
    }
    if (refusal.getReason() == Reason.REGION_TOO_SMALL) {
      AssignmentTransitions.requireSealable(state.getRound());
    }
    GroupState ended = endRound(state, 0, refusal);
    return tier == Tier.NATIONAL ? FaultSearchTransitions.recordOutcome(ended) : ended;
  }

  private static GroupState barSite(GroupState state, String siteId) {
    return state.getBarredSitesList().contains(siteId)
        ? state
        : state.toBuilder().addBarredSites(siteId).build();
  }

  private static GroupState setPhase(GroupState state, Phase phase) {
    return state.toBuilder().setRound(state.getRound().toBuilder().setPhase(phase)).build();
  }

  static GroupState endRound(GroupState state, long version, @Nullable Refusal refusal) {
    Round.Builder round = state.getRound().toBuilder().setPhase(Phase.PHASE_ENDED).clearKeySum();
    boolean isRegional = Chains.countVersions(state) == 0;
    RoundResult.Builder result =
        RoundResult.newBuilder().setRound(round.getNumber()).setVersion(version);
    if (round.hasTask()) {
      result
          .getTaskBuilder()
          .setId(round.getTask().getId())
          .setVersion(version == 0 ? 0 : Versions.getTaskVersion(Rounds.getLatestVersion(state)));
    }
    if (refusal == null) {
      result.setSiteCount(Rounds.countAcceptedSites(state.getRound()));
    } else {
      round.setRefusal(refusal);
      result.setRefusal(refusal);
      // The national tier may have accepted the summary.
      if (state.getRound().getPhase() == Phase.PHASE_SEALED && isRegional) {
        result.setSiteCount(Rounds.countAcceptedSites(state.getRound()));
      }
    }
    for (Child child : round.getChildrenList()) {
      if (child.hasRefusal()) {
        result.putRefusedChildren(child.getId(), child.getRefusal());
      } else if (!child.getAccepted() && refusal == null) {
        result.putRefusedChildren(
            child.getId(),
            RefusedException.createRefusal(
                Reason.DEADLINE_MISSED,
                child.getAnswered() ? "did not deliver before the seal" : "did not check in"));
      } else if (!child.getAccepted()
          && isRegional
          && child.getCheckedInSiteCount() > 0
          && MISSING_SITE_REASONS.contains(result.getRefusal().getReason())) {
        result.putRefusedChildren(
            child.getId(),
            RefusedException.createRefusal(
                Reason.DEADLINE_MISSED,
                "checked in, but did not deliver before the round was refused"));
      }
    }
    GroupState.Builder next = state.toBuilder().setRound(round).addRecentRounds(result);
    if (next.getRecentRoundsCount() > RECENT_ROUND_COUNT) {
      next.removeRecentRounds(0);
    }
    return next.build();
  }
}
