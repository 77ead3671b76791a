package org.nareva.documents;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.nareva.config.Roster;
import org.nareva.masking.Fingerprint;
import org.nareva.masking.Mask;
import org.nareva.masking.Norms;
import org.nareva.masking.Ring;
import org.nareva.masking.Segment;
import org.nareva.masking.Shamir;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Reason;
import org.nareva.tensors.IntSource;
import org.nareva.tensors.IntStore;
import org.nareva.tensors.SegmentPool;

/**
 * Recovers the sum of the releases from the masked total and the key holders' share sums.
 *
 * <p>A missing, repeated or wrong payload fails the fingerprint check. A wrong key sum leaves a
 * uniformly random vector, which fails the norm check.
 */
public final class Unmasking {
  private Unmasking() {}

  /** What one pass finds. The results for a vector's segments add up to its own. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Measures(int[] fingerprint, double squaredNorm) {}

  /** Starts the pass over one segment. */
  private interface SegmentPass {
    ChunkPass start(Segment segment);
  }

  private interface ChunkPass {
    /** Adds the masked chunk to {@code fingerprintSum}, and returns the unmasked squared norm. */
    double run(int start, int[] buffer, int count, int[] fingerprintSum) throws IOException;
  }

  /**
   * Tries every set of 5 well-formed share sums. Returns the sum of the listed sites' mask keys, or
   * empty if none passes the norm check.
   *
   * @param headers the verified headers of the manifest
   * @param aggregate receives the signed sum of the releases, padding included
   * @throws RefusedException with INTEGRITY_FAILURE, if {@code maskedTotal} fails its fingerprint
   */
  public static Optional<int[]> unmask(
      IntSource maskedTotal,
      Map<Integer, int[]> shareSumsByPoint,
      RoundSpec spec,
      List<Header> headers,
      IntStore aggregate)
      throws IOException {
    for (int[] keySum : interpolateCandidates(shareSumsByPoint, spec)) {
      if (removeMask(maskedTotal, keySum, spec, headers, aggregate)) {
        return Optional.of(keySum);
      }
    }
    return Optional.empty();
  }

  /** As {@link #unmask}, for one key sum. Returns whether the result passes the norm check. */
  public static boolean removeMask(
      IntSource maskedTotal, int[] keySum, RoundSpec spec, List<Header> headers, IntStore aggregate)
      throws IOException {
    requireShapes(maskedTotal, keySum, spec);
    Measures measures = runRemoval(maskedTotal, keySum, spec, aggregate);
    Documents.require(
        Arrays.equals(measures.fingerprint(), SiteHeader.sumFingerprints(headers, spec)),
        Reason.INTEGRITY_FAILURE,
        "the total of the summaries fails the fingerprint check for %d headers",
        headers.size());
    return isWithinNormBound(measures, spec, headers);
  }

  /** Runs the loops of {@link #removeMask} on {@code residues}, of any length, for the JIT. */
  public static void warmUp(IntStore residues, RoundSpec spec) throws IOException {
    int[] key = new int[Ring.DEGREE];
    residues.read(0, key, 0, key.length);
    var _ = runRemoval(residues, key, spec, residues);
  }

