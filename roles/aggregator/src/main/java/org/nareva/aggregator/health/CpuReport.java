package org.nareva.aggregator.health;

import java.nio.ByteBuffer;

/**
 * One replica's {@link CpuProbe.Result}, and what its recent terms have shown.
 *
 * @param capacityAsLeader its capacity during the uploads in which it gave up the leadership, or
 *     infinity
 * @param hasSlowLink whether it gave up the leadership for its link
 */
record CpuReport(
    double capacity, boolean isContended, double capacityAsLeader, boolean hasSlowLink) {
  byte[] encode() {
    return ByteBuffer.allocate(2 * Double.BYTES + 2)
        .putDouble(capacity)
        .put((byte) (isContended ? 1 : 0))
        .putDouble(capacityAsLeader)
        .put((byte) (hasSlowLink ? 1 : 0))
        .array();
  }

  static CpuReport decode(byte[] message) {
    ByteBuffer buffer = ByteBuffer.wrap(message);
    return new CpuReport(
        buffer.getDouble(), buffer.get() != 0, buffer.getDouble(), buffer.get() != 0);
  }
}
