package org.nareva.aggregator.unmasking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Reason;
import org.nareva.protocol.v1.ShareBundle;
import org.nareva.protocol.v1.ShareDelivery;
import org.nareva.protocol.v1.ShareDeliveryReply;
import org.nareva.protocol.v1.Signed;

/** Each header's body is its site's id, and the holder cannot open the share of "faulty". */
@Timeout(60)
class ShareQueueTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final List<List<String>> calls = new CopyOnWriteArrayList<>();
  private final Semaphore startedCalls = new Semaphore(0);
  private final Semaphore replyPermits = new Semaphore(0);
  private final ShareQueue queue = new ShareQueue(ByteString.EMPTY, 0, this::answerCall);

  @Test
  void sendsAShareAgainOnlyIfTheHolderCouldNotOpenIt() throws Exception {
    replyPermits.release(2);

    assertThat(deliverShares(TIMEOUT, "a", "faulty")).containsExactly("faulty");
    assertThat(deliverShares(TIMEOUT, "a", "b", "faulty")).containsExactly("faulty");
    assertThat(deliverShares(TIMEOUT, "a", "b")).isEmpty();

    assertThat(calls).containsExactly(List.of("a", "faulty"), List.of("b", "faulty"));
  }

  @Test
  void mergesTheDeliveriesBehindFourCallsAndReportsEachRegionsOwnSites() throws Exception {
    for (int index = 0; index < 4; index++) {
      var _ = startDelivery("early-" + index);
      startedCalls.acquire();
    }
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(() -> deliverShares(Duration.ofMillis(1), "expired"))
        .extracting(RefusedException::getReason)
        .isEqualTo(Reason.BUSY);
    List<FutureTask<Set<String>>> deliveries = new ArrayList<>();
    deliveries.add(startDelivery("a", "b"));
    deliveries.add(startDelivery("b", "faulty"));

    replyPermits.release(5);

    assertThat(deliveries.get(0).get()).isEmpty();
    assertThat(deliveries.get(1).get()).containsExactly("faulty");
    assertThat(calls.subList(4, calls.size())).containsExactly(List.of("a", "b", "faulty"));
  }

  /** Returns once the delivery waits for its result. */
  private FutureTask<Set<String>> startDelivery(String... siteIds) throws InterruptedException {
    var task = new FutureTask<>(() -> deliverShares(TIMEOUT, siteIds));
    Thread thread = Thread.startVirtualThread(task);
    while (!(LockSupport.getBlocker(thread) instanceof ForkJoinPool.ManagedBlocker)) {
      Thread.sleep(1);
    }
    return task;
  }

  private Set<String> deliverShares(Duration timeout, String... siteIds)
      throws InterruptedException {
    List<Signed> headers = new ArrayList<>();
    ShareBundle.Builder bundle = ShareBundle.newBuilder();
    for (String siteId : siteIds) {
      headers.add(Signed.newBuilder().setBody(ByteString.copyFromUtf8(siteId)).build());
      bundle.addSitesBuilder().setSiteId(siteId).addSealedShares(ByteString.EMPTY);
    }
    return queue.deliverShares(headers, bundle.build(), timeout);
  }

  private ShareDeliveryReply answerCall(ShareDelivery delivery) {
    List<String> siteIds =
        delivery.getHeadersList().stream().map(header -> header.getBody().toStringUtf8()).toList();
    calls.add(siteIds);
    startedCalls.release();
    replyPermits.acquireUninterruptibly();
    return ShareDeliveryReply.newBuilder()
        .addAllUnopenableSites(siteIds.stream().filter("faulty"::equals).toList())
        .build();
  }
}
