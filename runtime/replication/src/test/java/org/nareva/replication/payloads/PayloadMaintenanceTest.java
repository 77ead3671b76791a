package org.nareva.replication.payloads;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.storage.BlobId;

class PayloadMaintenanceTest {
  @ParameterizedTest
  @CsvSource({
    // A short history, 2,000 full-size versions, many small files, and the highest rate.
    "30, 1048576, 1",
    "2000, 8388608, 60",
    "100000, 100, 60",
    "14400, 8388608, 120"
  })
  void scrubPassTakesAnHourWithinTheRateLimits(int fileCount, int fileSize, int expectedMinutes) {
    BlobId id = BlobId.compute(new byte[fileSize]);
    long rate = PayloadMaintenance.computeScrubRate(Collections.nCopies(fileCount, id));

    assertThat(PayloadMaintenance.computeScrubDelay(id, rate).multipliedBy(fileCount))
        .isCloseTo(Duration.ofMinutes(expectedMinutes), Duration.ofSeconds(10));
  }
}
