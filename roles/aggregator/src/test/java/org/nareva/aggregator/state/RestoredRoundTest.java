package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.v1.Command;
import org.nareva.aggregator.v1.FinishRecovery;
import org.nareva.aggregator.v1.RecoveryCommand;
import org.nareva.aggregator.v1.RestoreRecords;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Member;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.CheckIn;
import org.nareva.protocol.v1.Checkpoint;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.RoundDirective;
import org.nareva.protocol.v1.RoundResult;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.Spec;
import org.nareva.protocol.v1.Version;

/** The round in progress after a group's disks were restored or emptied. */
class RestoredRoundTest {
  private static Roster roster;

  @BeforeAll
  static void createRoster(@TempDir Path directory) {
    roster = new TestRoster(directory, Schedule.DEFAULT).roster;
  }

  @Test
  void recoveredRoundIsNotListedAsRefused() {
    var national = new TestGroup(Tier.NATIONAL);
    national.openWithSpec(1, 2, 12);
    Version saved =
        Version.newBuilder()
            .setNumber(1)
            .setRound(1)
            .setPreviousHash(Hashes.compute(Chains.getVersion(national.state, 0)))
            .build();
    var restore = RestoreRecords.newBuilder().addRecords(saved.toByteString());
    applyRecovery(national, RecoveryCommand.newBuilder().setRestoreRecords(restore));
    applyRecovery(national, RecoveryCommand.newBuilder().setRestoreFiles(1));

    FinishRecovery finish =
        RecoveryPolicy.planFinish(national.state, Checkpoint.getDefaultInstance(), 0, false)
            .setEpoch(1)
            .build();
    applyRecovery(national, RecoveryCommand.newBuilder().setFinish(finish));

    assertThat(Rounds.getLatestVersion(national.state)).isEqualTo(saved);
    assertThat(national.getRound().getPhase()).isEqualTo(Phase.PHASE_ENDED);
    List<RoundResult> results = RoundHistory.listRecentRounds(national.state);
    assertThat(results).noneMatch(RoundResult::hasRefusal);
    assertThat(results).extracting(RoundResult::getVersion).containsExactly(1L);
  }

  @Test
  void emptiedRegionRefusesTheRoundOfAnOlderRoster() {
    var region = new TestGroup(Tier.REGIONAL);
    long olderVersion = roster.getVersion() - 1;
    Spec spec = Spec.newBuilder().setFloor(8).setRosterVersion(olderVersion).build();
    RoundView view =
        RoundView.newBuilder()
            .setRound(1)
            .setPhase(Phase.PHASE_COLLECTING)
            .setRosterVersion(olderVersion)
            .setSpec(spec.toByteString())
            .build();
    region.apply(
        RegionalPolicy.createOpening(region.getRound(), createInputs(view, Map.of())).toBuilder());
    ChildReport checkIn =
        ChildReport.newBuilder().setCheckIn(CheckIn.newBuilder().setSiteCount(1)).build();
    Map<String, ChildReport> reports =
        roster.getSites("region-0").stream().collect(Collectors.toMap(Member::id, _ -> checkIn));

    // RoundSpec.verify refuses another roster's spec, so the leader never commits it.
    TestRoster.getProposals(RegionalPolicy.decide(region.getRound(), createInputs(view, reports)))
        .stream()
        .filter(command -> !command.hasSetSpec())
        .forEach(command -> region.apply(command.toBuilder()));

    assertThat(region.getRound().getPhase()).isEqualTo(Phase.PHASE_ENDED);
    Command opening =
        RegionalPolicy.createOpening(Round.getDefaultInstance(), createInputs(view, reports));
    assertThat(opening.getOpen().getSpec()).isEmpty();
  }

  private static void applyRecovery(TestGroup group, RecoveryCommand.Builder command) {
    group.apply(Commands.createRecovery(command).toBuilder());
  }

  private static RegionalPolicy.Inputs createInputs(
      RoundView view, Map<String, ChildReport> reports) {
    return new RegionalPolicy.Inputs(
        roster,
        "region-0",
        view,
        true,
        RoundDirective.getDefaultInstance(),
        new Liveness(reports, Set.of(), Set.of()));
  }
}
