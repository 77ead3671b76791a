package org.nareva.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.nareva.config.Role;

class MemoryLimitsTest {
  @Test
  void heapAndBothDirectCountersFitInAnyLimit() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 10_000; trial++) {
      var requested = new MemoryLimits(random.nextLong(104, 20_000), 1028);
      long memoryMib = random.nextLong(MemoryLimits.MIN_MEMORY_MIB, 16_000);

      MemoryLimits fitted = requested.fitInto(memoryMib);

      assertThat(fitted.heapMib() + 2 * fitted.directMib() + MemoryLimits.JVM_OVERHEAD_MIB)
          .isLessThanOrEqualTo(memoryMib);
      assertThat(fitted.heapMib()).isBetween(104L, requested.heapMib());
      assertThat(fitted.directMib()).isBetween(64L, requested.directMib());
    }
  }

  @Test
  void reducesDirectMemoryBeforeTheHeap() {
    var requested = new MemoryLimits(512, 1028);

    assertThat(requested.fitInto(4096)).isEqualTo(requested);
    assertThat(requested.fitInto(1024)).isEqualTo(new MemoryLimits(512, 160));
    assertThat(requested.fitInto(512).createOptions(256))
        .containsExactly("-Xms192m", "-Xmx192m", "-XX:MaxDirectMemorySize=64m");
  }

  @Test
  void refusesALimitBelowTheMinimum() {
    assertThatIllegalStateException()
        .isThrownBy(() -> new MemoryLimits(104, 1028).fitInto(256))
        .withMessageContaining("256 MiB");
  }

  @Test
  void nodesHeapIsBelowTheMemoryOfThisMachine() {
    String option =
        JvmCommand.createOptions(Role.KEY_HOLDER, 1000, /* nodeCount= */ 1_000_000).stream()
            .filter(each -> each.startsWith("-Xmx"))
            .findAny()
            .orElseThrow();

    assertThat(Long.parseLong(option.replaceAll("\\D", "")))
        .isLessThan(MemoryLimits.readMemoryMib());
  }
}
