package org.nareva.aggregator.state;

import java.util.Comparator;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.RoundTiming;

/** Records when a group's round reaches each step, and the child that it waited for. */
final class RoundTimings {
  /** A list that is closed this long after its last child's decision has waited for another. */
  private static final long MIN_WAIT_MILLIS = 250;

  private RoundTimings() {}

  /** Returns {@code after}, with the steps that {@code command} has completed. */
  static GroupState update(GroupState before, GroupState after, Command command) {
    Round old = before.getRound();
    Round round = after.getRound();
    long nowMillis = command.getProposedAtMillis();
    boolean hasOpened = round.getNumber() != old.getNumber();
    if (nowMillis == 0 || !(hasOpened || (old.hasTiming() && Rounds.isInProgress(old)))) {
      return after;
    }
    RoundTiming.Builder timing =
        hasOpened
            ? RoundTiming.newBuilder().setOpenedAtMillis(nowMillis)
            : old.getTiming().toBuilder();
    if (timing.getSpecAtMillis() == 0 && !round.getSpec().isEmpty()) {
      timing.setSpecAtMillis(nowMillis);
    }
    if (!hasOpened && !isClosed(old)) {
      recordCollection(timing, old, round, command);
    }
    int lastIndex = after.getRecentRoundsCount() - 1;
    if (!Rounds.isInProgress(round)
        && lastIndex >= 0
        && after.getRecentRounds(lastIndex).getRound() == round.getNumber()) {
      GroupState.Builder next = after.toBuilder();
      next.getRecentRoundsBuilder(lastIndex).setTiming(timing.setEndedAtMillis(nowMillis));
      return next.build();
    }
    return timing.build().equals(round.getTiming())
        ? after
        : after.toBuilder().setRound(round.toBuilder().setTiming(timing)).build();
  }

  private static void recordCollection(
      RoundTiming.Builder timing, Round old, Round round, Command command) {
    long nowMillis = command.getProposedAtMillis();
    String childId = command.getChildId();
    if ((command.hasAccept() || command.hasReject() || command.hasAnswer())
        && Rounds.isUndecided(Rounds.getChild(old, childId))
        && !Rounds.isUndecided(Rounds.getChild(round, childId))) {
      timing.setAwaitedChildId(childId).setDecidedAtMillis(nowMillis);
    }
    if (!isClosed(round)) {
      return;
    }
    if (round.getPhase() == Phase.PHASE_SEALED) {
      timing.setSealedAtMillis(nowMillis);
    }
    if (nowMillis - timing.getDecidedAtMillis() >= MIN_WAIT_MILLIS) {
      // The child that got furthest fell silent last.
      old.getChildrenList().stream()
          .filter(Rounds::isUndecided)
          .max(
              Comparator.comparing(Child::hasOffer)
                  .thenComparing(child -> child.getGranteeId() != 0)
                  .thenComparing(Child::getAnswered))
          .ifPresent(child -> timing.setAwaitedChildId(child.getId()));
    }
  }

  private static boolean isClosed(Round round) {
    return Rounds.isAtLeast(round.getPhase(), Phase.PHASE_SEALED);
  }
}
