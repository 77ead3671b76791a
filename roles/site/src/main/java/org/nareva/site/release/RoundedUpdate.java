package org.nareva.site.release;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.nareva.masking.Fingerprint;
import org.nareva.masking.Keystream;
import org.nareva.masking.Mask;
import org.nareva.masking.Modulus;
import org.nareva.masking.Ring;
import org.nareva.masking.Segment;
import org.nareva.masking.Vectors;
import org.nareva.privacy.Release;
import org.nareva.tensors.SegmentPool;

/**
 * A release before its noise. It is not stored: each pass computes its segments again from the
 * trainer's result. Thread-safe.
 */
public final class RoundedUpdate {
  // Each exceeds the difference of any two values. The smaller one halves the digest's time.
  private static final Modulus UPDATE_DIGEST_MODULUS = createModulus(1 << 20);
  private static final Modulus SUM_DIGEST_MODULUS = createModulus((1L << 31) - (1 << 20));

  /** Yields the same values each time, in a time that does not depend on them. Thread-safe. */
  @FunctionalInterface
  interface Source {
    Reader openSegment(Segment segment) throws IOException;
  }

  /** Reads the groups of one segment, in order. */
  @FunctionalInterface
  interface Reader {
    /**
     * Stores the vector's values {@code [start, start + count)} at index 0 of {@code values}. A sum
     * over patients also stores its {@code quotients}, which are added after the noise.
     */
    void readGroup(int start, int count, int[] values, int[] quotients) throws IOException;
  }

  /** May overwrite both arrays. */
  @FunctionalInterface
  interface GroupConsumer {
    void accept(int start, int count, int[] values, int[] quotients) throws IOException;
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Scan(long squaredNorm, int[] valueDigest, int[] quotientDigest) {}

  private final Source source;
  private final boolean hasQuotients;
  private final long[] squaredNorms;
  private final byte[] digest;

  /** {@code squaredNorms} are those of the segments' values, mod 2^64. */
  RoundedUpdate(Source source, boolean hasQuotients, long[] squaredNorms, byte[] digest) {
    this.source = source;
    this.hasQuotients = hasQuotients;
    this.squaredNorms = squaredNorms;
    this.digest = digest;
  }

  /** Reads all of {@code source} once, for its norm and its digest. {@code random} is secret. */
  static RoundedUpdate scanSource(
      Source source, int dimension, boolean hasQuotients, Keystream random) throws IOException {
    byte[] key = new byte[32];
    random.nextBytes(key);
    var form = new Fingerprint(hasQuotients ? SUM_DIGEST_MODULUS : UPDATE_DIGEST_MODULUS, key);
    List<Scan> scans =
        SegmentPool.map(
            Segment.split(Release.getLength(dimension)),
            segment -> scanSegment(source, segment, hasQuotients, form));
    var digest = ByteBuffer.allocate(scans.size() * 2 * Fingerprint.LENGTH * Integer.BYTES);
    var words = digest.asIntBuffer();
    scans.forEach(scan -> words.put(scan.valueDigest()).put(scan.quotientDigest()));
    long[] squaredNorms = scans.stream().mapToLong(Scan::squaredNorm).toArray();
    return new RoundedUpdate(source, hasQuotients, squaredNorms, digest.array());
  }

  boolean hasQuotients() {
    return hasQuotients;
  }

  long getSquaredNorm() {
    return Arrays.stream(squaredNorms).sum();
  }

  /** Returns a secret universal hash: docs/design/masking.md#deriving-the-secrets. */
  byte[] getDigest() {
    return digest;
  }

  /**
   * Passes each group of {@code segment} to {@code consumer}.
   *
   * @throws IllegalStateException afterwards, if their norm is not the one that was checked
   */
  void readSegment(Segment segment, GroupConsumer consumer) throws IOException {
    if (readGroups(source, segment, hasQuotients, consumer) != squaredNorms[segment.index()]) {
      throw new IllegalStateException(
          "segment " + segment.index() + " of the update changed after it was clipped");
    }
  }

  private static Scan scanSegment(
      Source source, Segment segment, boolean hasQuotients, Fingerprint form) throws IOException {
    int[] valueDigest = new int[Fingerprint.LENGTH];
    int[] quotientDigest = new int[Fingerprint.LENGTH];
    long squaredNorm =
        readGroups(
            source,
            segment,
            hasQuotients,
            (start, count, values, quotients) -> {
              int firstBlock = (start - segment.start()) / Ring.DEGREE;
              form.accumulate(valueDigest, values, count, firstBlock);
              if (hasQuotients) {
                form.accumulate(quotientDigest, quotients, count, firstBlock);
              }
            });
    return new Scan(squaredNorm, valueDigest, quotientDigest);
  }

  /** Returns the squared norm of the segment's values. */
  private static long readGroups(
      Source source, Segment segment, boolean hasQuotients, GroupConsumer consumer)
      throws IOException {
    Reader reader = source.openSegment(segment);
    int[] values = new int[Mask.GROUP_LENGTH];
    int[] quotients = new int[hasQuotients ? values.length : 0];
    long squaredNorm = 0;
    for (int start = segment.start(); start < segment.end(); start += values.length) {
      int count = Math.min(values.length, segment.end() - start);
      reader.readGroup(start, count, values, quotients);
      squaredNorm += Vectors.computeSquaredNorm(values, count);
      consumer.accept(start, count, values, quotients);
    }
    return squaredNorm;
  }

  private static Modulus createModulus(long lowerBound) {
    return Modulus.of(Modulus.findSmallestAbove(lowerBound).orElseThrow());
  }
}
