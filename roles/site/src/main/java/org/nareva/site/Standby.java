package org.nareva.site;

import com.google.protobuf.ByteString;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nareva.documents.SiteHeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a site disconnected for as long as another process releases with its keys. It polls the
 * spend record meanwhile, because a report would replace that of the other process. Thread-safe.
 */
final class Standby {
  private static final Logger LOGGER = LoggerFactory.getLogger(Standby.class);
  private static final int MAX_INTERVAL_ROUNDS = 1024;

  /** Identifies this copy of the site in its requests for grants. It is never 0. */
  final long processId = new SecureRandom().nextLong() | 1;

  /** Doubles with each disconnection, since a reconnection beside a live copy can waste a round. */
  private int intervalRounds = 1;

  private long lastForeignRound;
  private @Nullable Thread thread;

  /** Closes the subscription until the process that released in {@code round} stops releasing. */
  synchronized void disconnectSite(SiteContext site, long round) {
    site.subscription().close();
    intervalRounds = Math.min(2 * intervalRounds, MAX_INTERVAL_ROUNDS);
    Duration period = site.config().getRoster().getSettings().schedule().period();
    Duration interval = period.plus(site.training().getDuration()).multipliedBy(intervalRounds);
    String siteId = site.config().getSelf().id();
    LOGGER.error(
        "{} has disconnected: another process with its keys released in round {}. It reconnects after {} s without such a release. Run only one copy of a site",
        siteId,
        round,
        interval.toSeconds());
    thread =
        Thread.ofVirtual()
            .name(siteId + "-standby")
            .start(() -> pollReleases(site, round, interval));
  }

  /** Returns the polling thread while the site is disconnected. */
  synchronized Optional<Thread> findRunningThread() {
    return Optional.ofNullable(thread);
  }

  /** Returns the other process's last round before the latest reconnection, or 0. */
  synchronized long getLastForeignRound() {
    return lastForeignRound;
  }

  private void pollReleases(SiteContext site, long firstRound, Duration interval) {
    long knownRound = firstRound;
    while (true) {
      try {
        Thread.sleep(interval);
        long latestRound =
            site.upstream().getSpend(ByteString.EMPTY).getHeadersList().stream()
                .mapToLong(header -> SiteHeader.parse(header).getRound())
                .max()
                .orElse(0);
        if (latestRound <= knownRound) {
          reconnectSite(site, knownRound);
          return;
        }
        knownRound = latestRound;
      } catch (InterruptedException _) {
        return;
      } catch (RuntimeException failure) {
        LOGGER.warn(
            "{} cannot read its spend record: {}",
            site.config().getSelf().id(),
            failure.toString());
      }
    }
  }

  private synchronized void reconnectSite(SiteContext site, long round) {
    LOGGER.info(
        "{} reconnects: no other process has released since round {}",
        site.config().getSelf().id(),
        round);
    lastForeignRound = round;
    thread = null;
    site.subscription().start();
  }
}
