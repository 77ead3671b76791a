package org.nareva.aggregator.state;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Open;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Roster;
import org.nareva.config.Task;
import org.nareva.documents.TaskIndex;
import org.nareva.documents.Versions;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundTask;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.TaskChange;
import org.nareva.protocol.v1.TaskControls;
import org.nareva.protocol.v1.TaskState;
import org.nareva.protocol.v1.TaskStatus;
import org.nareva.protocol.v1.TaskTerms;

/** The tasks of the national state, and the transitions that pause, resume and close them. */
public final class Tasks {
  private Tasks() {}

  public static TaskIndex getIndex(GroupState state) {
    return TaskIndex.of(Chains.listVersions(state));
  }

  public static TaskIndex getServedIndex(GroupState state) {
    return TaskIndex.of(
        Chains.listVersions(state).subList(0, (int) ServedVersions.getCount(Tier.NATIONAL, state)));
  }

  /**
   * Returns the number of the version from which the last round started, while it is in progress.
   */
  public static int getBaseNumber(GroupState state) {
    return getIndex(state).getTask(state.getRound().getTask().getId()).getLatestNumber();
  }

  /** Returns the tasks that may have further rounds. */
  public static List<TaskIndex.Entry> listOpenTasks(GroupState state, Roster roster) {
    return getIndex(state).listTasks().stream()
        .filter(task -> isOpen(state, roster, task))
        .toList();
  }

  static boolean isOpen(GroupState state, Roster roster, TaskIndex.Entry task) {
    return !isClosed(state, task) && !hasReachedLimit(state, roster, task);
  }

  private static boolean isClosed(GroupState state, TaskIndex.Entry task) {
    // applyChange sorts the ids.
    return Collections.binarySearch(state.getTaskControls().getClosedIdsList(), task.id()) >= 0;
  }

  /** Returns the highest cost of a release in any task but the first, up to {@code lastRound}. */
  public static long getHighestAllowance(GroupState state, Roster roster, long lastRound) {
    TaskIndex index = getIndex(state);
    return index.listTasks().stream()
        .filter(task -> !task.id().equals(Task.FIRST_ID))
        .map(task -> index.getTerms(task, roster))
        .filter(terms -> terms.getFirstRound() <= lastRound)
        .mapToLong(TaskTerms::getAllowance)
        .max()
        .orElse(0);
  }

  /**
   * Describes at most {@code maxCount} of the tasks whose version 0 is served, oldest first. It
   * prefers the first task and the last round's, then open ones, then newer ones.
   */
  public static List<TaskStatus> createStatuses(
      GroupState state, Roster roster, boolean includesDetails, int maxCount) {
    TaskIndex served = getServedIndex(state);
    List<TaskIndex.Entry> tasks = served.listTasks();
    Set<TaskIndex.Entry> selected =
        Streams.concat(
                Stream.of(Task.FIRST_ID, state.getRound().getTask().getId())
                    .flatMap(id -> served.findTask(id).stream()),
                tasks.reversed().stream().filter(task -> isOpen(state, roster, task)),
                tasks.reversed().stream())
            .distinct()
            .limit(maxCount)
            .collect(Collectors.toSet());
    List<TaskStatus> statuses = new ArrayList<>();
    for (TaskIndex.Entry task : Iterables.filter(tasks, selected::contains)) {
      TaskStatus.Builder status =
          TaskStatus.newBuilder()
              .setId(task.id())
              .setState(getState(state, roster, task))
              .setLatestVersion(task.numbers().size() - 1L)
              .setRoundCount(countRounds(state, task));
      if (includesDetails) {
        status
            .setTerms(served.getTerms(task, roster))
            .setApprovedVersion(
                served.findApproval(task.id()).map(Versions::getApprovedTaskVersion).orElse(0L));
      }
      statuses.add(status.build());
    }
    return statuses;
  }

  static TaskState getState(GroupState state, Roster roster, TaskIndex.Entry task) {
    if (isClosed(state, task)) {
      return TaskState.TASK_CLOSED;
    }
    if (OpeningPolicy.findFinishCause(state, roster, task).isPresent()) {
      return TaskState.TASK_FINISHED;
    }
    if (getIndex(state).hasConflict(task, roster)) {
      return TaskState.TASK_UNAUTHORIZED;
    }
    if (!task.id().equals(Task.FIRST_ID)
        && !RecoveryTransitions.hasFiles(state, task.getLatestNumber())) {
      return TaskState.TASK_LOST;
    }
    return state.getTaskControls().getPausedIdsList().contains(task.id())
        ? TaskState.TASK_PAUSED
        : TaskState.TASK_RUNNING;
  }

  /** Returns whether the federation's pause stops a task. An automatic pause stops every task. */
  static boolean isStoppedByPause(GroupState state, Signed definition) {
    return isStoppedByPause(
        state,
        () ->
            !definition.getBody().isEmpty()
                && Task.parse(definition).definition().getIgnoresPause());
  }

