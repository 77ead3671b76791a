package org.nareva.documents;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.nareva.config.Roster;
import org.nareva.masking.Ring;
import org.nareva.masking.Shamir;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Reason;

/**
 * Recovers the sum of the releases from the masked total and the key holders' share sums.
 *
 * <p>A missing, repeated or wrong payload fails the fingerprint check. A wrong key sum leaves a
 * uniformly random vector, which fails the norm check.
 */
public final class Unmasking {
  private Unmasking() {}

  /**
   * An unmasked total.
   *
   * @param aggregate the signed sum of the releases, padding included
   * @param keySum the sum of the listed sites' mask keys
   */
  @SuppressWarnings("ArrayRecordComponent") // Copying millions of values is on the critical path.
  public record Result(int[] aggregate, int[] keySum) {}

  /**
   * Tries every set of 5 well-formed share sums, and returns empty if none passes both checks. Does
   * not modify its arguments.
   *
   * @param headers the verified headers of the manifest
   */
  public static Optional<Result> unmask(
      int[] maskedTotal,
      Map<Integer, int[]> shareSumsByPoint,
      RoundSpec spec,
      List<Header> headers) {
    if (!matchesFingerprints(maskedTotal, spec, headers)) {
      return Optional.empty();
    }
    for (int[] keySum : interpolateCandidates(shareSumsByPoint, spec)) {
      int[] aggregate = removeMask(maskedTotal, keySum, spec);
      if (spec.getCalibration().isWithinNormBound(aggregate, headers.size())) {
        return Optional.of(new Result(aggregate, keySum));
      }
    }
    return Optional.empty();
  }

  /** Returns the aggregate in a new array, unchecked. */
  public static int[] removeMask(int[] maskedTotal, int[] keySum, RoundSpec spec) {
    Documents.require(
        spec.isResidueVector(keySum, Ring.DEGREE),
        Reason.MALFORMED,
        "the key sum is not a ring element");
    int[] aggregate = maskedTotal.clone();
    spec.createMask().remove(aggregate, keySum);
    return aggregate;
  }

  /** Runs both checks on a result of {@link #removeMask}. */
  public static boolean passesChecks(int[] maskedTotal, int[] aggregate, RoundManifest manifest) {
    RoundSpec spec = manifest.getSpec();
    return matchesFingerprints(maskedTotal, spec, manifest.getHeaders())
        && spec.getCalibration().isWithinNormBound(aggregate, manifest.getHeaders().size());
  }

  private static boolean matchesFingerprints(int[] masked, RoundSpec spec, List<Header> headers) {
    return masked.length == spec.getPaddedLength()
        && Arrays.equals(
            spec.createFingerprint().compute(masked), SiteHeader.sumFingerprints(headers, spec));
  }

  /**
   * Checks a published aggregate against the fingerprints that the sites signed, and returns the
   * masked total that it implies.
   *
   * @throws RefusedException with INTEGRITY_FAILURE
   */
  public static int[] verifyAggregate(int[] aggregate, int[] keySum, RoundManifest manifest) {
    RoundSpec spec = manifest.getSpec();
    List<Header> headers = manifest.getHeaders();
    Documents.require(
        spec.getCalibration().isWithinNormBound(aggregate, headers.size()),
        Reason.INTEGRITY_FAILURE,
        "the aggregate's norm exceeds the bound for %d releases",
        headers.size());
    // A fingerprint cannot distinguish values that differ by a multiple of the modulus.
    int maxMagnitude = spec.getModulus().getValue() / 2;
    IntSummaryStatistics range = Arrays.stream(aggregate).summaryStatistics();
    Documents.require(
        range.getMin() >= -maxMagnitude && range.getMax() <= maxMagnitude,
        Reason.INTEGRITY_FAILURE,
        "a value exceeds half the modulus, %d",
        maxMagnitude);
    int[] masked = aggregate.clone();
    spec.createMask().apply(masked, keySum);
    Documents.require(
        matchesFingerprints(masked, spec, headers),
        Reason.INTEGRITY_FAILURE,
        "masked with key_sum, the aggregate does not match the sum of the %d signed fingerprints",
        headers.size());
    return masked;
  }

  /** Returns the distinct key sums of all sets of 5: just one if every share sum is correct. */
  private static List<int[]> interpolateCandidates(
      Map<Integer, int[]> shareSumsByPoint, RoundSpec spec) {
    List<Integer> points = new ArrayList<>();
    List<int[]> shareSums = new ArrayList<>();
    for (HolderKey key : spec.getHolderKeys()) {
      int[] shareSum = shareSumsByPoint.get(key.point());
      if (shareSum != null && spec.isResidueVector(shareSum, Ring.DEGREE)) {
        points.add(key.point());
        shareSums.add(shareSum);
      }
    }
    Shamir shamir = new Shamir(spec.getModulus(), Roster.KEY_THRESHOLD);
    List<int[]> candidates = new ArrayList<>();
    for (int subset = 0; subset < 1 << points.size(); subset++) {
      if (Integer.bitCount(subset) == Roster.KEY_THRESHOLD) {
        int[] keySum =
            shamir.interpolate(
                getSetBits(subset).map(points::get).toArray(),
                getSetBits(subset).mapToObj(shareSums::get).toArray(int[][]::new));
        if (candidates.stream().noneMatch(candidate -> Arrays.equals(candidate, keySum))) {
          candidates.add(keySum);
        }
      }
    }
    return candidates;
  }

  private static IntStream getSetBits(int bits) {
    return IntStream.range(0, Integer.SIZE).filter(index -> ((bits >>> index) & 1) != 0);
  }
}
