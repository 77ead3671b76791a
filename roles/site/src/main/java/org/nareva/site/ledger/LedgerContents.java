package org.nareva.site.ledger;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nareva.site.ledger.LedgerEntry.Origin;

/**
 * A verified ledger at one time. The lists are in order of insertion.
 *
 * @param termsByRound the terms of the releases that were drawn against this ledger, from format 4
 * @param reconciledAt the ISO 8601 instant of the last comparison with the aggregators' records
 * @param closedRound as in {@link LedgerState}
 */
public record LedgerContents(
    String siteId,
    List<LedgerEntry> entries,
    Map<Long, ReleaseTerms> termsByRound,
    List<LedgerNote> notes,
    List<SpendDoubt> doubts,
    @Nullable String reconciledAt,
    long closedRound) {

  public LedgerState computeState() {
    LedgerState state = LedgerState.EMPTY.withClosedRound(closedRound);
    for (LedgerEntry entry : entries) {
      state = state.withEntry(entry);
    }
    return doubts.isEmpty() ? state : state.withDoubt(doubts.getLast());
  }

  /** Returns the cost of the {@link Origin#ASSUMED} entries, in units of 1e-12 rho. */
  public long computeAssumedSpend() {
    return entries.stream()
        .filter(entry -> entry.origin() == Origin.ASSUMED)
        .mapToLong(entry -> entry.getHeader().getCost())
        .sum();
  }

  LedgerContents withoutReconciliation() {
    return new LedgerContents(siteId, entries, termsByRound, notes, doubts, null, closedRound);
  }

  LedgerContents withEntry(LedgerEntry entry) {
    return new LedgerContents(
        siteId,
        Stream.concat(entries.stream(), Stream.of(entry)).toList(),
        termsByRound,
        notes,
        doubts,
        reconciledAt,
        closedRound);
  }
}
