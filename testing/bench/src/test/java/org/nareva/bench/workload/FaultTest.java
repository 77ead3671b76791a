package org.nareva.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultTest {
  /** A later fault on the leader holds its trigger until another replica is elected. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | "kill"
          true  | "pause"
          true  | "hang_disk"
          true  | "partition", "from": ["national:all"], "port": "raft"
          false | "partition", "from": ["national:all"], "port": "api"
          false | "partition", "from": ["region:0:all"]
          false | "slow_link", "mbit_s": 6
          false | "slow_disk", "fsync_ms": 50
          """)
  void onlyAFaultThatStopsReplicationForcesAnElection(boolean expected, String action)
      throws Exception {
    String workload =
        """
        {"regions": [8], "faults": [{"round": 1, "when": {"after_s": 0},
          "target": "national:leader", "duration_s": 5, "action": %s}]}
        """
            .formatted(action);

    Fault fault = WorkloadParser.parse(workload.getBytes(UTF_8)).faults().getFirst();

    assertThat(fault.forcesElection()).isEqualTo(expected);
  }
}
