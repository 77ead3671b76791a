package org.nareva.aggregator.recovery;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.Signal;
import org.nareva.aggregator.state.FileRetention;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.WitnessPolicy;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.protocol.v1.CopyVersionRequest;
import org.nareva.protocol.v1.WitnessGrpc;

/** Has a region copy each new version's files before that version is served. Thread-safe. */
final class CopyRequests {
  /** After this time, another region replaces an assigned one that has not stored the record. */
  private static final Duration ACKNOWLEDGEMENT_TIMEOUT = Duration.ofSeconds(1);

  /** After each such interval without a complete copy, further regions are asked. */
  private static final Duration COPY_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final LocalReplica replica;
  private final RegionClients regions;
  private final BiPredicate<String, Integer> storesRecord;
  private final Set<ByteString> copiedRecords = ConcurrentHashMap.newKeySet();

  /** {@code storesRecord} tests whether a region has acknowledged the record of a number. */
  CopyRequests(
      LocalReplica replica, RegionClients regions, BiPredicate<String, Integer> storesRecord) {
    this.replica = replica;
    this.regions = regions;
    this.storesRecord = storesRecord;
  }

  /** Returns the number of the first version that waits for a copy, or the number of versions. */
  int countCopiedVersions(GroupState state) {
    return WitnessPolicy.countCopiedVersions(state, copiedRecords);
  }

  /** Runs until the thread is interrupted. */
  void requestCopies(String regionId) {
    try {
      while (true) {
        Signal.Subscription change = replica.applied.stateChanged.subscribe();
        GroupState state = replica.getState();
        int number = countCopiedVersions(state);
        if (number == state.getVersionsCount() || !storesRecord.test(regionId, number)) {
          change.await(Witnesses.CALL_TIMEOUT);
        } else if (!awaitPrecedingRegions(regionId, number)) {
          requestCopy(regionId, state.getVersions(number), number);
        }
      }
    } catch (InterruptedException _) {
      // This replica no longer leads, or the region was removed.
    }
  }

  /** Returns whether a region that precedes {@code regionId} has copied the version in time. */
  private boolean awaitPrecedingRegions(String regionId, int number) throws InterruptedException {
    List<String> orderedIds =
        FileRetention.orderRegions(replica.getRoster().getRegionIds(), number);
    if (orderedIds.indexOf(regionId) < FileRetention.COPY_COUNT) {
      return false;
    }
    if (awaitCopy(number, ACKNOWLEDGEMENT_TIMEOUT)) {
      return true;
    }
    long precedingCount =
        orderedIds.stream()
            .takeWhile(id -> !id.equals(regionId))
            .filter(id -> storesRecord.test(id, number))
            .count();
    return awaitCopy(number, COPY_TIMEOUT.multipliedBy(precedingCount / FileRetention.COPY_COUNT));
  }

  private boolean awaitCopy(int number, Duration timeout) throws InterruptedException {
    return replica.applied.stateChanged.waitUntil(
        () -> countCopiedVersions(replica.getState()) != number, timeout);
  }

  private void requestCopy(String regionId, ByteString record, int number)
      throws InterruptedException {
    CopyVersionRequest request = CopyVersionRequest.newBuilder().setRecord(record).build();
    try {
      var _ =
          regions
              .getClient(regionId)
              .callLeader(WitnessGrpc.getCopyVersionMethod(), request, Witnesses.CALL_TIMEOUT);
    } catch (RuntimeException e) {
      if (!awaitCopy(number, RETRY_DELAY)) {
        replica.listener.accept(new AggregatorEvent.StepFailed("CopyVersion", e));
      }
      return;
    }
    copiedRecords.add(record);
    copiedRecords.removeIf(
        each ->
            WitnessPolicy.isWitnessed(replica.getState(), Rounds.parseVersion(each).getNumber()));
    replica.applied.stateChanged.raise();
  }
}
