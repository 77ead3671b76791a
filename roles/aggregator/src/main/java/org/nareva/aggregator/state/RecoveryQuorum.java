package org.nareva.aggregator.state;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.nareva.aggregator.state.RecoveryPlanner.Answer;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.config.Roster;

/**
 * Decides whether a recovery may stop waiting for the regions that have not answered.
 *
 * @param hasLostData whether a majority of the group was emptied or restored, or the leader was and
 *     no majority is known to be intact
 * @param reportedRounds the rounds that key holders and sites are known to have reached
 */
public record RecoveryQuorum(
    GroupState state,
    Roster roster,
    Collection<Answer> answers,
    boolean hasLostData,
    List<Long> reportedRounds) {

  /** Returns the evidence that the national group has lost log entries. */
  public Optional<String> findLossEvidence() {
    if (hasLostData && state.getVersionsCount() > 0) {
      return Optional.of("national replicas were emptied or restored, or had a format before 4");
    }
    if (state.getRecovery().getInProgress()
        || RecoveryPlanner.selectChain(state, roster, answers)
            .map(source -> source.page().getRecordsList().getLast())
            .filter(record -> !state.getVersionsList().contains(record))
            .isPresent()
        || answers.stream().anyMatch(each -> RecoveryPlanner.isBehind(state, each.getStatus()))) {
      return Optional.of("the national group lacked records or files");
    }
    long ownRound = OpeningPolicy.getPreviousRound(state);
    boolean hasForgottenRound =
        Stream.concat(
                    reportedRounds.stream(),
                    answers.stream().map(answer -> answer.getStatus().getRound()))
                .anyMatch(round -> round > ownRound)
            || (Rounds.isInProgress(state.getRound())
                && RecoveryPlanner.isRoundOutdated(state, answers));
    return hasForgottenRound
        ? Optional.of("a region, a key holder or a site is ahead of the national group's round")
        : Optional.empty();
  }

  /**
   * After a national loss, only regions that prove that they have lost nothing can answer for the
   * silent ones. Otherwise any region can that is not known to have lost data.
   *
   * @param waivedIds the regions that an operator waived
   * @param acceptedLossIds those of them whose data the operator accepts to lose
   */
  public boolean isComplete(Set<String> waivedIds, Set<String> acceptedLossIds) {
    if (findLossEvidence().isPresent()) {
      return acceptedLossIds.containsAll(listUnansweredIds()) || hasEveryServedRecord();
    }
    // Until version 1, an empty region may be one that has only just started.
    List<Answer> intactAnswers =
        answers.stream()
            .filter(answer -> !answer.page().getHasLostData() || state.getVersionsCount() <= 1)
            .toList();
    return waivedIds.containsAll(listUnansweredIds())
        || RecoveryPlanner.hasQuorum(state, roster, intactAnswers, waivedIds);
  }

  /** Returns the evidence of a loss, if a silent region may have the only copy of a record. */
  public Optional<String> findWaiverRisk() {
    return findLossEvidence()
        .filter(_ -> !listUnansweredIds().isEmpty() && !hasEveryServedRecord());
  }

  /** The silent regions may be needed to reject a chain that revoked keys signed. */
  private boolean hasEveryServedRecord() {
    return RecoveryPlanner.hasConfirmedQuorum(state, roster, answers)
        && RecoveryPlanner.selectChain(state, roster, answers)
            .filter(answer -> answer.getRosterVersion() < roster.getVersion())
            .isEmpty();
  }

  public List<String> listUnansweredIds() {
    return roster.getRegionIds().stream()
        .filter(id -> answers.stream().noneMatch(answer -> answer.regionId().equals(id)))
        .toList();
  }
}
