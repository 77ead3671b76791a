package org.nareva.aggregator.state;

import org.nareva.aggregator.v1.Round;
import org.nareva.config.Roster;
import org.nareva.masking.Ring;
import org.nareva.protocol.v1.Spec;

/** Estimates the sizes of payloads from an unverified spec, to within a few percent. */
public final class PayloadSizes {
  /** The width of a value before any spec has stated it. */
  private static final int DEFAULT_BIT_WIDTH = 16;

  private PayloadSizes() {}

  /** Returns the size of a site's payload in {@code round}, which may lack a spec. */
  public static long estimateRelease(Round round, int dimension) {
    return estimateSize(dimension, getBitWidth(Rounds.parseSpec(round)), 1);
  }

  static long estimateSummary(Round round) {
    Spec spec = Rounds.parseSpec(round);
    return estimateSize(spec.getDimension(), getBitWidth(spec), round.getChildrenCount());
  }

  /** Returns a bound on any payload of {@code siteCount} sites. */
  public static long computeLimit(int dimension, int siteCount) {
    return 2 * estimateSize(dimension, Integer.SIZE, siteCount);
  }

  private static int getBitWidth(Spec spec) {
    return spec.getModulus() == 0
        ? DEFAULT_BIT_WIDTH
        : Integer.SIZE - Integer.numberOfLeadingZeros(spec.getModulus());
  }

  /** Each site adds one share of its key for each key holder. */
  private static long estimateSize(long dimension, int bitWidth, long siteCount) {
    return (dimension + siteCount * Roster.KEY_HOLDER_COUNT * Ring.DEGREE) * bitWidth / Byte.SIZE;
  }
}
