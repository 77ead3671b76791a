package org.nareva.keyholder.checkpoint;

import com.google.protobuf.ByteString;
import java.util.List;
import org.nareva.config.Roster;

/**
 * A further fact that the holders store under the national epoch. Its methods are pure. A value
 * that was never stored has no bytes.
 */
public interface CheckpointSection {
  String getName();

  /** Returns false if only the holder itself may offer a value. */
  default boolean acceptsLeaderWrites() {
    return true;
  }

  /**
   * Returns the value to store after {@code offered} arrives, which may be a repeated or late one.
   *
   * @throws org.nareva.protocol.RefusedException if the holder must not acknowledge it
   */
  ByteString merge(ByteString stored, ByteString offered, Roster roster);

  /**
   * Returns the value of a holder that was emptied or replaced. Up to 2 of the other holders'
   * {@code reported} values may be old or false, so an invalid one must be skipped.
   */
  ByteString inherit(ByteString stored, List<ByteString> reported, Roster roster);
}
