package org.nareva.aggregator.recovery;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.checkpoint.CheckpointClient;
import org.nareva.aggregator.copies.RegionClients;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.group.Signal;
import org.nareva.aggregator.state.Chains;
import org.nareva.aggregator.state.CheckpointPolicy;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.Rosters;
import org.nareva.aggregator.state.ServedVersions;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.aggregator.v1.RestoreRecords;
import org.nareva.config.Member;
import org.nareva.config.Roster;
import org.nareva.documents.HolderReports;
import org.nareva.documents.VersionSignatures;
import org.nareva.documents.Versions;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ChainHead;
import org.nareva.protocol.v1.ChainPage;
import org.nareva.protocol.v1.ChainPageRequest;
import org.nareva.protocol.v1.Checkpoint;
import org.nareva.protocol.v1.CopiesGrpc;
import org.nareva.protocol.v1.HolderReport;
import org.nareva.protocol.v1.Reason;
import org.nareva.replication.Futures;

/**
 * Starts key holders that have no certificate: in a new federation, after the upgrade to format 5,
 * or on the root's reseed order. Until they have one, only the regions can know of versions that
 * the national log lacks.
 */
final class Seeding {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration SURVEY_INTERVAL = Duration.ofSeconds(1);

  private final LocalReplica replica;
  private final CheckpointClient holders;
  private final RegionClients regions;

  /**
   * By region id, each last record that no unrevoked national majority signed. For display only.
   */
  private final Map<String, String> unverifiedHeads = new ConcurrentHashMap<>();

  Seeding(LocalReplica replica, CheckpointClient holders, RegionClients regions) {
    this.replica = replica;
    this.holders = holders;
    this.regions = regions;
  }

  /**
   * Returns whether empty holders were asked to join.
   *
   * @throws RefusedException BUSY if they have lost a history, and so need a reseed order
   */
  boolean seedHolders() throws InterruptedException {
    List<HolderReport> reports = holders.fetchReports();
    List<String> emptyIds = HolderReports.listEmptyIds(reports);
    boolean isSeedable =
        (reports.stream().anyMatch(HolderReport::getMayReseed)
                && reports.stream()
                        .filter(each -> each.getMayReseed() || !HolderReports.isEmpty(each))
                        .count()
                    >= Roster.KEY_THRESHOLD)
            || (HolderReports.isUnseeded(reports) && precedesFirstCertificate(reports));
    if (isSeedable) {
      holders.seedHolders(replica.getState().getRecovery().getEpoch());
    } else if (emptyIds.size() > Roster.KEY_HOLDER_COUNT - Roster.KEY_THRESHOLD
        && reports.size() >= Roster.KEY_THRESHOLD) {
      throw new RefusedException(
          Reason.BUSY,
          "key holders %s are empty, so fewer than %d remain; return their disks or, if those are lost or the federation is new, see 'nareva reseed --help'"
              .formatted(emptyIds, Roster.KEY_THRESHOLD));
    }
    return isSeedable;
  }

  /** New keys declare a first start, and records without a certificate an upgrade. */
  private boolean precedesFirstCertificate(List<HolderReport> reports) throws InterruptedException {
    GroupState state = replica.getState();
    if (state.getRecovery().getServed().getEpoch() > 0) {
      return false;
    }
    // A report of a certified record can only prevent a seeding, so it needs no signatures.
    Collection<ChainPage> pages = surveyRegions(page -> page.getProgress().getHasCertifiedRecord());
    if (pages.stream().anyMatch(page -> page.getProgress().getHasCertifiedRecord())) {
      return false;
    }
    return Chains.countVersions(state) > 0
        || pages.stream().anyMatch(ChainPage::hasHead)
        || isFirstStart(reports);
  }

  /**
   * Refuses with BUSY until every holder has reported, since a silent one may have a certificate.
   */
  private boolean isFirstStart(List<HolderReport> reports) {
    if (reports.stream()
            .filter(each -> each.getIsFirstStart() || !HolderReports.isEmpty(each))
            .count()
        < Roster.KEY_THRESHOLD) {
      return false;
    }
    Set<String> silentIds =
        new TreeSet<>(Lists.transform(replica.getRoster().getKeyHolders(), Member::id));
    reports.forEach(report -> silentIds.remove(report.getHolderId()));
    if (!silentIds.isEmpty()) {
      throw new RefusedException(
          Reason.BUSY,
          "a first start needs every key holder; start %s, or see 'nareva reseed --help'"
              .formatted(silentIds));
    }
    return true;
  }

  /**
   * After a seeding, adopts the longest chain of the highest generation that extends the served
   * records.
   *
   * @return {@code certified}, with the latest controls of any region that has those records
   */
  Checkpoint adoptRegionalRecords(Checkpoint certified) throws InterruptedException {
    GroupState state = replica.getState();
    List<ByteString> served =
        Chains.listVersions(state).subList(0, (int) ServedVersions.getCount(Tier.NATIONAL, state));
    List<ChainPage> pages =
        surveyRegions(page -> isCertified(page.getHead().getRecord(), certified)).stream()
            .sorted(
                Comparator.comparing((ChainPage page) -> page.getProgress().getHasCertifiedRecord())
                    .thenComparingLong(ChainPage::getGeneration)
                    .reversed())
            .toList();
    ChainPage selected = ChainPage.getDefaultInstance();
    for (ChainPage page : pages) {
      int count = selected.getRecordsCount();
      if (page.getRecordsCount() > count
          && page.getRecordsList().subList(0, count).equals(selected.getRecordsList())
          && RecordChains.isContinuation(served, page.getRecordsList())) {
        selected = page;
      }
    }
    // The certificate may also end in an unserved record, which a served one later replaced.
    if (selected.getRecordsCount() > 0
        && (served.size() + selected.getRecordsCount() > certified.getRecordCount()
            || !RecordChains.containsRecord(
                Chains.listVersions(state), selected.getRecordsList().getLast()))) {
      NationalRecovery.restoreRecords(replica, selected.getRecordsList());
      ChainHead.Builder head =
          ChainHead.newBuilder()
              .setVersion(
                  selected.getHead().toBuilder().setRosterVersion(replica.getRoster().getVersion()))
              .setRoster(Rosters.getLast(replica.getState()).getFile());
      replica.commit(
          Commands.createRecovery(
              RecoveryCommand.newBuilder()
                  .setRestoreRecords(RestoreRecords.newBuilder().setHead(head))));
    }
    List<ByteString> chain = Chains.listVersions(replica.getState());
    return certified.toBuilder()
        .setControls(
            pages.stream()
                .filter(
                    page ->
                        page.hasHead()
                            && RecordChains.containsRecord(chain, page.getHead().getRecord()))
                .map(ChainPage::getControls)
                .reduce(
                    certified.getControls(), BinaryOperator.maxBy(CheckpointPolicy.CONTROL_ORDER)))
        .build();
  }

