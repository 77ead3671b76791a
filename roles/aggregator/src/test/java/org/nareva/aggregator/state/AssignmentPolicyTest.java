package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.CheckIn;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.RegionProgress;
import org.nareva.protocol.v1.Spec;

/** Four regions, each of whose groups reports once a second while it is up. */
class AssignmentPolicyTest {
  private static Roster roster;

  private final TestGroup national = new TestGroup(Tier.NATIONAL);
  private final Map<String, AssignmentPolicy.Availability> groups = new HashMap<>();
  private final Set<String> withdrawnIds = new HashSet<>();
  private int liveSiteCount = 8;
  private long nowNanos;

  @BeforeAll
  static void createRoster(@TempDir Path directory) {
    roster = new TestRoster(directory, Schedule.DEFAULT, List.of(8, 8, 8, 8)).roster;
  }

  @BeforeEach
  void openRound() {
    national.apply(
        Commands.createNationalOpen(1, roster, BlobRef.getDefaultInstance(), List.of())
            .toBuilder());
  }

  @Test
  void moveOfLargeUploadsWaitsLonger() {
    var group = new TestGroup(Tier.NATIONAL);
    assertThat(AssignmentPolicy.computeMoveTimeout(group.getRound(), 110_000_000)).hasSeconds(6);

    Spec spec = Spec.newBuilder().setModulus(2049).build();
    Round round =
        Round.newBuilder()
            .setNumber(1)
            .setPhase(Phase.PHASE_COLLECTING)
            .setSpec(spec.toByteString())
            .build();
    assertThat(AssignmentPolicy.computeMoveTimeout(round, 1_000_000)).hasSeconds(6);
    assertThat(AssignmentPolicy.computeMoveTimeout(round, 110_000_000).toSeconds()).isEqualTo(20);
    assertThat(AssignmentPolicy.computeMoveTimeout(round, 1_000_000_000)).hasSeconds(30);
  }

  @Test
  void silentRegionMovesToItsFirstStandbyAfterTheTimeout() {
    issueSpec();
    runSeconds(3, 0, 1, 2, 3);

    assertThat(runSeconds(5, 0, 2, 3)).isEmpty();
    assertThat(runSeconds(1, 0, 2, 3)).isEqualTo(Map.of("region-1", "region-2"));
  }

  @Test
  void silentRegionStaysWhileMostGroupsReportLate() {
    issueSpec();
    runSeconds(3, 0, 1, 2, 3);

    for (int count = 0; count < 14; count++) {
      runSeconds(1);
      assertThat(runSeconds(1, 0, 2, 3)).isEmpty();
    }
    runSeconds(1);
    assertThat(runSeconds(1, 0, 2, 3)).isEqualTo(Map.of("region-1", "region-2"));
  }

  @Test
  void neitherOneLateGroupNorOneCommonDelayPostponesAMove() {
    issueSpec();
    runSeconds(3, 0, 1, 2, 3);
    runSeconds(1);

    runSeconds(1, 0, 2, 3);
    runSeconds(1, 0, 2);
    runSeconds(1, 0, 2, 3);
    runSeconds(1, 0, 2);
    assertThat(runSeconds(1, 0, 2, 3)).isEqualTo(Map.of("region-1", "region-2"));
  }

  @Test
  void noRegionMovesBeforeTheFirstSpec() {
    assertThat(runSeconds(20, 0, 1, 2)).isEmpty();

    issueSpec();
    assertThat(runSeconds(1, 0, 1, 2)).isEqualTo(Map.of("region-3", "region-0"));
  }

  @Test
  void leadersOwnOutageMovesNoRegion() {
    issueSpec();
    runSeconds(3, 0, 1, 2, 3);
    runSeconds(60);

    assertThat(runSeconds(5, 0)).isEmpty();
  }

  @Test
  void regionWithBlockedDisksMoves() {
    issueSpec();
    withdrawnIds.add("region-0");

    assertThat(runSeconds(7, 0, 1, 2, 3)).isEqualTo(Map.of("region-0", "region-1"));
  }

  @Test
  void twoLostRegionsGoToDifferentStandbys() {
    issueSpec();

    assertThat(runSeconds(7, 0, 1))
        .isEqualTo(Map.of("region-2", "region-0", "region-3", "region-1"));
  }

  @Test
  void regionMovesOnWhenItsStandbyFails() {
    issueSpec();
    runSeconds(7, 1, 2, 3);

    assertThat(runSeconds(6, 2, 3))
        .isEqualTo(Map.of("region-0", "region-2", "region-1", "region-3"));
  }

