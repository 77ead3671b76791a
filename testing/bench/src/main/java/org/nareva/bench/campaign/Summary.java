package org.nareva.bench.campaign;

import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Totals over the outcomes of a campaign. */
record Summary(List<Outcome> outcomes) {
  private static final int MAX_LISTED_PROBLEMS = 5;
  private static final Set<String> FAILOVER_ACTIONS =
      Set.of("kill", "pause", "isolate", "wipe", "rollback");

  boolean hasPassed() {
    return !outcomes.isEmpty() && outcomes.stream().allMatch(Outcome::hasPassed);
  }

  void printTo(PrintWriter output) {
    List<JsonNode> faults = outcomes.stream().flatMap(o -> o.listFiredFaults().stream()).toList();
    output.printf(
        "workloads: %d, passed: %d%n",
        outcomes.size(), outcomes.stream().filter(Outcome::hasPassed).count());
    List<JsonNode> rounds =
        outcomes.stream().flatMap(o -> o.report().path("rounds").valueStream()).toList();
    output.println("rounds: " + formatCounts(rounds, round -> round.get("outcome").asString()));
    output.println("faults fired: " + faults.size());
    output.println("  by action: " + formatCounts(faults, f -> f.get("action").asString()));
    output.println("  by target: " + formatCounts(faults, Summary::getTargetKind));
    output.println("  by trigger: " + formatCounts(faults, Summary::getTriggerKind));
    output.println(
        "recovery_s, all leader faults: "
            + formatRecovery(faults.stream().filter(Summary::isLeaderFault)));
    output.println(
        "recovery_s, single leader faults during uploads: "
            + formatRecovery(outcomes.stream().flatMap(Summary::streamPlainFailovers)));
    output.println(
        "violations: " + outcomes.stream().mapToInt(o -> o.listViolations().size()).sum());
    output.println("failures: " + outcomes.stream().mapToInt(o -> o.listFailures().size()).sum());
    for (Outcome outcome : outcomes) {
      Stream.concat(outcome.listViolations().stream(), outcome.listFailures().stream())
          .limit(MAX_LISTED_PROBLEMS)
          .forEach(problem -> output.println("  " + outcome.directory() + ": " + problem));
    }
    output.flush();
  }

  /**
   * Returns the leader faults whose {@code recovery_s} measures a failover and nothing else: the
   * group has a majority left, an upload to commit, and no other fault up to that round.
   */
  private static Stream<JsonNode> streamPlainFailovers(Outcome outcome) {
    List<JsonNode> faults = outcome.listFiredFaults();
    return faults.stream()
        .filter(fault -> isLeaderFault(fault) && getTriggerKind(fault).equals("uploading"))
        .filter(
            fault -> {
              String tier = getGroup(fault).equals("national") ? "national" : "regional";
              return outcome.workload().path(tier + "_replicas").asInt(3) > 1;
            })
        .filter(
            fault ->
                faults.stream()
                        .filter(other -> getGroup(other).equals(getGroup(fault)))
                        .filter(other -> other.get("round").asInt() <= fault.get("round").asInt())
                        .count()
                    == 1);
  }

  private static boolean isLeaderFault(JsonNode fault) {
    return fault.get("target").asString().endsWith(":leader")
        && FAILOVER_ACTIONS.contains(fault.get("action").asString());
  }

  private static String getGroup(JsonNode fault) {
    return fault.get("target").asString().replaceFirst(":\\w+$", "");
  }

  private static String getTargetKind(JsonNode fault) {
    return fault.get("target").asString().replaceAll(":[\\d.]+", "");
  }

  private static String getTriggerKind(JsonNode fault) {
    JsonNode when = fault.get("when");
    return when.path("phase").asString(when.propertyNames().iterator().next());
  }

  private static String formatCounts(List<JsonNode> nodes, Function<JsonNode, String> classifier) {
    Map<String, Long> counts =
        nodes.stream()
            .collect(Collectors.groupingBy(classifier, TreeMap::new, Collectors.counting()));
    return counts.entrySet().stream()
        .map(entry -> entry.getKey() + " " + entry.getValue())
        .collect(Collectors.joining(", "));
  }

  private static String formatRecovery(Stream<JsonNode> faults) {
    double[] seconds =
        faults
            .map(fault -> fault.get("recovery_s"))
            .filter(JsonNode::isNumber)
            .mapToDouble(JsonNode::asDouble)
            .sorted()
            .toArray();
    int count = seconds.length;
    return count == 0
        ? "count 0"
        : String.format(
            Locale.ROOT,
            "count %d, min %.1f, median %.1f, p90 %.1f, p99 %.1f, max %.1f",
            count,
            seconds[0],
            seconds[count / 2],
            seconds[count * 90 / 100],
            seconds[count * 99 / 100],
            seconds[count - 1]);
  }
}
