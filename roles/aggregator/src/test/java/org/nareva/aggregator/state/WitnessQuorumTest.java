package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.aggregator.state.RecoveryPlanner.Answer;
import org.nareva.aggregator.v1.GroupState;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.protocol.v1.ChainHead;
import org.nareva.protocol.v1.ChainPage;

class WitnessQuorumTest {
  @Test
  void readQuorumIntersectsWriteQuorumAcrossEveryRosterChange() {
    for (int previousCount = 1; previousCount <= 7; previousCount++) {
      for (int removedCount = 0; removedCount < previousCount; removedCount++) {
        for (int addedCount = 0; addedCount <= 2; addedCount++) {
          Set<String> previousIds = createIds(0, previousCount);
          var before = new WitnessQuorum(previousIds, previousIds);
          var after =
              new WitnessQuorum(previousIds, createIds(removedCount, previousCount + addedCount));
          assertIntersection(after, after, after.currentIds());
          assertIntersection(after, before, after.currentIds());
          if (removedCount == 0) {
            assertIntersection(before, after, after.currentIds());
          }
        }
      }
    }
  }

  @Test
  void halfOfTheRegionsStoreAndAMajorityAnswers() {
    for (int regionCount = 1; regionCount <= 40; regionCount++) {
      var quorum = new WitnessQuorum(Set.of(), createIds(0, regionCount));
      for (int count = 0; count <= regionCount; count++) {
        assertThat(quorum.isWriteQuorum(createIds(0, count))).isEqualTo(2 * count >= regionCount);
        assertThat(quorum.isReadQuorum(createIds(0, count))).isEqualTo(2 * count > regionCount);
      }
    }
  }

  @Test
  void format2QuorumAppliesUntilOneWholeChainOfFormat3IsKnown(@TempDir Path directory) {
    Roster roster = new TestRoster(directory, Schedule.DEFAULT, Collections.nCopies(5, 8)).roster;
    ChainHead format2 = ChainHead.newBuilder().setIsLatest(true).build();
    ChainHead format3 = format2.toBuilder().setUsesHalfQuorum(true).build();
    ChainHead partial = format3.toBuilder().clearIsLatest().build();
    ChainHead empty = ChainHead.getDefaultInstance();

    assertThat(hasQuorum(roster, format2, empty, empty, empty)).isFalse();
    assertThat(hasQuorum(roster, empty, format2, format2, partial)).isFalse();
    assertThat(hasQuorum(roster, format2, format2, format2, format2, format2)).isTrue();
    assertThat(hasQuorum(roster, format2, format2, format2, format3)).isTrue();
    assertThat(hasQuorum(roster, format3, format2, format2, format2)).isTrue();
    assertThat(hasQuorum(roster, empty, empty, empty, empty)).isTrue();
    assertThat(hasQuorum(roster, format3, format3, format3)).isFalse();
  }

  private static boolean hasQuorum(Roster roster, ChainHead ownHead, ChainHead... regionHeads) {
    GroupState.Builder state = GroupState.newBuilder();
    state.getRecoveryBuilder().getWitnessedBuilder().setHead(ownHead);
    List<Answer> answers =
        IntStream.range(0, regionHeads.length)
            .mapToObj(
                index ->
                    new Answer(
                        "region-" + index,
                        ChainPage.newBuilder().setHead(regionHeads[index]).build()))
            .toList();
    return RecoveryPlanner.hasQuorum(state.build(), roster, answers, Set.of());
  }

  @Test
  void oneRegionMayBeDown() {
    for (int regionCount = 2; regionCount <= 40; regionCount++) {
      var quorum = new WitnessQuorum(createIds(0, regionCount), createIds(0, regionCount));
      assertThat(quorum.isWriteQuorum(createIds(1, regionCount))).isTrue();
      assertThat(quorum.isReadQuorum(createIds(1, regionCount))).isEqualTo(regionCount > 2);
    }
  }

  private static void assertIntersection(
      WitnessQuorum writer, WitnessQuorum reader, Set<String> runningIds) {
    Set<Set<String>> subsets = Sets.powerSet(runningIds);
    List<Set<String>> readQuorums = subsets.stream().filter(reader::isReadQuorum).toList();
    assertThat(subsets.stream().filter(writer::isWriteQuorum))
        .as("%s, read by %s", writer, reader)
        .isNotEmpty()
        .allMatch(
            written -> readQuorums.stream().noneMatch(read -> Collections.disjoint(read, written)));
  }

  private static Set<String> createIds(int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex)
        .mapToObj(index -> "region-" + index)
        .collect(Collectors.toSet());
  }
}
