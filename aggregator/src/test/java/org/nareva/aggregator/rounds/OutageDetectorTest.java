package org.nareva.aggregator.rounds;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nareva.protocol.config.Schedule;
import org.opentest4j.MultipleFailuresError;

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

  @Test
  @ExpectedToFail(
      value = "a successor extends the round only within 5 s of the end of the outage",
      withExceptions = MultipleFailuresError.class)
  void termThatStartsDuringTheExtensionFollowsTheOutage() {
    var detector = new OutageDetector(0);
    long outageEndSeconds = Schedule.DEFAULT.deadline().toSeconds();
    long electionSeconds = outageEndSeconds + Schedule.DEFAULT.grace().toSeconds() / 10;
    assertThat(detector.followsOutage(SECONDS.toNanos(outageEndSeconds))).isTrue();
    for (long seconds = outageEndSeconds; seconds < electionSeconds; seconds++) {
      detector.recordHeartbeat(SECONDS.toNanos(seconds));
    }

    boolean extendsRound = detector.followsOutage(SECONDS.toNanos(electionSeconds));

    assertSoftly(softly -> softly.assertThat(extendsRound).isTrue());
  }
}
