package org.nareva.aggregator.state;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Roster;
import org.nareva.config.Settings;
import org.nareva.privacy.Calibration;
import org.nareva.protocol.v1.CheckIn;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Refusal;
import org.nareva.protocol.v1.RoundResult;

/** Counts a checked-in site only under a floor that its own policy accepts. */
final class CheckIns {
  private CheckIns() {}

  static int countWillingSites(CheckIn checkIn, int floor) {
    long decliningCount =
        checkIn.getSiteCountsByMinFloorMap().entrySet().stream()
            .filter(entry -> entry.getKey() > floor)
            .mapToLong(entry -> Math.max(0, entry.getValue()))
            .sum();
    return (int) Math.max(0, checkIn.getSiteCount() - decliningCount);
  }

  /**
   * Returns {@code children} without the check-ins that they made for another task than that of
   * {@code round}.
   */
  static Liveness dropOtherTasks(Liveness children, Round round) {
    if (!round.hasTask()) {
      return children;
    }
    Map<String, ChildReport> reports = new HashMap<>(children.reports());
    reports.replaceAll(
        (_, report) ->
            report.getCheckIn().getSiteCount() > 0
                    && !report.getCheckIn().getTaskId().equals(round.getTask().getId())
                ? report.toBuilder().clearCheckIn().build()
                : report);
    return new Liveness(reports, children.silentIds(), children.absentIds());
  }

  /**
   * Returns the regions' reports on which the spec after the {@code last} round may rely. A leader
   * sends heartbeats even if its group cannot commit, so only an opening shows that a region works.
   * One that has not opened the last round is dropped. One that this round omitted counts no site
   * until it has opened the next.
   */
  static Liveness dropStaleCheckIns(Liveness regions, RoundResult last) {
    Map<String, ChildReport> reports = new HashMap<>(regions.reports());
    regions
        .reports()
        .forEach(
            (id, report) -> {
              long round = report.getCheckIn().getRound();
              if (report.hasCheckIn() && round < last.getRound()) {
                reports.remove(id);
              } else if (round == last.getRound()
                  && Rounds.hasOmitted(last, id)
                  && report.getCheckIn().getSiteCount() >= Roster.MIN_REGION_SITES) {
                reports.put(id, report.toBuilder().clearCheckIn().build());
              }
            });
    return new Liveness(reports, regions.silentIds(), regions.absentIds());
  }

  /**
   * Returns {@code regions} without the sites of each region that lacked its 8 in the last two
   * rounds, if the others have {@code minSites}. Such a region still gets the spec. But a site that
   * checks in and never delivers must not keep the floor out of the other regions' reach.
   */
  static Liveness discountSmallRegions(Liveness regions, List<RoundResult> results, int minSites) {
    Predicate<String> wasTooSmall =
        id ->
            results.size() >= 2
                && results.reversed().stream()
                    .limit(2)
                    .allMatch(
                        result ->
                            result
                                    .getRefusedChildrenOrDefault(id, Refusal.getDefaultInstance())
                                    .getReason()
                                == Reason.REGION_TOO_SMALL);
    Map<String, ChildReport> reports = new HashMap<>(regions.reports());
    reports.replaceAll(
        (id, report) ->
            wasTooSmall.test(id) && report.hasCheckIn()
                ? report.toBuilder()
                    .setCheckIn(report.getCheckIn().toBuilder().clearSiteCount())
                    .build()
                : report);
    int siteCount =
        reports.values().stream()
            .mapToInt(report -> countWillingSites(report.getCheckIn(), minSites))
            .filter(count -> count >= Roster.MIN_REGION_SITES)
            .sum();
    return siteCount >= minSites
        ? new Liveness(reports, regions.silentIds(), regions.absentIds())
        : regions;
  }

  /** Adds the check-in of one willing {@code site} to that of its {@code region}. */
  static void addSite(CheckIn.Builder region, CheckIn site) {
    region.setSiteCount(region.getSiteCount() + 1);
    if (site.getSiteCountsByMinFloorCount() > 0) {
      int minFloor = Collections.max(site.getSiteCountsByMinFloorMap().keySet());
      region.putSiteCountsByMinFloor(
          minFloor, region.getSiteCountsByMinFloorOrDefault(minFloor, 0) + 1);
    }
  }

  /**
   * Returns the highest floor that follows from counting only the sites that accept it.
   *
   * @param siteCountByFloor must not decrease as the floor rises
   */
  static int selectFloor(Settings settings, IntUnaryOperator siteCountByFloor) {
    int floor = Integer.MAX_VALUE;
    while (true) {
      int nextFloor =
          Calibration.computeFloor(
              settings.minSites(), settings.floorFraction(), siteCountByFloor.applyAsInt(floor));
      if (nextFloor >= floor) {
        return floor;
      }
      floor = nextFloor;
    }
  }
}
