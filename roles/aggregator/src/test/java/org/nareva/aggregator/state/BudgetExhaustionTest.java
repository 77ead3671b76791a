package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.config.FederationFile;
import org.nareva.config.Provisioner;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.protocol.v1.CheckIn;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Reason;

class BudgetExhaustionTest {
  /** Two regions of 10 sites, and a floor of 16. No site of the second region checks in. */
  @ParameterizedTest
  @CsvSource({
    "10, 3, BUDGET_EXHAUSTED",
    "0, 10, BUDGET_EXHAUSTED",
    "10, 2, BELOW_FLOOR",
    "0, 1, BELOW_FLOOR"
  })
  void trainingFinishesOnlyIfTooFewSitesCanPay(
      int firstCheckedInCount, int secondExhaustedCount, Reason expected, @TempDir Path directory) {
    Settings settings = Settings.create(10, Settings.DEFAULT_BUDGET, 16, Schedule.DEFAULT);
    Roster roster =
        Provisioner.create(FederationFile.createLocal(settings, List.of(10, 10), 1, 1), directory)
            .loadOperator()
            .getRoster();
    TestGroup group = new TestGroup(Tier.NATIONAL);
    group.apply(group.createOpen(1, 2));
    CheckIn.Builder checkIn = CheckIn.newBuilder().setRound(1).setIsComplete(true);
    Map<String, ChildReport> reports =
        Map.of(
            "c0",
                ChildReport.newBuilder()
                    .setCheckIn(checkIn.clone().setSiteCount(firstCheckedInCount))
                    .build(),
            "c1",
                ChildReport.newBuilder()
                    .setCheckIn(checkIn.setExhaustedSiteCount(secondExhaustedCount))
                    .build());

    var clock = new PolicyClock(FailureDetector.ABSENCE_TIMEOUT.toNanos());
    var inputs =
        new NationalPolicy.Inputs(
            roster, null, true, new Liveness(reports, Set.of(), Set.of()), 0, 0, clock);

    for (Action action : NationalPolicy.decide(group.state, inputs)) {
      if (action instanceof Action.Propose proposal) {
        group.apply(proposal.command().toBuilder());
      }
    }

    assertThat(group.getRound().getRefusal().getReason()).isEqualTo(expected);
  }
}
