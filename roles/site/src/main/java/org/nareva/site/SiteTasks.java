package org.nareva.site;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.nareva.config.ConfigException;
import org.nareva.config.Roster;
import org.nareva.config.Task;
import org.nareva.config.TaskRule;
import org.nareva.documents.TaskDefinitions;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.RoundTask;
import org.nareva.site.records.TaskDirectories;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tasks that a running site has joined. Thread-safe.
 *
 * <p>A round's task is untrusted. The site reads no record for it unless an operator of the roster
 * has signed it and the site's policy admits it.
 */
final class SiteTasks implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SiteTasks.class);

  private final SiteContext first;
  private final SiteProcess process;
  private final Map<String, JoinedTask> tasksById = new HashMap<>();
  private String loggedRefusal = "";

  SiteTasks(SiteContext first, SiteProcess process) {
    this.first = first;
    this.process = process;
  }

  /**
   * Returns the context for {@code task}, and starts to prepare a new one. Does not wait for that.
   */
  SiteContext getContext(RoundTask task) {
    return findJoined(task).map(JoinedTask::getContext).orElseGet(() -> getUnjoinedContext(task));
  }

  /** As {@link #getContext}, after the first attempt to prepare the task. */
  SiteContext awaitContext(RoundTask task) throws InterruptedException {
    Optional<JoinedTask> joined = findJoined(task);
    return joined.isPresent() ? joined.get().awaitContext() : getUnjoinedContext(task);
  }

  /** Returns whether the policy still has the rule under which {@code context} was prepared. */
  synchronized boolean isCurrent(SiteContext context) {
    String id = context.config().getRoster().getTaskId();
    JoinedTask joined = tasksById.get(id);
    return id.equals(Task.FIRST_ID) || (joined != null && joined.hasRule());
  }

  synchronized Optional<SiteContext> findReadyContext(String taskId) {
    return taskId.equals(Task.FIRST_ID)
        ? Optional.of(first)
        : Optional.ofNullable(tasksById.get(taskId))
            .map(JoinedTask::getContext)
            .filter(context -> context.taskReadiness() == Readiness.READY);
  }

  /**
   * Deletes the models and the copies of records of all other tasks. Requires that no round runs.
   */
  synchronized void retainTasks(List<String> ids) throws IOException {
    for (String id : Set.copyOf(tasksById.keySet())) {
      if (!ids.contains(id)) {
        leaveTask(id);
      }
    }
    TaskDirectories.deleteOthers(first.config(), ids);
  }

  /**
   * Deletes the copies of records of the tasks that have lost their rule or their operator.
   * Requires that no round runs.
   */
  synchronized void leaveRefusedTasks() throws IOException {
    for (JoinedTask joined : List.copyOf(tasksById.values())) {
      Task task = joined.getTask();
      if (first.policyMonitor().findTaskRule(task).isEmpty() || !isAuthorized(task)) {
        leaveTask(task.getId());
        TaskDirectories.deleteSnapshot(first.config(), task.getId());
      }
    }
  }

  @Override
  public synchronized void close() {
    Set.copyOf(tasksById.keySet()).forEach(this::leaveTask);
  }

  private boolean isAuthorized(Task task) {
    try {
      var _ = TaskDefinitions.verify(task.signed(), first.config().getRoster());
      return true;
    } catch (RefusedException | ConfigException _) {
      return false;
    }
  }

  private void leaveTask(String id) {
    Optional.ofNullable(tasksById.remove(id)).ifPresent(JoinedTask::close);
  }

  private SiteContext getUnjoinedContext(RoundTask task) {
    return task.hasDefinition() ? first.withoutTask(Readiness.TASK_NOT_JOINED) : first;
  }

  private synchronized Optional<JoinedTask> findJoined(RoundTask roundTask) {
    if (!roundTask.hasDefinition()) {
      return Optional.empty();
    }
    try {
      Roster roster = TaskDefinitions.verify(roundTask.getDefinition(), first.config().getRoster());
      Task task =
          roster.findTask().orElseThrow(() -> new ConfigException("its definition is empty"));
      TaskRule rule = selectRule(roster);
      JoinedTask joined = tasksById.get(task.getId());
      if (joined == null || !joined.getTask().equals(task) || !joined.getRule().equals(rule)) {
        roster.requireValidTask();
        leaveTask(task.getId());
        joined = JoinedTask.start(first, process, task, rule);
        tasksById.put(task.getId(), joined);
      }
      return Optional.of(joined);
    } catch (RefusedException | ConfigException refusal) {
      String cause = String.valueOf(refusal.getMessage());
      if (!cause.equals(loggedRefusal)) {
        loggedRefusal = cause;
        LOGGER.warn("{} declines a task at no cost: {}", first.config().getSelf().id(), cause);
      }
      return Optional.empty();
    }
  }

  private TaskRule selectRule(Roster roster) {
    String id = roster.getTaskId();
    TaskRule rule =
        first
            .policyMonitor()
            .findTaskRule(roster.findTask().orElseThrow())
            .orElseThrow(() -> new ConfigException("policy.toml has no table [tasks." + id + "]"));
    rule.findUnlistedColumn(roster)
        .ifPresent(
            column -> {
              throw new ConfigException(
                  "task %s reads the column \"%s\", which its rule in policy.toml does not list"
                      .formatted(id, column));
            });
    return rule;
  }
}
