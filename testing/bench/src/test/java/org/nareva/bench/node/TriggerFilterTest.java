package org.nareva.bench.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nareva.bench.control.NodeEvent;
import org.nareva.bench.workload.WorkloadParser;
import org.nareva.config.Roster;

class TriggerFilterTest {
  private static final String WORKLOAD =
      """
      {"regions": [8, 8, 8, 8, 8], "faults": [
        {"round": 1, "when": {"accepted": 3}, "action": "kill", "target": "national:leader", "duration_s": 1},
        {"round": 1, "when": {"after_s": 0}, "action": "pause", "target": "keyholder:0", "duration_s": 1}]}
      """;

  @Test
  void leaderBlocksOnlyAtTheAcceptanceThatFiresAFault() throws Exception {
    assertThat(listBlockingCounts(1)).containsExactly(3);
  }

  @Test
  void successorBlocksOnceInCaseThatEventWasLost() throws Exception {
    assertThat(listBlockingCounts(4)).containsExactly(4);
  }

  private static List<Integer> listBlockingCounts(int firstCount) throws Exception {
    var filter = new TriggerFilter(WorkloadParser.parse(WORKLOAD.getBytes(UTF_8)).faults());
    return IntStream.rangeClosed(firstCount, 5)
        .filter(
            count ->
                filter.shouldBlock(
                    new NodeEvent(
                        0,
                        NodeEvent.Kind.ACCEPTED,
                        "national-0",
                        Roster.NATIONAL_GROUP,
                        1,
                        count,
                        "")))
        .boxed()
        .toList();
  }
}
