package org.nareva.site.ledger;

import static com.google.common.math.LongMath.saturatedAdd;
import static com.google.common.math.LongMath.saturatedMultiply;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nareva.config.Roster;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.protocol.v1.UnrecordedRounds;
import org.nareva.site.ledger.LedgerEntry.Origin;

/**
 * Compares a ledger of any age with the aggregators' record, as a pure function. Only the site's
 * own signature raises its total. Any other evidence of a release gives a {@link SpendDoubt}.
 *
 * @param allowance the most that the site's own policy lets a release cost
 */
public record SpendReconciler(String siteId, Roster roster, long allowance) {
  /** What the ledger must commit in one transaction. {@code doubt} includes any unresolved one. */
  public record Result(List<LedgerEntry> adoptedEntries, @Nullable SpendDoubt doubt) {}

  /**
   * Returns what {@code ledger} lacks.
   *
   * @param hasLostEntries the ledger has adopted a header since its last reconciliation
   * @throws RefusedException if {@code record} has a malformed header, or another site's
   */
  public Result reconcileLedger(
      LedgerState ledger, boolean hasLostEntries, SpendRecord record, String now) {
    List<LedgerEntry> adopted = new ArrayList<>();
    LedgerState state = ledger;
    Header unverified = Header.getDefaultInstance();
    for (Signed signed : record.getHeadersList()) {
      Header header = SiteHeader.parse(signed);
      if (!header.getSiteId().equals(siteId)) {
        throw new RefusedException(
            Reason.INVALID_HEADER, "the spend record has a header that is not from " + siteId);
      }
      if (state.isBehind(header)
          && (hasLostEntries
              ? SiteHeader.hasKnownSignature(signed, roster)
              : LedgerOwner.canAdoptHeader(ledger, signed, roster))) {
        adopted.add(new LedgerEntry(Origin.ADOPTED, signed, now, null));
        state = state.withEntry(adopted.getLast());
      } else if (header.getTotalSpent() > unverified.getTotalSpent()) {
        unverified = header;
      }
    }

    SpendDoubt open = state.getOpenDoubt();
    long knownTotal = state.getMaxTotal();
    long maxTotal = knownTotal;
    long firstRound = open == null ? Long.MAX_VALUE : open.firstRound();
    // A national restore can reuse round numbers, so ignore closedRound.
    long lastRound = state.withClosedRound(0).getReconciledRound();
    if (unverified.getTotalSpent() > knownTotal) {
      maxTotal = unverified.getTotalSpent();
      firstRound = Longs.min(firstRound, state.getLastRound() + 1, unverified.getRound());
      lastRound = Math.max(state.getReconciledRound(), unverified.getRound());
    }
    // An interrupted round is an ordinary restart, unless this ledger has demonstrably lost data.
    boolean isOutdated = hasLostEntries || !adopted.isEmpty() || maxTotal > knownTotal;
    for (UnrecordedRounds rounds : record.getUnrecordedList()) {
      long coveredRound =
          rounds.getMayBeReused() ? lastRound : Math.max(lastRound, state.closedRound());
      if (rounds.getLastRound() > coveredRound && (isOutdated || !rounds.getIsInterrupted())) {
        long first = Math.clamp(rounds.getFirstRound(), coveredRound + 1, rounds.getLastRound());
        boolean mayLackRoster = record.getLacksRosters() || rounds.getMayBeReused();
        long cost =
            Math.max(
                rounds.getMaxCost(),
                mayLackRoster ? Math.max(computeMaxCost(state), record.getMaxTaskCost()) : 0);
        firstRound = Math.min(firstRound, first);
        lastRound = rounds.getLastRound();
        maxTotal = saturatedAdd(maxTotal, saturatedMultiply(lastRound - first + 1, cost));
      }
    }
    // The present cap is no bound: it may have been higher in those rounds, and may be raised
    // again.
    return new Result(
        adopted,
        maxTotal > knownTotal ? new SpendDoubt(firstRound, lastRound, maxTotal, now, null) : null);
  }

  /** Returns the highest cost that the site knows of, since its policy may have been lowered. */
  private long computeMaxCost(LedgerState state) {
    LedgerEntry entry = state.lastEntry();
    long lastCost =
        entry == null || entry.origin() == Origin.ASSUMED ? 0 : entry.getHeader().getCost();
    return Longs.max(allowance, roster.getHighestAllowance(), lastCost);
  }
}
