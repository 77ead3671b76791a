package org.nareva.site;

import static com.google.common.math.LongMath.saturatedAdd;
import static com.google.common.math.LongMath.saturatedMultiply;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.SiteHeader;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.protocol.v1.UnrecordedRounds;
import org.nareva.site.LedgerEntry.Origin;

/**
 * Compares a ledger of any age with the aggregators' record, as a pure function. Only the site's
 * own signature raises its total. Any other evidence of a release gives a {@link SpendDoubt}.
 *
 * @param allowance the most that the site's own policy lets a release cost
 */
public record SpendReconciler(String siteId, Roster roster, long cap, long allowance) {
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
      if (state.isBehind(header) && hasOwnSignature(signed)) {
        adopted.add(new LedgerEntry(Origin.ADOPTED, signed, now, null));
        state = state.withEntry(adopted.getLast());
      } else if (header.getTotalSpent() > unverified.getTotalSpent()) {
        unverified = header;
      }
    }

    SpendDoubt open = state.getOpenDoubt();
    long knownTotal = Math.max(state.totalSpent(), open == null ? 0 : open.maxTotal());
    long maxTotal = knownTotal;
    long firstRound = open == null ? Long.MAX_VALUE : open.firstRound();
    long lastRound = state.getReconciledRound();
    if (unverified.getTotalSpent() > knownTotal) {
      maxTotal = unverified.getTotalSpent();
      firstRound = Longs.min(firstRound, state.getLastRound() + 1, unverified.getRound());
      lastRound = Math.max(lastRound, unverified.getRound());
    }
    // An interrupted round is an ordinary restart, unless this ledger has demonstrably lost data.
    boolean isOutdated = hasLostEntries || !adopted.isEmpty() || maxTotal > knownTotal;
    for (UnrecordedRounds rounds : record.getUnrecordedList()) {
      if (rounds.getLastRound() > lastRound && (isOutdated || !rounds.getIsInterrupted())) {
        long first = Math.clamp(rounds.getFirstRound(), lastRound + 1, rounds.getLastRound());
        long cost = Math.max(rounds.getMaxCost(), record.getLacksRosters() ? allowance : 0);
        firstRound = Math.min(firstRound, first);
        lastRound = rounds.getLastRound();
        maxTotal = saturatedAdd(maxTotal, saturatedMultiply(lastRound - first + 1, cost));
      }
    }
    maxTotal = Math.min(maxTotal, cap); // The site never spent past its cap.
    return new Result(
        adopted,
        maxTotal > knownTotal ? new SpendDoubt(firstRound, lastRound, maxTotal, now, null) : null);
  }

  /** A site that was removed and enrolled again has no earlier keys in the roster. */
  private boolean hasOwnSignature(Signed header) {
    try {
      SiteHeader.verifyEarlierSignature(header, roster);
      return true;
    } catch (RefusedException _) {
      return false;
    }
  }
}