  @Test
  void regionReturnsOnlyAfterTheRoundThatItsStandbyServes() {
    issueSpec();
    runSeconds(7, 1, 2, 3);
    assertThat(runSeconds(20, 0, 1, 2, 3)).containsKey("region-0");

    national.apply(Commands.createRefusal(1, Reason.DEADLINE_MISSED, "").toBuilder());
    assertThat(runSeconds(1, 0, 1, 2, 3)).isEmpty();
  }

  @Test
  void regionReturnsInTheRoundIfItsSitesDoNotReachTheStandby() {
    issueSpec();
    liveSiteCount = 7;
    runSeconds(7, 1, 2, 3);

    assertThat(runSeconds(6, 0, 1, 2, 3)).containsKey("region-0");
    assertThat(runSeconds(1, 0, 1, 2, 3)).isEmpty();
  }

  @Test
  void regionWhoseReportsWaitBehindItsSummaryMovesOnlyOnceItIsSilent() {
    issueSpec();
    Round.Builder round = national.getRound().toBuilder();
    round.getChildrenBuilder(0).getOfferBuilder().setRound(1);
    long endNanos = Duration.ofSeconds(20).toNanos();
    groups.put(
        "region-1", new AssignmentPolicy.Availability(0, endNanos, createReport("region-1"), 0));
    Function<Set<String>, List<String>> listMovedIds =
        silentIds -> {
          var regions = new Liveness(Map.of(), silentIds, Set.of());
          var inputs =
              new NationalPolicy.Inputs(
                  roster,
                  null,
                  /* reachesRegion= */ true,
                  regions,
                  0,
                  0,
                  new PolicyClock(endNanos));
          return AssignmentPolicy.decideMoves(round.build(), inputs, groups).stream()
              .map(Command::getChildId)
              .toList();
        };

    assertThat(listMovedIds.apply(Set.of())).doesNotContain("region-0");
    assertThat(listMovedIds.apply(Set.of("region-0"))).contains("region-0");
  }

  @Test
  void regionThatTheRosterHasRemovedDoesNotMove() {
    Round ended =
        Round.newBuilder()
            .setNumber(2)
            .setPhase(Phase.PHASE_ENDED)
            .addChildren(Child.newBuilder().setId("removed"))
            .build();
    var regions = new Liveness(Map.of(), Set.of(), Set.of());
    var inputs =
        new NationalPolicy.Inputs(
            roster, null, /* reachesRegion= */ true, regions, 0, 0, new PolicyClock(0));

    assertThat(AssignmentPolicy.decideMoves(ended, inputs, groups)).isEmpty();
  }

  @Test
  void reportOfAFormerAssigneeDoesNotCount() {
    issueSpec();
    runSeconds(7, 1, 2, 3);
    ChildReport report = ChildReport.getDefaultInstance();
    var regions = new Liveness(Map.of("region-0", report, "region-1", report), Set.of(), Set.of());

    assertThat(Assignments.dropStaleReports(national.getRound(), regions).reports())
        .containsOnlyKeys("region-1");
  }

  private void issueSpec() {
    national.apply(Commands.createSpec(1, TestGroup.createSpec(8)).toBuilder());
  }

  /** Commits each move that becomes due, and returns the standbys at the end. */
  private Map<String, String> runSeconds(int secondCount, int... liveIndexes) {
    for (int count = 0; count < secondCount; count++) {
      nowNanos += Duration.ofSeconds(1).toNanos();
      for (int index : liveIndexes) {
        String id = "region-" + index;
        groups.compute(
            id, (_, last) -> AssignmentPolicy.recordReport(last, createReport(id), nowNanos));
      }
      var regions =
          new Liveness(Maps.toMap(roster.getRegionIds(), this::createReport), Set.of(), Set.of());
      var inputs =
          new NationalPolicy.Inputs(
              roster, null, /* reachesRegion= */ true, regions, 0, 0, new PolicyClock(nowNanos));
      AssignmentPolicy.decideMoves(national.getRound(), inputs, groups)
          .forEach(move -> national.apply(move.toBuilder()));
    }
    return Assignments.getStandbyIds(national.getRound());
  }

  private ChildReport createReport(String regionId) {
    return ChildReport.newBuilder()
        .setHasWithdrawn(withdrawnIds.contains(regionId))
        .setAssignmentNumber(Assignments.getAssignment(national.getRound(), regionId).getNumber())
        .setCheckIn(CheckIn.newBuilder().setRound(1))
        .setProgress(RegionProgress.newBuilder().setRound(1).setLiveSiteCount(liveSiteCount))
        .build();
  }
}
