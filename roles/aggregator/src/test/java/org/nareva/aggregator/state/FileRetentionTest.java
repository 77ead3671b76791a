package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.aggregator.v1.WitnessState;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;

class FileRetentionTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 28})
  void twoRegionsKeepEachVersion(int regionCount) {
    List<ByteString> records = TestChains.createChain(60, 1000);
    List<String> regionIds = IntStream.range(0, regionCount).mapToObj(Integer::toString).toList();

    List<List<BlobRef>> copies =
        regionIds.stream()
            .flatMap(id -> FileRetention.selectVersions(records, regionIds, id, Set.of()).stream())
            .map(FileRetention.Selection::replayFiles)
            .toList();

    for (ByteString record : records) {
      assertThat(copies)
          .filteredOn(RecordChains.getFiles(record)::equals)
          .hasSize(Math.min(2, regionCount));
    }
  }

  @Test
  void regionKeepsAVersionThatItCopiedForAnother() {
    List<ByteString> records = TestChains.createChain(1, 1000);
    List<String> regionIds = List.of("first", "second", "third");
    Set<BlobRef> files = Set.copyOf(RecordChains.getFiles(records.getFirst()));

    assertThat(FileRetention.selectVersions(records, regionIds, "third", Set.of())).isEmpty();
    assertThat(FileRetention.selectVersions(records, regionIds, "third", files)).hasSize(1);
  }

  @Test
  void regionKeepsTheFilesOfALostVersion() {
    List<ByteString> records = TestChains.createChain(2, 1000);
    WitnessState.Builder witness =
        WitnessState.newBuilder().addAllRecords(records).setWitnessedCount(2);
    records.forEach(record -> witness.addAllFiles(RecordChains.getFiles(record)));
    assertThat(FileRetention.selectRemovableFiles(witness.build(), List.of())).isEmpty();

    witness.addRecords(Version.newBuilder().setNumber(2).addLostVersions(1).build().toByteString());
    witness.getHeadBuilder().setIsLatest(true);
    assertThat(FileRetention.selectRemovableFiles(witness.build(), List.of()))
        .containsExactlyElementsOf(RecordChains.getFiles(records.getFirst()));
  }

  @ParameterizedTest
  @CsvSource({"1, 144", "12, 144", "100, 20", "4000, 1"})
  void regionKeepsNewestVersionsWithinLimits(long mebibytes, int expectedCount) {
    List<ByteString> records = TestChains.createChain(200, mebibytes << 20);

    assertThat(FileRetention.selectVersions(records, List.of("north"), "north", Set.of()))
        .extracting(FileRetention.Selection::replayFiles)
        .isEqualTo(
            records.reversed().stream().limit(expectedCount).map(RecordChains::getFiles).toList());
  }
}
