package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.aggregator.v1.Open;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.FederationFile;
import org.nareva.config.Member;
import org.nareva.config.Provisioner;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.privacy.Budget;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Reason;
import org.opentest4j.MultipleFailuresError;

/** Seeded runs of the real search, against sites that drop out and fail at random. */
@SuppressWarnings("NullAway.Init")
class FaultSearchTest {
  private static final int SEED_COUNT = Integer.getInteger("search.seeds", 5);
  private static Roster largeRoster;
  private static Roster smallRoster;

  @BeforeAll
  static void createRosters(@TempDir Path directory) {
    List<Integer> sizes = new ArrayList<>(List.of(133, 97));
    IntStream.range(0, 34)
        .forEach(index -> sizes.add(12 + index + (index < 3 ? 0 : index < 33 ? 6 : 21)));
    largeRoster = createRoster(directory.resolve("large"), sizes, 700, 2160);
    smallRoster = createRoster(directory.resolve("small"), List.of(8, 12, 12), 16, 60);
    assertThat(largeRoster.getSites()).hasSize(1400);
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 0, 15", "1, 1, 0.1, 15", "1, 0.3, 0.1, 15", "3, 1, 0, 107", "3, 1, 0.1, 107"})
  void barsExactlyTheFaultySitesWithoutAPause(
      int faultyCount, double faultRate, double dropoutRate, int maxRefusedCount) {
    var refusedCounts = new IntSummaryStatistics();
    var roundCounts = new IntSummaryStatistics();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var run = new Run(largeRoster, seed, faultRate, dropoutRate);
      run.addRandomFaultySites(faultyCount);

      run.runUntilBarredOrPaused();

      assertThat(run.state.getPauseCause()).as("seed %d", seed).isEmpty();
      assertThat(run.state.getBarredSitesList())
          .as("seed %d", seed)
          .containsExactlyInAnyOrderElementsOf(run.faultyIds);
      run.runRound();
      assertThat(run.state.hasFaultSearch()).isFalse();
      refusedCounts.accept(run.refusedCount);
      roundCounts.accept(run.roundCount);
    }
    System.out.printf(
        "%d faulty at rate %s, dropouts %s: refused %s, rounds %s%n",
        faultyCount, faultRate, dropoutRate, refusedCounts, roundCounts);
    assertThat(refusedCounts.getMax()).isLessThanOrEqualTo(maxRefusedCount);
  }

  @ParameterizedTest
  @CsvSource({"region-0-site-3, 8", "region-1-site-3, 1"})
  void barsAWholeRegionOnlyIfItHasNoSiteToSpare(String faultyId, int barredCount) {
    var run = new Run(smallRoster, 0, 1, 0);
    run.faultyIds.add(faultyId);

    run.runUntilBarredOrPaused();

    assertThat(run.state.getPauseCause()).isEmpty();
    assertThat(run.state.getBarredSitesList()).contains(faultyId).hasSize(barredCount);
  }

  @Test
  void findsEachSiteOfTheSmallestRegion() {
    for (Member site : largeRoster.getSites("region-2")) {
      var run = new Run(largeRoster, 23, 1, 0);
      run.faultyIds.add(site.id());

      run.runUntilBarredOrPaused();

      assertThat(run.state.getBarredSitesList()).containsExactly(site.id());
      assertThat(run.refusedCount).isLessThanOrEqualTo(15);
    }
  }

  @Test
  void faultOfEverySitePausesAtTheLimitAndBarsNobody() {
    var run = new Run(smallRoster, 0, 1, 0);
    smallRoster.getSites().forEach(site -> run.faultyIds.add(site.id()));

    run.runUntilBarredOrPaused();

    assertThat(run.state.getPauseCause()).startsWith("16 rounds failed");
    assertThat(run.refusedCount).isEqualTo(16);
    assertThat(run.state.getBarredSitesList()).isEmpty();
  }

  @Test
  void searchForATransientFaultEndsAlthoughSitesGoOffline() {
    var run = new Run(smallRoster, 0, 1, 0);
    run.faultyIds.add("region-1-site-0");
    run.runRound();
    run.faultyIds.clear();
    smallRoster.getSites("region-2").forEach(site -> run.offlineIds.add(site.id()));

    IntStream.range(0, 80).forEach(_ -> run.runRound());

    assertThat(run.state.hasFaultSearch()).isFalse();
    assertThat(run.state.getBarredSitesList()).isEmpty();
    assertThat(run.refusedCount).isLessThan(5);
  }

  @Test
  @ExpectedToFail(
      value = "the 8-site rule lists the sites of a region of 8 only together",
      withExceptions = MultipleFailuresError.class)
  void barsNoHonestSiteInARegionOfEight() {
    var run = new Run(smallRoster, 0, 1, 0);
    run.faultyIds.add("region-0-site-3");

    run.runUntilBarredOrPaused();

    assertThat(run.state.getBarredSitesList()).containsAll(run.faultyIds);
    assertSoftly(softly -> softly.assertThat(run.state.getBarredSitesList()).hasSize(1));
  }

