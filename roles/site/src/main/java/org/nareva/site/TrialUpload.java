package org.nareva.site;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nareva.config.Settings;
import org.nareva.protocol.v1.Header;
import org.nareva.site.ledger.LedgerEntry;
import org.nareva.site.ledger.LedgerState;
import org.nareva.site.release.ReleaseSchedule;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a site whose last 2 paid releases got no receipt out of rounds, until it has uploaded as
 * many random bytes in the time that a release has. That costs no budget. Thread-safe.
 */
final class TrialUpload {
  private static final Logger LOGGER = LoggerFactory.getLogger(TrialUpload.class);

  /**
   * For this long, the site trains beside its first trial, so that a dropout misses no further
   * round.
   */
  private static final Duration FIRST_TRIAL_WAIT = Duration.ofSeconds(30);

  /** The round of the last release before the last trial that passed. */
  private volatile long passedRound;

  private volatile @Nullable Thread thread;

  /** Completes when the first trial has ended, or its wait. */
  private volatile CompletableFuture<Boolean> firstTrial = CompletableFuture.completedFuture(true);

  boolean isPending(LedgerState ledger) {
    return SiteStateMachine.needsTrialUpload(ledger, passedRound);
  }

  /** Returns whether a pending trial is no longer worth waiting for in a round. */
  boolean isOverdue(LedgerState ledger) {
    return firstTrial.isDone() && isPending(ledger);
  }

  /** Returns false at once unless the first trial is running. Otherwise waits for it. */
  boolean awaitFirstTrial() throws InterruptedException {
    try {
      return !firstTrial.isDone() && firstTrial.get();
    } catch (ExecutionException failure) {
      throw new IllegalStateException("firstTrial never fails", failure);
    }
  }

  /** Starts the trials if they are pending, once the last release can get no receipt any more. */
  void startIfPending(SiteContext site) {
    LedgerState ledger = site.ledger().getLastKnownState();
    LedgerEntry entry = ledger.lastEntry();
    if (entry != null
        && findRunningThread().isEmpty()
        && isPending(ledger)
        && SiteStateMachine.isClosed(ledger.getLastRound(), site.subscription().getView())) {
      firstTrial =
          new CompletableFuture<Boolean>()
              .completeOnTimeout(true, FIRST_TRIAL_WAIT.toNanos(), TimeUnit.NANOSECONDS);
      thread =
          Thread.ofVirtual()
              .name(site.config().getSelf().id() + "-trial-upload")
              .start(() -> runTrials(site, entry.getHeader()));
    }
  }

  /** Returns the thread of the trials until one has passed. An interrupt ends it. */
  Optional<Thread> findRunningThread() {
    return Optional.ofNullable(thread).filter(Thread::isAlive);
  }

  private void runTrials(SiteContext site, Header header) {
    try {
      while (true) {
        Settings settings = site.config().getRoster().getSettings();
        Duration timeout =
            ReleaseSchedule.create(site.training().getDuration(), settings.dimension())
                .getTrialTimeout(settings.schedule().deadline());
        if (site.upstream().uploadTrial(Math.max(1, header.getPayload().getSize()), timeout)) {
          LOGGER.info("{} passed its trial upload, and checks in again", header.getSiteId());
          passedRound = header.getRound();
        }
        firstTrial.complete(true);
        if (!isPending(site.ledger().getLastKnownState())) {
          return;
        }
        Thread.sleep(settings.schedule().getTrialInterval());
      }
    } catch (InterruptedException _) {
      // The node is stopping.
    }
  }
}
