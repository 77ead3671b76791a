package org.nareva.aggregator.copies;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.signing.SignatureCollector;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.CheckpointPolicy;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.FileRetention;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.RecoveryPolicy;
import org.nareva.aggregator.state.ServedVersions;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.aggregator.v1.ServedPrefix;
import org.nareva.client.Blobs;
import org.nareva.documents.Versions;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChainUpdate;
import org.nareva.protocol.v1.ChainUpdateReply;
import org.nareva.protocol.v1.Controls;
import org.nareva.protocol.v1.CopiesGrpc;
import org.nareva.protocol.v1.CopyProgress;
import org.nareva.protocol.v1.CopyVersionRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.replication.Futures;

/** The national leader's calls that give the regions their copies. Thread-safe. */
public final class RegionUpdates {
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  /** After this time, another region replaces one whose leader has not answered. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  /** After each such interval without a complete copy, further regions are asked. */
  private static final Duration COPY_TIMEOUT = Duration.ofSeconds(10);

  private static final int SAMPLE_SPARE_COUNT = 3;
  private static final Duration SAMPLE_TIMEOUT = Duration.ofMillis(500);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration MIN_REFRESH_INTERVAL = Duration.ofSeconds(5);

  /** A region that has lost its data gets the chain again within this time. */
  private static final Duration MAX_REFRESH_INTERVAL = Duration.ofMinutes(1);

  private final LocalReplica replica;
  private final RegionClients regions;
  private final SignatureCollector signatures;
  private final Set<String> conflictingIds = ConcurrentHashMap.newKeySet();

  /** The number of records that each region last reported. */
  private final Map<String, Long> servedCounts = new ConcurrentHashMap<>();

  /** Each region's first reply to this leader. Only that one can show a forgotten round. */
  private final Map<String, CopyProgress> firstProgress = new HashMap<>();

  private long progressTerm;

  public RegionUpdates(LocalReplica replica, RegionClients regions, SignatureCollector signatures) {
    this.replica = replica;
    this.regions = regions;
    this.signatures = signatures;
  }

  /** Returns the regions that last refused the served chain. */
  public Set<String> listConflictingIds() {
    return Set.copyOf(conflictingIds);
  }

  boolean hasRecord(String regionId, long number) {
    return number < servedCounts.getOrDefault(regionId, 0L);
  }

  /** A random sample is asked first, since there may be hundreds of regions. */
  public boolean reachesRegions(int count, Duration timeout) throws InterruptedException {
    List<String> regionIds = new ArrayList<>(replica.getRoster().getRegionIds());
    Collections.shuffle(regionIds);
    int sampleSize = count + SAMPLE_SPARE_COUNT;
    return (regionIds.size() > 2 * sampleSize
            && reachesLeaders(regionIds.subList(0, sampleSize), count, SAMPLE_TIMEOUT))
        || reachesLeaders(regionIds, count, timeout);
  }

  private boolean reachesLeaders(List<String> regionIds, int count, Duration timeout)
      throws InterruptedException {
    return Futures.awaitSuccesses(
        regionIds, count, id -> regions.getClient(id).reachesLeader(timeout));
  }

