package org.nareva.aggregator.copies;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class KnownCopiesTest {
  private static final List<String> REGION_IDS = List.of("a", "b", "c");

  private final KnownCopies copies = new KnownCopies();

  @Test
  void newLeaderPresumesOnlyTheRotation() {
    assertThat(listPresumedIds(0)).containsExactly("a", "b");
    assertThat(listPresumedIds(1)).containsExactly("a", "c");
    assertThat(listPresumedIds(2)).containsExactly("b", "c");
  }

  @Test
  void oneKnownCopyLeavesTheOtherToTheRotation() {
    copies.setStored("b", 0, true);
    copies.setStored("c", 0, false);

    assertThat(listPresumedIds(0)).containsExactly("a", "b");
  }

  @Test
  void locatedCopiesOverrideTheRotationAlsoAfterALoss() {
    copies.setStored("b", 0, true);
    copies.setStored("c", 0, true);
    assertThat(listPresumedIds(0)).containsExactly("b", "c");

    copies.setStored("b", 0, false);
    assertThat(listPresumedIds(0)).containsExactly("c");
  }

  private List<String> listPresumedIds(int number) {
    return REGION_IDS.stream()
        .filter(id -> copies.isPresumedStored(id, number, REGION_IDS))
        .toList();
  }
}
