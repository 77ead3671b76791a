package org.nareva.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.nareva.client.VerificationException.Kind;
import org.nareva.protocol.Hashes;
import org.nareva.protocol.v1.Version;

/** The hashes of the versions that a reader has verified, which form one chain. Thread-safe. */
final class SeenVersions {
  /** Returns untrusted records from {@code last} down to {@code first}, or a prefix of them. */
  @FunctionalInterface
  interface ChainSource {
    List<ByteString> fetchRecords(long first, long last) throws IOException, InterruptedException;
  }

  /** The keys are consecutive. */
  private final NavigableMap<Long, ByteString> hashesByNumber = new TreeMap<>();

  /** Adds a signed version and the records that link it, or throws and changes nothing. */
  synchronized void addVersion(long number, ByteString hash, ChainSource source)
      throws IOException, InterruptedException {
    Map<Long, ByteString> chain = Map.of(number, hash);
    if (!hashesByNumber.isEmpty()) {
      long neighbor = Math.clamp(number, hashesByNumber.firstKey(), hashesByNumber.lastKey());
      ByteString neighborHash = Objects.requireNonNull(hashesByNumber.get(neighbor));
      chain =
          number >= neighbor
              ? fetchChain(source, neighbor, number, hash)
              : fetchChain(source, number, neighbor, neighborHash);
      if (!hash.equals(chain.get(number)) || !neighborHash.equals(chain.get(neighbor))) {
        throw new VerificationException(
            Kind.FORK,
            number,
            "the history has forked: version %d is not in one chain with the version %d seen before"
                .formatted(number, neighbor));
      }
    }
    hashesByNumber.putAll(chain);
  }

  private static Map<Long, ByteString> fetchChain(
      ChainSource source, long first, long last, ByteString lastHash)
      throws IOException, InterruptedException {
    Map<Long, ByteString> chain = new HashMap<>(Map.of(last, lastHash));
    List<ByteString> records = List.of();
    for (long number = last; number > first; number--) {
      records =
          records.size() > 1
              ? records.subList(1, records.size())
              : source.fetchRecords(first + 1, number);
      if (records.isEmpty() || !Hashes.compute(records.getFirst()).equals(chain.get(number))) {
        throw new VerificationException(
            Kind.HASH, number, "the record of version " + number + " has a wrong hash");
      }
      chain.put(number - 1, Version.parseFrom(records.getFirst()).getPreviousHash());
    }
    return chain;
  }
}
