package org.nareva.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nareva.config.Roster;
import org.nareva.simulation.SpendSchedule.Bug;

class SpendSimulationTest {
  private static final int MAX_SEEDS_PER_BUG = 2000;

  private static Federation federation;

  @BeforeAll
  static void createFederation(@TempDir Path directory) {
    federation = new Federation(directory.resolve("federation"), List.of(Roster.MIN_REGION_SITES));
  }

  @Test
  void noDataLossLetsASiteExceedItsCap() {
    long scheduleCount = Long.getLong("simulation.schedules", 200);
    Map<String, Long> counters = new TreeMap<>();

    for (long seed = 0; seed < scheduleCount; seed++) {
      var schedule = new SpendSchedule(seed, federation, null);
      assertThat(schedule.runSchedule()).as("seed %d", seed).isEmpty();
      schedule.counters.forEach((name, count) -> counters.merge(name, count, Long::sum));
    }

    System.out.println(scheduleCount + " schedules: " + counters);
    assertThat(counters)
        .containsKeys("ADOPTED", "CONFIRMED", "ACCEPTED", "cap reached", "stale header");
    assertThat(counters.get("release")).isGreaterThan(10 * scheduleCount);
  }

  @Test
  void nationalRestartsPutNoIntactLedgerInDoubt() {
    for (long seed = 0; seed < 200; seed += 2) {
      var schedule = new SpendSchedule(seed, federation, null);
      schedule.restartsNational = true;
      assertThat(schedule.runSchedule()).as("seed %d", seed).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource
  void scheduleDetectsPlantedBug(Bug bug) {
    OptionalLong seed =
        LongStream.range(0, MAX_SEEDS_PER_BUG)
            .filter(
                each ->
                    new SpendSchedule(each, federation, bug)
                        .runSchedule()
                        .orElse("")
                        .startsWith("P4"))
            .findFirst();

    assertThat(seed).isPresent();
    System.out.println(bug + " at seed " + seed.getAsLong());
    assertThat(new SpendSchedule(seed.getAsLong(), federation, null).runSchedule()).isEmpty();
  }
}
