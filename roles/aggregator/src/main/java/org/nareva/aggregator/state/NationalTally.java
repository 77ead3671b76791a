package org.nareva.aggregator.state;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.RegionProgress;
import org.nareva.protocol.v1.RoundDirective;
import org.nareva.protocol.v1.SealRule;

/**
 * The national leader's counts of a collecting round, from which it directs the regions: whether
 * their sites may pay, and without which sites they may seal. Immutable.
 */
public final class NationalTally {
  /** The last grant leaves this fraction of the deadline to upload. */
  private static final int UPLOAD_TIME_DIVISOR = 16;

  private static final String UNCONFIRMED_KEYS =
      "fewer than 5 key holders have just confirmed their round keys";

  private final long roundNumber;
  private final int floor;

  /** The sites in accepted summaries. */
  private final int deliveredCount;

  /** The regions that have neither delivered nor dropped out. */
  private final Map<String, RegionProgress> pendingRegions = new HashMap<>();

  private final int receiptCount;

  /**
   * The regions without which the receipts miss the floor, although returning sites could reach it.
   */
  private final List<String> indispensableIds;

  /** Whether any site may have paid, as far as the national leader knows. */
  final boolean isPaid;

  /** After a wasted round, a live site is no evidence that it will have a payload. */
  private final boolean needsPayloads;

  private final long lastGrantNanos;

  /** When the key holders' last confirmation expires. */
  private final long keyExpiryNanos;

  private final Optional<String> denial;

  public NationalTally(GroupState state, NationalPolicy.Inputs inputs, boolean hasBlockedDisk) {
    Round round = state.getRound();
    roundNumber = round.getNumber();
    floor = Rounds.parseSpec(round).getFloor();
    deliveredCount = Rounds.countAcceptedSites(round);
    for (Child region : round.getChildrenList()) {
      ChildReport report = inputs.liveness().getReport(region.getId());

      if (Rounds.isUndecided(region)) {
        pendingRegions.put(region.getId(), readProgress(region, report, roundNumber));
      }
    }
    receiptCount = countSites(RegionProgress::getAcceptedSiteCount);
    int possibleCount = countSites(RegionProgress::getPossibleSiteCount);
    indispensableIds =
        List.copyOf(
            Maps.filterValues(
                    pendingRegions,
                    lost ->
                        receiptCount - lost.getAcceptedSiteCount() < floor
                            && possibleCount - lost.getPossibleSiteCount() >= floor)
                .keySet());
    isPaid =
        inputs.liveness().reports().values().stream()
                .map(ChildReport::getProgress)
                .anyMatch(region -> region.getRound() == roundNumber && region.getHasGrants())
            || deliveredCount > 0
            || PaidRounds.hasRecordedHeader(state);
    needsPayloads = state.getUnservedPaidRounds() > 0;
    lastGrantNanos =
        inputs.openedAtNanos() + getLastGrantAge(inputs.getSchedule().deadline()).toNanos();
    PaidRounds.KeyReport keyReport = inputs.keyReport();
    keyExpiryNanos =
        keyReport == null
            ? 0
            : keyReport.requestedAtNanos() + GrantPolicy.MAX_EVIDENCE_AGE.toNanos();
    if (round.getPhase() != Phase.PHASE_COLLECTING) {
      denial = Optional.of("the national tier is not collecting");
    } else if (hasBlockedDisk) {
      denial = Optional.of("the national disks are hung, full or failing");
    } else if (!PaidRounds.confirmsSpec(round, keyReport)) {
      denial = Optional.of(UNCONFIRMED_KEYS);
    } else {
      denial = Optional.empty();
    }
  }

  static Duration getLastGrantAge(Duration deadline) {
    return deadline.minus(deadline.dividedBy(UPLOAD_TIME_DIVISOR));
  }

  /**
   * Returns the directive for {@code regionId}, whose lease counts from {@code nowNanos}.
   *
   * @param contactAges the time since each region's last message
   */
  public RoundDirective createDirective(
      String regionId, Map<String, Duration> contactAges, long nowNanos) {
    return createDirectives(contactAges, nowNanos).apply(regionId);
  }

