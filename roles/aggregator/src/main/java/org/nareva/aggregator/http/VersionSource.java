package org.nareva.aggregator.http;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.nareva.protocol.v1.ChainRequest;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.VersionChain;

/** Where a replica reads saved versions. Failures are typed {@code RefusedException}s. */
public interface VersionSource {
  /**
   * Returns a version once a majority has signed it. Without a number it is the latest,
   * linearizably.
   */
  SignedVersion getVersion(OptionalLong number) throws InterruptedException;

  /** Returns the served records that this replica has, from record 0. */
  default List<ByteString> listFinalRecords() {
    return List.of();
  }

  /** Returns record {@code number} if this replica can serve it without a call. */
  default Optional<ByteString> findRecord(long number) {
    return Optional.empty();
  }

  /** Returns records from {@code last} down to {@code first}, or as many as fit one reply. */
  VersionChain getChain(ChainRequest request) throws InterruptedException;
}
