package org.nareva.aggregator.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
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

    List<List<BlobRef>> copies =
        regionIds.stream()
            .flatMap(id -> selectFiles(records, regionIds, id, _ -> false).requiredFiles().stream())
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

    assertThat(selectFiles(records, REGION_IDS, "west").removableFiles())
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
      FileRetention.Selection selection = selectFiles(records, REGION_IDS, id);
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

  /** The region lists every file, also those that no record names. */
  private static FileRetention.Selection selectFiles(
      List<ByteString> records, List<String> regionIds, String regionId) {
    return selectFiles(records, regionIds, regionId, _ -> true);
  }

  private static FileRetention.Selection selectFiles(
      List<ByteString> records,
      List<String> regionIds,
      String regionId,
      Predicate<BlobRef> isCopied) {
    CopyState copies =
        CopyState.newBuilder().addAllRecentRecords(records).setServedCount(records.size()).build();
    var files =
        new FileRetention.Files() {
          @Override
          public boolean isCopied(BlobRef file) {
            return isCopied.test(file);
          }

          @Override
          public boolean isReplayFile(BlobRef file) {
            return records.stream()
                .anyMatch(record -> StoredFiles.listReplayFiles(record).contains(file));
          }
        };
    return FileRetention.selectFiles(copies, files, 0, regionIds, regionId);
  }
}
