package org.nareva.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.nareva.config.Role;

class MemoryLimitsTest {
  @Test
  void heapAndDirectMemoryFitInAnyLimit() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 10_000; trial++) {
      var requested = new MemoryLimits(random.nextLong(104, 20_000), 1028);
      long memoryMib = random.nextLong(544, 16_000);
      Role role = List.of(Role.values()).get(random.nextInt(Role.values().length));

      MemoryLimits fitted = requested.fitInto(memoryMib, role, random.nextInt(1, 9));

      assertThat(fitted.heapMib() + fitted.directMib() + MemoryLimits.JVM_OVERHEAD_MIB)
          .isLessThanOrEqualTo(memoryMib);
      assertThat(fitted.heapMib()).isBetween(104L, requested.heapMib());
      assertThat(fitted.directMib()).isBetween(64L, requested.directMib());
    }
  }

  @Test
  void reducesDirectMemoryBeforeTheHeap() {
    var requested = new MemoryLimits(512, 1028);

    assertThat(requested.fitInto(4096, Role.SITE, 1)).isEqualTo(requested);
    assertThat(requested.fitInto(1024, Role.SITE, 1)).isEqualTo(new MemoryLimits(512, 320));
    assertThat(requested.fitInto(512, Role.SITE, 1)).isEqualTo(new MemoryLimits(256, 64));
  }

  @Test
  void replicaKeepsDirectMemoryForTheChunksOfEveryEventLoop() {
    assertThat(new MemoryLimits(893, 1028).fitInto(576, Role.NATIONAL, 8).createOptions(256))
        .containsExactly("-Xms160m", "-Xmx160m", "-XX:MaxDirectMemorySize=224m");
  }

  @Test
  void refusesALimitBelowTheMinimum() {
    assertThatIllegalStateException()
        .isThrownBy(() -> new MemoryLimits(512, 1028).fitInto(512, Role.NATIONAL, 8))
        .withMessageContainingAll("512 MiB", "544 MiB");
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
