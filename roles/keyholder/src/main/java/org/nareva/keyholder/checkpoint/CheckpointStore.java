package org.nareva.keyholder.checkpoint;

import com.google.protobuf.ByteString;
import java.util.Map;

/** A durable map. Reads may run during a write, and then return the previous values. */
public interface CheckpointStore {
  /** Returns no bytes for an absent key. */
  ByteString get(String key);

  /**
   * Writes all of {@code entries} or none, and returns once they are durable.
   *
   * @throws org.nareva.protocol.RefusedException STORAGE_FAILURE if they may not be
   */
  void putAll(Map<String, ByteString> entries);

  /** Returns false from a failed write until one succeeds. It may try one itself. */
  default boolean isWritable() {
    return true;
  }
}
