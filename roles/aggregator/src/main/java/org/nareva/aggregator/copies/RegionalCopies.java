package org.nareva.aggregator.copies;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.client.Blobs;
import org.nareva.client.GroupClient;
import org.nareva.client.UnavailableException;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Bitmap;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.CopiesGrpc;
import org.nareva.protocol.v1.FileQuery;
import org.nareva.storage.TaskFailures;

/** Fetches the files that regions have copied, for a national replica. Thread-safe. */
public final class RegionalCopies {
  private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

  /** A region that is down delays the search for lost files once within this time. */
  private static final Duration LISTING_VALIDITY = Duration.ofSeconds(40);

  /** A query then has about 500 files. */
  private static final int BATCH_VERSION_COUNT = 64;

  private static final int MAX_CACHED_FILE_COUNT = 4096;

  /** Those of the queried files that each region lists, or empty if it does not answer. */
  private record Listings(Map<String, CompletableFuture<Optional<Set<BlobRef>>>> byRegion) {}

  private final LocalReplica replica;
  private final RegionClients regions;
  private final Cache<BlobRef, Listings> listings =
      CacheBuilder.newBuilder()
          .expireAfterWrite(LISTING_VALIDITY)
          .maximumSize(MAX_CACHED_FILE_COUNT)
          .build();
  private final Cache<String, Boolean> silentRegions =
      CacheBuilder.newBuilder().expireAfterWrite(LISTING_VALIDITY).build();

  private volatile int nextNumber;

  public RegionalCopies(LocalReplica replica, RegionClients regions) {
    this.replica = replica;
    this.regions = regions;
  }

  public void discardListings() {
    listings.invalidateAll();
    silentRegions.invalidateAll();
  }

  /** Lets the next query also ask for the files of the versions from {@code number} on. */
  public void setNextVersion(int number) {
    nextNumber = number;
  }

  /** Stores {@code file} if a region sends it. Only a failure of this replica's store is thrown. */
  public void fetchFile(BlobRef file) throws IOException, InterruptedException {
    BlockingQueue<Optional<String>> holderIds = new LinkedBlockingQueue<>();
    Listings known = getListings(file);
    known
        .byRegion()
        .forEach(
            (id, call) -> {
              var _ =
                  call.thenAccept(
                      listing ->
                          holderIds.add(
                              listing.filter(files -> files.contains(file)).map(_ -> id)));
            });
    for (int index = 0; index < known.byRegion().size(); index++) {
      Optional<String> holderId = holderIds.take();
      if (holderId.isPresent() && tryDownload(holderId.get(), file)) {
        return;
      }
    }
  }

  /** Returns the regions that list {@code file}, or have not sent their listing. */
  public List<String> findPossibleHolders(BlobRef file) throws IOException, InterruptedException {
    List<String> holderIds = new ArrayList<>();
    for (var entry : getListings(file).byRegion().entrySet()) {
      if (TaskFailures.awaitResult(entry.getValue())
          .map(files -> files.contains(file))
          .orElse(true)) {
        holderIds.add(entry.getKey());
      }
    }
    return holderIds;
  }

  private Listings getListings(BlobRef file) {
    Listings known = listings.getIfPresent(file);
    if (known != null) {
      return known;
    }
    List<ByteString> chain = Chains.listVersions(replica.getState());
    int firstNumber = Math.min(nextNumber, chain.size());
    List<BlobRef> files =
        Stream.concat(
                Stream.of(file),
                chain
                    .subList(firstNumber, Math.min(firstNumber + BATCH_VERSION_COUNT, chain.size()))
                    .stream()
                    .flatMap(record -> RecordChains.getFiles(record).stream()))
            .distinct()
            .toList();
    var queried =
        new Listings(
            Maps.toMap(
                replica.getRoster().getRegionIds(),
                id ->
                    CompletableFuture.supplyAsync(
                        () -> findFiles(id, files), Thread::startVirtualThread)));
    files.forEach(each -> listings.put(each, queried));
    return queried;
  }

  /** Returns empty if the region does not answer. */
  private Optional<Set<BlobRef>> findFiles(String regionId, List<BlobRef> files) {
    if (silentRegions.getIfPresent(regionId) != null) {
      return Optional.empty();
    }
    try {
      return Optional.of(queryFiles(regions.getClient(regionId), files));
    } catch (InterruptedException | RuntimeException _) {
      silentRegions.put(regionId, true);
      return Optional.empty();
    }
  }

  /** Returns those of {@code files} that {@code region} has committed. */
  public static Set<BlobRef> queryFiles(GroupClient region, List<BlobRef> files)
      throws InterruptedException {
    FileQuery query = FileQuery.newBuilder().addAllFiles(files).build();
    Bitmap reply = region.callLeader(CopiesGrpc.getFindFilesMethod(), query, LISTING_TIMEOUT);
    return BitSet.valueOf(reply.getBits().toByteArray()).get(0, files.size()).stream()
        .mapToObj(files::get)
        .collect(Collectors.toUnmodifiableSet());
  }

  private boolean tryDownload(String regionId, BlobRef file) throws IOException {
    try {
      return Blobs.toId(file)
          .equals(replica.getPayloads().put(output -> downloadFile(regionId, file, output)));
    } catch (UnavailableException | RefusedException e) {
      replica.listener.accept(new AggregatorEvent.StepFailed("RecoverFile", e));
      if (e instanceof UnavailableException) {
        // Each further file would wait for the same timeout.
        silentRegions.put(regionId, true);
      }
      listings.invalidateAll();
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
