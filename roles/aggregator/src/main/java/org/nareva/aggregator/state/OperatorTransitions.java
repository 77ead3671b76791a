package org.nareva.aggregator.state;

import com.google.protobuf.ByteString;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;

/** The transitions that an operator requests. A repeated request changes nothing. */
final class OperatorTransitions {
  static final String PAUSE_CAUSE = "paused by an operator";
  static final String START_PAUSE_CAUSE = "start_paused is set";

  private OperatorTransitions() {}

  static GroupState applyControl(GroupState state, ControlRequest request) {
    Rounds.requireInitialized(state);
    GroupState.Builder next = state.toBuilder();
    switch (request.getActionCase()) {
      case SET_PAUSED -> {
        if (request.getSetPaused()) {
          next.setPauseCause(PAUSE_CAUSE);
        } else {
          next.clearUnservedPaidRounds();
          next.setRetryAfterRound(state.getRound().getNumber());
          if (state.getIntegrityFailureCount() >= state.getIntegrityFailureLimit()) {
            next.clearIntegrityFailureCount();
          }
          if (TrainerFailures.getEvidence(state) >= 1) {
            next.clearFailureStatistics();
          }
          next.clearPauseCause();
        }
      }
      case CHANGE_TASK -> {
        return Tasks.applyChange(state, request.getChangeTask());
      }
      case READMIT_SITE ->
          next.removeSuspensions(request.getReadmitSite())
              .clearBarredSites()
              .addAllBarredSites(
                  state.getBarredSitesList().stream()
                      .filter(siteId -> !siteId.equals(request.getReadmitSite()))
                      .toList());
      case SKIP_THROUGH_ROUND, PUBLISH_ROSTER, WAIVE_REGIONS, ACTION_NOT_SET ->
          throw new RefusedException(Reason.MALFORMED, "control request has no action");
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
      throw new RefusedException(Reason.MALFORMED, "only a recovery saves a restored version");
    }
    if (!Rounds.extendsChain(state, version)) {
      throw new RefusedException(
          Reason.ROUND_NOT_READY,
          "version " + version.getNumber() + " does not extend the hash chain");
    }
    return state.toBuilder().addRecentVersions(bytes).build();
  }
}
