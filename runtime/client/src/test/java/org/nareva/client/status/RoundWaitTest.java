package org.nareva.client.status;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.protocol.v1.RoundTiming;

class RoundWaitTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1100 | 21000 | 22000 | 22500 | uploads, 19.9 s: north, hospital",
        "1100 | 3000 | 22000 | 22500 | summary, 19.0 s: north",
        "31000 | 33000 | 34000 | 34500 | check-in, 30.0 s",
        "1100 | 3000 | 4000 | 14000 | unmasking, 10.0 s"
      })
  void namesTheLongestStep(
      long specAt, long regionalSealAt, long manifestAt, long endedAt, String expected) {
    var common = RoundTiming.newBuilder().setOpenedAtMillis(1000).setSpecAtMillis(specAt).build();
    var national =
        common.toBuilder()
            .setSealedAtMillis(manifestAt)
            .setEndedAtMillis(endedAt)
            .setAwaitedChildId("north");
    var regional =
        common.toBuilder()
            .setSealedAtMillis(regionalSealAt)
            .setEndedAtMillis(manifestAt)
            .setAwaitedChildId("hospital");

    assertThat(RoundWait.create(national.build(), regional.build())).hasToString(expected);
  }
}
