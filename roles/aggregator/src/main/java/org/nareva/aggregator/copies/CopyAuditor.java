package org.nareva.aggregator.copies;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.FileRetention;
import org.nareva.aggregator.state.RecoveryTransitions;
import org.nareva.aggregator.state.ServedVersions;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.CopiesGrpc;
import org.nareva.protocol.v1.CopyRange;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RepairProgress;
import org.nareva.protocol.v1.RepairRequest;
import org.nareva.replication.Futures;
import org.nareva.storage.TaskFailures;

/**
 * The national leader's loops that keep each served version's files in {@link
 * FileRetention#COPY_COUNT} regions. The log has the number of versions that once had those copies,
 * so a new leader needs nothing from its predecessor. Thread-safe.
 */
public final class CopyAuditor {
  static final int PAGE_SIZE = 512;

  /** The regions that were first asked usually complete their copies within this time. */
  private static final Duration COPY_DELAY = Duration.ofSeconds(3);

  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(15);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(8);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(20);
  private static final int MAX_REPORTED_COUNT = 100;

  private final LocalReplica replica;
  private final RegionClients regions;
  private final RegionUpdates updates;
  private final KnownCopies knownCopies = new KnownCopies();

  /** The versions that were last found to have too few copies. Guarded by itself. */
  private final BitSet deficientNumbers = new BitSet();

  public CopyAuditor(LocalReplica replica, RegionClients regions, RegionUpdates updates) {
    this.replica = replica;
    this.regions = regions;
    this.updates = updates;
  }

  /** Returns the oldest of the versions that are known to have too few copies. */
  public List<Long> listDeficientVersions() {
    synchronized (deficientNumbers) {
      return deficientNumbers.stream().limit(MAX_REPORTED_COUNT).asLongStream().boxed().toList();
    }
  }

  /** Forgets the findings of an earlier term. */
  public void discardFindings() {
    synchronized (deficientNumbers) {
      deficientNumbers.clear();
    }
  }

  /** Completes the copies of each new version, until the thread is interrupted. */
  public void copyNewVersions() throws InterruptedException {
    while (true) {
      if (replica.applied.viewChanged.waitUntil(
          () -> getCopiedCount() < getServedCount(), SCAN_INTERVAL)) {
        int endNumber = getServedCount();
        Thread.sleep(COPY_DELAY);
        int firstNumber = Math.max(getCopiedCount(), endNumber - FileRetention.RECENT_COUNT);
        var _ = new Pass(firstNumber, endNumber, /* isArchived= */ false).completeCopies();
      }
    }
  }

  /**
   * Checks one page of the older versions in each interval, and the next one at once after a
   * repair. A region that is emptied or removed leaves a gap in every page. Runs until interrupted.
   */
  public void scanArchive() throws IOException, InterruptedException {
    int firstNumber =
        ThreadLocalRandom.current().nextInt(getCopiedCount() / PAGE_SIZE + 1) * PAGE_SIZE;
    while (true) {
      Thread.sleep(SCAN_INTERVAL);
      int copiedCount;
      do {
        copiedCount = getCopiedCount();
        var _ = checkPage(copiedCount);
      } while (getCopiedCount() > copiedCount);
      boolean hasRepaired;
      do {
        hasRepaired = checkPage(firstNumber);
        firstNumber = firstNumber + PAGE_SIZE < getArchivedCount() ? firstNumber + PAGE_SIZE : 0;
      } while (hasRepaired && firstNumber > 0);
    }
  }

  /** Returns whether a region has made a copy. */
  private boolean checkPage(int firstNumber) throws IOException, InterruptedException {
    int endNumber = Math.min(firstNumber + PAGE_SIZE, getArchivedCount());
    if (firstNumber >= endNumber) {
      return false;
    }
    var pass = new Pass(firstNumber, endNumber, /* isArchived= */ true);
    pass.fetchListings();
    return pass.completeCopies();
  }

  /** Returns the number from which on {@link #copyNewVersions} is responsible. */
  private int getArchivedCount() {
    return Math.max(getCopiedCount(), getServedCount() - FileRetention.RECENT_COUNT);
  }

  private int getCopiedCount() {
    return (int) replica.getState().getRecovery().getCopiedCount();
  }

  private int getServedCount() {
    return (int) ServedVersions.getCount(Tier.NATIONAL, replica.getState());
  }

  private void setDeficient(int number, boolean isDeficient) {
    synchronized (deficientNumbers) {
      deficientNumbers.set(number, isDeficient);
    }
  }

  /** One attempt for a range of versions, in which a region can fail only once. */
  private final class Pass {
    private final int firstNumber;
    private final int endNumber;
    private final boolean isArchived;
    private final int copiedCount = getCopiedCount();
    private final List<String> regionIds = replica.getRoster().getRegionIds();
    private final Set<String> failedIds = new HashSet<>(updates.listConflictingIds());

    /** By region id, and then by the version's offset from {@code firstNumber}. */
    private final Map<String, BitSet> listings = new HashMap<>();

    private final Set<String> silentIds = new HashSet<>();

