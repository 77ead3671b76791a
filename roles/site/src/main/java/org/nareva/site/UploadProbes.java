package org.nareva.site;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.nareva.client.RoundSubscription;
import org.nareva.client.Upstream;
import org.nareva.protocol.v1.Grant;

/**
 * Uploads random bytes while the answer to the site's grant request asks for them, so that the
 * region can measure its capacity before anyone pays. Only those answers decide the timing.
 */
final class UploadProbes {
  private static final int MAX_PROBE_COUNT = 16;
  private static final long FIRST_PROBE_SIZE = 64 << 10;
  private static final long MAX_PROBE_SIZE = 32 << 20;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final RoundSubscription subscription;
  private final Upstream upstream;
  private final Predicate<Grant> isCurrent;
  private volatile long probeSize = FIRST_PROBE_SIZE;

  UploadProbes(RoundSubscription subscription, Upstream upstream, Predicate<Grant> isCurrent) {
    this.subscription = subscription;
    this.upstream = upstream;
    this.isCurrent = isCurrent;
  }

  /** Returns within {@link #POLL_INTERVAL} once {@code isRequestOpen} is false. */
  void run(BooleanSupplier isRequestOpen) throws InterruptedException {
    if (!awaitProbeRequest(/* isExpected= */ true, isRequestOpen)) {
      return;
    }
    // A leader whose own link is the slow one must be replaced, even if it admits nobody.
    try (var _ = upstream.watchLinks()) {
      do {
        Grant answer = subscription.getGrant();
        Thread sender = Thread.ofVirtual().name("probe").start(() -> sendProbes(answer));
        try {
          var _ = awaitProbeRequest(/* isExpected= */ false, isRequestOpen);
        } finally {
          // The rest of a probe would delay the site's own release.
          sender.interrupt();
        }
      } while (awaitProbeRequest(/* isExpected= */ true, isRequestOpen));
    }
  }

  /** Returns false if the grant request ends first. */
  private boolean awaitProbeRequest(boolean isExpected, BooleanSupplier isRequestOpen)
      throws InterruptedException {
    Predicate<Grant> condition = answer -> requestsProbe(answer) == isExpected;
    while (isRequestOpen.getAsBoolean()) {
      if (condition.test(subscription.awaitGrant(condition, POLL_INTERVAL))) {
        return true;
      }
    }
    return false;
  }

  private boolean requestsProbe(Grant answer) {
    return isCurrent.test(answer) && answer.getProbeNumber() > 0;
  }

  private void sendProbes(Grant first) {
    try {
      for (Grant answer = first; requestsProbe(answer); ) {
        for (int count = 0; count < MAX_PROBE_COUNT; count++) {
          probeSize = Math.clamp(upstream.uploadProbe(probeSize, PROBE_TIMEOUT), 1, MAX_PROBE_SIZE);
        }
        int number = answer.getProbeNumber();
        do {
          answer = subscription.awaitGrant(next -> next.getProbeNumber() != number, POLL_INTERVAL);
        } while (answer.getProbeNumber() == number);
      }
    } catch (InterruptedException _) {
      // The region has its measurement.
    }
  }
}
