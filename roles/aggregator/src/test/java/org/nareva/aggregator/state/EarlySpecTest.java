package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nareva.aggregator.state.TestRoster.getProposals;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.aggregator.v1.FaultSearch;
import org.nareva.config.Schedule;
import org.nareva.documents.RoundSpec;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.CheckIn;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ReceiptBatch;
import org.nareva.protocol.v1.Version;

/** The national policy under the default schedule, for regions of 40, 10 and 10 sites. */
class EarlySpecTest {
  private static TestRoster fixture;

  private final TestGroup national = new TestGroup(Tier.NATIONAL);
  private final Map<String, ChildReport> reports = new HashMap<>();
  private Set<String> silentIds = Set.of();
  private Set<String> absentIds = Set.of();

  @BeforeAll
  static void createRoster(@TempDir Path directory) {
    fixture = new TestRoster(directory, Schedule.DEFAULT, List.of(40, 10, 10));
  }

  @BeforeEach
  void openFirstRound() {
    BlobRef model = BlobRef.newBuilder().setHash(Hashes.compute(new byte[0])).build();
    Version initial = Version.newBuilder().setWeights(model).build();
    national.state =
        national.state.toBuilder().setRecentVersions(0, initial.toByteString()).build();
    reportCounts(40, 10, 10);
    applyProposals(Duration.ZERO);
  }

  @Test
  void specIsCommittedWithTheOpening() {
    assertThat(national.getRound().getPhase()).isEqualTo(Phase.PHASE_COLLECTING);
    assertThat(getCheckedInCount()).isEqualTo(60);
  }

  @ParameterizedTest
  @CsvSource({"39, 10, 60", "38, 10, 58", "40, 7, 50"})
  void specKeepsItsCountWithinTwoPercent(int firstCount, int secondCount, int expected) {
    reportCounts(firstCount, secondCount, 10);

    openNextRound();

    assertThat(getCheckedInCount()).isEqualTo(expected);
  }

  @Test
  void newExclusionInvalidatesTheCheckInsMadeAhead() {
    reportCounts(40, 10, 8);
    national.apply(Commands.forRound(1).setBarSite("region-2-site-0"));

    openNextRound();
    applyProposals(Duration.ZERO);
    assertThat(national.getRound().getPhase()).isEqualTo(Phase.PHASE_OPEN);

    reportCounts(40, 10, 7);
    applyProposals(Duration.ZERO);
    assertThat(getCheckedInCount()).isEqualTo(50);
  }

  @Test
  void disconnectedRegionDelaysTheSpecByTheWindowUnlessItIsSilent() {
    reportCounts(40, 10);
    openNextRound();

    assertThat(applyProposals(Duration.ZERO)).hasSeconds(3);
    assertThat(national.getRound().getPhase()).isEqualTo(Phase.PHASE_OPEN);
    applyProposals(Duration.ofSeconds(3));
    assertThat(getCheckedInCount()).isEqualTo(50);

    reportCounts(30, 10);
    silentIds = Set.of("region-2");
    openNextRound();
    assertThat(getCheckedInCount()).isEqualTo(40);
  }

  @Test
  void firstSpecWaitsAMinuteForARegionThatMayBeStarting() {
    national.state =
        new TestGroup(Tier.NATIONAL)
            .state.toBuilder().setRecentVersions(0, Chains.getVersion(national.state, 0)).build();
    reportCounts(40, 10);

    applyProposals(Duration.ZERO);
    applyProposals(Duration.ofSeconds(59));
    assertThat(national.getRound().getPhase()).isEqualTo(Phase.PHASE_OPEN);

    applyProposals(Duration.ofSeconds(60));
    assertThat(getCheckedInCount()).isEqualTo(50);
  }

  @ParameterizedTest
  @CsvSource({
    "silent before it joined, 0, false, 40, PHASE_SEALED",
    "silent after it joined, 10, false, 40, PHASE_COLLECTING",
    "absent after it joined, 10, true, 40, PHASE_SEALED",
    "absent and needed for the floor, 10, true, 25, PHASE_COLLECTING"
  })
  void manifestOmitsARegionThatIsDown(
      String description, int siteCount, boolean isAbsent, int deliveredCount, Phase expected) {
    reportCounts(40, 10, siteCount);
    openNextRound();
    deliverSummary("region-0", deliveredCount);
    deliverSummary("region-1", 10);
    silentIds = Set.of("region-2");
    absentIds = isAbsent ? silentIds : Set.of();

    applyProposals(Duration.ZERO);

    assertThat(national.getRound().getPhase()).as(description).isEqualTo(expected);
  }

  @Test
  void absentRegionWithARecordedReceiptIsAwaitedUntilGraceEnds() {
    recordReceipt();
    deliverWithoutLastRegion();
    applyProposals(Duration.ofMinutes(14));
    assertThat(national.getRound().getPhase()).isEqualTo(Phase.PHASE_COLLECTING);

    applyProposals(Schedule.DEFAULT.deadline());
    applyProposals(Schedule.DEFAULT.grace().minusNanos(1));
    assertThat(national.getRound().getPhase()).isEqualTo(Phase.PHASE_DEADLINE_PASSED);
    applyProposals(Schedule.DEFAULT.grace());
    assertThat(national.getRound().getPhase()).isEqualTo(Phase.PHASE_SEALED);
  }

