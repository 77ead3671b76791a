package org.nareva.masking;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Masks, switches, fingerprints and packs one segment of a release, a group at a time.
 *
 * <p>A region detects a payload that differs from its fingerprint, but a wrong mask would make the
 * whole round fail. So this also checks that the packed values are the contribution plus a mask
 * with the right checksum. Not thread-safe.
 */
public final class SegmentMasker {
  private final int[] key;
  private final Packing packing;
  private final Fingerprint fingerprint;
  private final Segment wholeGroups;
  private final Mask.Cursor cursor;
  private final int[] masked = new int[Mask.GROUP_LENGTH];
  private final int[] fingerprintSum = new int[Fingerprint.LENGTH];
  private int position;
  private long maskSum;

  public SegmentMasker(
      Mask mask, int[] key, Segment segment, Packing packing, Fingerprint fingerprint) {
    this.key = key;
    this.packing = packing;
    this.fingerprint = fingerprint;
    int groupCount = Math.ceilDiv(segment.length(), Mask.GROUP_LENGTH);
    wholeGroups = new Segment(segment.index(), segment.start(), groupCount * Mask.GROUP_LENGTH);
    cursor = mask.startApplyingWithChecksum(key, wholeGroups);
    position = segment.start();
  }

  /**
   * Appends the segment's next group to {@code output}. It is {@code release[0, count)}, noise
   * included, and only the last may be short. Adds the rounding errors of modulus switching to
   * {@code release}, which then holds the site's contribution.
   *
   * @throws IllegalStateException if a rounding error exceeds its bound
   */
  public void maskNext(int[] release, int count, ByteBuffer output) {
    System.arraycopy(release, 0, masked, 0, count);
    Arrays.fill(masked, count, masked.length, 0);
    cursor.transformNext(masked, 0, masked.length);
    packing.roundAndPack(masked, count, release, output);
    fingerprint.accumulate(fingerprintSum, masked, count, position / Ring.DEGREE);
    maskSum += Vectors.computeSum(masked, 0, masked.length) - Vectors.computeSum(release, 0, count);
    position += count;
  }

  /**
   * Returns the fingerprint of the segment's lifted values.
   *
   * @throws IllegalStateException if the applied mask does not have its checksum
   */
  public int[] finishSegment() {
    if (!cursor.hasChecksum(key, maskSum)) {
      throw new IllegalStateException(
          "the mask of segment " + wholeGroups.index() + " does not have its checksum");
    }
    return fingerprintSum;
  }
}