  /** As {@link #createDirective}, with the work that all regions share done once. */
  public Function<String, RoundDirective> createDirectives(
      Map<String, Duration> contactAges, long nowNanos) {
    RoundDirective lease = createLease(contactAges, nowNanos);
    return regionId -> {
      RoundDirective.Builder directive =
          denial.isEmpty() && !pendingRegions.containsKey(regionId)
              ? RoundDirective.newBuilder()
                  .setDenial("the national tier has closed this region's list")
              : lease.toBuilder();
      return directive.setRound(roundNumber).setSealRule(selectSealRule(regionId)).build();
    };
  }

  private RoundDirective createLease(Map<String, Duration> contactAges, long nowNanos) {
    var directive = RoundDirective.newBuilder();
    if (denial.isPresent()) {
      return directive.setDenial(denial.get()).build();
    }
    Duration remainingTime = Duration.ofNanos(lastGrantNanos - nowNanos);
    if (!remainingTime.isPositive()) {
      return directive.setDenial("the deadline leaves no time to upload").build();
    }
    Duration keyValidity = Duration.ofNanos(keyExpiryNanos - nowNanos);
    if (!keyValidity.isPositive()) {
      return directive.setDenial(UNCONFIRMED_KEYS).build();
    }
    Duration validity =
        GrantPolicy.computeValidity(
            floor - deliveredCount,
            Maps.transformValues(
                pendingRegions,
                region -> needsPayloads ? region.getBuiltSiteCount() : region.getLiveSiteCount()),
            contactAges);
    return validity.isPositive()
        ? directive
            .setLeaseMillis(
                Collections.min(List.of(validity, keyValidity, remainingTime)).toMillis())
            .build()
        : directive
            .setDenial("fewer sites than the floor of " + floor + " can deliver now")
            .build();
  }

  /**
   * Returns an upper bound on the sites that the round can still list. Absent sites count only if
   * the regions await them.
   */
  int countPossibleSites(Schedule schedule) {
    return countSites(
        isPaid && schedule.siteTimeout() == null
            ? RegionProgress::getPossibleSiteCount
            : RegionProgress::getPresentSiteCount);
  }

  /**
   * A sealed list cannot grow. So a region gives up its silent sites at once only if the receipts
   * reach the floor even after the loss of any other region that the round could survive.
   */
  private SealRule selectSealRule(String regionId) {
    if (receiptCount < floor) {
      return isPaid ? SealRule.SEAL_WITH_ALL_SITES : SealRule.SEAL_WITHOUT_ABSENT_SITES;
    }
    boolean hasMargin = indispensableIds.stream().allMatch(regionId::equals);
    return hasMargin ? SealRule.SEAL_WITHOUT_SILENT_SITES : SealRule.SEAL_WITHOUT_ABSENT_SITES;
  }

  private int countSites(ToIntFunction<RegionProgress> counter) {
    return deliveredCount + pendingRegions.values().stream().mapToInt(counter).sum();
  }

  /**
   * A region has no usable site without 8 of them, a report for the round, and working disks. One
   * that can no longer reach 8 keeps its upper bound until its refusal, which names the cause.
   */
  private static RegionProgress readProgress(Child region, ChildReport report, long roundNumber) {
    int maxCount =
        region.hasOffer() ? region.getOffer().getHeadersCount() : region.getRosterSiteCount();
    boolean hasDeclined = report.getFinishedRound() == roundNumber && report.hasRefusal();
    RegionProgress reported =
        report.getProgress().getRound() == roundNumber && !hasDeclined
            ? report.getProgress()
            : RegionProgress.getDefaultInstance();
    IntUnaryOperator countUsable =
        count ->
            count < Roster.MIN_REGION_SITES || report.getHasBlockedDisk()
                ? 0
                : Math.min(count, maxCount);
    IntUnaryOperator countPossible =
        count -> count < Roster.MIN_REGION_SITES ? maxCount : Math.min(count, maxCount);
    int capacity = reported.hasCapacitySiteCount() ? reported.getCapacitySiteCount() : maxCount;
    return RegionProgress.newBuilder()
        .setAcceptedSiteCount(countUsable.applyAsInt(reported.getAcceptedSiteCount()))
        .setBuiltSiteCount(countUsable.applyAsInt(Math.min(reported.getBuiltSiteCount(), capacity)))
        .setLiveSiteCount(countUsable.applyAsInt(Math.min(reported.getLiveSiteCount(), capacity)))
        .setPresentSiteCount(countPossible.applyAsInt(reported.getPresentSiteCount()))
        .setPossibleSiteCount(countPossible.applyAsInt(reported.getPossibleSiteCount()))
        .build();
  }
}
