package org.nareva.aggregator.state;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.nareva.documents.TaskIndex;

/** When a leader has seen each task's last round open. Only the leader loop uses it. */
public final class TaskOpenings {
  private final Map<String, Long> openedAtNanosById = new LinkedHashMap<>();
  private long firstOpenedAtNanos;

  void recordOpening(String taskId, long openedAtNanos) {
    if (openedAtNanosById.isEmpty()) {
      firstOpenedAtNanos = openedAtNanos;
    }
    openedAtNanosById.put(taskId, openedAtNanos);
  }

  /**
   * Returns nothing if {@code task} has had no round. An opening under an earlier leader counts as
   * the first that this one saw, which delays the task by less than a period.
   */
  Optional<Long> findOpening(TaskIndex.Entry task) {
    return Optional.ofNullable(openedAtNanosById.get(task.id()))
        .or(() -> Optional.of(firstOpenedAtNanos).filter(_ -> task.numbers().size() > 1));
  }
}
