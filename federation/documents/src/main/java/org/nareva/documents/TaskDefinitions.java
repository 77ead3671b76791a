package org.nareva.documents;

import org.nareva.config.ConfigException;
import org.nareva.config.Roster;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.TaskPosition;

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
