package org.nareva.aggregator.state;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.Set;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Round;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Phase;

/**
 * Keeps a site that returns from an absence among the silent ones until it has joined: by checking
 * in before a spec or shortly after it, or by asking for a grant. So no round waits for its
 * start-up or its late training, unless the floor needs it. Not thread-safe.
 */
final class ReturningSites {
  /** A check-in still counts within this fraction of the previous round's collection. */
  private static final int JOINING_TIME_DIVISOR = 5;

  private final Set<String> siteIds = new HashSet<>();
  private long collectingRound;
  private boolean wasCollecting;
  private long specNanos;
  private long joiningTimeNanos;

  /** Returns {@code sites} with the returning ones as silent. */
  Liveness update(Round round, Liveness sites, long nowNanos) {
    boolean isCollecting = round.getPhase() == Phase.PHASE_COLLECTING;
    boolean isNewRound = isCollecting && round.getNumber() != collectingRound;
    if (wasCollecting && (!isCollecting || isNewRound)) {
      joiningTimeNanos = (nowNanos - specNanos) / JOINING_TIME_DIVISOR;
    }
    if (isNewRound) {
      collectingRound = round.getNumber();
      specNanos = nowNanos;
    }
    wasCollecting = isCollecting;
    boolean acceptsCheckIns = !isCollecting || nowNanos - specNanos < joiningTimeNanos;
    // A leader that hears nobody may be the one that was away.
    if (sites.silentIds().size() < round.getChildrenCount()) {
      siteIds.addAll(sites.absentIds());
    }
    if (siteIds.isEmpty()) {
      return sites;
    }
    Set<String> returningIds = new HashSet<>();
    for (Child site : round.getChildrenList()) {
      ChildReport report = sites.getReport(site.getId());
      boolean hasJoined =
          (acceptsCheckIns && report.getCheckIn().getSiteCount() > 0)
              || (isCollecting && isParticipant(site, report));
      if (siteIds.contains(site.getId()) && !hasJoined) {
        returningIds.add(site.getId());
      }
    }
    siteIds.retainAll(returningIds);
    return new Liveness(
        sites.reports(), Sets.union(sites.silentIds(), returningIds), sites.absentIds());
  }

  private static boolean isParticipant(Child site, ChildReport report) {
    return site.getCheckedInSiteCount() > 0
        || site.getGranteeId() != 0
        || site.hasOffer()
        || report.hasGrantRequest();
  }
}
