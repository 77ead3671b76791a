package org.nareva.site;

import org.jspecify.annotations.Nullable;
import org.nareva.protocol.SiteHeader;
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
     * The most that the site can have spent in rounds without a verifiable record. The header is
     * unsigned and has no payload; its round is the last of them.
     */
    ASSUMED
  }

  public LedgerEntry(
      Origin origin, Signed signedHeader, String recordedAt, @Nullable Receipt receipt) {
    this(origin, signedHeader, recordedAt, receipt, TrainingOutcome.UNKNOWN);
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
