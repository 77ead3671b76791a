package org.nareva.masking;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The values {@code [start, start + length)} of a vector. A segment can be masked, packed, added,
 * fingerprinted and unmasked without any other, so a vector of any length needs bounded memory.
 */
public record Segment(int index, int start, int length) {
  /** The length of every segment but a vector's last. Part of the wire format. */
  public static final int LENGTH = 1 << 20;

  /** The step of a loop over a segment: whole mask groups, whose buffers fit the L2 cache. */
  public static final int CHUNK_LENGTH = 2 * Mask.GROUP_LENGTH;

  public Segment {
    if (index < 0 || start != (long) index * LENGTH || length < 1 || length > LENGTH) {
      throw new IllegalArgumentException(
          "segment %d cannot have start %d and length %d".formatted(index, start, length));
    }
  }

  /** Returns the segments of a vector of {@code valueCount} values, in order. */
  public static List<Segment> split(int valueCount) {
    return IntStream.range(0, Math.ceilDiv(valueCount, LENGTH))
        .mapToObj(i -> new Segment(i, i * LENGTH, Math.min(LENGTH, valueCount - i * LENGTH)))
        .toList();
  }

  /** Returns the index after the segment's last value. */
  public int end() {
    return start + length;
  }
}
