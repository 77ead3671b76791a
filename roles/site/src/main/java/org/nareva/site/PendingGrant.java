package org.nareva.site;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.nareva.client.RoundSubscription;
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

  private final RoundSubscription subscription;
  private final long round;
  private final long createdAtNanos = System.nanoTime();
  private final long warningNanos;
  private final Thread timer;
  private boolean isClosed;
  private boolean hasWarned;

  /** The last expired grant whose renewal was requested. */
  private Grant usedAnswer = Grant.getDefaultInstance();

  /** Sends the request after {@code delay}. */
  PendingGrant(RoundSubscription subscription, GrantRequest request, Duration delay) {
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
   * Waits up to {@code timeout} for an answer that {@link #renewIfExpired} has not seen.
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

  /** Asks again, once for each expired grant. After a denial, the region answers by itself. */
  void renewIfExpired() {
    Grant answer = subscription.getGrant();
    if (isCurrent(answer) && !answer.hasRefusal() && !answer.equals(usedAnswer) && !isValid()) {
      usedAnswer = answer;
      subscription.sendReport();
    }
  }

  /** Cancels a request that is not sent yet. Withdrawing a sent one now would reveal this time. */
  @Override
  public synchronized void close() {
    isClosed = true;
    timer.interrupt();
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
    } catch (InterruptedException _) {
      return;
    }
    synchronized (this) {
      if (!isClosed) {
        subscription.updateReport(report -> report.setGrantRequest(request));
      }
    }
  }
}
