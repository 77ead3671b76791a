package org.nareva.aggregator.checkpoint;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.nareva.protocol.Hashes;

/** The records and roster files that a national replica can send to key holders. Thread-safe. */
final class KnownBlobs {
  /** In bytes: several pages of records, and the largest rosters. */
  private static final long MAX_CACHED_SIZE = 8 << 20;

  private final Cache<ByteString, ByteString> recentBlobs =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHED_SIZE)
          .weigher((ByteString _, ByteString blob) -> blob.size())
          .build();

  private volatile List<ByteString> chain = List.of();

  void addBlob(ByteString blob) {
    recentBlobs.put(Hashes.compute(blob), blob);
  }

  /** Returns no bytes unless the blob was added or read recently. */
  ByteString getRecent(ByteString hash) {
    return Objects.requireNonNullElse(recentBlobs.getIfPresent(hash), ByteString.EMPTY);
  }

  /** {@code records} are immutable, and stay where they are stored. */
  void setChain(List<ByteString> records) {
    chain = records;
  }

  /**
   * Returns a function from a hash to its blob, or to no bytes, for one thread. It searches the
   * chain downward from its last result, which is the order in which a holder asks.
   */
  UnaryOperator<ByteString> createReader() {
    List<ByteString> records = chain;
    return new UnaryOperator<>() {
      private int lastIndex = records.size() - 1;

      @Override
      public ByteString apply(ByteString hash) {
        ByteString recent = getRecent(hash);
        if (!recent.isEmpty() || hash.isEmpty()) {
          return recent;
        }
        for (int distance = 0; distance < records.size(); distance++) {
          int index = Math.floorMod(lastIndex - distance, records.size());
          ByteString record = records.get(index);
          if (Hashes.compute(record).equals(hash)) {
            lastIndex = index;
            return record;
          }
        }
        return ByteString.EMPTY;
      }
    };
  }
}
