package org.nareva.aggregator.transfers;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class UploadSlotsTest {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(2);

  private final UploadSlots slots = new UploadSlots(1, () -> 1, LONG_TIMEOUT);

  @Test
  void keepsALeasedSlotForItsChild() throws Exception {
    assertThat(slots.awaitLease("a", Duration.ZERO)).isTrue();

    assertThat(slots.awaitLease("b", Duration.ZERO)).isFalse();
    assertThat(slots.tryClaim("b", "stream of b")).isFalse();
    assertThat(slots.awaitLease("a", Duration.ZERO)).isTrue();
    assertThat(slots.tryClaim("a", "stream of a")).isTrue();
  }

  @Test
  void admitsAWaitingChildWhenAStreamEnds() throws Exception {
    assertThat(slots.tryClaim("a", "stream")).isTrue();
    var lease = new FutureTask<>(() -> slots.awaitLease("b", LONG_TIMEOUT));
    Thread.startVirtualThread(lease);

    slots.releaseSlot("a", "stream");

    assertThat(lease.get()).isTrue();
    assertThat(slots.tryClaim("a", "later stream")).isFalse();
  }

  @Test
  void issuesOnlyTheLeasesThatTheLinkCanCarry() throws Exception {
    var freeStreamCount = new AtomicInteger(1);
    var limited = new UploadSlots(3, freeStreamCount::get, LONG_TIMEOUT);
    assertThat(limited.awaitLease("a", Duration.ZERO)).isTrue();
    assertThat(limited.awaitLease("b", Duration.ZERO)).isFalse();
    var lease = new FutureTask<>(() -> limited.awaitLease("b", LONG_TIMEOUT));
    Thread.startVirtualThread(lease);

    freeStreamCount.set(2);
    limited.issueLeases();

    assertThat(lease.get()).isTrue();
    assertThat(limited.awaitLease("c", Duration.ZERO)).isFalse();
  }

  @Test
  void ignoresTheEndOfASupersededStream() throws Exception {
    assertThat(slots.tryClaim("a", "old")).isTrue();
    assertThat(slots.tryClaim("a", "new")).isTrue();

    slots.releaseSlot("a", "old");
    assertThat(slots.awaitLease("b", Duration.ZERO)).isFalse();

    slots.releaseSlot("a", "new");
    assertThat(slots.awaitLease("b", Duration.ZERO)).isTrue();
  }

  @Test
  void freesALeaseThatNoStreamClaims() throws Exception {
    var expiring = new UploadSlots(1, () -> 1, Duration.ofMillis(1));
    assertThat(expiring.awaitLease("a", Duration.ZERO)).isTrue();

    assertThat(expiring.awaitLease("b", LONG_TIMEOUT)).isTrue();
  }
}
