package org.nareva.audit;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nareva.client.ModelReader.PublishedVersion;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Version;

/**
 * A version that has passed every check that needs only itself and its predecessor.
 *
 * @param roster the roster of its round or its operator's signature; otherwise the auditor's own
 * @param headers empty unless {@code kind} is {@code TRAINED}
 * @param parent the record against which the model was checked, which may have been fetched again
 */
record VerifiedVersion(
    Version record,
    ByteString hash,
    Kind kind,
    Roster roster,
    List<Header> headers,
    @Nullable PublishedVersion parent) {
  VerifiedVersion(Version record, ByteString hash, Kind kind, Roster roster, List<Header> headers) {
    this(record, hash, kind, roster, headers, null);
  }

  VerifiedVersion withParent(PublishedVersion version) {
    return new VerifiedVersion(record, hash, kind, roster, headers, version);
  }

  boolean hasOperatorSignature() {
    return (kind == Kind.SUPPLIED
            || kind == Kind.REPUBLISHED
            || (kind == Kind.INITIAL && record.hasTask()))
        && record.getFormatVersion() > 1;
  }

  /** Where a version's model comes from. */
  enum Kind {
    /** Version 0, as the signed roster or task specifies it. */
    INITIAL,
    /** An operator's file, with a fresh optimizer state. */
    SUPPLIED,
    /** The server step of a round. */
    TRAINED,
    /** Must be a copy of an earlier version's model, which {@link AuditState} checks. */
    REPUBLISHED,
    /** Likewise a copy, made by a national group that was restored from a backup. */
    RESTORED,
    /** Its files were lost in a restore, so only its record is verified. */
    LOST
  }
}