  @Test
  void receiptOfAnEarlierRoundDelaysNoManifest() {
    recordReceipt();
    reportCounts(40, 10, 10);
    openNextRound();
    deliverWithoutLastRegion();
    applyProposals(Duration.ZERO);
    assertThat(national.getRound().getPhase()).isEqualTo(Phase.PHASE_SEALED);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "6, true", "0, false"})
  void faultSearchExcludesOnlyTheSitesThatAnOutageLeavesAboveTheFloor(
      int spareCount, boolean isSilent) {
    List<String> ids = fixture.roster.getSites().stream().map(site -> site.id()).toList();
    var search =
        FaultSearch.newBuilder()
            .addAllSuspects(ids.reversed())
            .addAllUnclearedSites(ids)
            .setBaselineSiteCount(60);
    national.state = national.state.toBuilder().setFaultSearch(search).build();
    reportCounts(fixture.roster.getSettings().minSites() - 10 + spareCount, 10);
    if (isSilent) {
      silentIds = Set.of("region-2");
    } else {
      var state = national.state.toBuilder();
      state.getRoundBuilder().getChildrenBuilder(2).clearAnswered().clearCheckedInSiteCount();
      national.state = state.build();
    }
    openNextRound();
    assertThat(national.getRound().getSuspendedSitesCount())
        .isBetween(Math.min(1, spareCount), spareCount);
  }

  /** The region sends heartbeats, but last opened round {@code lastOpenedRound}. */
  @ParameterizedTest
  @CsvSource({"0, TOO_FEW_KEY_HOLDERS", "1, BELOW_FLOOR"})
  void regionThatCannotOpenARoundIsNotCounted(int lastOpenedRound, Reason refusalReason) {
    setOpenedRound("region-2", lastOpenedRound);
    openRoundAfter(refusalReason);
    reportCounts(40, 10, 10);
    setOpenedRound("region-2", lastOpenedRound);

    applyProposals(Duration.ofSeconds(3));

    assertThat(getCheckedInCount()).isEqualTo(50);
  }

  @Test
  void omittedRegionsCountOnceTheyHaveOpenedTheRound() {
    openRoundAfter(Reason.BELOW_FLOOR);
    reportCounts(40, 10, 10);

    applyProposals(Duration.ZERO);

    assertThat(getCheckedInCount()).isEqualTo(60);
  }

  private void setOpenedRound(String regionId, long round) {
    ChildReport.Builder report = Objects.requireNonNull(reports.get(regionId)).toBuilder();
    report.getCheckInBuilder().setRound(round);
    reports.put(regionId, report.build());
  }

  private void recordReceipt() {
    national.apply(
        Commands.forChild(national.getRound().getNumber(), "region-2")
            .setRecordReceipts(ReceiptBatch.newBuilder().addSiteIds("region-2-site-0")));
  }

  private void deliverWithoutLastRegion() {
    deliverSummary("region-0", 40);
    deliverSummary("region-1", 10);
    silentIds = Set.of("region-2");
    absentIds = silentIds;
  }

  private void deliverSummary(String regionId, int siteCount) {
    long round = national.getRound().getNumber();
    Offer offer = TestGroup.createOffer(round, "summary", siteCount, TestGroup.COST);
    national.apply(Commands.forChild(round, regionId).setReserve(offer));
    national.apply(Commands.forChild(round, regionId).setAccept(offer.getPayload()));
  }

  private void reportCounts(int... siteCounts) {
    reports.clear();
    for (int index = 0; index < siteCounts.length; index++) {
      var checkIn =
          CheckIn.newBuilder()
              .setRound(national.getRound().getNumber())
              .setSiteCount(siteCounts[index])
              .setIsComplete(true);
      reports.put("region-" + index, ChildReport.newBuilder().setCheckIn(checkIn).build());
    }
  }

  private void openNextRound() {
    openRoundAfter(Reason.TOO_FEW_KEY_HOLDERS);
  }

  private void openRoundAfter(Reason refusalReason) {
    national.apply(
        Commands.createRefusal(national.getRound().getNumber(), refusalReason, "").toBuilder());
    applyProposals(Schedule.DEFAULT.period());
  }

  /** Returns the time to the policy's next deadline. */
  private Duration applyProposals(Duration sinceOpening) {
    var clock = new PolicyClock(sinceOpening.toNanos());
    var keys =
        new PaidRounds.KeyReport(
            fixture.createRoundKeys(NationalPolicy.getKeyRound(national.state)),
            0,
            clock.getNowNanos());
    var inputs =
        new NationalPolicy.Inputs(
            fixture.roster, keys, true, new Liveness(reports, silentIds, absentIds), 0, 0, clock);
    getProposals(NationalPolicy.decide(national.state, inputs))
        .forEach(command -> national.apply(command.toBuilder()));
    return clock.getTimeToDeadline();
  }

  private int getCheckedInCount() {
    return RoundSpec.verify(national.getRound().getSpec(), fixture.roster)
        .getMessage()
        .getCheckedIn();
  }
}