  static boolean isStoppedByPause(GroupState state, BooleanSupplier ignoresPause) {
    return switch (state.getPauseCause()) {
      case "" -> false;
      case OperatorTransitions.PAUSE_CAUSE, OperatorTransitions.START_PAUSE_CAUSE ->
          !ignoresPause.getAsBoolean();
      default -> true;
    };
  }

  static boolean hasReachedLimit(GroupState state, Roster roster, TaskIndex.Entry task) {
    long maxRounds = task.isOneRound() ? 1 : getIndex(state).getTerms(task, roster).getMaxRounds();
    return maxRounds > 0 && countRounds(state, task) >= maxRounds;
  }

  /** The first task's max_rounds counts its refused rounds too. Another's limit counts versions. */
  static long countRounds(GroupState state, TaskIndex.Entry task) {
    return task.id().equals(Task.FIRST_ID)
        ? OpeningPolicy.getPreviousRound(state) - countOtherRounds(state)
        : task.trainedCount();
  }

  /** Returns 0 while every round is the first task's, since their number then has the count. */
  static long countEndedFirstTaskRounds(GroupState state) {
    TaskIndex index = getIndex(state);
    Round round = state.getRound();
    boolean isInProgress = Rounds.isInProgress(round) && !round.getTask().hasDefinition();
    return index.hasSeveralTasks()
        ? countRounds(state, index.getTask(Task.FIRST_ID)) - (isInProgress ? 1 : 0)
        : 0;
  }

  /** Attributes all rounds but {@code count} to other tasks than the first. */
  static GroupState setFirstTaskRoundCount(GroupState state, long count) {
    return state.toBuilder()
        .setOtherTaskRoundCount(Math.max(0, OpeningPolicy.getPreviousRound(state) - count))
        .build();
  }

  /** A restore by a release before 0.6.0 can have lost the counter, but not the versions. */
  static long countOtherRounds(GroupState state) {
    return Math.max(
        state.getOtherTaskRoundCount(),
        getIndex(state).listTasks().stream().mapToLong(TaskIndex.Entry::trainedCount).sum());
  }

  /** Returns the task field of the next round, which a federation with one task lacks. */
  static Optional<RoundTask> createRoundTask(GroupState state, String id) {
    TaskIndex index = getIndex(state);
    if (!index.hasSeveralTasks()) {
      return Optional.empty();
    }
    TaskIndex.Entry task = index.getTask(id);
    RoundTask.Builder result =
        RoundTask.newBuilder().setId(id).setBaseNumber(task.getLatestNumber());
    if (!id.equals(Task.FIRST_ID)) {
      result.setDefinition(index.readDefinition(id));
    }
    if (countOtherRounds(state) > 0 || result.hasDefinition()) {
      result.setTaskRound(countRounds(state, task) + 1);
    }
    return Optional.of(result.build());
  }

  /** Refuses a national opening of a stopped task, or from another model than the task's latest. */
  static void requireOpening(GroupState state, long round, Open open) {
    String id = open.getTask().getId();
    TaskControls controls = state.getTaskControls();
    if (controls.getPausedIdsList().contains(id) || controls.getClosedIdsList().contains(id)) {
      throw new RefusedException(
          Reason.ROUND_NOT_READY, "task " + Task.formatName(id) + " is paused or closed");
    }
    if (!open.getModel().equals(Versions.getTrainingModel(getIndex(state).getLatestVersion(id)))
        || !createRoundTask(state, id)
            .orElse(RoundTask.getDefaultInstance())
            .equals(open.getTask().toBuilder().clearOpenTaskIds().build())) {
      throw new RefusedException(
          Reason.ROUND_NOT_READY, "round " + round + " does not start from the latest version");
    }
  }

  static GroupState applyChange(GroupState state, TaskChange change) {
    String id = getIndex(state).getTask(change.getId()).id();
    Set<String> pausedIds = new TreeSet<>(state.getTaskControls().getPausedIdsList());
    Set<String> closedIds = new TreeSet<>(state.getTaskControls().getClosedIdsList());
    if (closedIds.contains(id) && change.getState() != TaskState.TASK_CLOSED) {
      throw new RefusedException(Reason.MALFORMED, "task " + Task.formatName(id) + " is closed");
    }
    GroupState.Builder next = state.toBuilder();
    pausedIds.remove(id);
    switch (change.getState()) {
      case TASK_RUNNING -> next.setRetryAfterRound(state.getRound().getNumber());
      case TASK_PAUSED -> pausedIds.add(id);
      case TASK_CLOSED -> closedIds.add(id);
      default ->
          throw new RefusedException(
              Reason.MALFORMED, "a task can only be paused, resumed or closed");
    }
    return next.setTaskControls(
            TaskControls.newBuilder().addAllPausedIds(pausedIds).addAllClosedIds(closedIds))
        .build();
  }
}
