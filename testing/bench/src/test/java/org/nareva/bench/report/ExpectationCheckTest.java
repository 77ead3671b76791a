package org.nareva.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.nareva.bench.workload.Workload.Expectations;
import org.nareva.bench.workload.Workload.RoundRegion;

class ExpectationCheckTest {
  private static final List<Report.Round> ROUNDS =
      List.of(
          new Report.Round(
              1, "saved", 1L, null, 4.0, 1.0, 10, 9, 9, 1, List.of(1), 2.0, 0.7, Map.of(), null),
          new Report.Round(
              2, "refused", null, "x", 99.0, null, 0, 0, 0, 0, List.of(), null, null, Map.of(),
              null));
  private static final List<Report.FaultOutcome> FAULTS =
      List.of(
          new Report.FaultOutcome(
              1,
              Map.of("accepted", 1),
              "kill",
              "national:leader",
              null,
              List.of(),
              true,
              1.0,
              2.5,
              ""));

  @Test
  void limitsAreInclusiveAndIgnoreRefusedRounds() {
    var regions = List.of(new RoundRegion(1, 1), new RoundRegion(2, 0));
    var expected = new Expectations(1, 1, 0.9, 4.0, 1.0, 2.5, 0.7, regions);
    assertThat(ExpectationCheck.listFailures(expected, ROUNDS, 0.9, FAULTS)).isEmpty();
  }

  @Test
  void reportsEachBrokenLimit() {
    var expected =
        new Expectations(2, 0, 0.91, 3.9, 0.9, 2.4, 0.71, List.of(new RoundRegion(1, 0)));
    assertThat(ExpectationCheck.listFailures(expected, ROUNDS, 0.9, FAULTS)).hasSize(8);
  }
}
