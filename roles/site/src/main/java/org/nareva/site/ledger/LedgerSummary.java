package org.nareva.site.ledger;

import org.jspecify.annotations.Nullable;

/**
 * What a site needs of a verified ledger at its start, whatever the number of entries.
 *
 * @param deliveredRound the last round with a receipt, or 0
 * @param highestSigned the first signed entry with the highest total
 * @param hasTerms whether a release was drawn against this ledger in format 4 or later
 */
record LedgerSummary(
    String siteId,
    LedgerState state,
    long deliveredRound,
    @Nullable LedgerEntry highestSigned,
    boolean hasTerms) {

  LedgerSummary withDoubt(SpendDoubt doubt) {
    return new LedgerSummary(
        siteId, state.withDoubt(doubt), deliveredRound, highestSigned, hasTerms);
  }

  LedgerSummary withEntry(LedgerEntry entry) {
    boolean isHighest =
        entry.origin() != LedgerEntry.Origin.ASSUMED
            && (highestSigned == null
                || entry.getHeader().getTotalSpent() > highestSigned.getHeader().getTotalSpent());
    return new LedgerSummary(
        siteId,
        state.withEntry(entry),
        Math.max(deliveredRound, entry.receipt() == null ? 0 : entry.getHeader().getRound()),
        isHighest ? entry : highestSigned,
        hasTerms);
  }
}