  /**
   * Returns once one region has committed the replay files of {@code record}, or the thread is
   * interrupted.
   *
   * @param failureListener gets the reason whenever every region has failed
   */
  public void copyVersion(ByteString record, Consumer<String> failureListener) {
    int number = (int) Versions.parse(record).getNumber();
    List<String> regionIds = FileRetention.orderRegions(replica.getRoster().getRegionIds(), number);
    Map<String, String> failures = new ConcurrentHashMap<>();
    BlockingQueue<Boolean> outcomes = new LinkedBlockingQueue<>();
    List<Thread> threads = new ArrayList<>();
    try {
      for (int startCount = FileRetention.COPY_COUNT; ; ) {
        for (String id :
            regionIds.subList(
                threads.size(), Math.min(threads.size() + startCount, regionIds.size()))) {
          threads.add(Thread.startVirtualThread(() -> requestCopy(id, record, failures, outcomes)));
        }
        Boolean isCopied = outcomes.poll(COPY_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        if (Boolean.TRUE.equals(isCopied)) {
          return;
        }
        startCount = isCopied == null ? FileRetention.COPY_COUNT : 1;
        if (failures.size() == regionIds.size()) {
          failureListener.accept("no region can store its files: " + new TreeMap<>(failures));
        }
      }
    } catch (InterruptedException _) {
      // This replica no longer leads, or the record was replaced.
    } finally {
      threads.forEach(Thread::interrupt);
    }
  }

  /**
   * Lets the regions of version {@code number} download one of its input files during the server
   * step. Returns at once. {@link #copyVersion} repeats whatever fails.
   */
  public void offerFile(int number, BlobRef file) {
    replica.applied.offeredFiles.add(Blobs.toId(file));
    FileRetention.orderRegions(replica.getRoster().getRegionIds(), number).stream()
        .limit(FileRetention.COPY_COUNT)
        .forEach(
            id -> {
              var _ =
                  Futures.startTask(
                      () ->
                          regions
                              .getClient(id)
                              .callLeader(CopiesGrpc.getPrefetchFileMethod(), file, COPY_TIMEOUT));
            });
  }

  private void requestCopy(
      String regionId,
      ByteString record,
      Map<String, String> failures,
      BlockingQueue<Boolean> outcomes) {
    CopyVersionRequest request = CopyVersionRequest.newBuilder().setRecord(record).build();
    Consumer<String> recordFailure =
        failure -> {
          if (failures.put(regionId, failure) == null) {
            outcomes.add(false);
          }
        };
    Thread probe = Thread.startVirtualThread(() -> probeRegion(regionId, recordFailure));
    try {
      while (true) {
        try {
          if (conflictingIds.contains(regionId)) {
            throw new RefusedException(Reason.MALFORMED, "it stores another history");
          }
          var _ =
              regions
                  .getClient(regionId)
                  .callLeader(CopiesGrpc.getCopyVersionMethod(), request, CALL_TIMEOUT);
          outcomes.add(true);
          return;
        } catch (RuntimeException e) {
          recordFailure.accept(String.valueOf(e.getMessage()));
          Thread.sleep(RETRY_DELAY);
          replica.listener.accept(new AggregatorEvent.StepFailed("CopyVersion", e));
        }
      }
    } catch (InterruptedException _) {
      // Another region has the files.
    } finally {
      probe.interrupt();
    }
  }

  private void probeRegion(String regionId, Consumer<String> failureListener) {
    try {
      if (!regions.getClient(regionId).reachesLeader(PROBE_TIMEOUT)) {
        failureListener.accept("no leader answers");
      }
    } catch (RuntimeException e) {
      failureListener.accept(String.valueOf(e.getMessage()));
    } catch (InterruptedException _) {
      // The copy has ended.
    }
  }

  /** Keeps one region's records and controls current, until the thread is interrupted. */
  public void updateRegion(String regionId) throws IOException, InterruptedException {
    Duration interval = MIN_REFRESH_INTERVAL;
    while (true) {
      GroupState state = replica.getState();
      ServedPrefix sent = state.getRecovery().getServed();
      sendChain(
          regionId,
          Chains.listVersions(state)
              .subList(0, (int) ServedVersions.getCount(Tier.NATIONAL, state)));
      interval =
          replica.applied.viewChanged.waitUntil(
                  () -> !replica.getState().getRecovery().getServed().equals(sent), interval)
              ? MIN_REFRESH_INTERVAL
              : Comparators.min(interval.multipliedBy(2), MAX_REFRESH_INTERVAL);
    }
  }

  /** Sends the last record, and earlier ones until they attach to the region's chain. */
  private void sendChain(String regionId, List<ByteString> chain)
      throws IOException, InterruptedException {
    for (long number = chain.size() - 1L; number < chain.size(); ) {
      List<ByteString> page = RecordChains.getPage(chain, number);
      ChainUpdate update =
          ChainUpdate.newBuilder()
              .addAllEarlierRecords(page.subList(0, page.size() - 1))
              .setHead(signatures.collectSignatures(page.getLast()))
              .build();
      ChainUpdateReply reply =
          regions
              .getClient(regionId)
              .callLeader(CopiesGrpc.getStoreChainMethod(), update, CALL_TIMEOUT);
      skipForgottenRounds(regionId, reply.getProgress());
      long servedCount = reply.getProgress().getServedCount();
      servedCounts.put(regionId, servedCount);
      if (reply.getStored()) {
        number += page.size();
        sendControls(regionId, reply.getProgress());
      } else if (servedCount >= 0 && servedCount < number) {
        number = servedCount;
      } else {
        conflictingIds.add(regionId);
        throw new IOException(
            "region %s stores %d served versions that conflict with this group's"
                .formatted(regionId, servedCount));
      }
    }
    conflictingIds.remove(regionId);
  }

  private void sendControls(String regionId, CopyProgress progress) throws InterruptedException {
    Controls controls = CheckpointPolicy.getControls(replica.getState());
    Controls stored =
        Controls.newBuilder()
            .setEpoch(progress.getControlEpoch())
            .setRevision(progress.getControlRevision())
            .build();
    if (CheckpointPolicy.CONTROL_ORDER.compare(stored, controls) < 0) {
      var _ =
          regions
              .getClient(regionId)
              .callLeader(CopiesGrpc.getStoreControlsMethod(), controls, CALL_TIMEOUT);
    }
  }

  private void skipForgottenRounds(String regionId, CopyProgress progress)
      throws InterruptedException {
    OptionalLong round;
    synchronized (firstProgress) {
      if (progressTerm != replica.group.getTerm()) {
        progressTerm = replica.group.getTerm();
        firstProgress.clear();
      }
      if (firstProgress.putIfAbsent(regionId, progress) != null) {
        return;
      }
      round =
          RecoveryPolicy.findForgottenRound(
              replica.getState(), replica.getRoster().getRegionIds().size(), firstProgress);
    }
    if (round.isPresent()) {
      replica.commit(
          Commands.createRecovery(
              RecoveryCommand.newBuilder().setSkipThroughRound(round.getAsLong())));
    }
  }
}
