package org.nareva.aggregator.rounds;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.group.GroupFailures;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.state.PaidRounds;
import org.nareva.aggregator.unmasking.KeyHolders;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Roster;
import org.nareva.documents.RoundSpec;
import org.nareva.protocol.v1.Signed;
import org.nareva.replication.Futures;

/** Keeps the national leader's knowledge of the round's keys current. Thread-safe. */
final class RoundKeyMonitor {
  /** A holder that restarts loses its key. */
  private static final Duration MIN_REFRESH_INTERVAL = Duration.ofMillis(500);

  private static final Duration MAX_REFRESH_INTERVAL = Duration.ofSeconds(1);

  /** The age of a confirmation shortens every lease, as that of a region's heartbeat does. */
  private static final Duration CONFIRMATION_INTERVAL = Duration.ofMillis(250);

  /** An older report predates a stall or a recovery of this leader. */
  private static final Duration REPORT_VALIDITY = Duration.ofSeconds(10);

  /** Without a check_in_window, the wait for the last two holders in each of two requests. */
  private static final Duration SHORT_LINGER = Duration.ofMillis(300);

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private record RoundReport(long round, long rosterVersion, PaidRounds.KeyReport report) {}

  private final LocalReplica replica;
  private final KeyHolders keyHolders;
  private final TierRole role;
  private volatile @Nullable RoundReport latest;
  private volatile boolean reachesRegion;

  RoundKeyMonitor(LocalReplica replica, KeyHolders keyHolders, TierRole role) {
    this.role = role;
    this.replica = replica;
    this.keyHolders = keyHolders;
  }

  /** Returns null unless the holders have just been asked about {@code round}. */
  PaidRounds.@Nullable KeyReport getReport(long round) {
    RoundReport current = latest;
    return current != null
            && current.round() == round
            && current.rosterVersion() == replica.getRoster().getVersion()
            && System.nanoTime() - current.report().requestedAtNanos() < REPORT_VALIDITY.toNanos()
        ? current.report()
        : null;
  }

  /** Returns whether a request made since {@code sinceNanos} has confirmed the round's spec. */
  boolean confirmsSpec(Round round, long sinceNanos) {
    RoundReport current = latest;
    return current != null
        && current.report().requestedAtNanos() - sinceNanos >= 0
        && PaidRounds.confirmsSpec(round, getReport(round.getNumber()));
  }

  /**
   * Returns whether a region answered while the keys were last fetched. Their subscriptions do not
   * show that, since a record travels on connections in the other direction.
   */
  boolean reachesRegion() {
    return reachesRegion;
  }

  /** Fetches the keys for the spec of {@code round}, until the thread is interrupted. */
  void collectKeys(long round) throws InterruptedException {
    long firstNanos = System.nanoTime();
    // In round 1, holders may still be starting.
    boolean usesShortLinger = round > 1 && replica.getSchedule().checkInWindow() == null;
    for (long attempt = 1; ; attempt++) {
      long startNanos = System.nanoTime();
      long rosterVersion = replica.getRoster().getVersion();
      Duration linger = usesShortLinger ? SHORT_LINGER : KeyHolders.KEY_TIMEOUT;
      CompletableFuture<Boolean> probe =
          Futures.startTask(() -> role.reachesRegion(KeyHolders.KEY_TIMEOUT));
      List<Signed> keys = keyHolders.fetchRoundKeys(round, linger);
      reachesRegion = GroupFailures.awaitResult(probe);
      // A refresh must not drop a holder that has already answered, and is only slow.
      usesShortLinger &= keys.size() < Roster.KEY_HOLDER_COUNT && attempt == 1;
      // Each key missing from the spec is one failure fewer that the round survives, so a holder
      // that was only slow is asked a second time.
      if (attempt > 1 || keys.size() == Roster.KEY_HOLDER_COUNT) {
        publishReport(
            new RoundReport(round, rosterVersion, new PaidRounds.KeyReport(keys, 0, startNanos)));
      }
      Thread.sleep(usesShortLinger ? RETRY_DELAY : computeRefreshInterval(firstNanos));
    }
  }

  /** Asks which keys of {@code spec} still exist, until the thread is interrupted. */
  void confirmKeys(RoundSpec spec) throws InterruptedException {
    while (true) {
      PaidRounds.KeyReport previous = getReport(spec.getRound());
      if (previous != null) {
        Thread.sleep(
            CONFIRMATION_INTERVAL.minusNanos(System.nanoTime() - previous.requestedAtNanos()));
      }
      long startNanos = System.nanoTime();
      Map<Signed, Boolean> isHeldByKey = keyHolders.checkRoundKeys(spec);
      List<Signed> keys = List.copyOf(Maps.filterValues(isHeldByKey, isHeld -> isHeld).keySet());
      var report = new PaidRounds.KeyReport(keys, isHeldByKey.size() - keys.size(), startNanos);
      publishReport(new RoundReport(spec.getRound(), spec.getMessage().getRosterVersion(), report));
    }
  }

  /** Returns a twentieth of the time since {@code firstNanos}, within the limits. */
  private static Duration computeRefreshInterval(long firstNanos) {
    return Duration.ofNanos(
        Math.clamp(
            (System.nanoTime() - firstNanos) / 20,
            MIN_REFRESH_INTERVAL.toNanos(),
            MAX_REFRESH_INTERVAL.toNanos()));
  }

  private void publishReport(RoundReport report) {
    latest = report;
    replica.applied.stateChanged.raise();
  }
}
