package org.nareva.masking;

import java.nio.ByteBuffer;

/**
 * The residues of {@code a * key}, computed before the vector that they mask exists. They can be
 * applied once. Not thread-safe.
 */
public final class ExpandedMask {
  private static final int[] ZEROS = new int[Mask.GROUP_LENGTH];

  private final Modulus modulus;
  private final Packing packing;
  private final ByteBuffer packedResidues;
  private final int[] group = new int[Mask.GROUP_LENGTH];
  private final int checksum;

  /** Overwrites {@code storage}, which needs {@code modulus.getPackedSize(length)} bytes. */
  public ExpandedMask(Modulus modulus, byte[] seed, int[] key, int length, byte[] storage) {
    this.modulus = modulus;
    packing = new Packing(modulus);
    packedResidues = ByteBuffer.wrap(storage);
    var mask = new Mask(modulus, seed);
    long sum = 0;
    for (Segment segment : Segment.split(Math.ceilDiv(length, group.length) * group.length)) {
      Mask.Cursor cursor = mask.startApplying(key, segment);
      for (int offset = segment.start(); offset < segment.end(); offset += group.length) {
        int count = Math.min(group.length, length - offset);
        System.arraycopy(ZEROS, 0, group, 0, group.length);
        cursor.transformNext(group, 0, group.length);
        packing.pack(group, 0, count, packedResidues);
        sum -= Vectors.computeSum(group, count, group.length - count);
      }
      sum += mask.computeChecksum(key, segment);
    }
    packedResidues.flip();
    checksum = modulus.reduce(sum);
  }

  /**
   * Replaces the vector's next {@code count} values, at most one group, by masked residues. They
   * are at {@code values[0]}, and in (-q, q).
   */
  public void applyNext(int[] values, int count) {
    packing.unpack(packedResidues, group, 0, count);
    for (int first = 0; first < count; first += Ring.DEGREE) {
      addBlock(values, group, first, modulus.getValue());
    }
  }

  /** Returns the sum mod q of the correct mask. It is not derived from the stored residues. */
  public int getChecksum() {
    return checksum;
  }

  private static void addBlock(int[] values, int[] residues, int first, int q) {
    for (int i = first; i < first + Ring.DEGREE; i++) {
      int sum = values[i] + ((values[i] >> 31) & q) - q + residues[i];
      values[i] = sum + ((sum >> 31) & q);
    }
  }
}
