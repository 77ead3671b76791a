package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.aggregator.v1.Child;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.protocol.v1.CheckIn;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.RegionProgress;
import org.nareva.protocol.v1.RoundDirective;
import org.nareva.protocol.v1.SealRule;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Spec;

/** Four regions of 10 sites, c0 to c3. */
class NationalTallyTest {
  private static final Duration DEADLINE = Schedule.DEFAULT.deadline();
  private static Roster roster;
  private static List<Signed> roundKeys;

  private final TestGroup national = new TestGroup(Tier.NATIONAL);
  private final Map<String, ChildReport> reports = new HashMap<>();
  private final Map<String, Duration> contactAges = new HashMap<>();
  private int keyCount = Roster.KEY_THRESHOLD;
  private Duration keyReportAge = Duration.ZERO;
  private boolean hasBlockedDisk;
  private Duration roundAge = Duration.ZERO;

  @BeforeAll
  static void createRoster(@TempDir Path directory) {
    var fixture = new TestRoster(directory, Schedule.DEFAULT);
    roster = fixture.roster;
    roundKeys = fixture.createRoundKeys(1);
  }

  @Test
  void leaseEndsWithTheOldestReportThatTheFloorNeeds() {
    openRound(27);
    contactAges.putAll(
        Map.of(
            "c1",
            Duration.ofMillis(100),
            "c2",
            Duration.ofMillis(700),
            "c3",
            Duration.ofSeconds(2)));
    assertThat(createDirective().getLeaseMillis()).isEqualTo(1100);

    contactAges.put("c2", GrantPolicy.MAX_EVIDENCE_AGE);

    assertDenied("floor of 27");
  }

  @Test
  void sitesBeyondTheirRegionsCapacitySupportNoLease() {
    openRound(39);
    editProgress("c3", progress -> progress.setCapacitySiteCount(9));
    assertThat(createDirective().getLeaseMillis()).isPositive();

    editProgress("c3", progress -> progress.setCapacitySiteCount(8));

    assertDenied("floor of 39");
  }

  @Test
  void regionThatHasCheckedInAndNotOpenedTheRoundSupportsNoLease() {
    openRound(31);

    editProgress("c3", progress -> progress.setRound(0));

    assertDenied("floor of 31");
  }

  @Test
  void regionWithABlockedDiskSupportsNoLease() {
    openRound(31);

    reports.put("c3", reports.get("c3").toBuilder().setHasBlockedDisk(true).build());

    assertDenied("floor of 31");
  }

  @Test
  void regionWithSevenLiveSitesSupportsNoLease() {
    openRound(31);

    editProgress("c3", progress -> progress.setLiveSiteCount(7));

    assertDenied("floor of 31");
  }

  @Test
  void deliveredRegionSupportsTheLeaseWithoutContact() {
    openRound(31);
    national.deliver(3, 10);
    reports.remove("c3");
    contactAges.remove("c3");

    assertThat(createDirective().getLeaseMillis()).isPositive();
  }

  @Test
  void fourRoundKeysGiveNoLease() {
    openRound(27);
    keyCount = 4;

    assertDenied("key holders");
  }

  @Test
  void leaseEndsWithTheKeyHoldersConfirmation() {
    openRound(27);
    keyReportAge = Duration.ofMillis(1500);
    assertThat(createDirective().getLeaseMillis()).isEqualTo(300);

    keyReportAge = GrantPolicy.MAX_EVIDENCE_AGE;
    assertDenied("key holders");
  }

  @Test
  void blockedNationalDiskGivesNoLease() {
    openRound(27);
    hasBlockedDisk = true;

    assertDenied("national disks");
  }

  @Test
  void leaseEndsASixteenthBeforeTheDeadline() {
    openRound(27);
    roundAge = DEADLINE.minus(DEADLINE.dividedBy(16)).minusMillis(300);
    assertThat(createDirective().getLeaseMillis()).isEqualTo(300);

    roundAge = roundAge.plusMillis(300);

    assertDenied("deadline");
  }

