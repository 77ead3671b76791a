package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.aggregator.v1.CopyState;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;

class FileRetentionTest {
  private static final List<String> REGION_IDS = List.of("north", "south", "west");

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 28})
  void rotationAssignsOnlyTheNewestVersionsToTwoRegions(int regionCount) {
    List<ByteString> records = TestChains.createChain(300, 4000L << 20);
    List<String> regionIds = IntStream.range(0, regionCount).mapToObj(Integer::toString).toList();
    CopyState withoutFiles = createCopies(records).toBuilder().clearFiles().build();

    List<List<BlobRef>> copies =
        regionIds.stream()
            .flatMap(
                id ->
                    FileRetention.selectFiles(withoutFiles, regionIds, id).requiredFiles().stream())
            .toList();

    for (int number = 0; number < records.size(); number++) {
      assertThat(copies)
          .filteredOn(RecordChains.getFiles(records.get(number))::equals)
          .hasSize(number < 298 ? 0 : Math.min(2, regionCount));
    }
  }

  @Test
  void onlyOldDerivedFilesAreRemoved() {
    List<ByteString> records = createRoundRecords();
    BlobRef replacedFile = createFile("a replaced history's", 1);
    CopyState copies = createCopies(records).toBuilder().addFiles(replacedFile).build();

    assertThat(FileRetention.selectFiles(copies, REGION_IDS, "west").removableFiles())
        .containsExactly(getWeights(records, 2), getWeights(records, 1), getWeights(records, 0));
  }

  @Test
  void everyRegionKeepsTheApprovedModel() {
    List<ByteString> records = new ArrayList<>(createRoundRecords());
    records.add(
        Version.newBuilder()
            .setNumber(records.size())
            .setApprovedVersion(1)
            .build()
            .toByteString());

    for (String id : REGION_IDS) {
      FileRetention.Selection selection =
          FileRetention.selectFiles(createCopies(records), REGION_IDS, id);
      assertThat(selection.requiredFiles().getFirst()).containsExactly(getWeights(records, 1));
      assertThat(selection.removableFiles()).doesNotContain(getWeights(records, 1));
    }
  }

  /** Returns 5 records, of whose weights 2 fit the limit. */
  private static List<ByteString> createRoundRecords() {
    return IntStream.range(0, 5)
        .mapToObj(
            number ->
                Version.newBuilder()
                    .setNumber(number)
                    .setPackedAggregate(createFile("aggregate " + number, 1))
                    .setWeights(createFile("weights " + number, 200 << 20))
                    .build()
                    .toByteString())
        .toList();
  }

  private static BlobRef getWeights(List<ByteString> records, int number) {
    return Rounds.parseVersion(records.get(number)).getWeights();
  }

  private static BlobRef createFile(String name, long size) {
    return BlobRef.newBuilder().setHash(ByteString.copyFromUtf8(name)).setSize(size).build();
  }

  private static CopyState createCopies(List<ByteString> records) {
    CopyState.Builder copies =
        CopyState.newBuilder().addAllRecentRecords(records).setServedCount(records.size());
    records.forEach(record -> copies.addAllFiles(RecordChains.getFiles(record)));
    return copies.build();
  }
}
