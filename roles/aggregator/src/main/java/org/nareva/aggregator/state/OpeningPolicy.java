package org.nareva.aggregator.state;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Roster;
import org.nareva.config.Task;
import org.nareva.documents.TaskIndex;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.TaskState;
import org.nareva.protocol.v1.TaskTerms;

/** Decides whether and when the national tier opens its next round. */
public final class OpeningPolicy {
  /** The number of consecutive refused rounds that causes the first backoff. */
  private static final int BACKOFF_THRESHOLD = 3;

  private static final Duration FIRST_BACKOFF = Duration.ofSeconds(1);
  private static final Duration MAX_BACKOFF = Duration.ofSeconds(30);

  private OpeningPolicy() {}

  /** Returns why training has finished. A new roster or a resume can start it again. */
  public static Optional<String> findFinishCause(GroupState state, Roster roster) {
    // No majority has verified the definition in an unserved record.
    TaskIndex index = Tasks.getServedIndex(state);
    if (Rounds.isInProgress(state.getRound()) || index.listTasks().isEmpty()) {
      return Optional.empty();
    }
    if (index.listTasks().stream()
        .filter(task -> Tasks.isOpen(state, roster, task))
        .anyMatch(task -> Tasks.getState(state, roster, task) == TaskState.TASK_RUNNING)) {
      return Optional.empty();
    }
    return findFinishCause(state, roster, index.getTask(Task.FIRST_ID))
        .filter(_ -> !index.hasSeveralTasks())
        .or(() -> Optional.of("no task is running; see 'nareva task list'"));
  }

  static Optional<String> findFinishCause(GroupState state, Roster roster, TaskIndex.Entry task) {
    Round round = state.getRound();
    if (Rounds.isInProgress(round) && round.getTask().getId().equals(task.id())) {
      return Optional.empty();
    }
    List<Reason> reasons = getConsecutiveRefusals(state, roster, task.id());
    if (!reasons.isEmpty() && reasons.getFirst() == Reason.BUDGET_EXHAUSTED) {
      return Optional.of("too few sites have privacy budget left");
    }
    return Tasks.hasReachedLimit(state, roster, task)
        ? Optional.of(
            "round "
                + roster.getSettings().schedule().maxRounds()
                + " was the last that max_rounds allows")
        : Optional.empty();
  }

  /** Returns why the next round does not open one period after the last. */
  public static Optional<String> findDelayCause(GroupState state) {
    if (!PaidRounds.isBaseVersionServed(state)) {
      return Optional.of(
          "version %d is not served yet".formatted(Math.max(0, Chains.countVersions(state) - 1)));
    }
    return Optional.of(PaidRounds.getPeriodCount(state))
        .filter(periodCount -> periodCount > 1)
        .map(
            periodCount ->
                "sites paid for %d rounds in a row without a served version, so paid rounds open at most every %d periods until one is served or an operator resumes"
                    .formatted(state.getUnservedPaidRounds(), periodCount));
  }

  /**
   * Returns the task whose round should open, if the previous round did at {@code openedAtNanos}.
   * Tasks that are due take turns, but the first attempt of a one-round task precedes them.
   */
  static Optional<String> findDueTask(
      GroupState state,
      Roster roster,
      long openedAtNanos,
      TaskOpenings openings,
      PolicyClock clock) {
    if (!PaidRounds.isBaseVersionServed(state)) {
      return Optional.empty();
    }
    String previousId = state.getRound().getTask().getId();
    if (getPreviousRound(state) > 0) {
      openings.recordOpening(previousId, openedAtNanos);
    }
    TaskIndex index = Tasks.getIndex(state);
    List<TaskIndex.Entry> tasks = new ArrayList<>(index.listTasks());
    Collections.rotate(tasks, -1 - Iterables.indexOf(tasks, task -> task.id().equals(previousId)));
    tasks.removeIf(task -> !Tasks.isOpen(state, roster, task));
    tasks.sort(
        Comparator.comparing(
            task ->
                !task.isOneRound() || !getConsecutiveRefusals(state, roster, task.id()).isEmpty()));
    // A round without a spec cost nothing.
    int periodCount = state.getRound().getSpec().isEmpty() ? 1 : PaidRounds.getPeriodCount(state);
    for (TaskIndex.Entry task : tasks) {
      TaskTerms terms = index.getTerms(task, roster);
      Duration interval =
          Comparators.max(
              Duration.ofNanos(terms.getPeriodNanos()).multipliedBy(periodCount),
              computeBackoff(getConsecutiveRefusals(state, roster, task.id()).size()));
      if (Tasks.getState(state, roster, task) == TaskState.TASK_RUNNING
          && !Tasks.isStoppedByPause(state, terms::getIgnoresPause)
          && (getPreviousRound(state) == 0
              || openings
                  .findOpening(task)
                  .map(nanos -> clock.hasElapsed(nanos, interval))
                  .orElse(true))) {
        return Optional.of(task.id());
      }
    }
    return Optional.empty();
  }

  static long getPreviousRound(GroupState state) {
    return Math.max(state.getRound().getNumber(), state.getSkippedThroughRound());
  }

  /**
   * Returns the reasons of the task's rounds refused since its last version or resume, newest
   * first. There are none until a round has tried {@code roster}.
   */
  private static List<Reason> getConsecutiveRefusals(
      GroupState state, Roster roster, String taskId) {
    if (state.getRound().getRosterVersion() != roster.getVersion()) {
      return List.of();
    }
    return state.getRecentRoundsList().reversed().stream()
        .filter(result -> result.getTask().getId().equals(taskId))
        .takeWhile(result -> result.hasRefusal() && result.getRound() > state.getRetryAfterRound())
        .map(result -> result.getRefusal().getReason())
        .toList();
  }

  private static Duration computeBackoff(int refusalCount) {
    return refusalCount < BACKOFF_THRESHOLD
        ? Duration.ZERO
        : Comparators.min(
            FIRST_BACKOFF.multipliedBy(1L << (refusalCount - BACKOFF_THRESHOLD)), MAX_BACKOFF);
  }
}
