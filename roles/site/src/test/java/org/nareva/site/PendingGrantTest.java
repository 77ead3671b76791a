package org.nareva.site;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PendingGrantTest {
  @ParameterizedTest
  @CsvSource({"0, 0", "1, 500", "2, 1000", "4, 4000", "100, 4000"})
  void renewalDelayDoublesAfterTheFirstExpiry(int previousExpiryCount, long maxMillis) {
    long maxNanos = maxMillis * 1_000_000;

    assertThat(PendingGrant.drawRenewalDelayNanos(previousExpiryCount))
        .isBetween(maxNanos / 2, maxNanos);
  }
}
