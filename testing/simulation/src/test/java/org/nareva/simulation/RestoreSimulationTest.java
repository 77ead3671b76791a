package org.nareva.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nareva.config.Roster;
import org.nareva.simulation.RestoreSchedule.Bug;

class RestoreSimulationTest {
  private static final int MAX_SEEDS_PER_BUG = 100;

  private static Federation federation;

  @BeforeAll
  static void createFederation(@TempDir Path directory) {
    federation = new Federation(directory.resolve("federation"), List.of(Roster.MIN_REGION_SITES));
  }

  @Test
  void noRestoreReusesNumberOrServesOlderLatest() {
    long scheduleCount = Long.getLong("simulation.schedules", 200);
    Map<String, Long> counters = new ConcurrentSkipListMap<>();

    LongStream.range(0, scheduleCount)
        .parallel()
        .forEach(
            seed -> {
              var schedule = new RestoreSchedule(seed, federation, null);
              assertThat(assertDoesNotThrow(schedule::runSchedule)).as("seed %d", seed).isEmpty();
              schedule.counters.forEach((name, count) -> counters.merge(name, count, Long::sum));
            });

    System.out.println(scheduleCount + " schedules: " + counters);
    assertThat(counters)
        .containsKeys(
            "restore",
            "empty start",
            "holder emptied",
            "holder rolled back",
            "leader fenced",
            "read",
            "recovery with a gap",
            "recovery without a gap",
            "unserved record discarded");
  }

  @ParameterizedTest
  @EnumSource
  void readerDetectsPlantedBug(Bug bug) throws InterruptedException {
    long seed = 0;
    while (!new RestoreSchedule(seed, federation, bug).runSchedule().orElse("").startsWith("P5")) {
      assertThat(++seed).isLessThan(MAX_SEEDS_PER_BUG);
    }

    System.out.println(bug + " at seed " + seed);
    assertThat(new RestoreSchedule(seed, federation, null).runSchedule()).isEmpty();
  }
}
