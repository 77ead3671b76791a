package org.nareva.site;

import java.time.Duration;
import java.util.function.Predicate;
import org.nareva.client.Upstream;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.RoundView;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the region until interrupted, and keeps the latest view, which never goes back. */
final class Heartbeat implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Heartbeat.class);
  private static final Duration CONNECTED_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final String siteId;
  private final Upstream upstream;
  private RoundView view = RoundView.getDefaultInstance();
  private volatile long answeredAtNanos = System.nanoTime() - CONNECTED_TIMEOUT.toNanos();

  Heartbeat(String siteId, Upstream upstream) {
    this.siteId = siteId;
    this.upstream = upstream;
  }

  @Override
  public void run() {
    // Polling against the last answer, even a stale one, keeps the call a long poll.
    long knownRound = 0;
    Phase knownPhase = Phase.PHASE_IDLE;
    boolean failing = false;
    try {
      while (!Thread.interrupted()) {
        try {
          RoundView answer = upstream.poll(knownRound, knownPhase);
          knownRound = answer.getRound();

          failing = false;
          answeredAtNanos = System.nanoTime();
          publishView(answer);
          knownPhase =
              answer.getRound() == getView().getRound() && getView().getSpec().isEmpty()
                  ? Upstream.getKnownPhase(answer)
                  : answer.getPhase();
        } catch (RuntimeException failure) {
          if (!failing) {
            LOGGER.warn(
                "{} cannot poll its region, and will retry: {}", siteId, failure.toString());
          }
          failing = true;
          knownPhase = Phase.PHASE_IDLE;
          Thread.sleep(RETRY_DELAY);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  boolean isConnected() {
    return System.nanoTime() - answeredAtNanos < CONNECTED_TIMEOUT.toNanos();
  }

  synchronized RoundView getView() {
    return view;
  }

  /** Returns the latest view, as soon as it satisfies {@code condition}. */
  synchronized RoundView awaitView(Predicate<RoundView> condition) throws InterruptedException {
    while (!condition.test(view)) {
      wait();
    }
    return view;
  }

  private synchronized void publishView(RoundView answer) {
    if (SiteStateMachine.isLater(answer, view)) {
      view = answer;
      notifyAll();
    }
  }
}
