package org.nareva.replication.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerLatencyTest {
  private static final long MILLISECOND = 1_000_000;

  private final PeerLatency target = new PeerLatency();
  private final PeerLatency other = new PeerLatency();

  private static void recordCall(PeerLatency peer, long millis, boolean succeeded) {
    peer.recordStart(-millis * MILLISECOND);
    peer.recordEnd(-millis * MILLISECOND, 0, succeeded);
  }

  private boolean isReplacedAt(long millis) {
    long now = millis * MILLISECOND;
    return PeerLatency.isMuchSlower(target.estimateNanos(now), other.predictNanos(now));
  }

  @Test
  void keepsASlowTargetWhileTheOtherFollowersAppendsAreSlowToo() {
    IntStream.range(0, 100).forEach(_ -> recordCall(target, 400, true));
    IntStream.range(0, 100).forEach(_ -> other.recordAppend(60 * MILLISECOND));
    assertThat(isReplacedAt(0)).isFalse();

    IntStream.range(0, 100).forEach(_ -> other.recordAppend(2 * MILLISECOND));

    assertThat(isReplacedAt(0)).isTrue();
  }

  @Test
  void replacesAVerySlowTargetHoweverSlowTheOtherFollowersAppendsAre() {
    IntStream.range(0, 100).forEach(_ -> recordCall(target, 2000, true));
    IntStream.range(0, 100).forEach(_ -> other.recordAppend(2000 * MILLISECOND));

    assertThat(isReplacedAt(0)).isTrue();
  }

  @Test
  void replacesATargetWhoseFsyncHangsWhileItStoresOtherChunks() {
    target.recordStart(0);
    IntStream.range(0, 100).forEach(_ -> recordCall(target, 2, true));

    assertThat(isReplacedAt(800)).isFalse();
    assertThat(isReplacedAt(1000)).isTrue();
  }

  @Test
  void replacesASlowTargetUnlessEveryFollowerIsSlow() {
    IntStream.range(0, 100).forEach(_ -> recordCall(target, 500, true));
    assertThat(isReplacedAt(0)).isTrue();

    IntStream.range(0, 100).forEach(_ -> recordCall(other, 300, true));

    assertThat(isReplacedAt(0)).isFalse();
  }

  @Test
  void replacesATargetAt30MegabytesASecondButNotAtOneGigabit() {
    IntStream.range(0, 100).forEach(_ -> recordCall(target, 55, true));
    assertThat(isReplacedAt(0)).isFalse();
    IntStream.range(0, 100).forEach(_ -> recordCall(target, 200, true));
    assertThat(isReplacedAt(0)).isTrue();
  }

  @Test
  void returnsToAFormerlySlowFollowerAfterAFailureOrALongStall() {
    recordCall(other, 20_000, true);
    recordCall(target, 1, false);
    assertThat(isReplacedAt(0)).isTrue();

    target.recordStart(0);
    assertThat(isReplacedAt(2000)).isFalse();
    assertThat(isReplacedAt(5200)).isTrue();
  }
}
