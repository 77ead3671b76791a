package org.nareva.aggregator.state;

import java.util.function.IntUnaryOperator;
import org.nareva.privacy.Calibration;
import org.nareva.protocol.config.Settings;
import org.nareva.protocol.v1.CheckIn;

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

  /** Adds the check-in of one willing {@code site} to that of its {@code region}. */
  static void addSite(CheckIn.Builder region, CheckIn site) {
    region.setSiteCount(region.getSiteCount() + 1);
    site.getSiteCountsByMinFloorMap().keySet().stream()
        .max(Integer::compare)
        .ifPresent(
            minFloor ->
                region.putSiteCountsByMinFloor(
                    minFloor, region.getSiteCountsByMinFloorOrDefault(minFloor, 0) + 1));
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
