package org.nareva.aggregator.state;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.nareva.documents.Versions;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.BlobRef;
import org.nareva.protocol.v1.ChainRequest;
import org.nareva.protocol.v1.Version;
import org.nareva.protocol.v1.VersionChain;

/** Operations on lists of consecutive serialized {@code Version} records, oldest first. */
public final class RecordChains {
  /** A region accepts messages of 272 KiB, and an update also carries the barred sites. */
  private static final int MAX_PAGE_SIZE = 128 << 10;

  /** In bytes: about 500 records. */
  private static final int MAX_EXCERPT_SIZE = 256 << 10;

  private RecordChains() {}

  /** Returns the length of the common prefix of two chains that start at version 0. */
  public static int countCommonRecords(List<ByteString> first, List<ByteString> second) {
    int count = Math.min(first.size(), second.size());
    while (count > 0 && !first.get(count - 1).equals(second.get(count - 1))) {
      count--;
    }
    return count;
  }

  /** Returns a view of {@code prefix} followed by {@code records}, which copies neither. */
  public static List<ByteString> concatenate(List<ByteString> prefix, List<ByteString> records) {
    return Lists.transform(
        ContiguousSet.closedOpen(0, prefix.size() + records.size()).asList(),
        index -> index < prefix.size() ? prefix.get(index) : records.get(index - prefix.size()));
  }

  /**
   * Returns whether {@code records} continue {@code prefix}, which starts at version 0.
   *
   * @throws org.nareva.protocol.RefusedException MALFORMED if a record cannot be parsed
   */
  public static boolean isContinuation(List<ByteString> prefix, List<ByteString> records) {
    long number = prefix.size();
    ByteString previousHash =
        prefix.isEmpty() ? ByteString.EMPTY : Hashes.compute(prefix.getLast());
    for (ByteString record : records) {
      Version version = Versions.parse(record);
      if (version.getNumber() != number++ || !version.getPreviousHash().equals(previousHash)) {
        return false;
      }
      previousHash = Hashes.compute(record);
    }
    return true;
  }

  /** Returns whether {@code records} continue some prefix of {@code chain}. */
  static boolean isAttached(List<ByteString> chain, List<ByteString> records) {
    long firstNumber = Versions.parse(records.getFirst()).getNumber();
    return firstNumber <= chain.size()
        && isContinuation(chain.subList(0, (int) firstNumber), records);
  }

  /** Returns whether {@code chain}, which starts at version 0, has {@code record}. */
  public static boolean containsRecord(List<ByteString> chain, ByteString record) {
    long number = Versions.parse(record).getNumber();
    return number < chain.size() && chain.get((int) number).equals(record);
  }

  /** Returns the records from {@code firstIndex} on that fit one message. */
  public static List<ByteString> getPage(List<ByteString> records, long firstIndex) {
    int startIndex = Math.clamp(firstIndex, 0, records.size());
    int endIndex = startIndex;
    for (int size = 0; endIndex < records.size() && size < MAX_PAGE_SIZE; endIndex++) {
      size += records.get(endIndex).size();
    }
    return records.subList(startIndex, endIndex);
  }

  /** Answers a reader's {@code request}, whose last record {@code chain} must have. */
  public static VersionChain createExcerpt(List<ByteString> chain, ChainRequest request) {
    VersionChain.Builder excerpt = VersionChain.newBuilder();
    int number = (int) request.getLast();
    int size = 0;
    do {
      excerpt.addRecords(chain.get(number));
      size += chain.get(number--).size();
    } while (number >= Math.max(0, request.getFirst()) && size < MAX_EXCERPT_SIZE);
    return excerpt.build();
  }

  /** Returns every file that {@code record} names, its roster included, each once. */
  public static List<BlobRef> getFiles(ByteString record) {
    Version version = Rounds.parseVersion(record);
    return Stream.concat(
            Rounds.getArtifacts(version).stream(),
            version.hasRoster() ? Stream.of(version.getRoster()) : Stream.empty())
        .distinct()
        .toList();
  }
}