    Pass(int firstNumber, int endNumber, boolean isArchived) {
      this.firstNumber = firstNumber;
      this.endNumber = endNumber;
      this.isArchived = isArchived;
    }

    void fetchListings() throws IOException, InterruptedException {
      Map<String, Future<Optional<BitSet>>> calls =
          Maps.toMap(
              regionIds.stream().filter(id -> !failedIds.contains(id)).toList(),
              id -> Futures.startTask(() -> fetchListing(id)));
      for (var call : calls.entrySet()) {
        Optional<BitSet> listing = TaskFailures.awaitResult(call.getValue());
        if (listing.isPresent()) {
          listings.put(call.getKey(), listing.get());
          for (int number = firstNumber; number < endNumber; number++) {
            knownCopies.setStored(call.getKey(), number, isListed(call.getKey(), number));
          }
        } else {
          failedIds.add(call.getKey());
          silentIds.add(call.getKey());
        }
      }
      for (int number = firstNumber; number < endNumber; number++) {
        setDeficient(number, countMissingCopies(number) > 0);
      }
    }

    /** Returns whether a region has made a copy. */
    boolean completeCopies() throws InterruptedException {
      boolean hasCopied = false;
      int completeCount = endNumber;
      for (int number = firstNumber; number < endNumber; number++) {
        int missingCount = countMissingCopies(number);
        for (String id : missingCount > 0 ? listCandidates(number) : List.<String>of()) {
          if (missingCount > 0 && requestCopy(id, number)) {
            knownCopies.setStored(id, number, true);
            missingCount--;
            hasCopied = true;
          }
        }
        setDeficient(number, missingCount > 0);
        if (missingCount > 0 && number >= copiedCount) {
          completeCount = Math.min(completeCount, number);
        }
      }
      if (firstNumber <= getCopiedCount() && completeCount > getCopiedCount()) {
        replica.commit(
            Commands.createRecovery(RecoveryCommand.newBuilder().setSetCopiedCount(completeCount)));
      }
      return hasCopied;
    }

    /** A region's outage must not make the others copy all that it stores. */
    private int countMissingCopies(int number) {
      if (!RecoveryTransitions.hasFiles(replica.getState(), number)) {
        return 0;
      }
      return Math.min(FileRetention.COPY_COUNT, regionIds.size())
          - (int) listings.keySet().stream().filter(id -> isListed(id, number)).count()
          - (number < copiedCount ? countSilentCopies(number) : 0);
    }

    private int countSilentCopies(int number) {
      return (int) silentIds.stream().filter(id -> knownCopies.isStored(id, number)).count();
    }

    /** A region that has not taken the version's record is probably down, and is asked last. */
    private List<String> listCandidates(int number) {
      Map<String, Boolean> isBehind = Maps.toMap(regionIds, id -> !updates.hasRecord(id, number));
      return FileRetention.orderRegions(regionIds, number).stream()
          .filter(id -> !failedIds.contains(id) && !isListed(id, number))
          .sorted(Comparator.comparing(id -> isBehind.getOrDefault(id, true)))
          .toList();
    }

    private boolean isListed(String regionId, int number) {
      BitSet listing = listings.get(regionId);
      return listing != null && listing.get(number - firstNumber);
    }

    private Optional<BitSet> fetchListing(String regionId) throws InterruptedException {
      CopyRange range =
          CopyRange.newBuilder().setFirstNumber(firstNumber).setEndNumber(endNumber).build();
      try {
        return Optional.of(
            BitSet.valueOf(
                regions
                    .getClient(regionId)
                    .callLeader(CopiesGrpc.getFindVersionsMethod(), range, CALL_TIMEOUT)
                    .getBits()
                    .toByteArray()));
      } catch (RuntimeException _) {
        return Optional.empty();
      }
    }

    /** Waits for as long as the region keeps receiving bytes. */
    private boolean requestCopy(String regionId, int number) throws InterruptedException {
      RepairRequest request =
          RepairRequest.newBuilder()
              .setRecord(Chains.getVersion(replica.getState(), number))
              .setIsArchived(isArchived)
              .build();
      try {
        long receivedSize = -1;
        long progressNanos = System.nanoTime();
        while (System.nanoTime() - progressNanos < STALL_TIMEOUT.toNanos()) {
          RepairProgress progress =
              regions
                  .getClient(regionId)
                  .callLeader(CopiesGrpc.getRepairCopyMethod(), request, CALL_TIMEOUT);
          if (progress.getIsComplete()) {
            return true;
          }
          if (progress.getReceivedSize() != receivedSize) {
            receivedSize = progress.getReceivedSize();
            progressNanos = System.nanoTime();
          }
        }
      } catch (RuntimeException e) {
        replica.listener.accept(new AggregatorEvent.StepFailed("RepairCopy", e));
        if (e instanceof RefusedException refusal && refusal.getReason() == Reason.NOT_FOUND) {
          return false; // This group cannot send one of the files, which says nothing of the
          // region.
        }
      }
      failedIds.add(regionId);
      return false;
    }
  }
}
