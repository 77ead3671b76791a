package org.nareva.site.ledger;

import org.jspecify.annotations.Nullable;

/**
 * Rounds in which the site may have drawn releases that no verifiable record shows.
 *
 * @param maxTotal the largest total spend that is possible, in units of 1e-12 rho
 * @param updatedAt the ISO 8601 instant of the resolution, or else of the detection
 * @param resolution null until the site's operator has chosen one
 */
public record SpendDoubt(
    long firstRound,
    long lastRound,
    long maxTotal,
    String updatedAt,
    @Nullable Resolution resolution) {
  /** The ledger stores the constant's name. */
  public enum Resolution {
    /** The ledger's total already included every release. */
    CONFIRMED,
    /** The ledger's total was raised to {@code maxTotal}. */
    ACCEPTED
  }

  public SpendDoubt withResolution(Resolution choice, String resolvedAt) {
    return new SpendDoubt(firstRound, lastRound, maxTotal, resolvedAt, choice);
  }

  public String describeRounds() {
    return firstRound == lastRound
        ? "round " + lastRound
        : "rounds " + firstRound + " to " + lastRound;
  }
}
