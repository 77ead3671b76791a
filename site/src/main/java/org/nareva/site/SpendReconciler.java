package org.nareva.site;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;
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
 * Raises a ledger of any age to an upper bound on the site's true spend, as a pure function of the
 * aggregators' record. The bound is exact unless both tiers have missed a round that the ledger
 * does not cover.
 *
 * @param allowance the most that the site's own policy lets a release cost
 */
public record SpendReconciler(String siteId, Roster roster, long cap, long allowance) {

  /**
   * Returns the entries that {@code ledger} lacks, in order.
   *
   * @throws RefusedException if {@code record} has a malformed header, or another site's
   */
  public List<LedgerEntry> computeEntries(
      LedgerState ledger, SpendRecord record, String recordedAt) {
    List<LedgerEntry> entries = new ArrayList<>();
    LedgerState state = ledger;
    for (Signed header : record.getHeadersList()) {
      if (state.isBehind(SiteHeader.parse(header))) {
        entries.add(recoverHeader(state, header, recordedAt));
        state = state.withEntry(entries.getLast());
      }
    }
    // An interrupted round is an ordinary restart, unless this ledger has demonstrably lost data.
    boolean hasLostEntries = !entries.isEmpty();
    long lastRound = state.getCoveredRound();
    long total = state.totalSpent();
    for (UnrecordedRounds rounds : record.getUnrecordedList()) {
      long firstRound = Math.max(rounds.getFirstRound(), LongMath.saturatedAdd(lastRound, 1));
      if (firstRound <= rounds.getLastRound()
          && rounds.getMaxCost() > 0
          && (hasLostEntries || !rounds.getIsInterrupted())) {
        lastRound = rounds.getLastRound();
        long maxCost = Math.max(rounds.getMaxCost(), record.getLacksRosters() ? allowance : 0);
        total =
            LongMath.saturatedAdd(
                total, LongMath.saturatedMultiply(lastRound - firstRound + 1, maxCost));
      }
    }
    if (Math.min(total, cap) > state.totalSpent()) {
      entries.add(createAssumedEntry(state, lastRound, total, recordedAt));
    }
    return entries;
  }

  private LedgerEntry recoverHeader(LedgerState state, Signed signed, String recordedAt) {
    Header header = SiteHeader.parse(signed);
    if (!header.getSiteId().equals(siteId)) {
      throw new RefusedException(
          Reason.INVALID_HEADER, "the spend record has a header that is not from " + siteId);
    }
    try {
      SiteHeader.verifyEarlierSignature(signed, roster);
      return new LedgerEntry(Origin.ADOPTED, signed, recordedAt, null);
    } catch (RefusedException _) {
      // A site that was removed and enrolled again has no earlier keys in the roster.
      return createAssumedEntry(state, header.getRound(), header.getTotalSpent(), recordedAt);
    }
  }

  /** The site never spent past its cap, so that is the most that it assumes. */
  private LedgerEntry createAssumedEntry(
      LedgerState state, long round, long total, String recordedAt) {
    long cost = Math.max(state.totalSpent(), Math.min(total, cap)) - state.totalSpent();
    Header header =
        Header.newBuilder()
            .setSiteId(siteId)
            .setRound(round)
            .setCost(cost)
            .setTotalSpent(state.totalSpent() + cost)
            .build();
    return new LedgerEntry(
        Origin.ASSUMED,
        Signed.newBuilder().setBody(header.toByteString()).build(),
        recordedAt,
        null);
  }
}