  @Test
  void afterAWastedRoundOnlySitesWithPayloadsSupportTheLease() {
    openRound(27);
    national.state = national.state.toBuilder().setUnservedPaidRounds(1).build();
    assertDenied("floor of 27");

    List.of("c0", "c1", "c2")
        .forEach(id -> editProgress(id, progress -> progress.setBuiltSiteCount(9)));

    assertThat(createDirective().getLeaseMillis()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({
    "27, 9, 9, 9, 9, SEAL_WITHOUT_SILENT_SITES",
    "27, 9, 9, 9, 8, SEAL_WITHOUT_ABSENT_SITES",
    "27, 9, 9, 9, 0, SEAL_WITHOUT_ABSENT_SITES",
    // Receipts count only in a region that has 8.
    "27, 9, 9, 7, 7, SEAL_WITH_ALL_SITES",
    // No round survives the loss of a region under this floor, so waiting would save none.
    "31, 8, 8, 8, 8, SEAL_WITHOUT_SILENT_SITES",
    "33, 8, 8, 8, 8, SEAL_WITH_ALL_SITES"
  })
  void sealRuleFollowsTheReceipts(
      int floor, int own, int first, int second, int third, SealRule expected) {
    openRound(floor);

    reportReceipts(own, first, second, third);

    assertThat(createDirective().getSealRule()).isEqualTo(expected);
  }

  @Test
  void deliveredRegionNeedsNoMargin() {
    openRound(27);
    reportReceipts(8, 9, 9, 8);
    national.deliver(1, 9);
    national.deliver(2, 9);
    assertThat(createDirective().getSealRule()).isEqualTo(SealRule.SEAL_WITHOUT_ABSENT_SITES);

    national.deliver(3, 8);

    assertThat(createDirective().getSealRule()).isEqualTo(SealRule.SEAL_WITHOUT_SILENT_SITES);
  }

  @Test
  void receiptsOfTwoDisconnectedRegionsDoNotCount() {
    openRound(19);
    reportReceipts(8, 10, 10, 10);

    reports.keySet().removeAll(Set.of("c2", "c3"));

    assertThat(createDirective().getSealRule()).isEqualTo(SealRule.SEAL_WITH_ALL_SITES);
  }

  @ParameterizedTest
  @CsvSource({"false, 32, SEAL_WITHOUT_ABSENT_SITES", "true, 40, SEAL_WITH_ALL_SITES"})
  void onlyAPaidRoundAwaitsAbsentSites(
      boolean hasGrants, int expectedCount, SealRule expectedRule) {
    openRound(35);

    Set.copyOf(reports.keySet())
        .forEach(
            id ->
                editProgress(
                    id, progress -> progress.setPresentSiteCount(8).setHasGrants(hasGrants)));

    assertThat(createTally().countPossibleSites(Schedule.DEFAULT)).isEqualTo(expectedCount);
    assertThat(createDirective().getSealRule()).isEqualTo(expectedRule);
  }

  private void openRound(int floor) {
    national.apply(national.createOpen(1, 4));
    Spec spec = Spec.newBuilder().setFloor(floor).addAllRoundKeys(roundKeys).build();
    national.apply(Commands.createSpec(1, spec.toByteString()).toBuilder());
    var progress =
        RegionProgress.newBuilder()
            .setRound(1)
            .setLiveSiteCount(10)
            .setPresentSiteCount(10)
            .setPossibleSiteCount(10);
    var checkIn = CheckIn.newBuilder().setSiteCount(10).setIsComplete(true);
    for (Child region : national.getRound().getChildrenList()) {
      reports.put(
          region.getId(),
          ChildReport.newBuilder().setCheckIn(checkIn).setProgress(progress).build());
      contactAges.put(region.getId(), Duration.ZERO);
    }
  }

  private void reportReceipts(int... counts) {
    for (int index = 0; index < counts.length; index++) {
      int count = counts[index];
      editProgress(
          "c" + index, progress -> progress.setAcceptedSiteCount(count).setHasGrants(true));
    }
  }

  private void editProgress(String regionId, UnaryOperator<RegionProgress.Builder> edit) {
    ChildReport report = reports.get(regionId);
    reports.put(
        regionId,
        report.toBuilder().setProgress(edit.apply(report.getProgress().toBuilder())).build());
  }

  private void assertDenied(String expectedCause) {
    assertThat(createDirective().getLeaseMillis()).isZero();
    assertThat(createDirective().getDenial()).contains(expectedCause);
  }

  private RoundDirective createDirective() {
    return createTally().createDirective("c0", contactAges, roundAge.toNanos());
  }

  private NationalTally createTally() {
    var inputs =
        new NationalPolicy.Inputs(
            roster,
            new PaidRounds.KeyReport(
                roundKeys.subList(0, keyCount), 0, roundAge.minus(keyReportAge).toNanos()),
            /* reachesWitnesses= */ true,
            new Liveness(reports, Set.of(), Set.of()),
            0,
            0,
            new PolicyClock(roundAge.toNanos()));
    return new NationalTally(national.state, inputs, hasBlockedDisk);
  }
}
