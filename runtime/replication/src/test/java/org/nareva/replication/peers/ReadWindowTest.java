package org.nareva.replication.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadWindowTest {
  private static final byte[] CHUNK = new byte[512 << 10];

  private final AtomicLong nowNanos = new AtomicLong();
  private final ReadWindow window = new ReadWindow(nowNanos::get);
  private final List<CompletableFuture<byte[]>> calls = new ArrayList<>();

  @Test
  void readsOnASlowLinkEndWithinTheirTimeout() {
    var reads = submitReads(32);
    while (!calls.isEmpty()) {
      assertThat(completeCalls(300_000)).isLessThan(Duration.ofSeconds(10));
    }
    assertThat(reads).allMatch(CompletableFuture::isDone);
    assertThat(window.estimateLatencyNanos()).isPositive();
  }

  @Test
  void windowGrowsOnAFastLinkAndShrinksOnASlowOne() {
    var _ = submitReads(100);
    for (int count = 0; count < 4; count++) {
      var _ = completeCalls(100_000_000);
    }
    assertThat(calls).hasSize(12);
    var _ = completeCalls(300_000);
    assertThat(calls).hasSize(1);
  }

  @Test
  void cancelledReadIsNotSent() {
    submitReads(2).getLast().cancel(false);
    var _ = completeCalls(300_000);
    assertThat(calls).isEmpty();
  }

  private List<CompletableFuture<byte[]>> submitReads(int count) {
    return Stream.generate(() -> window.submitRead(CHUNK.length, this::startCall))
        .limit(count)
        .toList();
  }

  private CompletableFuture<byte[]> startCall() {
    calls.add(new CompletableFuture<>());
    return calls.getLast();
  }

  /** Completes the calls in flight, which share the link equally, and returns their duration. */
  private Duration completeCalls(long bytesPerSecond) {
    var inFlight = List.copyOf(calls);
    calls.clear();
    Duration duration =
        Duration.ofSeconds((long) inFlight.size() * CHUNK.length).dividedBy(bytesPerSecond);
    nowNanos.addAndGet(duration.toNanos());
    inFlight.forEach(call -> call.complete(CHUNK));
    return duration;
  }
}
