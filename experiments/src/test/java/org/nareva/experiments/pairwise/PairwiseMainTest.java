package org.nareva.experiments.pairwise;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Whole rounds between real processes, over mutual TLS. */
class PairwiseMainTest {
  private final StringWriter output = new StringWriter();

  @TempDir Path directory;

  @Test
  void savesExactSumsAndRefusesWhenTooFewSitesRemainAfterUploading() throws IOException {
    int status =
        runWorkload(
            """
            {"regions": [15], "dimension": 140000, "rounds": 3, "link_rtt_ms": 10, "dropouts": [
              {"count": 5, "phase": "after_upload", "rounds": [2]},
              {"count": 1, "phase": "offline", "rounds": [3]},
              {"count": 1, "phase": "after_masking", "rounds": [3]},
              {"count": 1, "phase": "mid_upload", "rounds": [3]},
              {"count": 1, "phase": "after_upload", "rounds": [3]}]}
            """);

    assertThat(status).as(output.toString()).isZero();
    JsonNode rounds = JsonMapper.shared().readTree(output.toString()).get("rounds");
    assertThat(rounds.findValuesAsString("outcome")).containsExactly("saved", "refused", "saved");
    assertThat(rounds.findValuesAsString("included")).containsExactly("15", "0", "12");
    assertThat(rounds.get(1).get("refusal").asString()).contains("10 sites signed");
    assertThat(rounds.get(2).get("mask_count").asInt()).isEqualTo(12 + 2 * 12);
  }

  @Test
  void rejectsSeveralRegions() throws IOException {
    assertThat(runWorkload("{\"regions\": [8, 8]}")).isEqualTo(2);
    assertThat(output.toString()).contains("regions must have one element");
  }

  private int runWorkload(String json) throws IOException {
    Path file = Files.writeString(directory.resolve("workload.json"), json);
    var writer = new PrintWriter(output, true);
    return new CommandLine(new PairwiseMain())
        .setOut(writer)
        .setErr(writer)
        .execute(file.toString());
  }
}
