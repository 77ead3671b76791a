package org.nareva.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.config.Roster;
import org.nareva.simulation.RestoreSchedule.Bug;
import org.opentest4j.MultipleFailuresError;

class RestoreSimulationTest {
  private static final int MAX_SEEDS_PER_BUG = 2000;

  private static List<Roster> rosters = List.of();

  @BeforeAll
  static void createRosters(@TempDir Path directory) {
    rosters =
        Stream.of(1, 2, 3, 4, 7)
            .map(
                regionCount ->
                    new Federation(
                            directory.resolve("regions-" + regionCount),
                            Collections.nCopies(regionCount, Roster.MIN_REGION_SITES))
                        .roster)
            .toList();
  }

  @Test
  void noRestoreReusesNumberOrServesOlderLatest() {
    long scheduleCount = Long.getLong("simulation.schedules", 200);
    Map<String, Long> counters = new TreeMap<>();

    for (long seed = 0; seed < scheduleCount; seed++) {
      RestoreSchedule schedule = createSchedule(seed, null);
      assertThat(schedule.runSchedule()).as("seed %d", seed).isEmpty();
      schedule.counters.forEach((name, count) -> counters.merge(name, count, Long::sum));
    }

    System.out.println(scheduleCount + " schedules: " + counters);
    assertThat(counters)
        .containsKeys(
            "restore",
            "empty start",
            "region wiped",
            "region omitted",
            "recovery with a gap",
            "recovery without a gap",
            "region discarded an unserved record",
            "national group discarded an unserved record");
  }

  /** One wiped region and four that never had a record answer an empty national group. */
  @Test
  void regionsWithoutRecordsAreNotTakenForFirstStart() {
    assertThat(createSchedule(919, null).runSchedule()).isEmpty();
  }

  /** An empty group hears only empty regions, and no key holder has a round to report. */
  @Test
  @ExpectedToFail(
      value = "a majority of empty regions is taken for the federation's first start",
      withExceptions = MultipleFailuresError.class)
  void emptyGroupWaitsForTheLastWitnessWithoutAKeyHoldersRound() {
    List<String> violations = new ArrayList<>();
    for (long seed : new long[] {2403, 4324, 5677}) {
      assertThat(createSchedule(seed, null).runSchedule()).as("seed %d", seed).isEmpty();
      RestoreSchedule schedule = createSchedule(seed, null);
      schedule.hasKeyHolderRound = false;
      schedule.runSchedule().ifPresent(violations::add);
    }

    assertSoftly(softly -> softly.assertThat(violations).isEmpty());
  }

  @ParameterizedTest
  @EnumSource
  void readerDetectsPlantedBug(Bug bug) {
    OptionalLong seed =
        LongStream.range(0, MAX_SEEDS_PER_BUG)
            .filter(each -> createSchedule(each, bug).runSchedule().orElse("").startsWith("P5"))
            .findFirst();

    assertThat(seed).isPresent();
    System.out.println(bug + " at seed " + seed.getAsLong());
    assertThat(createSchedule(seed.getAsLong(), null).runSchedule()).isEmpty();
  }

  private static RestoreSchedule createSchedule(long seed, @Nullable Bug bug) {
    return new RestoreSchedule(seed, rosters.get((int) (seed % rosters.size())), bug);
  }
}
