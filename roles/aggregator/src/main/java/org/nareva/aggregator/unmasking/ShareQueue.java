package org.nareva.aggregator.unmasking;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.nareva.aggregator.group.GroupCommit;
import org.nareva.aggregator.group.GroupFailures;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.protocol.v1.ShareDelivery;
import org.nareva.protocol.v1.ShareDeliveryReply;
import org.nareva.protocol.v1.Signed;

/**
 * Delivers one spec's shares to one key holder. The regions' deliveries are merged into a few calls
 * in flight, so that the confirmations on which every grant depends never wait behind them.
 * Thread-safe.
 */
final class ShareQueue {
  /** A holder opens this many shares in about 0.1 s of one core. */
  private static final int FULL_BATCH_SITE_COUNT = 256;

  private record Share(String siteId, Signed header, ByteString sealedShare) {}

  /** Nobody waits for the result after {@code deadlineNanos}. */
  private record Submission(List<Share> shares, long deadlineNanos) {}

  final ByteString spec;
  private final int keyIndex;
  private final Function<ShareDelivery, ShareDeliveryReply> holder;
  private final GroupCommit<Submission, Set<String>> batches =
      new GroupCommit<>(this::sendBatch, each -> each.shares().size(), FULL_BATCH_SITE_COUNT);

  /** By site id, the header whose share the holder has opened. It has the hash of that share. */
  private final Map<String, Signed> openedHeaders = new ConcurrentHashMap<>();

  /** {@code keyIndex} is the index of the holder's key in {@code spec}. */
  ShareQueue(ByteString spec, int keyIndex, Function<ShareDelivery, ShareDeliveryReply> holder) {
    this.spec = spec;
    this.keyIndex = keyIndex;
    this.holder = holder;
  }

  /**
   * Sends the shares that the holder has not opened yet, and returns the sites whose shares it
   * cannot open.
   *
   * @throws org.nareva.protocol.RefusedException with the holder's refusal, or BUSY after {@code
   *     timeout}
   */
  Set<String> deliverShares(List<Signed> headers, ShareBundle bundle, Duration timeout)
      throws InterruptedException {
    List<Share> shares =
        IntStream.range(0, headers.size())
            .mapToObj(
                index ->
                    new Share(
                        bundle.getSites(index).getSiteId(),
                        headers.get(index),
                        bundle.getSites(index).getSealedShares(keyIndex)))
            .filter(this::isUnopened)
            .toList();
    if (shares.isEmpty()) {
      return Set.of();
    }
    Set<String> reportedIds =
        GroupFailures.awaitResult(
            batches
                .submit(new Submission(shares, System.nanoTime() + timeout.toNanos()))
                .copy()
                .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS));
    return shares.stream()
        .map(Share::siteId)
        .filter(reportedIds::contains)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private boolean isUnopened(Share share) {
    return !share.header().equals(openedHeaders.get(share.siteId()));
  }

  /** A site appears twice if its region's summary overtakes the forwarded shares. */
  private List<Set<String>> sendBatch(List<Submission> submissions) {
    Map<String, Share> shares = new LinkedHashMap<>();
    submissions.stream()
        .filter(submission -> submission.deadlineNanos() - System.nanoTime() > 0)
        .flatMap(submission -> submission.shares().stream())
        .filter(this::isUnopened)
        .forEach(share -> shares.put(share.siteId(), share));
    ShareDelivery.Builder delivery = ShareDelivery.newBuilder().setSpec(spec);
    shares
        .values()
        .forEach(share -> delivery.addHeaders(share.header()).addSealedShares(share.sealedShare()));
    Set<String> reportedIds =
        shares.isEmpty()
            ? Set.of()
            : Set.copyOf(holder.apply(delivery.build()).getUnopenableSitesList());
    shares.keySet().removeAll(reportedIds);
    shares.forEach((siteId, share) -> openedHeaders.put(siteId, share.header()));
    return Collections.nCopies(submissions.size(), reportedIds);
  }
}
