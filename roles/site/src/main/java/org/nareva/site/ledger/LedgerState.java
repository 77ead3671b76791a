package org.nareva.site.ledger;

import org.jspecify.annotations.Nullable;
import org.nareva.protocol.v1.Header;

/**
 * What a site's decisions need from its ledger. Neither the total nor the last round ever falls.
 *
 * @param totalSpent the highest total of any entry, in units of 1e-12 rho
 * @param lastEntry the newest entry of the highest round
 * @param closedRound the last round that closed without a release after a reconciliation, or 0
 * @param lastDoubt the newest doubt, whether or not it is resolved
 * @param undeliveredCount the releases that were drawn since the last one with a receipt
 */
public record LedgerState(
    long totalSpent,
    @Nullable LedgerEntry lastEntry,
    long closedRound,
    @Nullable SpendDoubt lastDoubt,
    int undeliveredCount,
    TaskSpends taskSpends) {
  public static final LedgerState EMPTY = new LedgerState(0, null, 0, null, 0, TaskSpends.EMPTY);

  /** Returns the highest round with a release, or 0. */
  public long getLastRound() {
    return lastEntry == null ? 0 : lastEntry.getHeader().getRound();
  }

  /** Returns the round up to which {@code totalSpent} includes every release, or 0. */
  public long getCoveredRound() {
    return Math.max(getLastRound(), closedRound);
  }

  /** Returns the round up to which the total or a doubt accounts for every release, or 0. */
  long getReconciledRound() {
    // A later release supersedes a doubt, whose last round a dishonest region may have chosen.
    return lastDoubt == null
            || (lastEntry != null
                && lastEntry.origin() == LedgerEntry.Origin.DRAWN
                && lastDoubt.resolution() != null
                && getLastRound() >= lastDoubt.firstRound())
        ? getCoveredRound()
        : Math.max(getCoveredRound(), lastDoubt.lastRound());
  }

  /** Returns the doubt that prevents new releases until the operator resolves it. */
  public @Nullable SpendDoubt getOpenDoubt() {
    return lastDoubt == null || lastDoubt.resolution() != null ? null : lastDoubt;
  }

  /** Returns the most that the site can have spent, which exceeds the total during a doubt. */
  public long getMaxTotal() {
    SpendDoubt doubt = getOpenDoubt();
    return doubt == null ? totalSpent : Math.max(totalSpent, doubt.maxTotal());
  }

  /** Returns whether {@code header} shows a spend or a round beyond this ledger. */
  public boolean isBehind(Header header) {
    return header.getTotalSpent() > totalSpent || header.getRound() > getLastRound();
  }

  /** Returns whether a new release with {@code header} continues this ledger within {@code cap}. */
  public boolean canRecord(Header header, long cap) {
    return getOpenDoubt() == null
        && header.getRound() > getCoveredRound()
        && header.getCost() > 0
        && header.getCost() <= cap - totalSpent
        && header.getTotalSpent() == totalSpent + header.getCost();
  }

  /** Returns the state after {@code entry} is added, or replaced by a copy with a receipt. */
  public LedgerState withEntry(LedgerEntry entry) {
    Header header = entry.getHeader();
    boolean isNewRelease =
        entry.origin() == LedgerEntry.Origin.DRAWN && header.getRound() > getLastRound();
    return new LedgerState(
        Math.max(totalSpent, header.getTotalSpent()),
        header.getRound() >= getLastRound() ? entry : lastEntry,
        closedRound,
        lastDoubt,
        entry.receipt() != null ? 0 : undeliveredCount + (isNewRelease ? 1 : 0),
        taskSpends.withEntry(entry, totalSpent));
  }

  public LedgerState withClosedRound(long round) {
    return new LedgerState(totalSpent, lastEntry, round, lastDoubt, undeliveredCount, taskSpends);
  }

  public LedgerState withDoubt(SpendDoubt doubt) {
    return new LedgerState(totalSpent, lastEntry, closedRound, doubt, undeliveredCount, taskSpends);
  }
}
