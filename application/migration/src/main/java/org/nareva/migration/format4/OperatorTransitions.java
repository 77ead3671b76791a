package org.nareva.migration.format4;

import com.google.protobuf.ByteString;
import org.nareva.migration.format4.v1.ControlRequest;
import org.nareva.migration.format4.v1.GroupState;
import org.nareva.migration.format4.v1.Reason;
import org.nareva.migration.format4.v1.Version;

/** The transitions that an operator requests. A repeated request changes nothing. */
final class OperatorTransitions {
  private static final int MAX_SKIPPED_ROUNDS = 1_000_000;

  private OperatorTransitions() {}

  static GroupState applyControl(GroupState state, ControlRequest request) {
    Rounds.requireInitialized(state);
    GroupState.Builder next = state.toBuilder();
    switch (request.getActionCase()) {
      case SET_PAUSED -> {
        if (request.getSetPaused()) {
          next.setPauseCause("paused by an operator");
        } else {
          next.clearUnservedPaidRounds();
          if (state.getFormatVersion() > 1) {
            next.setRetryAfterRound(state.getRound().getNumber());
          }
          if (state.getIntegrityFailureCount() >= state.getIntegrityFailureLimit()) {
            next.clearIntegrityFailureCount();
          }
          if (TrainerFailures.getEvidence(state) >= 1) {
            next.clearFailureStatistics();
          }
          if (!state.getPauseCause().isEmpty()) {
            next.clearPauseCause().setResumedAfterRound(state.getRound().getNumber());
          }
        }
      }
      case READMIT_SITE ->
          next.removeSuspensions(request.getReadmitSite())
              .clearBarredSites()
              .addAllBarredSites(
                  state.getBarredSitesList().stream()
                      .filter(siteId -> !siteId.equals(request.getReadmitSite()))
                      .toList());
      case SKIP_THROUGH_ROUND -> {
        return skipRounds(state, request.getSkipThroughRound());
      }
      case PUBLISH_ROSTER, WAIVE_REGIONS, ACTION_NOT_SET ->
          throw new RefusedCommandException(Reason.MALFORMED, "control request has no action");
    }
    return next.build();
  }

  static GroupState publishModel(GroupState state, ByteString bytes) {
    Version version = Rounds.parseVersion(bytes);
    if (Rounds.findPublished(state, version.getRequestId()).isPresent()) {
      return state;
    }
    Rounds.requireBetweenRounds(state);
    if (version.getOrigin() == Version.Origin.RESTORED) {
      throw new RefusedCommandException(
          Reason.MALFORMED, "only a recovery saves a restored version");
    }
    if (!Rounds.extendsChain(state, version)) {
      throw new RefusedCommandException(
          Reason.ROUND_NOT_READY,
          "version " + version.getNumber() + " does not extend the hash chain");
    }
    return state.toBuilder().addVersions(bytes).build();
  }

  /** Replays a log entry of format 1. Since format 2, only a recovery skips rounds. */
  private static GroupState skipRounds(GroupState state, long lastRound) {
    if (state.getFormatVersion() > 1) {
      throw new RefusedCommandException(
          Reason.MALFORMED, "a restored group skips rounds by itself");
    }
    long current = state.getRound().getNumber();
    if (lastRound <= Math.max(current, state.getSkippedThroughRound())) {
      return state;
    }
    if (lastRound - current > MAX_SKIPPED_ROUNDS) {
      throw new RefusedCommandException(
          Reason.MALFORMED,
          "round %d is over %d rounds after round %d"
              .formatted(lastRound, MAX_SKIPPED_ROUNDS, current));
    }
    return RecoveryTransitions.skipRounds(
        state, lastRound, "an operator skipped through round " + lastRound);
  }
}
