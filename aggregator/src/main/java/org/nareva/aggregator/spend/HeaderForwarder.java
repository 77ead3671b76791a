package org.nareva.aggregator.spend;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.HeaderBatch;
import org.nareva.protocol.v1.HeaderBatchReply;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Reason;

/**
 * Has the national tier record the headers that a region's sites offer. It is a group commit: one
 * batch is in flight, and a header that arrives after an idle interval is not delayed.
 */
public final class HeaderForwarder {
  static final int MAX_BATCH_SIZE = 256;

  /** Equal to the interval of the region's own commits, which run in parallel with these. */
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The call to the national leader. It must have a timeout. */
  @FunctionalInterface
  public interface Sender {
    HeaderBatchReply sendBatch(HeaderBatch batch) throws InterruptedException;
  }

  private final Sender sender;

  /** In order of arrival. A site that retries shares the result of its first call. */
  private final Map<Offer, CompletableFuture<Offer>> pending = new LinkedHashMap<>();

  private boolean running;

  public HeaderForwarder(Sender sender) {
    this.sender = sender;
  }

  /** Completes once the offer's header is recorded, or else with a {@link RefusedException}. */
  public synchronized CompletableFuture<?> forwardHeader(Offer offer) {
    if (!running) {
      running = true;
      Thread.ofVirtual().name("header-forwarder").start(this::sendBatches);
    }
    return pending.computeIfAbsent(offer, _ -> new CompletableFuture<>());
  }

  private void sendBatches() {
    for (var results = takeBatch(); !results.isEmpty(); results = takeBatch()) {
      long nextBatchNanos = System.nanoTime() + INTERVAL_NANOS;
      sendBatch(results);
      Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(nextBatchNanos - System.nanoTime()));
    }
  }

  /** Removes the oldest offers that share a round. An empty result ends the sending thread. */
  private synchronized Map<Offer, CompletableFuture<Offer>> takeBatch() {
    long round = pending.keySet().stream().findFirst().map(Offer::getRound).orElse(0L);
    Map<Offer, CompletableFuture<Offer>> results = new LinkedHashMap<>();
    pending.entrySet().stream()
        .filter(entry -> entry.getKey().getRound() == round)
        .limit(MAX_BATCH_SIZE)
        .forEach(entry -> results.put(entry.getKey(), entry.getValue()));
    pending.keySet().removeAll(results.keySet());
    running = !results.isEmpty();
    return results;
  }

  private void sendBatch(Map<Offer, CompletableFuture<Offer>> results) {
    HeaderBatch.Builder batch = HeaderBatch.newBuilder();
    results
        .keySet()
        .forEach(offer -> batch.setRound(offer.getRound()).addHeaders(offer.getHeaders(0)));
    RefusedException refusal;
    try {
      HeaderBatchReply reply = sender.sendBatch(batch.build());
      results.forEach(
          (offer, result) -> {
            if (!reply.getStaleHeadersList().contains(offer.getHeaders(0))) {
              result.complete(offer);
            }
          });
      refusal =
          new RefusedException(
              Reason.STALE_TOTAL,
              "the header does not continue the site's highest header at the national tier");
    } catch (RefusedException e) {
      refusal = e;
    } catch (InterruptedException | RuntimeException e) {
      refusal =
          new RefusedException(
              Reason.BUSY, "the national tier has not recorded the header: " + e.getMessage());
    }
    for (CompletableFuture<Offer> result : results.values()) {
      result.completeExceptionally(refusal); // No effect on a completed result.
    }
  }
}
