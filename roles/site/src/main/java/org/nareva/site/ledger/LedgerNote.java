package org.nareva.site.ledger;

/**
 * A local problem in one round, for the site's own operator. It has no effect on the spend.
 *
 * @param recordedAt an ISO 8601 instant; informational
 */
public record LedgerNote(long round, Kind kind, String recordedAt) {
  /** The ledger stores the constant's name. */
  public enum Kind {
    /** Only in ledgers of release 0.2.0. */
    RECORDS_STALE("the records file was invalid, so the site used its last valid records"),
    RECORDS_INVALID("the site declined at no cost, because it had no valid records"),
    TRAINING_FAILED(
        "the site sent no release and paid nothing, because its trainer failed or overran under the patient unit"),
    LAYOUT_MISMATCH("the site declined at no cost, because it cannot train the model's layout");

    private final String description;

    Kind(String description) {
      this.description = description;
    }

    public String getDescription() {
      return description;
    }
  }
}
