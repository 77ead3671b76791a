package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nareva.protocol.config.Schedule;

/** Twelve sites with a site_timeout of 5 s and a heartbeat interval of 1 s, in simulated time. */
class SilenceDetectorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final List<String> SITE_IDS =
      IntStream.range(0, 12).mapToObj(Integer::toString).toList();

  @Test
  void dropoutsAreSilentAfterExactlyTheTimeout() {
    Map<Integer, Integer> times =
        findSilenceTimes(
            (site, millis) -> millis % 1000 == 0 && (site > 9 || (site > 0 && millis <= 3000)));

    assertThat(times.remove(0)).isEqualTo(5000);
    assertThat(times.values()).hasSize(9).containsOnly(8000);
  }

  @Test
  void outageOfAllSitesIsNobodysSilence() {
    assertThat(
            findSilenceTimes(
                (site, millis) ->
                    millis % 1000 == 0 && (millis <= 3000 || millis >= 11_000 + 500 * site)))
        .isEmpty();
  }

  @Test
  void wholeRegionIsSilentAfterTheLongestOutageAndTheTimeout() {
    assertThat(findSilenceTimes((_, millis) -> millis == 1000).values())
        .hasSize(12)
        .containsOnly(11_000);
  }

  @Test
  void growingDelaysExtendTheTimeoutButDropoutIsStillDetected() {
    List<Integer> overloadedTimes = List.of(1000, 3500, 9000, 19_000, 34_000, 44_000);
    Map<Integer, Integer> times =
        findSilenceTimes(
            (site, millis) ->
                (site > 0 || millis < 40_000)
                    && (overloadedTimes.contains(millis - 200 * site)
                        || (millis > 47_000 && millis % 1000 == 0)));

    assertThat(times).containsOnlyKeys(0);
    assertThat(times.get(0)).isBetween(39_000, 65_000);
  }

  @Test
  void slowSiteExtendsOnlyItsOwnTimeout() {
    Map<Integer, Integer> times =
        findSilenceTimes(
            (site, millis) ->
                site == 1
                    ? millis % 7000 == 3000
                    : millis % 1000 == 0 && (site > 0 || millis <= 20_000));

    assertThat(times).isEqualTo(Map.of(0, 25_000));
  }

  @Test
  void restartExtendsTheTimeoutBySecondsAtMost() {
    Map<Integer, Integer> times =
        findSilenceTimes(
            40_000, (site, millis) -> site > 0 ? millis % 1000 == 0 : millis == 40_000);

    assertThat(times.get(0)).isBetween(45_000, 55_000);
  }

  @Test
  void newLeaderWaitsLongerOnlyWhileMostCheckedInSitesAreUnheard() {
    assertThat(SilenceDetector.computeDiscoveryTimeout(TIMEOUT, 3, 12)).hasSeconds(30);
    assertThat(SilenceDetector.computeDiscoveryTimeout(TIMEOUT, 4, 12)).isEqualTo(TIMEOUT);
    assertThat(SilenceDetector.computeDiscoveryTimeout(TIMEOUT, 0, 0)).isEqualTo(TIMEOUT);
    assertThat(SilenceDetector.computeDiscoveryTimeout(Duration.ofSeconds(2), 12, 12))
        .hasSeconds(4);
  }

  private static Map<Integer, Integer> findSilenceTimes(BiPredicate<Integer, Integer> isHeard) {
    return findSilenceTimes(0, isHeard);
  }

  /** Returns the first millisecond from {@code firstMillis} on at which each site is silent. */
  private static Map<Integer, Integer> findSilenceTimes(
      int firstMillis, BiPredicate<Integer, Integer> isHeard) {
    var schedule = new Schedule(Duration.ZERO, TIMEOUT, TIMEOUT, TIMEOUT, TIMEOUT, 0, false);
    var detector = new SilenceDetector(schedule, TIMEOUT, 0);
    Map<Integer, Integer> times = new HashMap<>();
    for (int millis = 100; millis <= 100_000; millis += 100) {
      long nowNanos = millis * 1_000_000L;
      for (String siteId : SITE_IDS) {
        if (isHeard.test(Integer.valueOf(siteId), millis)) {
          detector.recordActivity(siteId, nowNanos);
        }
      }
      if (millis >= firstMillis) {
        for (String siteId : detector.findSilent(SITE_IDS, nowNanos)) {
          times.putIfAbsent(Integer.valueOf(siteId), millis);
        }
      }
    }
    return times;
  }
}
