package org.nareva.bench.campaign;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** The result of one seed, read from its directory. {@code report} is missing if bench died. */
record Outcome(Path directory, JsonNode workload, JsonNode report) {
  static final String WORKLOAD_FILE = "workload.json";
  static final String REPORT_FILE = "report.json";

  static Outcome readDirectory(Path directory) throws IOException {
    Path reportFile = directory.resolve(REPORT_FILE);
    return new Outcome(
        directory,
        JsonMapper.shared().readTree(Files.readAllBytes(directory.resolve(WORKLOAD_FILE))),
        Files.exists(reportFile)
            ? JsonMapper.shared().readTree(Files.readAllBytes(reportFile))
            : MissingNode.getInstance());
  }

  List<String> listViolations() {
    return report
        .path("violations")
        .valueStream()
        .map(each -> each.get("rule").asString() + ": " + each.get("evidence").asString())
        .toList();
  }

  /** Returns the report's failures, and one more unless the last round has every eligible site. */
  List<String> listFailures() {
    if (report.isMissingNode()) {
      return List.of("bench wrote no report");
    }
    List<String> failures = new ArrayList<>();
    report.get("failures").forEach(failure -> failures.add(failure.asString()));
    JsonNode lastRound = report.get("rounds").path(workload.get("rounds").asInt() - 1);
    if (!lastRound.path("outcome").asString("").equals("saved")) {
      failures.add("the last round was not saved");
    } else if (lastRound.get("included").asInt() != lastRound.get("eligible").asInt()) {
      failures.add(
          "the last round included %s of %s eligible sites"
              .formatted(lastRound.get("included"), lastRound.get("eligible")));
    }
    return failures;
  }

  boolean hasPassed() {
    return listViolations().isEmpty() && listFailures().isEmpty();
  }

  List<JsonNode> listFiredFaults() {
    return report.path("faults").valueStream().filter(f -> f.get("fired").asBoolean()).toList();
  }
}
