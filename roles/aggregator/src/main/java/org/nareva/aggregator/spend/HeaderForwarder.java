package org.nareva.aggregator.spend;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.group.GroupCommit;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.HeaderBatch;
import org.nareva.protocol.v1.HeaderBatchReply;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Reason;

/** Has the national tier record the headers that a region's sites offer, in batches. */
public final class HeaderForwarder {
  static final int MAX_BATCH_SIZE = 256;

  /** The call to the national leader. It must have a timeout. */
  @FunctionalInterface
  public interface Sender {
    HeaderBatchReply sendBatch(HeaderBatch batch) throws InterruptedException;
  }

  private final Sender sender;

  private long round;
  private @Nullable GroupCommit<Offer, HeaderBatchReply> commits;

  public HeaderForwarder(Sender sender) {
    this.sender = sender;
  }

  /** Completes once the offer's header is recorded, or else with a {@link RefusedException}. */
  public CompletableFuture<?> forwardHeader(Offer offer) {
    if (commits == null || round != offer.getRound()) {
      round = offer.getRound();
      commits = new GroupCommit<>(this::sendOffers, _ -> 1, MAX_BATCH_SIZE);
    }
    return commits
        .submit(offer)
        .thenAccept(
            reply -> {
              if (reply.getStaleHeadersList().contains(offer.getHeaders(0))) {
                throw new RefusedException(
                    Reason.STALE_TOTAL,
                    "the header does not continue the site's highest header at the national tier");
              }
            });
  }

  private List<HeaderBatchReply> sendOffers(List<Offer> offers) throws InterruptedException {
    HeaderBatch.Builder batch = HeaderBatch.newBuilder().setRound(offers.getFirst().getRound());
    offers.forEach(offer -> batch.addHeaders(offer.getHeaders(0)));
    try {
      return Collections.nCopies(offers.size(), sender.sendBatch(batch.build()));
    } catch (RefusedException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new RefusedException(
          Reason.BUSY, "the national tier has not recorded the header: " + e.getMessage());
    }
  }
}
