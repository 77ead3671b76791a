package org.nareva.site.ledger;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.nareva.config.Roster;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.v1.Header;

/**
 * How a ledger's total divides among tasks, in units of 1e-12 rho. A ledger that has lost entries
 * knows only the sum of their costs, which then counts toward every task that may have caused it.
 *
 * @param buckets the spends by task, divided by the hash of its id, so that an entry copies few
 */
public record TaskSpends(List<Map<String, Known>> buckets, List<Gap> gaps) {
  private static final int BUCKET_COUNT = 128;
  static final TaskSpends EMPTY =
      new TaskSpends(Collections.nCopies(BUCKET_COUNT, Map.of()), List.of());

  /** The spend in a task's last header, which covers the first {@code gapCount} gaps. */
  public record Known(long spent, int gapCount) {}

  /** Lost releases of unknown tasks, in rounds up to {@code lastRound}. */
  public record Gap(long amount, long lastRound) {}

  /** Returns the spends after {@code entry}, which follows the total {@code previousTotal}. */
  TaskSpends withEntry(LedgerEntry entry, long previousTotal) {
    Header header = entry.getHeader();
    boolean isAssumed = entry.origin() == LedgerEntry.Origin.ASSUMED;
    long amount = header.getTotalSpent() - previousTotal - (isAssumed ? 0 : header.getCost());
    List<Gap> nextGaps =
        amount > 0
            ? Stream.concat(gaps.stream(), Stream.of(new Gap(amount, header.getRound()))).toList()
            : gaps;
    int index = getBucketIndex(header.getTaskId());
    Map<String, Known> known = new HashMap<>(buckets.get(index));
    if (!isAssumed && header.getTotalSpent() > previousTotal) {
      known.merge(
          header.getTaskId(),
          new Known(SiteHeader.getTaskSpent(header), nextGaps.size()),
          (earlier, later) -> later.spent > earlier.spent ? later : earlier);
    }
    List<Map<String, Known>> nextBuckets = new ArrayList<>(buckets);
    nextBuckets.set(index, Map.copyOf(known));
    return new TaskSpends(Collections.unmodifiableList(nextBuckets), nextGaps);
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
