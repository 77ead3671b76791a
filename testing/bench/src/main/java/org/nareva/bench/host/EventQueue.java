package org.nareva.bench.host;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.nareva.bench.control.NodeEvent;
import org.nareva.bench.control.NodeEvent.Kind;

/** Keeps the children's events until the runner confirms them. Thread-safe. */
final class EventQueue {
  private static final Duration POLL_WAIT = Duration.ofMillis(500);
  private static final int MAX_BATCH_SIZE = 10_000;

  /** A poll costs milliseconds of CPU, so frequent events wait this long for others. */
  private static final Duration BATCH_WAIT = Duration.ofMillis(25);

  /** These occur for each site or commit. One at which a node is blocked does not wait. */
  private static final Set<Kind> FREQUENT_KINDS =
      EnumSet.of(
          Kind.JOINED,
          Kind.DOWNLOADED,
          Kind.RECORDED,
          Kind.DELIVERED,
          Kind.ACCEPTED,
          Kind.COMMITTED);

  /** After this time without a poll, no node waits for the runner. */
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(10);

  private final List<NodeEvent> events = new ArrayList<>();
  private final Map<Long, Runnable> releases = new HashMap<>();
  private long confirmedCount;
  private long lastReleaseId;
  private long lastPollNanos = System.nanoTime();

  /** Release ids include {@code epoch}, so a late release cannot match a later installation's. */
  EventQueue(int epoch) {
    lastReleaseId = (long) epoch << Integer.SIZE;
  }

  /** {@code release} lets the node continue, if it is blocked at {@code event}. */
  synchronized void add(NodeEvent event, Runnable release) {
    if (event.releaseId() == 0) {
      events.add(event);
    } else {
      releases.put(++lastReleaseId, release);
      events.add(event.withReleaseId(lastReleaseId));
      releaseAllIfUnattended();
    }
    if (events.size() == 1 || isUrgent(event)) {
      notifyAll();
    }
  }

  synchronized List<NodeEvent> poll(long receivedCount) throws InterruptedException {
    lastPollNanos = System.nanoTime();
    int newlyConfirmed = Math.clamp(receivedCount - confirmedCount, 0, events.size());
    events.subList(0, newlyConfirmed).clear();
    confirmedCount += newlyConfirmed;
    waitUntil(() -> !events.isEmpty(), POLL_WAIT);
    waitUntil(() -> events.isEmpty() || events.stream().anyMatch(EventQueue::isUrgent), BATCH_WAIT);
    return List.copyOf(events.subList(0, Math.min(events.size(), MAX_BATCH_SIZE)));
  }

  synchronized void release(long releaseId) {
    Runnable release = releases.remove(releaseId);
    if (release != null) {
      release.run();
    }
  }

  synchronized Duration measureIdleTime() {
    return Duration.ofNanos(System.nanoTime() - lastPollNanos);
  }

  synchronized void releaseAllIfUnattended() {
    if (measureIdleTime().compareTo(RELEASE_TIMEOUT) > 0) {
      releases.values().forEach(Runnable::run);
      releases.clear();
    }
  }

  private void waitUntil(BooleanSupplier condition, Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean() && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
  }

  private static boolean isUrgent(NodeEvent event) {
    return event.releaseId() != 0 || !FREQUENT_KINDS.contains(event.kind());
  }
}
