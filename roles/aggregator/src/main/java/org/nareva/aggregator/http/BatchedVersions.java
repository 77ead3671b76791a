package org.nareva.aggregator.http;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.nareva.aggregator.serving.CallBatcher;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.ChainRequest;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.SignedVersion;
import org.nareva.protocol.v1.VersionChain;

/** Answers any number of readers with at most 7 concurrent reads at the national group. */
public final class BatchedVersions implements VersionSource, AutoCloseable {
  /** Covers a read in progress and the caller's own, which take up to 5 s each at a region. */
  private static final Duration TIMEOUT = Duration.ofSeconds(12);

  private final VersionSource source;
  private final CallBatcher<OptionalLong, SignedVersion> latestReads =
      new CallBatcher<>("version read", 1, TIMEOUT);
  private final CallBatcher<OptionalLong, SignedVersion> numberedReads =
      new CallBatcher<>("version read", 4, TIMEOUT);
  private final CallBatcher<ChainRequest, VersionChain> chainReads =
      new CallBatcher<>("chain read", 2, TIMEOUT);

  public BatchedVersions(VersionSource source) {
    this.source = source;
  }

  @Override
  public SignedVersion getVersion(OptionalLong number) throws InterruptedException {
    return callBatched(
        number.isEmpty() ? latestReads : numberedReads, number, () -> source.getVersion(number));
  }

  @Override
  public List<ByteString> listFinalRecords() {
    return source.listFinalRecords();
  }

  @Override
  public Optional<ByteString> findRecord(long number) {
    return source.findRecord(number);
  }

  @Override
  public VersionChain getChain(ChainRequest request) throws InterruptedException {
    // Unknown fields would enlarge the queued keys.
    ChainRequest range =
        ChainRequest.newBuilder().setFirst(request.getFirst()).setLast(request.getLast()).build();
    return callBatched(chainReads, range, () -> source.getChain(range));
  }

  @Override
  public void close() {
    latestReads.close();
    numberedReads.close();
    chainReads.close();
  }

  private static <K, V> V callBatched(CallBatcher<K, V> reads, K key, Callable<V> read)
      throws InterruptedException {
    try {
      return reads.call(key, read);
    } catch (IOException e) {
      throw new RefusedException(Reason.BUSY, "the read failed: " + e.getMessage());
    }
  }
}
