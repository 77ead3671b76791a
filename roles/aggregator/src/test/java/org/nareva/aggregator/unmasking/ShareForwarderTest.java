package org.nareva.aggregator.unmasking;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nareva.aggregator.v1.Child;

class ShareForwarderTest {
  @Test
  void selectsNothingUnderEightSitesOrWithoutNewOnes() {
    assertThat(selectIds(7, 0)).isEmpty();
    assertThat(selectIds(20, 20)).isEmpty();
  }

  @Test
  void selectsOnlyNewSitesAndSplitsALargeBatch() {
    assertThat(selectIds(21, 20)).containsExactly("site-20");
    assertThat(selectIds(200, 10)).isEqualTo(createIds(74).subList(10, 74));
  }

  private static List<String> selectIds(int acceptedCount, int forwardedCount) {
    List<Child> accepted =
        createIds(acceptedCount).stream().map(id -> Child.newBuilder().setId(id).build()).toList();
    return ShareForwarder.selectSites(accepted, Set.copyOf(createIds(forwardedCount))).stream()
        .map(Child::getId)
        .toList();
  }

  private static List<String> createIds(int count) {
    return IntStream.range(0, count).mapToObj(index -> "site-" + index).toList();
  }
}
