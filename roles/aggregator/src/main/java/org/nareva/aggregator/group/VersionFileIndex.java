package org.nareva.aggregator.group;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.nareva.aggregator.state.RecordChains;
import org.nareva.aggregator.state.Rounds;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.Version;

/** Finds the records that name a file. Each lookup first indexes the new ones. Thread-safe. */
final class VersionFileIndex {
  private final Supplier<List<ByteString>> chain;
  private final HashIndex index;
  private List<ByteString> indexedChain = List.of();

  VersionFileIndex(Supplier<List<ByteString>> chain, MappedPages store) {
    this.chain = chain;
    index = new HashIndex(store);
  }

  /**
   * Returns the numbers of the records that may name {@code file}, of which some may have been
   * discarded since. For a roster, it returns only the first of each run of records.
   */
  synchronized Stream<Integer> findNumbers(BlobRef file) {
    List<ByteString> records = chain.get();
    int number = RecordChains.countCommonRecords(indexedChain, records);
    BlobRef roster = BlobRef.getDefaultInstance();
    if (number > 0 && number < records.size()) {
      roster = Rounds.parseVersion(records.get(number - 1)).getRoster();
    }
    for (; number < records.size(); number++) {
      Version version = Rounds.parseVersion(records.get(number));
      for (BlobRef artifact : Rounds.getArtifacts(version)) {
        index.addPosition(artifact.getHash(), number);
      }
      if (!version.getRoster().equals(roster)) {
        roster = version.getRoster();
        index.addPosition(roster.getHash(), number);
      }
    }
    indexedChain = records;
    return index.findPositions(file.getHash()).boxed();
  }
}
