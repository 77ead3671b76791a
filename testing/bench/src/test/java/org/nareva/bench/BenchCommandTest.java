package org.nareva.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs small federations as real processes. */
class BenchCommandTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final StringWriter output = new StringWriter();

  private void runBench(String workload, int expectedStatus) throws IOException {
    Path file = Files.writeString(directory.resolve("workload.json"), workload);
    int status =
        BenchMain.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(
                "bench",
                file.toString(),
                "--report=" + directory.resolve("report.json"),
                "--history=" + directory.resolve("history.jsonl"),
                "--work-dir=" + directory.resolve("work"));
    assertThat(status).as(output.toString()).isEqualTo(expectedStatus);
  }

  private JsonNode readReport() {
    return JsonMapper.shared().readTree(directory.resolve("report.json"));
  }

  private List<String> listRoundValues(String field) {
    return readReport().get("rounds").valueStream().map(r -> r.get(field).asString()).toList();
  }

  @AfterEach
  void checkThatNoProcessIsLeft() {
    assertThat(ProcessHandle.current().descendants()).isEmpty();
  }

  @Test
  void countsEachDropoutPhaseThroughFailovers() throws IOException {
    runBench(
        """
        {"regions": [14], "dimension": 3000, "rounds": 2, "floor_fraction": 0.5,
         "dropouts": [{"count": 1, "phase": "offline"}, {"count": 1, "phase": "after_masking"},
                      {"count": 1, "phase": "mid_upload"}, {"count": 1, "phase": "after_upload"},
                      {"count": 1, "phase": "late"}],
         "faults": [
           {"round": 1, "when": {"uploading": 5}, "action": "kill", "target": "region:0:leader"},
           {"round": 2, "when": {"phase": "unmasking"}, "action": "isolate",
            "target": "national:leader"}]}
        """,
        0);
    assertThat(listRoundValues("version")).containsExactly("1", "2");
    assertThat(listRoundValues("included")).containsOnly("10");
    assertThat(listRoundValues("receipts")).containsOnly("10");
    assertThat(listRoundValues("wasted_releases")).containsOnly("3");
    JsonNode report = readReport();
    assertThat(report.get("included_fraction").asDouble()).isEqualTo(1);
    assertThat(report.get("faults")).allMatch(fault -> fault.get("recovery_s").isNumber());
    assertThat(report.get("cpu_s").propertyNames())
        .containsExactlyInAnyOrder("site", "region", "national", "keyholder");
    assertThat(report.get("upload_bytes_per_value").asDouble()).isPositive();
    assertThat(directory.resolve("history.jsonl")).isNotEmptyFile();
  }

  @Test
  void corruptsReplicaThatIsStillRestartingWhenTheLastRoundEnds() throws IOException {
    runBench(
        """
        {"regions": [8], "dimension": 3000, "rounds": 2, "national_replicas": 1, "seed": 1,
         "faults": [
           {"round": 1, "when": {"phase": "sealed"}, "action": "rollback",
            "target": "region:0:follower", "duration_s": 0.01},
           {"round": 2, "when": {"phase": "sealed"}, "action": "corrupt",
            "target": "region:0:follower"}]}
        """,
        0);
    assertThat(readReport().get("faults")).allMatch(fault -> fault.get("fired").asBoolean());
  }

  @Test
  void failsOnUnfiredFaultAndBrokenExpectation() throws IOException {
    runBench(
        """
        {"regions": [7], "dimension": 1, "rounds": 1, "deadline_s": 10,
         "regional_replicas": 1, "national_replicas": 1,
         "faults": [
           {"round": 1, "when": {"phase": "saved"}, "action": "pause", "target": "keyholder:0"}],
         "expect": {"min_saved_versions": 1}}
        """,
        1);
    assertThat(listRoundValues("outcome")).containsExactly("refused");
    assertThat(readReport().get("violations")).isEmpty();
    assertThat(readReport().get("failures").toString())
        .contains("never fired", "expect.min_saved_versions");
  }

  @Test
  void refusesWorkloadThatDoesNotFit() throws IOException {
    runBench("{\"regions\": [100000], \"dimension\": 400000000}", 2);
    assertThat(output.toString()).contains("the workload needs about");
  }
}
