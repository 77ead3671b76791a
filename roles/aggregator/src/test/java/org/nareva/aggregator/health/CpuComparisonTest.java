package org.nareva.aggregator.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nareva.aggregator.health.CpuSchedule.Check;
import org.nareva.aggregator.health.RoundLoad.Stage;

class CpuComparisonTest {
  private static final List<String> IDS = List.of("a", "b", "c");
  private static final double FULL_CAPACITY = 220e6;
  private static final Check TRAINING = new Check(Stage.TRAINING, 4, 730_000_000, 0, 0);
  private static final Check UPLOADING =
      new Check(Stage.UPLOADING, 4, 700_000_000, 30_000_000, 4e7);

  /** Three replicas that act on each comparison. Replica "a" leads at first. */
  private static final class Group {
    final SplittableRandom random;
    final List<String> leaderIds = new ArrayList<>(List.of("a"));
    final Map<String, Double> capacitiesAsLeader = new HashMap<>();
    Set<String> slowIds = Set.of();
    Set<String> slowLinkIds = Set.of();
    List<String> runningIds = IDS;
    double noise = 0.15;

    /** What the uploads' traffic leaves to a leader's process. */
    double shareUnderLoad = 0.75;

    int sampleCount;

    Group(int seed) {
      random = new SplittableRandom(seed);
    }

    /** {@code getShare} returns the fraction of its CPU that a replica gets on average. */
    void runChecks(int count, Check check, ToDoubleFunction<String> getShare) {
      for (int index = 0; index < count; index++) {
        String leaderId = leaderIds.getLast();
        var comparison = new CpuComparison(check, leaderId, slowIds);
        for (; comparison.needsSample(); sampleCount++) {
          Map<String, CpuReport> sample = new HashMap<>();
          for (String id : runningIds) {
            double loadShare =
                isLeader(id) && check.stage() == Stage.UPLOADING ? shareUnderLoad : 1;
            sample.put(id, createReport(id, loadShare * getShare.applyAsDouble(id)));
          }
          comparison.recordSample(sample);
        }
        slowIds = comparison.findSlowIds();
        List<String> successorIds =
            comparison.findSuccessors(IDS.stream().filter(id -> !isLeader(id)).toList());
        if (!successorIds.isEmpty()) {
          if (check.stage() == Stage.UPLOADING) {
            capacitiesAsLeader.put(leaderId, comparison.getMeanCapacity(leaderId));
          }
          leaderIds.add(successorIds.getFirst());
        }
      }
    }

    CpuReport createReport(String id, double meanShare) {
      double share = Math.min(1, meanShare * (1 + random.nextDouble(-noise, noise)));
      return new CpuReport(
          share * FULL_CAPACITY,
          share < 0.6,
          capacitiesAsLeader.getOrDefault(id, Double.POSITIVE_INFINITY),
          slowLinkIds.contains(id));
    }

    boolean isLeader(String id) {
      return id.equals(leaderIds.getLast());
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 20);
  }

  private static ToDoubleFunction<String> throttleReplicas(String... ids) {
    return id -> List.of(ids).contains(id) ? 1 / 3.0 : 1;
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void slowLeaderIsReplacedAtTheFirstCheckAndNeverReturns(int seed) {
    for (Check check : List.of(TRAINING, UPLOADING)) {
      var group = new Group(seed);
      group.runChecks(1, check, throttleReplicas("a", "b"));
      assertThat(group.leaderIds).containsExactly("a", "c");
      group.runChecks(200, check, throttleReplicas("a", "b"));
      assertThat(group.leaderIds).containsExactly("a", "c");
      assertThat(group.slowIds).containsExactlyInAnyOrder("a", "b");
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void sharedOverloadMovesNothing(int seed) {
    var group = new Group(seed);
    group.noise = 0.6;
    group.runChecks(200, TRAINING, _ -> 0.3);
    group.runChecks(200, UPLOADING, id -> group.isLeader(id) ? 0.8 : 0.25);
    assertThat(group.leaderIds).containsExactly("a");
    assertThat(group.slowIds).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void slowdownThatFollowsTheLeadershipMovesItOnce(int seed) {
    var group = new Group(seed);
    for (int round = 0; round < 50; round++) {
      group.runChecks(1, TRAINING, _ -> 1);
      group.runChecks(4, UPLOADING, id -> group.isLeader(id) ? 0.3 : 1);
    }
    assertThat(group.leaderIds).containsExactly("a", "b");
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void trafficThatTakesHalfOfTheLeadersHostMovesNothing(int seed) {
    var group = new Group(seed);
    group.shareUnderLoad = 0.45;
    group.runChecks(200, UPLOADING, _ -> 1);
    assertThat(group.leaderIds).containsExactly("a");
    assertThat(group.slowIds).isEmpty();
  }

  @Test
  void secondSlowLeaderIsReplacedToo() {
    var group = new Group(0);
    group.runChecks(1, UPLOADING, throttleReplicas("a"));
    group.runChecks(1, UPLOADING, throttleReplicas("a", "b"));
    group.runChecks(1, TRAINING, throttleReplicas("c"));
    assertThat(group.leaderIds).containsExactly("a", "b", "c", "a");
  }

  @Test
  void knownSpeedsCostOneSampleForEachCheck() {
    var group = new Group(0);
    group.runChecks(100, TRAINING, _ -> 1);
    assertThat(group.sampleCount).isEqualTo(100);
    group.runChecks(100, TRAINING, throttleReplicas("b"));
    assertThat(group.sampleCount).isEqualTo(203);
  }

  @Test
  void slowFollowerStaysSlowUntilItIsMeasuredAsFast() {
    var group = new Group(0);
    group.runChecks(1, TRAINING, throttleReplicas("b"));
    group.runningIds = List.of("a", "c");
    group.runChecks(1, TRAINING, _ -> 1);
    assertThat(group.slowIds).containsExactly("b");
    group.runningIds = IDS;
    group.runChecks(1, TRAINING, _ -> 1);
    assertThat(group.slowIds).isEmpty();
    assertThat(group.leaderIds).containsExactly("a");
  }

  @Test
  void briefPauseMovesNothing() {
    var group = new Group(0);
    group.runChecks(1, TRAINING, id -> id.equals("a") && group.sampleCount < 3 ? 0.05 : 1);
    assertThat(group.leaderIds).containsExactly("a");
  }

  @Test
  void slowLeaderStaysIfATransferGainsNothing() {
    var group = new Group(0);
    Check slowSites = new Check(Stage.UPLOADING, 4, 700_000_000, 30_000_000, 5e6);
    Check lateInRound = new Check(Stage.UPLOADING, 4, 200_000_000, 530_000_000, 4e7);
    Check smallRound = new Check(Stage.TRAINING, 4, 150_000_000, 0, 0);
    for (Check check : List.of(slowSites, lateInRound, smallRound)) {
      group.runChecks(1, check, throttleReplicas("a"));
    }
    group.slowLinkIds = Set.of("b", "c");
    group.runChecks(1, TRAINING, throttleReplicas("a"));
    assertThat(group.leaderIds).containsExactly("a");
    assertThat(group.slowIds).containsExactly("a");
  }
}
