package org.nareva.aggregator.state;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Roster;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Grant;
import org.nareva.protocol.v1.GrantRequest;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RegionProgress;
import org.nareva.protocol.v1.RoundDirective;

/**
 * Decides whether a site may pay now. The national leader gives each region a lease while the round
 * can reach its floor, and a region turns it into grants while it can reach its 8 sites.
 *
 * <p>Both expire {@link #MAX_EVIDENCE_AGE} after the oldest message that they rely on. A delayed
 * message or a silent node therefore stops the payments without anyone having to report it.
 */
public final class GrantPolicy {
  /** Leaves 0.2 s of the promised 2 s for the site's ledger. */
  public static final Duration MAX_EVIDENCE_AGE = Duration.ofMillis(1800);

  /** By then, a process that has paid under its last grant has normally reserved its release. */
  private static final Duration REASSIGNMENT_DELAY = Duration.ofSeconds(4);

  /**
   * What a regional leader knows beyond the replicated state.
   *
   * @param lease the remaining part of the national lease for the round
   * @param denial why {@code lease} may not be positive
   * @param contactAges the time since each child's last message
   * @param commitAge the time since the last commit, which showed that a majority's disks work
   */
  public record Inputs(
      Duration lease,
      String denial,
      boolean hasBlockedDisk,
      Liveness liveness,
      Map<String, Duration> contactAges,
      Duration commitAge) {}

  /** The answer to one site's request. */
  public sealed interface Decision {
    /** The site may pay within {@code validity}. */
    record Granted(Duration validity) implements Decision {}

    /** Only the commit of {@code command}, or of any command for a renewal, is missing. */
    record Uncommitted(Command command, boolean isRenewal) implements Decision {}

    /** The site may get a grant later. */
    record Denied(String cause) implements Decision {}
  }

  private final Round round;
  private final Inputs inputs;

  /** How long 8 sites are still known to be able to deliver. */
  private final Duration siteValidity;

  /** Does the work that all requests at one instant share. */
  public GrantPolicy(Round round, Inputs inputs) {
    this.round = round;
    this.inputs = inputs;
    boolean needsPayloads = round.getWastedRounds().getCount() > 0;
    Map<String, Integer> siteCounts = new HashMap<>();
    for (Child site : round.getChildrenList()) {
      if (isLive(round, site, inputs.liveness())
          && (!needsPayloads || hasPayload(round, site, inputs.liveness()))) {
        siteCounts.put(site.getId(), 1);
      }
    }
    siteValidity =
        computeValidity(
            Roster.MIN_REGION_SITES - Rounds.countAcceptedSites(round),
            siteCounts,
            inputs.contactAges());
  }

  /**
   * Decides one site's request.
   *
   * @param otherGrantAge the time since another process of the site may last have had a grant
   * @throws RefusedException if the round is not collecting, or the site cannot pay in it any more
   */
  public Decision decideGrant(String siteId, GrantRequest request, Duration otherGrantAge) {
    Child site = requireGrantable(round, siteId, request);
    if (otherGrantAge.compareTo(REASSIGNMENT_DELAY) < 0) {
      return new Decision.Denied("another process of " + siteId + " has the grant");
    }
    Optional<String> denial = findDenial();
    if (denial.isPresent()) {
      return new Decision.Denied(denial.get());
    }
    boolean isGrantee = site.getGranteeId() == request.getProcessId();
    Duration commitValidity = MAX_EVIDENCE_AGE.minus(inputs.commitAge());
    return isGrantee && commitValidity.isPositive()
        ? new Decision.Granted(
            Collections.min(List.of(inputs.lease(), siteValidity, commitValidity)))
        : new Decision.Uncommitted(Commands.createGrant(site, request), isGrantee);
  }

  /** Returns why no site of the region may pay now. */
  public Optional<String> findDenial() {
    if (inputs.hasBlockedDisk()) {
      return Optional.of("the region's disks are hung, full or failing");
    }
    if (!inputs.lease().isPositive()) {
      return Optional.of(inputs.denial());
    }
    return siteValidity.isPositive()
        ? Optional.empty()
        : Optional.of("fewer than 8 sites of the region can deliver now");
  }

  /**
   * Shortens a national lease by {@code quorumAge}, the time since a majority confirmed the leader.
   * Without a majority it accepts no receipt, and its successor may have refused the round.
   */
  public static RoundDirective limitLease(RoundDirective directive, Duration quorumAge) {
    long maxMillis = MAX_EVIDENCE_AGE.minus(quorumAge).toMillis();
    if (directive.getLeaseMillis() <= Math.max(0, maxMillis)) {
      return directive;
    }
    return maxMillis > 0
        ? directive.toBuilder().setLeaseMillis(maxMillis).build()
        : directive.toBuilder()
            .clearLeaseMillis()
            .setDenial("the national leader does not hear its peers")
            .build();
  }

