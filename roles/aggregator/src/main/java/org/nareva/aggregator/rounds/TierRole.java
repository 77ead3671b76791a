package org.nareva.aggregator.rounds;

import io.grpc.BindableService;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.nareva.aggregator.http.VersionSource;
import org.nareva.aggregator.serving.FileSource;
import org.nareva.client.TransferMonitor;
import org.nareva.protocol.v1.ReplicaStatus;

/**
 * What differs between the tiers for a group as a whole, and for the rounds of its own children.
 */
public interface TierRole extends RoundRole, AutoCloseable {
  VersionSource getVersionSource();

  /** Returns the gRPC services that this tier offers besides {@code Aggregator}. */
  List<BindableService> getServices();

  /** Returns whether the national leader, or else 5 key holders, answer. Runs on followers too. */
  boolean reachesUpstream(Duration timeout) throws InterruptedException;

  /** Returns the monitor of the transfers to the tier above, if there is one. */
  default Optional<TransferMonitor> findUpstreamTransfers() {
    return Optional.empty();
  }

  /** Returns whether a region answers that could store a version. */
  default boolean reachesRegion(Duration timeout) throws InterruptedException {
    return true;
  }

  /** Starts finding the key holders that this replica needs, and that exceed {@code timeout}. */
  default CompletableFuture<List<String>> findUnreachableHolders(Duration timeout) {
    return CompletableFuture.completedFuture(List.of());
  }

  /** Adds what only this tier's leader knows. */
  default void addLeaderStatus(ReplicaStatus.Builder status) {}

  default boolean reachesEveryRegion(Duration timeout) throws InterruptedException {
    return true;
  }

  /** Fetches the national tier's roster, or updates the key holders. Runs on followers too. */
  void exchangeRosters(Duration timeout) throws InterruptedException;

  /** Opens the source of the files that readers download. The caller closes it. */
  FileSource openFileSource() throws IOException;

  @Override
  void close();
}
