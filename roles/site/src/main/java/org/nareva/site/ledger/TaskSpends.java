package org.nareva.site.ledger;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nareva.config.Roster;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.TaskSplit;

/**
 * How a ledger's total divides among tasks, in units of 1e-12 rho. A ledger that has lost entries
 * takes their division from the adopted header. What that header does not attribute counts toward
 * every task that may have caused it.
 *
 * @param buckets the spends by task, divided by the hash of its id, so that an entry copies few
 * @param split what the next header states
 */
public record TaskSpends(List<Map<String, Known>> buckets, List<Gap> gaps, TaskSplit split) {
  private static final int BUCKET_COUNT = 128;
  static final TaskSpends EMPTY =
      new TaskSpends(
          Collections.nCopies(BUCKET_COUNT, Map.of()), List.of(), TaskSplit.getDefaultInstance());

  /** The spend in a task's last header, which covers the first {@code gapCount} gaps. */
  public record Known(long spent, int gapCount) {}

  /**
   * Lost releases that cost {@code amount}.
   *
   * @param lastRound the last round in which one can belong to a task that {@code split} omits
   * @param split the spends after them, or null if no header states those
   */
  public record Gap(long amount, long lastRound, @Nullable TaskSplit split) {}

  /** Returns the spends after {@code entry}, which follows the total {@code previousTotal}. */
  TaskSpends withEntry(LedgerEntry entry, long previousTotal) {
    Header header = entry.getHeader();
    boolean isAssumed = entry.origin() == LedgerEntry.Origin.ASSUMED;
    long amount = header.getTotalSpent() - previousTotal - (isAssumed ? 0 : header.getCost());
    boolean isRelease = !isAssumed && header.getTotalSpent() > previousTotal;
    TaskSplit nextSplit = split;
    List<Gap> nextGaps = gaps;
    if (amount > 0) {
      Gap gap;
      if (isRelease && header.hasOtherTasks()) {
        nextSplit = header.getOtherTasks();
        TaskSplit adopted = TaskSplits.addRelease(nextSplit, header);
        gap = new Gap(amount, adopted.getOmittedRound(), adopted);
      } else {
        nextSplit = TaskSplits.addUnknownReleases(split, amount, header.getRound());
        gap = new Gap(amount, header.getRound(), null);
      }
      nextGaps = Stream.concat(gaps.stream(), Stream.of(gap)).toList();
    }
    int index = getBucketIndex(header.getTaskId());
    Map<String, Known> known = new HashMap<>(buckets.get(index));
    if (isRelease) {
      nextSplit = TaskSplits.addRelease(nextSplit, header);
      known.merge(
          header.getTaskId(),
          new Known(SiteHeader.getTaskSpent(header), nextGaps.size()),
          (earlier, later) -> later.spent > earlier.spent ? later : earlier);
    }
    List<Map<String, Known>> nextBuckets = new ArrayList<>(buckets);
    nextBuckets.set(index, Map.copyOf(known));
    return new TaskSpends(Collections.unmodifiableList(nextBuckets), nextGaps, nextSplit);
  }

  /** Returns {@code Header.other_tasks} for a release of the task that {@code roster} selects. */
  public TaskSplit getOtherTasks(Roster roster) {
    return TaskSplits.createHeaderField(split, roster);
  }

  private static int getBucketIndex(String taskId) {
    return Math.floorMod(taskId.hashCode(), BUCKET_COUNT);
  }

  /** Returns an upper bound on the spend on the task that {@code roster} selects. */
  public long computeSpend(Roster roster) {
    Known known =
        buckets
            .get(getBucketIndex(roster.getTaskId()))
            .getOrDefault(roster.getTaskId(), new Known(0, 0));
    long spent = known.spent;
    for (Gap gap : gaps.subList(known.gapCount, gaps.size())) {
      OptionalLong stated =
          gap.split == null
              ? OptionalLong.empty()
              : TaskSplits.findSpend(gap.split, roster.getTaskId());
      if (stated.isPresent()) {
        spent = Math.clamp(stated.getAsLong(), spent, spent + gap.amount);
        continue;
      }
      // A new roster can change the first task's allowance, but no other's.
      long limit =
          roster
              .findTask()
              .map(task -> Math.max(0, gap.lastRound - task.definition().getFirstRound() + 1))
              .map(
                  roundCount ->
                      LongMath.saturatedMultiply(
                          roundCount, roster.getSettings().budget().getAllowance()))
              .orElse(Long.MAX_VALUE);
      spent += Math.min(gap.amount, limit);
    }
    return spent;
  }
}
