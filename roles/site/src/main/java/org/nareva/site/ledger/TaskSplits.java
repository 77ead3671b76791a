package org.nareva.site.ledger;

import com.google.protobuf.ByteString;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.nareva.config.Roster;
import org.nareva.config.Task;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.TaskSplit;

/** Pure operations on a {@link TaskSplit}. Each result remains an upper bound for every task. */
final class TaskSplits {
  /** With the federation's name, in bytes. A region's 5,000 headers must fit one log command. */
  private static final int MAX_SIZE = 256;

  private TaskSplits() {}

  /** Returns the spend on {@code taskId}, unless {@code split} omits that task. */
  static OptionalLong findSpend(TaskSplit split, String taskId) {
    if (taskId.equals(Task.FIRST_ID)) {
      return OptionalLong.of(split.getFirstTaskSpent());
    }
    long idHash = computeIdHash(taskId);
    return split.getTasksList().stream()
        .filter(task -> task.getIdHash() == idHash)
        .mapToLong(TaskSplit.Entry::getSpent)
        .findFirst();
  }

  static TaskSplit addRelease(TaskSplit split, Header header) {
    String taskId = header.getTaskId();
    long spent = Math.max(SiteHeader.getTaskSpent(header), findSpend(split, taskId).orElse(0));
    TaskSplit.Builder next = removeTask(split, taskId);
    if (taskId.equals(Task.FIRST_ID)) {
      return next.setFirstTaskSpent(spent).build();
    }
    next.addTasks(
        TaskSplit.Entry.newBuilder()
            .setIdHash(computeIdHash(taskId))
            .setSpent(spent)
            .setRound(header.getRound()));
    return limitSize(next, MAX_SIZE);
  }

  /** Adds releases of unknown tasks that cost {@code amount}, in rounds up to {@code lastRound}. */
  static TaskSplit addUnknownReleases(TaskSplit split, long amount, long lastRound) {
    return TaskSplit.newBuilder()
        .setFirstTaskSpent(split.getFirstTaskSpent() + amount)
        .setOmittedRound(
            split.getTasksList().stream()
                .mapToLong(TaskSplit.Entry::getRound)
                .reduce(Math.max(split.getOmittedRound(), lastRound), Math::max))
        .build();
  }

  /** Returns {@code split} as it appears in a header of the task that {@code roster} selects. */
  static TaskSplit createHeaderField(TaskSplit split, Roster roster) {
    return limitSize(
        removeTask(split, roster.getTaskId()),
        MAX_SIZE - ByteString.copyFromUtf8(roster.getFederation()).size());
  }

  private static TaskSplit.Builder removeTask(TaskSplit split, String taskId) {
    TaskSplit.Builder next = split.toBuilder();
    if (taskId.equals(Task.FIRST_ID)) {
      return next.clearFirstTaskSpent();
    }
    long idHash = computeIdHash(taskId);
    IntStream.range(0, split.getTasksCount())
        .filter(index -> split.getTasks(index).getIdHash() == idHash)
        .findFirst()
        .ifPresent(next::removeTasks);
    return next;
  }

  /** Omits the tasks with the oldest releases until at most {@code maxSize} bytes remain. */
  private static TaskSplit limitSize(TaskSplit.Builder split, int maxSize) {
    while (split.build().getSerializedSize() > maxSize) {
      split.setOmittedRound(Math.max(split.getOmittedRound(), split.getTasks(0).getRound()));
      split.removeTasks(0);
    }
    return split.build();
  }

  private static long computeIdHash(String taskId) {
    return Hashes.compute(ByteString.copyFromUtf8(taskId)).asReadOnlyByteBuffer().getLong();
  }
}