  /**
   * Checks a published aggregate against the fingerprints that the sites signed.
   *
   * @throws RefusedException with INTEGRITY_FAILURE
   */
  public static void verifyAggregate(IntSource aggregate, int[] keySum, RoundManifest manifest)
      throws IOException {
    RoundSpec spec = manifest.getSpec();
    List<Header> headers = manifest.getHeaders();
    requireShapes(aggregate, keySum, spec);
    Mask mask = spec.createMask();
    Fingerprint fingerprint = spec.createFingerprint();
    // A fingerprint cannot distinguish values that differ by a multiple of the modulus.
    int maxMagnitude = spec.getModulus().getValue() / 2;
    var isOutOfRange = new AtomicBoolean();
    Measures measures =
        runPass(
            aggregate.getLength(),
            fingerprint,
            segment -> {
              Mask.Cursor cursor = mask.startApplying(keySum, segment);
              return (start, values, count, sum) -> {
                aggregate.read(start, values, 0, count);
                if (Norms.computeMaxMagnitude(values, count) > maxMagnitude) {
                  isOutOfRange.set(true);
                }
                double squaredNorm = Norms.computeSquaredNorm(values, count);
                cursor.transformNext(values, 0, count);
                fingerprint.accumulate(sum, values, count, start / Ring.DEGREE);
                return squaredNorm;
              };
            });
    Documents.require(
        isWithinNormBound(measures, spec, headers),
        Reason.INTEGRITY_FAILURE,
        "the aggregate's norm exceeds the bound for %d releases",
        headers.size());
    Documents.require(
        !isOutOfRange.get(),
        Reason.INTEGRITY_FAILURE,
        "a value exceeds half the modulus, %d",
        maxMagnitude);
    Documents.require(
        Arrays.equals(measures.fingerprint(), SiteHeader.sumFingerprints(headers, spec)),
        Reason.INTEGRITY_FAILURE,
        "masked with key_sum, the aggregate does not match the sum of the %d signed fingerprints",
        headers.size());
  }

  private static Measures runRemoval(
      IntSource maskedTotal, int[] keySum, RoundSpec spec, IntStore aggregate) throws IOException {
    Mask mask = spec.createMask();
    Fingerprint fingerprint = spec.createFingerprint();
    return runPass(
        maskedTotal.getLength(),
        fingerprint,
        segment -> {
          Mask.Cursor cursor = mask.startRemoving(keySum, segment);
          return (start, values, count, sum) -> {
            maskedTotal.read(start, values, 0, count);
            fingerprint.accumulate(sum, values, count, start / Ring.DEGREE);
            cursor.transformNext(values, 0, count);
            aggregate.write(start, values, 0, count);
            return Norms.computeSquaredNorm(values, count);
          };
        });
  }

  /** Adds the segments' norms in order, so that every replica rounds alike. */
  private static Measures runPass(int length, Fingerprint fingerprint, SegmentPass pass)
      throws IOException {
    int[] fingerprintSum = new int[Fingerprint.LENGTH];
    double squaredNorm = 0;
    for (Measures measures :
        SegmentPool.map(Segment.split(length), segment -> runSegment(segment, pass))) {
      fingerprintSum = fingerprint.add(fingerprintSum, measures.fingerprint());
      squaredNorm += measures.squaredNorm();
    }
    return new Measures(fingerprintSum, squaredNorm);
  }

  private static Measures runSegment(Segment segment, SegmentPass pass) throws IOException {
    ChunkPass chunkPass = pass.start(segment);
    int[] buffer = new int[Math.min(Segment.CHUNK_LENGTH, segment.length())];
    int[] fingerprintSum = new int[Fingerprint.LENGTH];
    double squaredNorm = 0;
    for (int start = segment.start(); start < segment.end(); start += buffer.length) {
      int count = Math.min(buffer.length, segment.end() - start);
      squaredNorm += chunkPass.run(start, buffer, count, fingerprintSum);
    }
    return new Measures(fingerprintSum, squaredNorm);
  }

  private static boolean isWithinNormBound(
      Measures measures, RoundSpec spec, List<Header> headers) {
    return spec.getCalibration()
        .isWithinNormBound(measures.squaredNorm(), spec.getPaddedLength(), headers.size());
  }

  private static void requireShapes(IntSource vector, int[] keySum, RoundSpec spec) {
    Documents.require(
        spec.isResidueVector(keySum, Ring.DEGREE),
        Reason.MALFORMED,
        "the key sum has a wrong length, or a value outside [0, q)");
    Documents.require(
        vector.getLength() == spec.getPaddedLength(),
        Reason.INTEGRITY_FAILURE,
        "the vector has %d values; expected %d",
        vector.getLength(),
        spec.getPaddedLength());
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
