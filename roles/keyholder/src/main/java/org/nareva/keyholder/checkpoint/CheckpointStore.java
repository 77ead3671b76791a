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

  /**
   * Returns false while an operation hangs, and from a failed write or read until its repetition
   * succeeds. Never blocks.
   */
  default boolean isWritable() {
    return true;
  }
}
