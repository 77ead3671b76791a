package org.nareva.aggregator.versions;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.nareva.aggregator.state.StoredFiles;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.client.Blobs;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Version;
import org.nareva.replication.Payloads;

/**
 * Keeps a replica from signing the consequences of a leader's false claim that files are lost.
 * Thread-safe.
 */
public final class RollbackGuard {
  private final Payloads payloads;
  private final Map<ByteString, Version> signedByPreviousHash = new ConcurrentHashMap<>();

  public RollbackGuard(Payloads payloads) {
    this.payloads = payloads;
  }

  /** Refuses {@code version}, or notes that this replica signs it. */
  public void admitRecord(GroupState state, Version version) {
    int firstSkipped = (int) version.getRepublishedVersion() + 1;
    if (version.getOrigin() == Version.Origin.RESTORED
        && firstSkipped < version.getNumber()
        && StoredFiles.listVersionFiles(state, firstSkipped).stream()
            .map(Blobs::toId)
            .allMatch(payloads::contains)) {
      throw new RefusedException(
          Reason.INTEGRITY_FAILURE, "this replica has the files of lost version " + firstSkipped);
    }
    if (!signedByPreviousHash
        .computeIfAbsent(version.getPreviousHash(), _ -> version)
        .equals(version)) {
      throw new RefusedException(
          Reason.INTEGRITY_FAILURE,
          "this replica has signed another record of version " + version.getNumber());
    }
  }
}
