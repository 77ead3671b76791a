package org.nareva.aggregator.spend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.nareva.aggregator.group.GroupFailures;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.HeaderBatch;
import org.nareva.protocol.v1.HeaderBatchReply;
import org.nareva.protocol.v1.Offer;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.Signed;

class HeaderForwarderTest {
  @Test
  void batchesByRoundAndFailsOnlyStaleHeaders() throws InterruptedException {
    Offer stale = createOffer(2, "stale");
    var replyAllowed = new CountDownLatch(1);
    List<HeaderBatch> batches = new CopyOnWriteArrayList<>();
    var forwarder =
        new HeaderForwarder(
            batch -> {
              batches.add(batch);
              replyAllowed.await();
              return HeaderBatchReply.newBuilder().addStaleHeaders(stale.getHeaders(0)).build();
            });

    CompletableFuture<?> firstResult = forwarder.forwardHeader(createOffer(1, "first"));
    CompletableFuture<?> secondResult = forwarder.forwardHeader(createOffer(2, "second"));
    CompletableFuture<?> staleResult = forwarder.forwardHeader(stale);
    assertThat(firstResult).isNotDone();
    replyAllowed.countDown();

    GroupFailures.awaitResult(CompletableFuture.allOf(firstResult, secondResult));
    assertRefused(staleResult, Reason.STALE_TOTAL);
    assertThat(batches)
        .filteredOn(batch -> batch.getRound() == 2)
        .flatMap(HeaderBatch::getHeadersList)
        .map(header -> header.getBody().toStringUtf8())
        .containsExactly("second", "stale");
  }

  @Test
  void unknownOutcomeIsRetryable() {
    var forwarder =
        new HeaderForwarder(
            _ -> {
              throw new IllegalStateException("timeout");
            });

    assertRefused(forwarder.forwardHeader(createOffer(1, "first")), Reason.BUSY);
  }

  private static void assertRefused(CompletableFuture<?> result, Reason reason) {
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(() -> GroupFailures.awaitResult(result))
        .satisfies(refusal -> assertThat(refusal.getReason()).isEqualTo(reason));
  }

  private static Offer createOffer(long round, String body) {
    return Offer.newBuilder()
        .setRound(round)
        .addHeaders(Signed.newBuilder().setBody(ByteString.copyFromUtf8(body)))
        .build();
  }
}
