package org.nareva.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class CampaignCommandTest {
  private static final int CORES_PER_RUN = 8;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /** Runs two seeds for every 8 cores, up to seeds 1 to 8, and seed 1 on fewer cores. */
  @Test
  void passesFixedSampleOfSeeds() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    int parallelism = Math.clamp(coreCount / CORES_PER_RUN, 1, 4);
    int seedCount = coreCount < CORES_PER_RUN ? 1 : 2 * parallelism;

    String output =
        runCampaign(
            0, "--count=" + seedCount, "--parallel=" + parallelism, "--output=" + directory);

    assertThat(output).contains("workloads: %d, passed: %d".formatted(seedCount, seedCount));
    assertThat(output).endsWith(runCampaign(0, "--summarize", directory.toString()));
    assertThat(runCampaign(2, "--output=" + directory)).contains("seed-1 exists already");
    assertThat(ProcessHandle.current().descendants()).isEmpty();
  }

  @Test
  void summaryReportsEachKindOfFailure() throws IOException {
    String report =
        """
        {"rounds": [{"outcome": "%s", "eligible": 9, "included": %d}], "failures": [%s],
         "violations": [%s],
         "faults": [{"round": 1, "when": {"uploading": 3}, "action": "pause", "fired": true,
                     "target": "region:0:leader", "recovery_s": 2.5}]}
        """;
    String violation = "{\"rule\": \"stale_read\", \"evidence\": \"version 1 after 2\"}";
    writeResult("a/seed-1", report.formatted("saved", 9, "", ""));
    writeResult("b/seed-2", report.formatted("saved", 8, "", ""));
    writeResult("b/seed-3", report.formatted("refused", 0, "", ""));
    writeResult("b/seed-4", report.formatted("saved", 9, "\"a node exited\"", violation));
    Files.delete(writeResult("b/seed-5", ""));

    runCampaign(0, "--summarize", directory.resolve("a").toString());
    assertThat(runCampaign(1, "--summarize", directory.toString()))
        .contains(
            "workloads: 5, passed: 1",
            "by action: pause 4",
            "by target: region:leader 4",
            "by trigger: uploading 4",
            "during uploads: count 4, min 2.5",
            "seed-2: the last round included 8 of 9 eligible sites",
            "seed-3: the last round was not saved",
            "seed-4: stale_read: version 1 after 2",
            "seed-4: a node exited",
            "seed-5: bench wrote no report");
  }

  @Test
  void printsOneWorkloadForEachSeed() {
    assertThat(runCampaign(0, "--print", "--first-seed=7", "--count=2").lines())
        .satisfiesExactly(
            line -> assertThat(line).contains("\"seed\":7,"),
            line -> assertThat(line).contains("\"seed\":8,"));
    assertThat(runCampaign(2)).contains("exactly one of --output, --print and --summarize");
  }

  private Path writeResult(String name, String report) throws IOException {
    Path seedDirectory = Files.createDirectories(directory.resolve(name));
    Files.writeString(
        seedDirectory.resolve("workload.json"), "{\"rounds\": 1, \"regional_replicas\": 3}");
    return Files.writeString(seedDirectory.resolve("report.json"), report);
  }

  private static String runCampaign(int expectedStatus, String... options) {
    var output = new StringWriter();
    int status =
        BenchMain.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(
                Stream.concat(Stream.of("bench", "campaign"), Stream.of(options))
                    .toArray(String[]::new));
    assertThat(status).as(output.toString()).isEqualTo(expectedStatus);
    return output.toString();
  }
}
