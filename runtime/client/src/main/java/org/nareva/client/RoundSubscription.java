package org.nareva.client;

import com.google.common.collect.Comparators;
import com.google.common.collect.ComparisonChain;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.config.Schedule;
import org.nareva.protocol.SoftwareVersion;
import org.nareva.protocol.v1.CheckIn;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Grant;
import org.nareva.protocol.v1.HostNotice;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.RoundDirective;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.SignedVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A site's or a region's subscription to the group above it. Its thread sends the child's report as
 * heartbeats, and keeps the latest view, which never goes back. Thread-safe.
 */
public final class RoundSubscription implements Upstream.Subscriber, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RoundSubscription.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** From this long before an opening is due until this long after, a site is not idle. */
  private static final Duration WAKE_WINDOW = Duration.ofSeconds(5);

  private final NodeConfig config;
  private final boolean isSite;
  private final Upstream upstream;
  private final Runnable onViewChange;
  private volatile Thread thread;

  private RoundView view = RoundView.getDefaultInstance();
  private @Nullable RoundView firstView;
  private RoundDirective directive = RoundDirective.getDefaultInstance();
  private boolean signalsNextDirective;
  private Grant grant = Grant.getDefaultInstance();
  private SignedVersion announcedVersion = SignedVersion.getDefaultInstance();
  private long openedAtNanos;
  private long answeredAtNanos = System.nanoTime();
  private HostNotice notice = HostNotice.getDefaultInstance();
  private ChildReport report = ChildReport.getDefaultInstance();
  private long viewChangedAtNanos;
  private Duration lastInterval = Duration.ZERO;
  private int minIntervalMillis;
  private volatile boolean hasNewReport;

  public RoundSubscription(NodeConfig config, Upstream upstream, Runnable onViewChange) {
    this.config = config;
    this.isSite = config.getSelf().role() == Role.SITE;
    this.upstream = upstream;
    this.onViewChange = onViewChange;
    thread = createThread();
  }

  /** A region's lease must not wait for a carrier thread behind the calls of all its sites. */
  private Thread createThread() {
    Thread.Builder builder = isSite ? Thread.ofVirtual() : Thread.ofPlatform().daemon();
    return builder.name(config.getSelf().id() + "-subscription").unstarted(this::run);
  }

  /** Returns whether {@code view} follows {@code previous}. Any other view is a repeat or stale. */
  public static boolean isLater(RoundView view, RoundView previous) {
    return ComparisonChain.start()
            .compare(view.getRound(), previous.getRound())
            .compare(view.getAssignment().getNumber(), previous.getAssignment().getNumber())
            .compare(view.getPhaseValue(), previous.getPhaseValue())
            .compareFalseFirst(view.hasRefusal(), previous.hasRefusal())
            .compareTrueFirst(view.getSpec().isEmpty(), previous.getSpec().isEmpty())
            .compare(view.getLastLostRound(), previous.getLastLostRound())
            .result()
        > 0;
  }

  /** Starts the subscription, or restarts it after {@link #close}. */
  public void start() {
    if (thread.getState() != Thread.State.NEW) {
      thread = createThread();
    }
    thread.start();
  }

  @Override
  public void close() {
    thread.interrupt();
    // It may be storing a roster, which must not follow the release of the data directory.
    if (thread.isAlive()) {
      Uninterruptibles.joinUninterruptibly(thread, RETRY_DELAY);
    }
  }

  /** Sends the edited report at once, if it differs. */
  public synchronized void updateReport(UnaryOperator<ChildReport.Builder> edit) {
    ChildReport previous = report;
    updateNextHeartbeat(edit);
    if (!report.equals(previous)) {
      sendReport();
      notifyAll();
    }
  }

  /** Edits the report without sending it earlier. */
  public synchronized void updateNextHeartbeat(UnaryOperator<ChildReport.Builder> edit) {
    report = edit.apply(report.toBuilder()).build();
  }

  /** Sends the report at once. */
  public void sendReport() {
    hasNewReport = true;
    LockSupport.unpark(thread);
  }

  /** Returns whether the leader has answered within {@code timeout}. */
  public synchronized boolean isConnected(Duration timeout) {
    return firstView != null && System.nanoTime() - answeredAtNanos < timeout.toNanos();
  }

  public synchronized RoundView getView() {
    return view;
  }

  /** Returns the national leader's last directive, which is empty if it had none to give. */
  public synchronized RoundDirective getDirective() {
    return directive;
  }

  /** Runs {@code onViewChange} at the next directive, even if that only renews the lease. */
  public synchronized void signalNextDirective() {
    signalsNextDirective = true;
  }

  /** Returns the region's last answer to a {@code grant_request}. */
  public synchronized Grant getGrant() {
    return grant;
  }

  /** Returns the last answer, once it satisfies {@code condition} or after {@code timeout}. */
  public synchronized Grant awaitGrant(Predicate<Grant> condition, Duration timeout)
      throws InterruptedException {
    waitUntil(() -> condition.test(grant), timeout);
    return grant;
  }

  public synchronized HostNotice getNotice() {
    return notice;
  }

  /**
   * Returns the {@link System#nanoTime} of the leader's last message, or else of this object's
   * creation.
   */
  public synchronized long getAnsweredAtNanos() {
    return answeredAtNanos;
  }

  /** Returns whether the view's round had its spec before this subscription began. */
  public synchronized boolean isLate() {
    return firstView != null
        && firstView.getRound() == view.getRound()
        && firstView.getPhase() != Phase.PHASE_OPEN;
  }

  /** Returns the {@link System#nanoTime} at which the view's round opened, as its leader claims. */
  public synchronized long getOpenedAtNanos() {
    return openedAtNanos;
  }

  /** Returns the latest view, as soon as it satisfies {@code condition}. */
  public synchronized RoundView awaitView(Predicate<RoundView> condition)
      throws InterruptedException {
    while (!condition.test(view)) {
      wait();
    }
    return view;
  }

  /** Returns the latest view, once it satisfies {@code condition} or after {@code timeout}. */
  public synchronized RoundView awaitView(Predicate<RoundView> condition, Duration timeout)
      throws InterruptedException {
    waitUntil(() -> condition.test(view), timeout);
    return view;
  }

  private synchronized void waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean() && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
  }

  /**
   * Returns the version announced since the last opening, if not {@code known}, after a check-in.
   */
  public synchronized SignedVersion awaitAnnouncedVersion(SignedVersion known)
      throws InterruptedException {
    while (announcedVersion.equals(known)
        || announcedVersion.equals(SignedVersion.getDefaultInstance())
        || report.getCheckIn().equals(CheckIn.getDefaultInstance())) {
      wait();
    }
    return announcedVersion;
  }

  @Override
  public synchronized ChildReport takeReport() {
    hasNewReport = false;
    Duration interval = selectInterval();
    long intervalMillis = interval.toMillis();
    if (interval.compareTo(Comparators.max(lastInterval, Schedule.STANDBY_HEARTBEAT_INTERVAL))
        > 0) {
      // Sites finish together, and their leader must keep hearing some of them.
      intervalMillis = ThreadLocalRandom.current().nextLong(intervalMillis);
    }
    lastInterval = interval;
    return report.toBuilder()
        .setSoftwareVersion(SoftwareVersion.CURRENT)
        .setSentAtNanos(isSite && !report.hasGrantRequest() ? 0 : System.nanoTime())
        .setIntervalMillis((int) Math.max(1, Math.max(intervalMillis, drawMinIntervalMillis())))
        .build();
  }

  @Override
  public boolean hasNewReport() {
    return hasNewReport;
  }

  @Override
  public synchronized void handleView(RoundView next) {
    if (next.hasAnnouncedVersion()) {
      announcedVersion = next.getAnnouncedVersion();
      notifyAll();
      return;
    }
    boolean endsOutage = System.nanoTime() - answeredAtNanos >= Schedule.SEARCH_DELAY.toNanos();
    answeredAtNanos = System.nanoTime();
    // Unlike an acknowledgement, even the view before round 1 has a model.
    if (firstView == null && next.hasModel()) {
      firstView = next;
    }
    updateOpeningTime(next);
    if (next.getRound() == 0) {
      minIntervalMillis =
          Math.clamp(
              next.getMinIntervalMillis(), 0, (int) Schedule.MAX_HEARTBEAT_INTERVAL.toMillis());
      RoundDirective previous = directive;
      HostNotice previousNotice = notice;
      directive = next.getDirective();
      notice = next.getNotice();
      if (next.hasGrant()) {
        grant = next.getGrant();
        notifyAll();
      }
      if (endsOutage
          || signalsNextDirective
          || !notice.equals(previousNotice)
          || directive.getRound() != previous.getRound()
          || directive.getSealRule() != previous.getSealRule()) {
        signalsNextDirective = false;
        onViewChange.run();
      }
    }
    if (!isLater(next, view)) {
      return;
    }
    if (next.getRound() > view.getRound()) {
      view = next;
      // The region may announce no later version, and a new roster can invalidate this one.
      announcedVersion = SignedVersion.getDefaultInstance();
    } else {
      view = next.getSpec().isEmpty() ? next.toBuilder().setSpec(view.getSpec()).build() : next;
    }
    viewChangedAtNanos = answeredAtNanos;
    hasNewReport |= selectInterval().compareTo(lastInterval) < 0;
    notifyAll();
    onViewChange.run();
  }

  /**
   * Any message may have waited behind a download, so a round's later views and acknowledgements
   * can only raise the age. A repeated view starts a new stream, whose leader may have extended the
   * deadline after a restart.
   */
  private void updateOpeningTime(RoundView next) {
    boolean isAcknowledgement = next.getRound() == 0;
    if (isAcknowledgement
        ? next.getAgeRound() != view.getRound()
        : next.getRound() < view.getRound()) {
      return;
    }
    long claimedNanos =
        answeredAtNanos
            - TimeUnit.MILLISECONDS.toNanos(Math.clamp(next.getAgeMillis(), 0, Integer.MAX_VALUE));
    boolean isUpdate =
        isAcknowledgement || (next.getRound() == view.getRound() && isLater(next, view));
    if (!isUpdate || claimedNanos - openedAtNanos < 0) {
      openedAtNanos = claimedNanos;
    }
  }

  private int drawMinIntervalMillis() {
    return ThreadLocalRandom.current().nextInt(minIntervalMillis * 3 / 4, minIntervalMillis + 1);
  }

  private Duration selectInterval() {
    if (!isSite && view.getPhase() == Phase.PHASE_COLLECTING) {
      return Schedule.LEASE_HEARTBEAT_INTERVAL;
    }
    if (!isSite || view.getRound() == 0) {
      return Schedule.STANDBY_HEARTBEAT_INTERVAL;
    }
    Schedule schedule = config.getRoster().getSettings().schedule();
    if (view.getPhaseValue() <= Phase.PHASE_COLLECTING_VALUE) {
      return view.getRound() > report.getFinishedRound()
          ? schedule.getHeartbeatInterval()
          : Schedule.IDLE_HEARTBEAT_INTERVAL;
    }
    if (view.getPhase() == Phase.PHASE_SEALED) {
      // If the group fails before it delivers, a standby waits for this site.
      return Schedule.IDLE_HEARTBEAT_INTERVAL;
    }
    long now = System.nanoTime();
    long overdueNanos =
        Math.min(now - openedAtNanos - schedule.period().toNanos(), now - viewChangedAtNanos);
    if (view.getRound() == schedule.maxRounds()
        || -overdueNanos > WAKE_WINDOW.plus(Schedule.MAX_HEARTBEAT_INTERVAL).toNanos()) {
      return Schedule.MAX_HEARTBEAT_INTERVAL;
    }
    return Math.abs(overdueNanos) < WAKE_WINDOW.toNanos()
        ? Schedule.STANDBY_HEARTBEAT_INTERVAL
        : Schedule.IDLE_HEARTBEAT_INTERVAL;
  }

  private void run() {
    try {
      for (boolean isFirst = true; ; isFirst = false) {
        long startNanos = System.nanoTime();
        try {
          upstream.subscribe(this);
        } catch (RuntimeException failure) {
          if (isFirst || isConnected(Duration.ofNanos(System.nanoTime() - startNanos))) {
            LOGGER.warn("{} failed, and will be retried: {}", thread.getName(), failure.toString());
          }
        }
        Thread.sleep(RETRY_DELAY);
      }
    } catch (InterruptedException _) {
      // The subscription is closed.
    }
  }
}
