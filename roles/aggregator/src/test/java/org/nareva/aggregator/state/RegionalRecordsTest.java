package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nareva.aggregator.v1.CopyState;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;

class RegionalRecordsTest {
  @ParameterizedTest
  @CsvSource({"800000, true", "8000, false"})
  void prefetchesOnlyALargeTrainingCopy(long copySize, boolean isPrefetched) {
    BlobRef copy = BlobRef.newBuilder().setSize(copySize).build();
    Version version =
        Version.newBuilder()
            .setWeights(BlobRef.newBuilder().setSize(20 * copySize))
            .setTrainingCopy(copy)
            .build();
    CopyState copies =
        CopyState.newBuilder().addRecentRecords(version.toByteString()).setServedCount(1).build();

    assertThat(RegionalRecords.findPrefetchedFile(copies))
        .isEqualTo(isPrefetched ? Optional.of(copy) : Optional.empty());
  }
}
