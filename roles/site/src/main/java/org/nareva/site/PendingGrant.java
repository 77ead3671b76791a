package org.nareva.site;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.nareva.client.RoundSubscription;
import org.nareva.client.Upstream;
import org.nareva.protocol.RefusedException;
import org.nareva.protocol.v1.Grant;
import org.nareva.protocol.v1.GrantRequest;
import org.nareva.site.release.ReleaseSchedule;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A site's request for the grant of one release. It joins the heartbeats at a fixed time of the
 * {@link ReleaseSchedule}, whatever training does, and overlaps the building of the release. Each
 * acknowledgement then renews the grant.
 */
final class PendingGrant implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PendingGrant.class);

  /** The wait for a grant after which the site logs its cause. */
  private static final Duration WARNING_DELAY = Duration.ofSeconds(10);

  private static final long FIRST_RENEWAL_DELAY_NANOS = Duration.ofMillis(500).toNanos();
  private static final int MAX_RENEWAL_DOUBLING_COUNT = 3;

  private final RoundSubscription subscription;
  private final long round;
  private final long createdAtNanos = System.nanoTime();
  private final long warningNanos;
  private final long releaseNanos;
  private final UploadProbes probes;
  private final Thread timer;
  private boolean isSent;
  private volatile boolean isClosed;
  private boolean hasWarned;

  /** The last expired grant whose renewal was scheduled. */
  private Grant usedAnswer = Grant.getDefaultInstance();

  private int expiryCount;
  private OptionalLong renewalNanos = OptionalLong.empty();

  /**
   * Sends the request after {@code delay}. Its probes outlast {@link #close} until {@code duration}
   * has passed, since their end would show the time of a failure.
   */
  PendingGrant(
      RoundSubscription subscription,
      Upstream upstream,
      GrantRequest request,
      Duration delay,
      Duration duration) {
    probes = new UploadProbes(subscription, upstream, this::isCurrent);
    releaseNanos = createdAtNanos + duration.toNanos();
    this.subscription = subscription;
    round = request.getRound();
    warningNanos = createdAtNanos + Math.max(0, delay.toNanos()) + WARNING_DELAY.toNanos();
    timer = Thread.ofVirtual().name("grant").start(() -> sendRequest(request, delay));
  }

  /** Returns whether the site may pay now. */
  boolean isValid() {
    Grant answer = subscription.getGrant();
    return isCurrent(answer)
        && !answer.hasRefusal()
        && System.nanoTime() - answer.getReportSentAtNanos()
            < TimeUnit.MILLISECONDS.toNanos(answer.getValidityMillis());
  }

  /**
   * Waits up to {@code timeout} for an answer that {@link #awaitRenewal} has not seen.
   *
   * @throws RefusedException if the region's refusal is final
   */
  void awaitAnswer(Duration timeout) throws InterruptedException {
    Grant answer =
        subscription.awaitGrant(
            next -> isCurrent(next) && !isDenial(next) && !next.equals(usedAnswer), timeout);
    if (isCurrent(answer) && answer.hasRefusal() && !isDenial(answer)) {
      throw new RefusedException(answer.getRefusal());
    }
    if (!hasWarned
        && isCurrent(answer)
        && isDenial(answer)
        && System.nanoTime() - warningNanos > 0) {
      hasWarned = true;
      LOGGER.warn("round {} is still unpaid: {}", round, answer.getRefusal().getDetail());
    }
  }

  /**
   * As {@link #awaitAnswer}, and asks again, once for each expired grant. After a denial, the
   * region answers by itself.
   */
  void awaitRenewal(Duration timeout) throws InterruptedException {
    Grant answer = subscription.getGrant();
    if (isCurrent(answer) && !answer.hasRefusal() && !answer.equals(usedAnswer) && !isValid()) {
      usedAnswer = answer;
      renewalNanos = OptionalLong.of(System.nanoTime() + drawRenewalDelayNanos(expiryCount++));
    }
    if (renewalNanos.isPresent()) {
      Duration delay = Duration.ofNanos(renewalNanos.getAsLong() - System.nanoTime());
      if (delay.isPositive()) {
        awaitAnswer(Comparators.min(timeout, delay));
        return;
      }
      renewalNanos = OptionalLong.empty();
      subscription.sendReport();
    }
    awaitAnswer(timeout);
  }

  /**
   * The first grant may expire while the release is built. Further ones expire in the queues of an
   * overloaded machine, which immediate requests would keep full.
   */
  static long drawRenewalDelayNanos(int previousExpiryCount) {
    if (previousExpiryCount == 0) {
      return 0;
    }
    long limitNanos =
        FIRST_RENEWAL_DELAY_NANOS << Math.min(previousExpiryCount - 1, MAX_RENEWAL_DOUBLING_COUNT);
    return ThreadLocalRandom.current().nextLong(limitNanos / 2, limitNanos);
  }

  /** Cancels a request that is not sent yet. Withdrawing a sent one now would reveal this time. */
  @Override
  public synchronized void close() {
    isClosed = true;
    if (!isSent) {
      timer.interrupt();
    }
  }

  /** An answer to an earlier report may come from a group that no longer serves the site. */
  private boolean isCurrent(Grant answer) {
    return answer.getRound() == round && answer.getReportSentAtNanos() - createdAtNanos >= 0;
  }

  private static boolean isDenial(Grant answer) {
    return RefusedException.isRetryable(answer.getRefusal());
  }

  private void sendRequest(GrantRequest request, Duration delay) {
    try {
      Thread.sleep(delay);
      synchronized (this) {
        if (isClosed) {
          return;
        }
        isSent = true;
        subscription.updateReport(report -> report.setGrantRequest(request));
      }
      probes.run(() -> !isClosed || System.nanoTime() - releaseNanos < 0);
    } catch (InterruptedException _) {
      // The request is cancelled.
    }
  }
}
