package org.nareva.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SimulationTest {
  private static final long SCHEDULES_PER_CORE = 64;
  private static final int MAX_SEEDS_PER_MUTATION = 1000;
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  private record Outcome(
      long seed, Scheduler.@Nullable Violation violation, Map<String, Long> counters) {}

  private static List<Federation> federations;

  @BeforeAll
  static void createSharedFederations(@TempDir Path directory) {
    federations = createFederations(directory);
  }

  @Test
  void everyScheduleKeepsThePromises() throws IOException {
    long firstSeed = Long.getLong("simulation.firstSeed", 0);
    long scheduleCount = Long.getLong("simulation.schedules", SCHEDULES_PER_CORE * CORE_COUNT);

    List<Outcome> outcomes =
        LongStream.range(firstSeed, firstSeed + scheduleCount)
            .parallel()
            .mapToObj(seed -> runSchedule(federations, seed, null, null))
            .toList();

    Map<String, Long> counters = new TreeMap<>();
    outcomes.forEach(
        outcome -> outcome.counters().forEach((name, n) -> counters.merge(name, n, Long::sum)));
    System.out.println(scheduleCount + " schedules");
    counters.forEach((name, count) -> System.out.printf("%10d  %s%n", count, name));
    List<String> failures = new ArrayList<>();
    for (Outcome outcome : outcomes) {
      if (outcome.violation() != null) {
        String traceFile = failures.size() < 3 ? " in " + writeTrace(outcome.seed()) : "";
        failures.add("seed " + outcome.seed() + ": " + outcome.violation() + traceFile);
      }
    }
    assertThat(failures).as("see testing/simulation/README.md to replay a seed").isEmpty();
    if (scheduleCount >= 2 * SCHEDULES_PER_CORE) {
      assertThat(counters.keySet())
          .containsAll(Arrays.stream(Fault.values()).map(Fault::name).toList())
          .contains(
              "commit of a deposed leader",
              "grant expired",
              "grant pushed",
              "header adopted",
              "region moved with receipts",
              "region moved with a final list",
              "region moved home",
              "holder refused: CONFLICTING_MANIFEST",
              "holder refused: UNKNOWN_ROUND_KEY",
              "site declined: BUDGET_EXHAUSTED",
              "site declined: PAYLOAD_LOST",
              "REGIONAL round refused: REGION_TOO_SMALL");
      assertThat(counters.get("version saved")).isGreaterThan(scheduleCount * 3 / 2);
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "simulation.seed", matches = ".+")
  void replaySeed() throws IOException {
    Path traceFile = writeTrace(Long.getLong("simulation.seed"));

    System.out.println("trace: " + traceFile);
    assertThat(Files.readAllLines(traceFile).stream().filter(line -> line.contains("VIOLATION")))
        .isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void oracleDetectsMutation(Mutation mutation) {
    Optional<Outcome> detection =
        LongStream.range(0, MAX_SEEDS_PER_MUTATION)
            .filter(
                seed -> mutation.needsStandbys() == selectFederation(federations, seed).hasStandbys)
            .mapToObj(seed -> runSchedule(federations, seed, mutation, null))
            .filter(
                outcome ->
                    outcome.violation() != null
                        && outcome.violation().rule() == mutation.expectedRule)
            .findFirst();

    assertThat(detection).isPresent();
    long seed = detection.get().seed();
    System.out.println(mutation + " at seed " + seed + ": " + detection.get().violation());
    assertThat(runSchedule(federations, seed, null, null).violation()).isNull();
  }

  @Test
  void seedFixesTheTraceWhateverTheIdentityKeys(@TempDir Path directory) {
    List<Federation> otherFederations = createFederations(directory);

    for (long seed = 0; seed < 4; seed++) {
      List<String> trace = new ArrayList<>();
      List<String> otherTrace = new ArrayList<>();
      runSchedule(federations, seed, null, trace);
      runSchedule(otherFederations, seed, null, otherTrace);
      assertThat(trace).hasSizeGreaterThan(100).isEqualTo(otherTrace);
    }
  }

  private static List<Federation> createFederations(Path directory) {
    var oneRegion = new Federation(directory.resolve("one-region"), List.of(10));
    var twoRegions = new Federation(directory.resolve("two-regions"), List.of(10, 8));
    // Its schedules take several times as long.
    var standbys =
        new Federation(directory.resolve("standbys"), List.of(10, 9, 8), /* hasStandbys= */ true);
    return List.of(
        oneRegion, twoRegions, standbys, twoRegions, oneRegion, twoRegions, oneRegion, twoRegions);
  }

  private static Outcome runSchedule(
      List<Federation> candidates,
      long seed,
      @Nullable Mutation mutation,
      @Nullable List<String> trace) {
    Federation federation = selectFederation(candidates, seed);
    Scheduler scheduler = new Scheduler(seed, federation.hasStandbys, mutation, trace);
    new World(scheduler, federation).runSchedule();
    return new Outcome(seed, scheduler.getViolation(), scheduler.counters);
  }

  private static Federation selectFederation(List<Federation> candidates, long seed) {
    return candidates.get(Math.floorMod(seed, candidates.size()));
  }

  private static Path writeTrace(long seed) throws IOException {
    List<String> trace = new ArrayList<>();
    runSchedule(federations, seed, null, trace);
    Path directory = Files.createDirectories(Path.of("target", "traces"));
    return Files.write(directory.resolve("seed-" + seed + ".txt"), trace).toAbsolutePath();
  }
}
