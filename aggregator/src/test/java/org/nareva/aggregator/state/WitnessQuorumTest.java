package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
