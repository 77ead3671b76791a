package org.nareva.audit;

import com.google.protobuf.ByteString;
import java.util.List;
import org.nareva.protocol.config.Roster;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Version;

/**
 * A version that has passed every check that needs only itself and its predecessor.
 *
 * @param roster the roster of its round; the auditor's own if it has no round
 * @param headers empty unless {@code kind} is {@code TRAINED}
 */
record VerifiedVersion(
    Version record, ByteString hash, Kind kind, Roster roster, List<Header> headers) {
  /** Where a version's model comes from. */
  enum Kind {
    /** Version 0, as the signed roster specifies it. */
    INITIAL,
    /** An operator's file, with a fresh optimizer state. */
    SUPPLIED,
    /** The server step of a round. */
    TRAINED,
    /** Must be a copy of an earlier version's model, which {@link AuditState} checks. */
    REPUBLISHED
  }
}
