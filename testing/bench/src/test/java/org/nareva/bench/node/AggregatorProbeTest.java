package org.nareva.bench.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.replication.PayloadWriter;
import org.nareva.transport.ServerLimits;

class AggregatorProbeTest {
  /** The payloads of leader-failover.json have about 7,000,000 bytes. */
  @ParameterizedTest
  @ValueSource(longs = {6_800_000, 7_200_000, 16_000_000})
  void majorityStoresOverTwoMebibytesOfAHeldUpload(long size) {
    long offset = AggregatorProbe.computeHoldOffset(size);

    assertThat(offset - ServerLimits.MAX_UPLOAD_CHUNK_SIZE - PayloadWriter.MAX_MAJORITY_LAG)
        .isGreaterThan(2 << 20);
    assertThat(offset).isLessThanOrEqualTo(size / 2);
  }
}
