package org.nareva.aggregator.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StreamQuotaTest {
  private final Map<String, Duration> idleTimes = new HashMap<>();
  private final StreamQuota<String> quota =
      new StreamQuota<>(2, 3, stream -> idleTimes.getOrDefault(stream, Duration.ZERO));

  @Test
  void memberAtItsLimitReplacesItsOwnIdlestStream() {
    quota.admitStream("a", "a1");
    quota.admitStream("a", "a2");
    idleTimes.put("a2", Duration.ofMillis(1));

    assertThat(quota.admitStream("a", "a3")).contains("a2");
    assertThat(quota.admitStream("b", "b1")).isEmpty();
  }

  @Test
  void fullQuotaAdmitsOnlyAfterAStreamHasStalledOrEnded() {
    quota.admitStream("a", "a1");
    quota.admitStream("a", "a2");
    quota.admitStream("b", "b1");

    assertThatThrownBy(() -> quota.admitStream("c", "c1")).hasMessageStartingWith("BUSY");
    idleTimes.put("b1", StreamQuota.STALL_TIMEOUT);
    assertThat(quota.admitStream("c", "c1")).contains("b1");
    quota.removeStream("b1");
    assertThatThrownBy(() -> quota.admitStream("d", "d1")).hasMessageStartingWith("BUSY");
    quota.removeStream("a1");
    assertThat(quota.admitStream("d", "d1")).isEmpty();
  }
}
