package org.nareva.aggregator.copies;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.client.Blobs;
import org.nareva.client.UnavailableException;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChainPageRequest;
import org.nareva.protocol.v1.CopiesGrpc;
import org.nareva.storage.TaskFailures;

/** Fetches the files that regions have copied, for a national replica. Thread-safe. */
public final class RegionalCopies {
  private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

  /** A region that is down delays the search for lost files once within this time. */
  private static final Duration LISTING_VALIDITY = Duration.ofSeconds(40);

  private final LocalReplica replica;
  private final RegionClients regions;
  private final Cache<String, CompletableFuture<Optional<Set<BlobRef>>>> listings =
      CacheBuilder.newBuilder().expireAfterWrite(LISTING_VALIDITY).build();

  public RegionalCopies(LocalReplica replica, RegionClients regions) {
    this.replica = replica;
    this.regions = regions;
  }

  public void discardListings() {
    listings.invalidateAll();
  }

  /** Stores {@code file} if a region sends it. Only a failure of this replica's store is thrown. */
  public void fetchFile(BlobRef file) throws IOException, InterruptedException {
    BlockingQueue<Optional<String>> holderIds = new LinkedBlockingQueue<>();
    List<String> regionIds = replica.getRoster().getRegionIds();
    for (String id : regionIds) {
      var _ =
          getListing(id)
              .thenAccept(
                  listing ->
                      holderIds.add(listing.filter(files -> files.contains(file)).map(_ -> id)));
    }
    for (int index = 0; index < regionIds.size(); index++) {
      Optional<String> holderId = holderIds.take();
      if (holderId.isPresent() && tryDownload(holderId.get(), file)) {
        return;
      }
    }
  }

  /** Returns the regions that list {@code file}, or have not sent their listing. */
  public List<String> findPossibleHolders(BlobRef file) throws IOException, InterruptedException {
    List<String> holderIds = new ArrayList<>();
    for (var entry : Maps.toMap(replica.getRoster().getRegionIds(), this::getListing).entrySet()) {
      if (TaskFailures.awaitResult(entry.getValue())
          .map(files -> files.contains(file))
          .orElse(true)) {
        holderIds.add(entry.getKey());
      }
    }
    return holderIds;
  }

  private CompletableFuture<Optional<Set<BlobRef>>> getListing(String regionId) {
    return listings
        .asMap()
        .computeIfAbsent(
            regionId,
            _ ->
                CompletableFuture.supplyAsync(
                    () -> listFiles(regionId), Thread::startVirtualThread));
  }

  /** Returns empty if the region does not answer. */
  private Optional<Set<BlobRef>> listFiles(String regionId) {
    ChainPageRequest request =
        ChainPageRequest.newBuilder().setFirstNumber(Long.MAX_VALUE).setIncludesFiles(true).build();
    try {
      return Optional.of(
          Set.copyOf(
              regions
                  .getClient(regionId)
                  .callLeader(CopiesGrpc.getReadChainMethod(), request, LISTING_TIMEOUT)
                  .getFilesList()));
    } catch (InterruptedException | RuntimeException _) {
      return Optional.empty();
    }
  }

  private boolean tryDownload(String regionId, BlobRef file) throws IOException {
    try {
      return Blobs.toId(file)
          .equals(replica.getPayloads().put(output -> downloadFile(regionId, file, output)));
    } catch (UnavailableException | RefusedException e) {
      replica.listener.accept(new AggregatorEvent.StepFailed("RecoverFile", e));
      if (e instanceof UnavailableException) {
        // Each further file would wait for the same timeout.
        listings.put(regionId, CompletableFuture.completedFuture(Optional.empty()));
      } else {
        listings.invalidate(regionId);
      }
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
