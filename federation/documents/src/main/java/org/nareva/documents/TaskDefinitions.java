package org.nareva.documents;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.nareva.config.ConfigException;
import org.nareva.config.Roster;
import org.nareva.config.Settings;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.TaskPosition;
import org.nareva.protocol.v1.TaskTerms;
import org.nareva.records.RecordSchema;

/** Checks of a task's untrusted definition, which fail with a typed refusal. */
public final class TaskDefinitions {
  private TaskDefinitions() {}

  /** Returns {@code roster} with the settings of a task that one of its operators has signed. */
  public static Roster verify(Signed definition, Roster roster) {
    try {
      Roster selected = roster.selectTask(definition);
      Documents.require(
          selected.isTaskAuthorized(),
          Reason.INVALID_SIGNATURE,
          "no operator of roster %d has signed task %s",
          roster.getVersion(),
          selected.getTaskId());
      return selected;
    } catch (ConfigException e) {
      throw new RefusedException(Reason.MALFORMED, String.valueOf(e.getMessage()));
    }
  }

  /** Returns the terms of the task that {@code selected} has selected. */
  public static TaskTerms createTerms(Roster selected) {
    Settings settings = selected.getSettings();
    TaskTerms.Builder terms =
        TaskTerms.newBuilder()
            .setKind(selected.getTaskKind().toString())
            .setDimension(settings.dimension())
            .setMechanism(RoundSpec.selectMechanism(settings))
            .setPeriodNanos(TimeUnit.NANOSECONDS.convert(settings.schedule().period()))
            .setShare(settings.budget().share())
            .setTaskCap(settings.budget().getTaskCap())
            .setAllowance(settings.budget().getAllowance())
            .setPlannedRoundCount(settings.countRounds())
            .setMaxRounds(settings.schedule().maxRounds());
    selected
        .findTask()
        .ifPresent(
            task ->
                terms
                    .setFirstRound(task.definition().getFirstRound())
                    .setIgnoresPause(task.definition().getIgnoresPause()));
    Optional.ofNullable(settings.records()).map(RecordSchema::label).ifPresent(terms::setLabel);
    return terms.build();
  }

  /** As {@link #verify}, for the record that adds the task. */
  public static Roster verifyAddition(TaskPosition position, Roster roster) {
    Roster selected = verify(position.getDefinition(), roster);
    Documents.require(
        selected.findTask().isPresent() && selected.getTaskId().equals(position.getId()),
        Reason.MALFORMED,
        "the definition is not that of task %s",
        Documents.quote(position.getId()));
    try {
      selected.requireValidTask();
    } catch (ConfigException e) {
      throw new RefusedException(Reason.INVALID_MODEL, String.valueOf(e.getMessage()));
    }
    return selected;
  }
}
