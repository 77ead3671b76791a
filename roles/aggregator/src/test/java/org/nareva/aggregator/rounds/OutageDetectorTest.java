package org.nareva.aggregator.rounds;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutageDetectorTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "failover, 1, 3, false",
    "partition, 1, 18, true",
    "heartbeat buffered during a pause, 18, 19, true"
  })
  void classifiesTheStartOfATerm(
      String cause, int heartbeatSeconds, int electionSeconds, boolean isOutage) {
    var detector = new OutageDetector(0);

    detector.recordHeartbeat(SECONDS.toNanos(heartbeatSeconds));

    assertThat(detector.followsOutage(SECONDS.toNanos(electionSeconds)))
        .as(cause)
        .isEqualTo(isOutage);
  }
}
