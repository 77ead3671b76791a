package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RoundResult;
import org.opentest4j.MultipleFailuresError;

class AdmissionPolicyTest {
  private static final long SMALL_PAYLOAD = 700_000;
  private static final long MAIN_PAYLOAD = 5_500_000;
  private static final double FAST_LINK = 12.5e6;

  @Test
  void healthyRegionGrantsAtOnceWithoutProbes() {
    var region = new FluidRegion(133, MAIN_PAYLOAD, FAST_LINK, 120e6, 900);
    region.sites.forEach(site -> site.linkRate /= site.id.endsWith("50") ? 10 : 1);

    region.runRound();

    assertThat(region.sites).allMatch(site -> site.grantTime < site.requestTime + 0.06);
    assertThat(region.probeBytes).isZero();
    assertThat(region.maxStreamCount).isGreaterThanOrEqualTo(133 - 16);
    assertThat(region.countAccepted()).isEqualTo(133);
  }

  @ParameterizedTest
  @CsvSource({"350", "450", "500", "650", "900"})
  void stragglersAndDropoutsOfALargeRegionDoNotEndAlone(int siteCount) {
    double rate = 160e6;
    var region = new FluidRegion(siteCount, MAIN_PAYLOAD, FAST_LINK, rate, 1080);
    for (int index = 0; index < siteCount; index += 20) {
      region.sites.get(index).linkRate /= 10;
      region.sites.get(index + 5).dropoutFraction = 0.5;
    }

    region.runRound();

    assertThat(region.countLost()).isZero();
    assertThat(region.getEndTime()).isLessThan(siteCount * MAIN_PAYLOAD / rate + 2.5);
  }

  @Test
  void healthyRegionWithAShortDeadlineGrantsWithinTheLeadTime() {
    var region = new FluidRegion(70, MAIN_PAYLOAD, FAST_LINK, 120e6, 120).runRound();

    assertThat(region.sites).allMatch(site -> site.grantTime < site.requestTime + 0.5);
    assertThat(region.probeBytes).isLessThan(0.05 * 70 * MAIN_PAYLOAD);
  }

  @ParameterizedTest
  @CsvSource({"5", "10", "20"})
  void failedFirstProbesDelayTheGrantsInProportion(double outageSeconds) {
    var region = new FluidRegion(500, MAIN_PAYLOAD, FAST_LINK, 160e6, 1080);
    region.floor = 334;
    region.linkRate = time -> time < outageSeconds ? 0 : 160e6;

    region.runRound();

    assertThat(region.count(site -> site.grantTime < 2 * outageSeconds + 5)).isPositive();
    assertThat(region.countAccepted()).isEqualTo(500);
  }

  @Test
  void congestedRegionIsFilledAndTellsTheOthersTheCause() {
    var region = new FluidRegion(200, SMALL_PAYLOAD, FAST_LINK, 2e6, 60);
    region.floor = 60;

    region.runRound();

    assertThat(region.countLost()).isZero();
    assertThat(region.countAccepted()).isGreaterThan(135);
    assertThat(region.maxStreamCount).isLessThan(64);
    assertThat(region.getEndTime()).isLessThan(59);
    assertThat(region.sites)
        .filteredOn(site -> site.acceptanceTime > 60)
        .allMatch(site -> site.refusal.getReason() == Reason.REGION_OVERLOADED);
  }

  @Test
  void paidUploadsThatAllFitFinishInTurn() {
    var region = new FluidRegion(200, SMALL_PAYLOAD, FAST_LINK, 2e6, 180).runRound();

    assertThat(region.countAccepted()).isEqualTo(200);
    assertThat(region.getEndTime()).isLessThan(75);
    assertThat(region.maxStreamCount).isLessThan(64);
  }

  @ParameterizedTest
  @CsvSource({"0.5e6, 60", "0.08e6, 8"})
  void nobodyPaysIfTheFloorOrEightSitesDoNotFit(double rate, int floor) {
    var region = new FluidRegion(200, SMALL_PAYLOAD, FAST_LINK, rate, 60);
    region.floor = floor;

    region.runRound();

    assertThat(region.countPaid()).isZero();
    assertThat(region.sites).allMatch(site -> site.refusal.getReason() == Reason.REGION_OVERLOADED);
  }

  @ParameterizedTest
  @CsvSource({"100, 125e3, 120", "100, 125e3, 80", "150, 16e3, 700", "9, 20e3, 400"})
  void slowSitesDoNotLookLikeASlowRegion(int siteCount, double siteRate, double deadline) {
    var region = new FluidRegion(siteCount, MAIN_PAYLOAD, siteRate, 120e6, deadline);
    region.floor = Math.max(8, 2 * siteCount / 3);

    assertThat(region.runRound().countAccepted()).isEqualTo(siteCount);
  }

  @Test
  void slowSitesAtTheHeadOfTheQueueDoNotBlockTheOthers() {
    var region = new FluidRegion(100, MAIN_PAYLOAD, FAST_LINK, 120e6, 60);
    region.sites.subList(0, 16).forEach(site -> site.linkRate = 125e3);
    region.floor = 66;

    assertThat(region.runRound().countAccepted()).isEqualTo(100);
  }

