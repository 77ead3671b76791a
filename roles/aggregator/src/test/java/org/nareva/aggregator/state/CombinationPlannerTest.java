package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nareva.protocol.v1.Combination;
import org.nareva.protocol.v1.PlanRequest;
import org.nareva.protocol.v1.SummaryStep.Kind;

class CombinationPlannerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final CombinationPlanner planner = new CombinationPlanner();
  private long nowNanos;

  @BeforeEach
  void fillSlots() {
    for (int index = 0; index < CombinationPlanner.SLOT_COUNT; index++) {
      assertThat(planner.admitUpload("direct-" + index, /* isRepeated= */ false)).isTrue();
    }
  }

  @Test
  void queuedRegionUploadsOnceASlotIsFree() {
    assertThat(planner.admitUpload("a", /* isRepeated= */ false)).isFalse();
    assertThat(requestStep("a", "a")).isEqualTo(Kind.KIND_WAIT);

    planner.releaseSlot("direct-0");

    assertThat(requestStep("a", "a")).isEqualTo(Kind.KIND_UPLOAD_OWN);
    assertThat(planner.admitUpload("a", /* isRepeated= */ true)).isTrue();
    assertThat(planner.admitUpload("b", /* isRepeated= */ false)).isFalse();
  }

  @Test
  void interruptedUploadResumesWithoutASlotUnlessABatchCoversIt() {
    combinePair();

    assertThat(planner.admitUpload("c", /* isRepeated= */ true)).isTrue();
    assertThat(planner.admitUpload("b", /* isRepeated= */ true)).isFalse();
  }

  @Test
  void largerBatchAddsTheSmallerOneAndTakesTheNextSlot() {
    combinePair();
    assertThat(requestStep("c", "c")).isEqualTo(Kind.KIND_WAIT);
    assertThat(planner.getStep("a").getAddend().getRegionIdsList()).containsExactly("c");
    assertThat(planner.getStep("a").getSourceId()).isEqualTo("c-leader");

    planner.releaseSlot("direct-0");

    assertThat(requestStep("a", "c", "b", "a")).isEqualTo(Kind.KIND_UPLOAD_COMBINATION);
    assertThat(requestStep("b", "b")).isEqualTo(Kind.KIND_WAIT);
  }

  @Test
  void newLeaderOfAHolderReleasesItsRegions() {
    combinePair();

    assertThat(requestStep("a", "a")).isEqualTo(Kind.KIND_UPLOAD_OWN);

    assertThat(requestStep("b", "b")).isEqualTo(Kind.KIND_WAIT);
    assertThat(requestStep("c", "c")).isEqualTo(Kind.KIND_WAIT);
    assertThat(requestStep("b", "b")).isEqualTo(Kind.KIND_ADD);
  }

  @Test
  void unknownCombinationIsDiscarded() {
    assertThat(requestStep("a", "b", "a")).isEqualTo(Kind.KIND_DISCARD);
  }

  @Test
  void batchIsUploadedWithoutASlotAfterHalfTheTimeout() {
    combinePair();

    nowNanos = TIMEOUT.toNanos() / 2;

    assertThat(requestStep("a", "b", "a")).isEqualTo(Kind.KIND_UPLOAD_COMBINATION);
  }

  @Test
  void silentHolderDelaysItsRegionsOnlyUntilTheTimeout() {
    combinePair();

    nowNanos = TIMEOUT.toNanos();
    var _ = requestStep("b", "b");

    assertThat(requestStep("b", "b")).isEqualTo(Kind.KIND_UPLOAD_OWN);
  }

  private void combinePair() {
    assertThat(requestStep("a", "a")).isEqualTo(Kind.KIND_WAIT);
    assertThat(requestStep("b", "b")).isEqualTo(Kind.KIND_WAIT);
    assertThat(requestStep("a", "a")).isEqualTo(Kind.KIND_ADD);
    assertThat(requestStep("a", "b", "a")).isEqualTo(Kind.KIND_WAIT);
  }

  private Kind requestStep(String regionId, String... heldRegionIds) {
    var held = Combination.newBuilder().addAllRegionIds(List.of(heldRegionIds));
    planner.recordRequest(
        regionId, regionId + "-leader", PlanRequest.newBuilder().setHeld(held).build(), nowNanos);
    planner.assignSteps(Set.of(), TIMEOUT, nowNanos);
    return planner.getStep(regionId).getKind();
  }
}