  @Test
  @ExpectedToFail(
      value = "under the floor, few rounds exclude all three faulty sites",
      withExceptions = MultipleFailuresError.class)
  void threeFaultySitesCostNoMoreThanThreeSeparateSearches() {
    var run = new Run(largeRoster, 1, 1, 0);
    run.addRandomFaultySites(3);

    run.runUntilBarredOrPaused();

    assertThat(run.state.getBarredSitesList()).containsExactlyInAnyOrderElementsOf(run.faultyIds);
    assertSoftly(softly -> softly.assertThat(run.refusedCount).isLessThanOrEqualTo(3 * 15));
  }

  @Test
  void transientFaultExcludesNobodyOnceEverySiteIsCleared() {
    var run = new Run(smallRoster, 0, 1, 0);
    run.faultyIds.add("region-1-site-0");
    run.runRound();
    run.faultyIds.clear();
    IntStream.range(0, 30).forEach(_ -> run.runRound());
    assertThat(run.state.getFaultSearch().getUnclearedSitesList()).isEmpty();

    Open.Builder open = run.createOpening();

    assertThat(open.getSuspendedSitesMap()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "one transient failure has the same outcomes as a site that fails rarely",
      withExceptions = MultipleFailuresError.class)
  void transientFaultExcludesNobodyInTheRoundAfterTheLastSiteIsCleared() {
    var run = new Run(largeRoster, 0, 1, 0);
    run.addRandomFaultySites(1);
    run.runRound();
    run.faultyIds.clear();
    do {
      run.runRound();
      assertThat(run.roundCount).isLessThan(30);
    } while (run.state.getFaultSearch().getUnclearedSitesCount() > 0);

    int excludedCount = run.createOpening().getSuspendedSitesCount();

    assertThat(run.refusedCount).isOne();
    assertSoftly(softly -> softly.assertThat(excludedCount).isZero());
  }

  private static Roster createRoster(
      Path directory, List<Integer> sizes, int minSites, int plannedRounds) {
    Settings settings =
        Settings.create(10, new Budget(8, 1e-6, plannedRounds), minSites, Schedule.DEFAULT);
    return Provisioner.create(FederationFile.createLocal(settings, sizes, 1, 1), directory)
        .loadOperator()
        .getRoster();
  }

  private static final class Run {
    final Roster roster;
    final SplittableRandom random;
    final double faultRate;
    final double dropoutRate;
    final Set<String> faultyIds = new HashSet<>();
    final Set<String> offlineIds = new HashSet<>();
    GroupState state;
    int roundCount;
    int refusedCount;

    Run(Roster roster, long seed, double faultRate, double dropoutRate) {
      this.roster = roster;
      this.faultRate = faultRate;
      this.dropoutRate = dropoutRate;
      random = new SplittableRandom(seed);
      state =
          GroupState.newBuilder()
              .setFormatVersion(Commands.FORMAT_VERSION)
              .setRound(Round.newBuilder().setNumber(1000 * seed))
              .build();
    }

    void addRandomFaultySites(int faultyCount) {
      random
          .ints(0, roster.getSites().size())
          .distinct()
          .limit(faultyCount)
          .forEach(index -> faultyIds.add(roster.getSites().get(index).id()));
    }

    Open.Builder createOpening() {
      Open.Builder open = Open.newBuilder();
      FaultSearchPolicy.completeOpening(
          open,
          state,
          roster,
          state.getRound().getNumber() + 1,
          roster.getSites().size() - offlineIds.size());
      return open;
    }

    void runUntilBarredOrPaused() {
      while (roundCount < 1000
          && state.getPauseCause().isEmpty()
          && !state.getBarredSitesList().containsAll(faultyIds)) {
        runRound();
      }
    }

    void runRound() {
      Round.Builder round = Round.newBuilder().setNumber(state.getRound().getNumber() + 1);
      Open.Builder open = createOpening();
      Offer.Builder offer = round.addChildrenBuilder().setAccepted(true).getOfferBuilder();
      for (String regionId : roster.getRegionIds()) {
        List<String> ids =
            roster.getSites(regionId).stream()
                .map(Member::id)
                .filter(
                    id ->
                        !open.containsSuspendedSites(id)
                            && !state.getBarredSitesList().contains(id))
                .filter(id -> !offlineIds.contains(id) && random.nextDouble() >= dropoutRate)
                .toList();
        for (String id : ids.size() < Roster.MIN_REGION_SITES ? List.<String>of() : ids) {
          offer
              .addHeadersBuilder()
              .setBody(Header.newBuilder().setSiteId(id).build().toByteString());
          if (faultyIds.contains(id) && random.nextDouble() < faultRate) {
            round.getRefusalBuilder().setReason(Reason.INTEGRITY_FAILURE);
          }
        }
      }
      if (offer.getHeadersCount() < roster.getSettings().minSites()) {
        round.getRefusalBuilder().setReason(Reason.BELOW_FLOOR);
      }
      roundCount++;
      refusedCount += round.hasRefusal() ? 1 : 0;
      state =
          FaultSearchTransitions.recordOutcome(
              state.toBuilder()
                  .setRound(round)
                  .setIntegrityFailureLimit(open.getIntegrityFailureLimit())
                  .build());
    }
  }
}
