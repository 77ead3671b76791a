package org.nareva.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SnapshotRankingTest {
  @Test
  void rebuiltGroupIsFurthestDespiteItsLowerIndex() {
    var ranking =
        new SnapshotRanking(
            Map.of(
                "1", new ReplicaProgress(7, 20, 25, 9, 900),
                "2", new ReplicaProgress(8, 20, 25, 1, 30),
                "3", new ReplicaProgress(8, 20, 25, 1, 30)),
            Set.of());

    assertThat(ranking.findFurthest()).contains("3");
    assertThat(ranking.selectRetained()).containsOnly("3");
  }

  @Test
  void snapshotWithVersionsThatARestoreLostIsRetained() {
    var ranking =
        new SnapshotRanking(
            Map.of(
                "1", new ReplicaProgress(7, 20, 25, 2, 900),
                "2", new ReplicaProgress(8, 11, 26, 3, 500)),
            Set.of());

    assertThat(ranking.findFurthest()).contains("2");
    assertThat(ranking.selectRetained()).containsOnly("1", "2");
  }

  @Test
  void unreadableSnapshotIsRetained() {
    var ranking = new SnapshotRanking(Map.of("2", new ReplicaProgress(7, 1, 0, 1, 9)), Set.of("1"));

    assertThat(ranking.selectRetained()).containsOnly("1", "2");
  }
}
