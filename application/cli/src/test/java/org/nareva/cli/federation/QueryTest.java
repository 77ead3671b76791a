package org.nareva.cli.federation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.nareva.cli.CommandResult.runCommand;
import static org.nareva.cli.federation.TaskFederation.joinTask;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.cli.CommandResult;
import tools.jackson.databind.JsonNode;

class QueryTest {
  /** Each site has 1,200 such records, of which half are in each ward. */
  private static final String QUERY =
      """
      where = [{ column = "age", min = 60 }]
      group_by = { column = "ward", values = [0, 1] }
      statistics = [{ type = "count" }, { type = "mean", column = "age", min = 60, max = 90 }]
      """;

  @Test
  void queryRunsBeforeTrainingAndPaysOnceThroughAFailover(@TempDir Path directory)
      throws Exception {
    try (var federation = new TaskFederation(directory, "patient", List.of(9), 3)) {
      InProcessFederation nodes = federation.nodes;
      for (int index = 0; index < 9; index++) {
        joinTask(
            nodes.directory.getNodeFile("region-0-site-" + index),
            "query-*",
            "--share=0.5",
            index < 8 ? "--columns=age,ward" : "--columns=age");
      }

      CommandResult unconfirmed = runQuery(federation, QUERY);
      assertThat(unconfirmed.status()).isEqualTo(2);
      assertThat(unconfirmed.err())
          .contains("costs each site 1.00% of the cap", "nothing is spent")
          .containsPattern("count +\\+/- \\d");
      assertThat(runQuery(federation, QUERY.replace("\"ward\"", "\"ID\""), "--yes").err())
          .contains("is the patient id");
      assertThat(runQuery(federation, QUERY, "--yes", "--share=0.95").err())
          .contains("only 90.00% is free", "nareva roster sign --settings");
      assertThat(federation.fetchJson("national-0", "/v1/tasks")).hasSize(1);

      var running =
          CompletableFuture.supplyAsync(
              () -> runQuery(federation, QUERY, "--yes", "--json"), Thread::startVirtualThread);
      InProcessFederation.waitUntil(
          () -> running.isDone() || !nodes.payments.isEmpty(), isPaid -> isPaid);
      String leaderId = nodes.awaitLeaderId("national");
      nodes.stopNode(leaderId);
      nodes.startNode(leaderId);
      assertThat(running.get().status()).as(running.get().err()).isZero();
      JsonNode result = running.get().parseJson();

      String id = result.get("task").asString();
      assertThat(result.get("site_count").asInt()).isEqualTo(8);
      assertCloseTo(result.at("/rows/0"), 8 * 600, 5);
      assertCloseTo(result.at("/rows/2"), 0, 5);
      assertCloseTo(result.at("/rows/5"), 75, 0.05);
      assertThat(runQuery(federation, QUERY, "--json").parseJson()).isEqualTo(result);
      assertThat(runQuery(federation, QUERY, "--share=0.02", "--id=" + id).err())
          .contains("is another request");
      assertThat(federation.fetchJson("region-0-replica-1", "/v1/tasks/" + id + "/result"))
          .isEqualTo(result);
      assertThat(federation.requireSuccess("task", "result", id).out())
          .containsPattern("count +ward = 1 +4\\d{3} +4\\d{3} to 4\\d{3}")
          .contains("with 8 of 9 sites");
      assertThat(federation.runAsOperator("model", "republish", 0, "--task=" + id).err())
          .contains("has a result, and no models");

      nodes.resumeTraining();
      federation.awaitFinish("main", 2);
      assertThat(federation.listPaidTasks("region-0-site-0")).containsExactly(id, "main", "main");
      assertThat(federation.listPaidTasks("region-0-site-8")).containsExactly("main", "main");
      federation.requireAudit("audit.json");
    }
  }

  @Test
  void mistypedQueryCostsNothingAndTheHospitalUnitBoundsEachSite(@TempDir Path directory)
      throws Exception {
    try (var federation = new TaskFederation(directory, "hospital", List.of(8), 1)) {
      joinTask(federation.path, "*", "--share=0.9");
      // As after an import from a database, this site's snapshot is not of its configured export.
      Path export =
          Files.writeString(
              directory.resolve("other.csv"),
              "ward,stay,readmitted\n" + "0,1,0\n0,1,1\n".repeat(5));
      Path site = federation.nodes.directory.getNodeFile("region-0-site-0");
      assertThat(runCommand("records", "import", site, export).status()).isZero();
      federation.nodes.stopNode("region-0-site-0");
      federation.nodes.startNode("region-0-site-0");
      assertThat(runQuery(federation, QUERY).err()).contains("max_records is required");

      String mistyped =
          "max_records = 9\nwhere = { column = 'agee', min = 1 }\nstatistics = { type = 'count' }";
      assertThat(runQuery(federation, mistyped, "--yes", "--id=mistyped", "--wait=0").err())
          .contains("has no result yet");
      federation.nodes.awaitLeaderStatus(status -> status.getRecentRoundsCount() > 0);
      String problem = "was refused: too few sites";
      assertThat(runCommand("status", federation.path, "--timeout=120").out()).contains(problem);
      federation.requireSuccess("task", "close", "mistyped");
      assertThat(runCommand("status", federation.path, "--timeout=120").out())
          .doesNotContain(problem);
      assertThat(runQuery(federation, mistyped, "--id=mistyped").err())
          .contains("is closed without a result");

      CommandResult query =
          runQuery(
              federation,
              "max_records = 500\nwhere = { column = 'stay', min = 5 }\nstatistics = { type = 'count' }",
              "--yes",
              "--json",
              "--share=0.9");

      assertThat(query.status()).as(query.err()).isZero();
      assertCloseTo(query.parseJson().at("/rows/0"), 7 * 500, 250);

      assertThat(federation.listPaidTasks("region-0-site-1")).hasSize(1);
      federation.requireAudit("audit.json");
    }
  }

  /** Allows 3.5 margins, which are about 7 deviations. */
  private static void assertCloseTo(JsonNode row, double expected, double maxMargin) {
    assertThat(row.get("estimate").asDouble()).isCloseTo(expected, within(3.5 * maxMargin));
    assertThat(row.get("upper").asDouble() - row.get("lower").asDouble())
        .isLessThanOrEqualTo(2 * maxMargin);
  }

  static CommandResult runQuery(TaskFederation federation, String text, String... arguments) {
    try {
      Path file = Files.writeString(federation.path.resolveSibling("query.toml"), text);
      return runCommand(
          Stream.concat(
                  Stream.of("query", federation.path, file, "--timeout=120"), Stream.of(arguments))
              .toArray());
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
