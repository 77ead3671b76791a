package org.nareva.replication.consensus;

import java.nio.ByteBuffer;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * A replica's current term and its last log entry, or the maximum of those over several replicas.
 *
 * @param lastEntry {@link TermIndex#INITIAL_VALUE} for an empty log
 */
record LogPosition(long term, TermIndex lastEntry) {
  static final int SIZE = 3 * Long.BYTES;
  static final LogPosition EMPTY = new LogPosition(0, TermIndex.INITIAL_VALUE);

  LogPosition merge(LogPosition other) {
    return new LogPosition(
        Math.max(term, other.term),
        lastEntry.compareTo(other.lastEntry) >= 0 ? lastEntry : other.lastEntry);
  }

  ByteBuffer writeTo(ByteBuffer buffer) {
    return buffer.putLong(term).putLong(lastEntry.getTerm()).putLong(lastEntry.getIndex());
  }

  static LogPosition readFrom(ByteBuffer buffer) {
    return new LogPosition(buffer.getLong(), TermIndex.valueOf(buffer.getLong(), buffer.getLong()));
  }
}
