package org.nareva.documents;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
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
import org.nareva.tensors.ChunkedInts;
import org.nareva.tensors.IntSource;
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

  /** Consumes the signed sum of the releases, padding included, before that is checked. */
  @FunctionalInterface
  public interface AggregateReader {
    /** Must read each chunk of {@code aggregate} once, in order within its segment. */
    void readAggregate(IntSource aggregate) throws IOException;
  }

  /** Unmasks each chunk as it is read, so that the aggregate needs no storage. */
  private static final class Removal implements ChunkedInts.Decoder {
    private final IntSource maskedTotal;
    private final int[] keySum;
    private final Mask mask;
    private final Fingerprint fingerprint;
    private final List<Segment> segments;
    private final Map<Integer, Mask.Cursor> cursorsBySegment = new ConcurrentHashMap<>();
    private final int[][] fingerprintSums;
    private final double[] squaredNorms;

    Removal(IntSource maskedTotal, int[] keySum, RoundSpec spec) {
      this.maskedTotal = maskedTotal;
      this.keySum = keySum;
      mask = spec.createMask();
      fingerprint = spec.createFingerprint();
      segments = Segment.split(maskedTotal.getLength());
      fingerprintSums = new int[segments.size()][Fingerprint.LENGTH];
      squaredNorms = new double[segments.size()];
    }

    @Override
    public void decodeChunk(int start, int[] target, int offset, int count) throws IOException {
      int index = start / Segment.LENGTH;
      Segment segment = segments.get(index);
      Mask.Cursor cursor =
          start == segment.start()
              ? mask.startRemoving(keySum, segment)
              : Objects.requireNonNull(cursorsBySegment.remove(index));
      int[] values = offset == 0 ? target : new int[count];
      maskedTotal.read(start, values, 0, count);
      fingerprint.accumulate(fingerprintSums[index], values, count, start / Ring.DEGREE);
      cursor.transformNext(values, 0, count);
      squaredNorms[index] += Norms.computeSquaredNorm(values, count);
      if (offset != 0) {
        System.arraycopy(values, 0, target, offset, count);
      }
      if (start + count < segment.end()) {
        cursorsBySegment.put(index, cursor);
      }
    }

    Measures runReader(AggregateReader reader) throws IOException {
      reader.readAggregate(new ChunkedInts(maskedTotal.getLength(), this));
      return addMeasures(
          segments.stream()
              .map(each -> new Measures(fingerprintSums[each.index()], squaredNorms[each.index()]))
              .toList(),
          fingerprint);
    }
  }

  /**
   * Passes {@code maskedTotal} without the mask of {@code keySum} to {@code reader}, and returns
   * whether that passes the norm check.
   *
   * @param headers the verified headers of the manifest
   * @throws RefusedException with INTEGRITY_FAILURE, if {@code maskedTotal} fails its fingerprint
   */
  public static boolean removeMask(
      IntSource maskedTotal,
      int[] keySum,
      RoundSpec spec,
      List<Header> headers,
      AggregateReader reader)
      throws IOException {
    requireShapes(maskedTotal, keySum, spec);
    Measures measures = new Removal(maskedTotal, keySum, spec).runReader(reader);
    Documents.require(
        Arrays.equals(measures.fingerprint(), SiteHeader.sumFingerprints(headers, spec)),
        Reason.INTEGRITY_FAILURE,
        "the total of the summaries fails the fingerprint check for %d headers",
        headers.size());
    return isWithinNormBound(measures, spec, headers);
  }

  /** Runs the loops of {@link #removeMask} on {@code residues}, of any length, for the JIT. */
  public static void warmUp(IntSource residues, RoundSpec spec, AggregateReader reader)
      throws IOException {
    int[] key = new int[Ring.DEGREE];
    residues.read(0, key, 0, key.length);
    var _ = new Removal(residues, key, spec).runReader(reader);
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
    SegmentPool.Producer<Measures> pass =
        segment -> {
          Mask.Cursor cursor = mask.startApplying(keySum, segment);
          int[] values = new int[Math.min(Segment.CHUNK_LENGTH, segment.length())];
          int[] fingerprintSum = new int[Fingerprint.LENGTH];
          double squaredNorm = 0;
          for (int start = segment.start(); start < segment.end(); start += values.length) {
            int count = Math.min(values.length, segment.end() - start);
            aggregate.read(start, values, 0, count);
            if (Norms.computeMaxMagnitude(values, count) > maxMagnitude) {
              isOutOfRange.set(true);
            }
            squaredNorm += Norms.computeSquaredNorm(values, count);
            cursor.transformNext(values, 0, count);
            fingerprint.accumulate(fingerprintSum, values, count, start / Ring.DEGREE);
          }
          return new Measures(fingerprintSum, squaredNorm);
        };
    Measures measures =
        addMeasures(SegmentPool.map(Segment.split(aggregate.getLength()), pass), fingerprint);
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

  /** Adds the segments' norms in order, so that every replica rounds alike. */
  private static Measures addMeasures(List<Measures> segments, Fingerprint fingerprint) {
    int[] fingerprintSum = new int[Fingerprint.LENGTH];
    double squaredNorm = 0;
    for (Measures measures : segments) {
      fingerprintSum = fingerprint.add(fingerprintSum, measures.fingerprint());
      squaredNorm += measures.squaredNorm();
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

  /**
   * Returns the distinct key sums of all sets of 5 well-formed share sums: one if all are correct.
   */
  public static List<int[]> interpolateKeySums(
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