  private boolean isCertified(ByteString record, Checkpoint certified) {
    return Versions.parse(record).getNumber() < certified.getRecordCount()
        && RecordChains.containsRecord(Chains.listVersions(replica.getState()), record);
  }

  /**
   * Returns the chains beyond the served records, once each region has answered or is waived.
   *
   * @param needsNoRecords accepts a first page whose head need not be verified
   */
  private Collection<ChainPage> surveyRegions(Predicate<ChainPage> needsNoRecords)
      throws InterruptedException {
    Map<String, CompletableFuture<ChainPage>> calls = new HashMap<>();
    Map<String, ChainPage> pages = new ConcurrentHashMap<>();
    while (true) {
      Signal.Subscription change = replica.applied.stateChanged.subscribe();
      Set<String> awaitedIds = new HashSet<>(replica.getRoster().getRegionIds());
      awaitedIds.removeAll(pages.keySet());
      awaitedIds.removeAll(replica.recovery.getWaivedIds());
      if (awaitedIds.isEmpty()) {
        return List.copyOf(pages.values());
      }
      Map<String, String> heads =
          new TreeMap<>(Maps.filterKeys(unverifiedHeads, awaitedIds::contains));
      replica.recovery.setAwaitedNodes(
          awaitedIds,
          heads.isEmpty()
              ? "a version that the key holders do not store yet, so even a first start waits for every region"
              : "versions that no majority of unrevoked national keys has signed: %s. A waiver reuses their numbers, and 'nareva roster sign --emergency --adopt-record HASH' keeps them"
                  .formatted(heads));
      for (String id : awaitedIds) {
        if (!calls.containsKey(id) || calls.get(id).isCompletedExceptionally()) {
          calls.put(id, Futures.startTask(() -> fetchInto(pages, id, needsNoRecords)));
        }
      }
      change.await(SURVEY_INTERVAL);
    }
  }

  private ChainPage fetchInto(
      Map<String, ChainPage> pages, String regionId, Predicate<ChainPage> needsNoRecords)
      throws InterruptedException {
    try {
      ChainPage page = fetchChain(regionId, needsNoRecords);
      unverifiedHeads.remove(regionId);
      pages.put(regionId, page);
      replica.applied.stateChanged.raise();
      return page;
    } catch (RuntimeException e) {
      replica.listener.accept(new AggregatorEvent.StepFailed("ReadChain", e));
      throw e;
    }
  }

  /**
   * Returns a page with all further records, which end in a head that a national majority signed.
   */
  private ChainPage fetchChain(String regionId, Predicate<ChainPage> needsNoRecords)
      throws InterruptedException {
    long firstNumber = ServedVersions.getCount(Tier.NATIONAL, replica.getState());
    ChainPage first = fetchPage(regionId, firstNumber);
    ByteString headRecord = first.getHead().getRecord();
    long count = first.hasHead() ? Versions.parse(headRecord).getNumber() + 1 - firstNumber : 0;
    if (count <= 0 || needsNoRecords.test(first)) {
      return first.toBuilder().clearRecords().build();
    }
    // No version follows a served one under keys that had been replaced by then.
    long minRosterVersion = replica.getState().getRecovery().getServed().getRosterVersion();
    if (!VersionSignatures.hasFormerMajority(
        first.getHead(), replica.getRoster(), minRosterVersion)) {
      try {
        VersionSignatures.verify(first.getHead(), replica.getRoster());
      } catch (RefusedException e) {
        unverifiedHeads.put(
            regionId,
            "record %d with hash %s"
                .formatted(firstNumber + count - 1, Hashes.toHex(Hashes.compute(headRecord))));
        throw e;
      }
    }
    ChainPage.Builder chain = first.toBuilder();
    for (ChainPage page = first; chain.getRecordsCount() < count && page.getRecordsCount() > 0; ) {
      page = fetchPage(regionId, firstNumber + chain.getRecordsCount());
      chain.addAllRecords(page.getRecordsList());
    }
    if (chain.getRecordsCount() != count || !chain.getRecordsList().getLast().equals(headRecord)) {
      throw new RefusedException(
          Reason.MALFORMED,
          "the records of region " + regionId + " do not end in its signed record");
    }
    return chain.build();
  }

  private ChainPage fetchPage(String regionId, long firstNumber) throws InterruptedException {
    ChainPageRequest request = ChainPageRequest.newBuilder().setFirstNumber(firstNumber).build();
    return regions
        .getClient(regionId)
        .callLeader(CopiesGrpc.getReadChainMethod(), request, CALL_TIMEOUT);
  }
}