  @ParameterizedTest
  @CsvSource({"700000, 2e6", "5500000, 8e6"})
  void slowDiskBehindAFastLinkLosesNothing(long payloadSize, double diskRate) {
    var region = new FluidRegion(300, payloadSize, FAST_LINK, 500e6, 60);
    region.diskRate = diskRate;

    region.runRound();

    assertThat(region.countLost()).isZero();
    assertThat((double) region.countAccepted()).isGreaterThan(0.7 * 60 * diskRate / payloadSize);
  }

  @ParameterizedTest
  @CsvSource({"5", "20", "40"})
  void linkMayLoseAThirdOfItsRateInMidRound(double changeTime) {
    var region = new FluidRegion(500, MAIN_PAYLOAD, FAST_LINK, 30e6, 60);
    region.linkRate = time -> time < changeTime ? 30e6 : 20e6;

    assertThat(region.runRound().countLost()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0", "1", "10"})
  void admissionResumesAfterAStall(double startTime) {
    var region = new FluidRegion(100, MAIN_PAYLOAD, FAST_LINK, 20e6, 120);
    region.floor = 66;
    region.linkRate = time -> time >= startTime && time < startTime + 15 ? 0 : 20e6;

    assertThat(region.runRound().countAccepted()).isEqualTo(100);
  }

  @Test
  void regionBelowTheAssumedRateProbesInItsNextRound() {
    var first = new FluidRegion(200, SMALL_PAYLOAD, FAST_LINK, 0.5e6, 180).runRound();
    var second = new FluidRegion(200, SMALL_PAYLOAD, FAST_LINK, 0.5e6, 180);
    second.mayAssumeRate = !first.policy.isOverloaded();

    assertThat(second.runRound().countLost()).isZero();
    assertThat(second.policy.isOverloaded()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "sites pay without a measurement if all uploads fit at 8 Mbit/s",
      withExceptions = MultipleFailuresError.class)
  void regionBelowTheAssumedRateLosesNothingInItsFirstRound() {
    int lostCount =
        new FluidRegion(200, SMALL_PAYLOAD, FAST_LINK, 0.5e6, 180).runRound().countLost();

    assertSoftly(softly -> softly.assertThat(lostCount).isZero());
  }

  @Test
  void sitesAreLeftOutInTurn() {
    List<RoundResult> results = new ArrayList<>();
    Map<String, Integer> includedCounts = new HashMap<>();
    for (int round = 0; round < 6; round++) {
      var region = new FluidRegion(100, SMALL_PAYLOAD, FAST_LINK, 1.2e6, 30);
      region.recentRounds = results;
      results.add(region.runRound().createResult());
      region.sites.forEach(
          site -> includedCounts.merge(site.id, site.refusal == null ? 1 : 0, Integer::sum));
    }

    assertThat(includedCounts.values()).allMatch(count -> count == 2 || count == 3);
  }

  @Test
  void randomRegionsLoseUnderOnePaidReleaseInAThousand() {
    int paidCount = 0;
    int lostCount = 0;
    for (int seed = 0; seed < Integer.getInteger("admission.seeds", 100); seed++) {
      FluidRegion region = createRandomRegion(new SplittableRandom(seed));
      double capacity = region.linkRate.applyAsDouble(0) * region.deadline / region.payloadSize;
      int liveCount = region.count(site -> site.dropoutFraction > 1);

      region.runRound();

      paidCount += region.countPaid();
      lostCount += region.countLost();
      assertThat(region.countAccepted() / Math.min(liveCount, capacity))
          .as("the used capacity for seed=%d", seed)
          .isGreaterThan(0.5);
    }
    assertThat(lostCount).isLessThan(paidCount / 1000);
  }

  /** The region is at least as fast as assumed, and a straggler needs at most half of a round. */
  private static FluidRegion createRandomRegion(SplittableRandom random) {
    int siteCount = (int) drawLogUniform(random, 20, 400);
    double deadline = drawLogUniform(random, 40, 240);
    double rate = drawLogUniform(random, AdmissionPolicy.ASSUMED_RATE, 200e6);
    double capacity = Math.max(16, siteCount * drawLogUniform(random, 0.2, 3));
    long payloadSize = (long) (rate * deadline / capacity);
    double siteRate = payloadSize / (deadline * drawLogUniform(random, 0.002, 0.05));
    var region = new FluidRegion(siteCount, payloadSize, siteRate, rate, deadline);
    double requestSpread = deadline * drawLogUniform(random, 0.002, 0.3);
    for (FluidRegion.Site site : region.sites) {
      site.requestTime += random.nextDouble(requestSpread);
      site.linkRate /= random.nextDouble() < 0.05 ? 10 : 1;
      if (random.nextDouble() < 0.1) {
        site.dropoutFraction = random.nextDouble(0.5);
      }
    }
    if (random.nextBoolean()) {
      region.failoverTime = random.nextDouble(0.75 * deadline);
    }
    return region;
  }

  private static double drawLogUniform(SplittableRandom random, double min, double max) {
    return min * Math.pow(max / min, random.nextDouble());
  }
}