  /**
   * A renewal whose report was delayed would otherwise shorten the site's {@code previous} grant.
   */
  public static Grant keepLongerGrant(Grant previous, Grant next) {
    long gainNanos =
        next.getReportSentAtNanos()
            - previous.getReportSentAtNanos()
            + Duration.ofMillis(next.getValidityMillis() - previous.getValidityMillis()).toNanos();
    boolean isRenewal =
        next.getRound() == previous.getRound() && !previous.hasRefusal() && !next.hasRefusal();
    return isRenewal && gainNanos < 0 ? previous : next;
  }

  /** Returns the site's entry, unless nothing can make it pay in the requested round any more. */
  static Child requireGrantable(Round round, String siteId, GrantRequest request) {
    Rounds.requireCollecting(round, request.getRound());
    Child site = Rounds.getChild(round, siteId);
    if (request.getProcessId() == 0) {
      throw new RefusedException(Reason.MALFORMED, "the request has no process_id");
    }
    if (site.hasOffer()) {
      throw new RefusedException(
          Reason.CONFLICTING_HEADER,
          siteId + " already has a release in round " + round.getNumber());
    }
    if (site.hasRefusal()) {
      throw new RefusedException(site.getRefusal());
    }
    return site;
  }

  /** Returns the counts that a region reports to the national tier. */
  static RegionProgress createProgress(Round round, Liveness liveness) {
    int acceptedCount = Rounds.countAcceptedSites(round);
    Set<String> absentIds = RegionalPolicy.getAbsentIds(round, liveness);
    boolean isSealed = Rounds.isAtLeast(round.getPhase(), Phase.PHASE_SEALED);
    ToIntFunction<Predicate<Child>> countSites =
        condition ->
            acceptedCount
                + Rounds.sumChildren(
                    round,
                    site -> !isSealed && Rounds.isUndecided(site) && condition.test(site) ? 1 : 0);
    return RegionProgress.newBuilder()
        .setRound(round.getNumber())
        .setAcceptedSiteCount(acceptedCount)
        .setBuiltSiteCount(
            countSites.applyAsInt(
                site -> isLive(round, site, liveness) && hasPayload(round, site, liveness)))
        .setLiveSiteCount(countSites.applyAsInt(site -> isLive(round, site, liveness)))
        .setPresentSiteCount(countSites.applyAsInt(site -> !absentIds.contains(site.getId())))
        .setPossibleSiteCount(countSites.applyAsInt(_ -> true))
        .setHasGrants(hasGrants(round))
        .build();
  }

  /** Returns whether a site may have paid in the regional {@code round}. */
  static boolean hasGrants(Round round) {
    return round.getChildrenList().stream()
        .anyMatch(site -> site.getGranteeId() != 0 || site.hasOffer());
  }

  /**
   * Returns how long the most recently heard children still show that {@code requiredCount} sites
   * can deliver. The result is not positive if they do not.
   */
  static Duration computeValidity(
      int requiredCount, Map<String, Integer> siteCounts, Map<String, Duration> contactAges) {
    record Evidence(Duration age, int siteCount) {}
    List<Evidence> evidence = new ArrayList<>(siteCounts.size());
    siteCounts.forEach(
        (id, count) ->
            evidence.add(new Evidence(contactAges.getOrDefault(id, MAX_EVIDENCE_AGE), count)));
    evidence.sort(Comparator.comparing(Evidence::age));
    int missingCount = requiredCount;
    Duration oldestAge = Duration.ZERO;
    for (int index = 0; missingCount > 0 && index < evidence.size(); index++) {
      missingCount -= evidence.get(index).siteCount();
      oldestAge = evidence.get(index).age();
    }
    return missingCount > 0 ? Duration.ZERO : MAX_EVIDENCE_AGE.minus(oldestAge);
  }

  private static boolean isLive(Round round, Child site, Liveness liveness) {
    return Rounds.isUndecided(site)
        && liveness.reports().containsKey(site.getId())
        && !liveness.silentIds().contains(site.getId())
        && liveness.getReport(site.getId()).getFinishedRound() != round.getNumber();
  }

  private static boolean hasPayload(Round round, Child site, Liveness liveness) {
    return site.hasOffer() || liveness.getReport(site.getId()).getBuiltRound() == round.getNumber();
  }
}
