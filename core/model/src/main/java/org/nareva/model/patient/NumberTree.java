package org.nareva.model.patient;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * A column's histogram over the prefixes of its numbers as 32-bit floats, which needs neither a
 * range nor a unit. The nodes of a deep level share its slots.
 */
final class NumberTree {
  private static final int[] PREFIX_BITS = {0, 5, 9, 13, 17, 21};

  /** The level of the sign and exponent, and its node for 0, which has no children. */
  private static final int EXPONENT_LEVEL = 2;

  private static final long ZERO_NODE = 256;
  private static final long ZERO_KEY = 1L << 31;
  private static final int UNRESOLVED_BITS = 11;
  private static final long MIN_NORMAL_BITS = 1 << 23;
  private static final long MAX_BITS = 0x7F000000;

  /** In noise deviations. */
  private static final double SPLIT_THRESHOLD = 4;

  private static final double CHILD_THRESHOLD = 2;

  private record Leaf(long firstKey, long width, double mass) {}

  private final double[] counts;
  private final int start;
  private final int slotCount;
  private final double noise;
  private final List<Leaf> leaves = new ArrayList<>();

  /** Reads the tree at {@code start} of {@code counts}, whose deviation is {@code noise}. */
  NumberTree(double[] counts, int start, int slotCount, double noise) {
    this.counts = counts;
    this.start = start;
    this.slotCount = slotCount;
    this.noise = noise;
    collectLeaves(0, 0, 1);
  }

  static int computeLength(int slotCount) {
    return computeLevelStart(PREFIX_BITS.length, slotCount);
  }

  /** Passes the offset of each node that counts {@code value}. The root's is 0. */
  static void visitNodes(float value, int slotCount, IntConsumer offsets) {
    long bits = Float.floatToRawIntBits(Math.abs(value));
    long key = ZERO_KEY + (value < 0 ? -bits : bits);
    int levelCount = value == 0 ? EXPONENT_LEVEL + 1 : PREFIX_BITS.length;
    for (int level = 0, offset = 0; level < levelCount; level++) {
      offsets.accept(offset + (int) ((key >> (Integer.SIZE - PREFIX_BITS[level])) % slotCount));
      offset += Math.min(slotCount, 1 << PREFIX_BITS[level]);
    }
  }

  /** Returns the number below which {@code fraction} of the column's numbers are. */
  float estimateQuantile(double fraction) {
    double remaining = fraction;
    int index = 0;
    while (index < leaves.size() - 1 && remaining > leaves.get(index).mass) {
      remaining -= leaves.get(index++).mass;
    }
    Leaf leaf = leaves.get(index);
    long key = leaf.firstKey + (long) (leaf.width * Math.min(1, remaining / leaf.mass));
    long bits = (key >> UNRESOLVED_BITS << UNRESOLVED_BITS) - ZERO_KEY;
    if (Math.abs(bits) < MIN_NORMAL_BITS) {
      return 0;
    }
    return Long.signum(bits) * Float.intBitsToFloat((int) Math.min(Math.abs(bits), MAX_BITS));
  }

  private static int computeLevelStart(int level, int slotCount) {
    return Arrays.stream(PREFIX_BITS, 0, level).map(bits -> Math.min(slotCount, 1 << bits)).sum();
  }

  private void collectLeaves(int level, long node, double mass) {
    double[] shares = computeChildShares(level, node);
    if (shares.length == 0) {
      int shift = Integer.SIZE - PREFIX_BITS[level];
      leaves.add(new Leaf(node << shift, 1L << shift, mass));
    }
    for (int child = 0; child < shares.length; child++) {
      if (shares[child] > 0) {
        collectLeaves(level + 1, node * shares.length + child, mass * shares[child]);
      }
    }
  }

  /** Returns none for a leaf. A node splits only if its children are not uniform. */
  private double[] computeChildShares(int level, long node) {
    if (level == PREFIX_BITS.length - 1 || (level == EXPONENT_LEVEL && node == ZERO_NODE)) {
      return new double[0];
    }
    double[] shares = new double[1 << (PREFIX_BITS[level + 1] - PREFIX_BITS[level])];
    int levelStart = start + computeLevelStart(level + 1, slotCount);
    double threshold = noise * (level == 0 ? SPLIT_THRESHOLD : CHILD_THRESHOLD);
    double sum = 0;
    double keptSum = 0;
    double max = 0;
    for (int child = 0; child < shares.length; child++) {
      double count = counts[levelStart + (int) ((node * shares.length + child) % slotCount)];
      shares[child] = count > threshold ? count : 0;
      sum += count;
      keptSum += shares[child];
      max = Math.max(max, count);
    }
    if (max <= Math.max(0, sum / shares.length) + SPLIT_THRESHOLD * noise) {
      return new double[0];
    }
    for (int child = 0; child < shares.length; child++) {
      shares[child] /= keptSum;
    }
    return shares;
  }
}
