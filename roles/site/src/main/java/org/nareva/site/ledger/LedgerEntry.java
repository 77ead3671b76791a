package org.nareva.site.ledger;

import org.jspecify.annotations.Nullable;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Receipt;
import org.nareva.protocol.v1.Signed;

/**
 * One release in the ledger.
 *
 * @param recordedAt an ISO 8601 instant; informational
 * @param receipt the region's receipt, if the site has seen one
 */
public record LedgerEntry(
    Origin origin,
    Signed signedHeader,
    String recordedAt,
    @Nullable Receipt receipt,
    TrainingOutcome training) {
  /** How the entry reached this ledger. */
  public enum Origin {
    /** The release was drawn against this ledger. */
    DRAWN,
    /** The site's own header was recovered after the ledger lost it. */
    ADOPTED,
    /**
     * The largest spend of a {@link SpendDoubt}, which the operator accepted; format 2 did not ask.
     * The header is unsigned and has no payload.
     */
    ASSUMED
  }

  public LedgerEntry(
      Origin origin, Signed signedHeader, String recordedAt, @Nullable Receipt receipt) {
    this(origin, signedHeader, recordedAt, receipt, TrainingOutcome.UNKNOWN);
  }

  /** Returns the entry that raises {@code totalSpent} to the largest total of {@code doubt}. */
  public static LedgerEntry createAssumed(String siteId, long totalSpent, SpendDoubt doubt) {
    long total = Math.max(totalSpent, doubt.maxTotal());
    Header.Builder header = Header.newBuilder().setSiteId(siteId).setRound(doubt.lastRound());
    header.setCost(total - totalSpent).setTotalSpent(total);
    Signed unsigned = Signed.newBuilder().setBody(header.build().toByteString()).build();
    return new LedgerEntry(Origin.ASSUMED, unsigned, doubt.updatedAt(), null);
  }

  LedgerEntry withReceipt(Receipt newReceipt) {
    return new LedgerEntry(origin, signedHeader, recordedAt, newReceipt, training);
  }

  public Header getHeader() {
    return SiteHeader.parse(signedHeader);
  }

  public Offer createOffer() {
    Header header = getHeader();
    return Offer.newBuilder()
        .setRound(header.getRound())
        .setPayload(header.getPayload())
        .addHeaders(signedHeader)
        .build();
  }
}
