package org.nareva.aggregator.versions;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.recovery.RegionClients;
import org.nareva.client.Blobs;
import org.nareva.client.UnavailableException;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChainPageRequest;
import org.nareva.protocol.v1.WitnessGrpc;

/** Fetches the files that regions have copied, for a national replica. Thread-safe. */
final class RegionalCopies {
  private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

  /** A region that is down delays the search for lost files once within this time. */
  private static final Duration LISTING_VALIDITY = Duration.ofSeconds(40);

  private final LocalReplica replica;
  private final RegionClients regions;
  private final Cache<String, CompletableFuture<Set<BlobRef>>> listings =
      CacheBuilder.newBuilder().expireAfterWrite(LISTING_VALIDITY).build();

  RegionalCopies(LocalReplica replica, RegionClients regions) {
    this.replica = replica;
    this.regions = regions;
  }

  void discardListings() {
    listings.invalidateAll();
  }

  /** Stores {@code file} if a region sends it. Only a failure of this replica's store is thrown. */
  void fetchFile(BlobRef file) throws IOException, InterruptedException {
    BlockingQueue<Optional<String>> holderIds = new LinkedBlockingQueue<>();
    List<String> regionIds = replica.getRoster().getRegionIds();
    for (String id : regionIds) {
      var _ =
          listings
              .asMap()
              .computeIfAbsent(
                  id,
                  _ ->
                      CompletableFuture.supplyAsync(
                          () -> listFiles(id), Thread::startVirtualThread))
              .thenAccept(
                  files ->
                      holderIds.add(files.contains(file) ? Optional.of(id) : Optional.empty()));
    }
    for (int index = 0; index < regionIds.size(); index++) {
      Optional<String> holderId = holderIds.take();
      if (holderId.isPresent() && tryDownload(holderId.get(), file)) {
        return;
      }
    }
  }

  private Set<BlobRef> listFiles(String regionId) {
    ChainPageRequest request = ChainPageRequest.newBuilder().setFirstNumber(Long.MAX_VALUE).build();
    try {
      return Set.copyOf(
          regions
              .getClient(regionId)
              .callLeader(WitnessGrpc.getReadChainMethod(), request, LISTING_TIMEOUT)
              .getFilesList());
    } catch (InterruptedException | RuntimeException _) {
      return Set.of();
    }
  }

  private boolean tryDownload(String regionId, BlobRef file) throws IOException {
    try {
      return Blobs.toId(file)
          .equals(replica.getPayloads().put(output -> downloadFile(regionId, file, output)));
    } catch (UnavailableException | RefusedException e) {
      replica.listener.accept(new AggregatorEvent.StepFailed("RecoverFile", e));
      listings.invalidate(regionId);
      return false;
    }
  }

  /** As a reader, this replica would make the region ask the national tier for the file. */
  private void downloadFile(String regionId, BlobRef file, OutputStream output) throws IOException {
    try {
      regions
          .getClient(regionId)
          .downloadForRound(file, Channels.newChannel(output)::write, STALL_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the download from region " + regionId + " was interrupted");
    }
  }
}
