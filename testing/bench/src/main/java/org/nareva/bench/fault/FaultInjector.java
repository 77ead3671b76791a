package org.nareva.bench.fault;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.nareva.bench.cluster.Cluster;
import org.nareva.bench.control.NodeEvent;
import org.nareva.bench.history.Recorder;
import org.nareva.bench.workload.Fault;
import org.nareva.bench.workload.SitePlan;
import org.nareva.bench.workload.Workload;
import org.nareva.config.Roster;

/**
 * Fires the workload's faults at their triggers.
 *
 * <p>A node blocks at each event that can be a trigger. The events of one group are handled in
 * order, and each is released only after its faults have taken effect, so no step of that group
 * overtakes a fault.
 */
public final class FaultInjector implements AutoCloseable {
  /** The trigger state of one group, confined to that group's queue. */
  private static final class GroupState {
    final TriggerMatcher matcher;
    final List<Runnable> heldUploads = new ArrayList<>();
    long lastReleasedRound;

    GroupState(List<FaultRecord> faults) {
      matcher = new TriggerMatcher(faults);
    }
  }

  private final Workload workload;
  private final List<FaultRecord> faults;
  private final TaskScheduler scheduler;
  private final TargetResolver resolver;
  private final FaultExecutor executor;
  private final Map<String, GroupState> groups = new ConcurrentHashMap<>();
  private final AtomicLong openedRound = new AtomicLong();
  private final AtomicInteger pendingTimerCount = new AtomicInteger();
  private final Set<Runnable> pendingReleases = ConcurrentHashMap.newKeySet();
  private volatile boolean hasEnded;

  public FaultInjector(
      Workload workload,
      Cluster cluster,
      Recorder recorder,
      Consumer<String> progress,
      Consumer<String> failureHandler) {
    this.workload = workload;
    faults = workload.faults().stream().map(FaultRecord::new).toList();
    scheduler = new TaskScheduler(failureHandler);
    resolver = new TargetResolver(cluster, new SitePlan(workload));
    Duration timeout = workload.deadline().plus(workload.getGrace());
    var context =
        new FaultExecutor.Context(
            cluster, recorder, scheduler, openedRound::get, progress, timeout);
    executor = new FaultExecutor(context, faults, resolver);
  }

  public List<FaultRecord> listFaults() {
    return faults;
  }

  /** Takes the snapshots that must precede the first round. */
  public void prepareFirstRound() throws IOException, InterruptedException {
    executor.takeSnapshots(1);
    executor.takeSnapshots(2);
  }

  /** Runs {@code release} once the node may continue past {@code event}. Does not block. */
  public void handleEvent(NodeEvent event, Runnable release) {
    recordOpening(event.round());
    switch (event.kind()) {
      case LEADERSHIP_GAINED, LEADERSHIP_LOST -> resolver.recordLeadership(event);
      case COMMITTED -> faults.forEach(fault -> fault.recordCommit(event, System.nanoTime()));
      case SPEC_COMMITTED, MOVED, JOINED, DOWNLOADED, DELIVERED -> {}
      default -> enqueueTrigger(event, release);
    }
  }

  /** Returns whether a fault's trigger has occurred or its timer runs, and it has yet to fire. */
  public boolean hasPendingFaults() {
    return pendingTimerCount.get() > 0 || scheduler.hasQueuedTasks();
  }

  public boolean isAwaitingFile() {
    return faults.stream().anyMatch(FaultRecord::isAwaitingFile);
  }

  public boolean isAwaitingFailover() {
    return faults.stream().anyMatch(FaultRecord::isAwaitingFailover);
  }

  /** Fires no further fault, releases every blocked node, and ends the active faults. */
  public void endFaults() throws IOException, InterruptedException {
    scheduler.close();
    hasEnded = true;
    pendingReleases.forEach(this::runPendingRelease);
    for (FaultRecord fault : faults) {
      executor.endFault(fault);
    }
  }

  @Override
  public void close() {
    scheduler.close();
  }

  /** Any event of a round proves its opening, even if the event for that was lost. */
  private synchronized void recordOpening(long round) {
    while (openedRound.get() < round) {
      long opened = openedRound.incrementAndGet();
      scheduler.enqueue(Roster.NATIONAL_GROUP, () -> executor.takeSnapshots(opened + 1));
      faults.stream()
          .filter(record -> record.getFault().round() == opened)
          .filter(record -> record.getFault().trigger() instanceof Fault.AfterOpening)
          .collect(Collectors.groupingBy(TimerKey::create))
          .forEach(this::startTimer);
    }
  }

  private record TimerKey(String groupId, Duration delay) {
    static TimerKey create(FaultRecord record) {
      Fault fault = record.getFault();
      return new TimerKey(
          fault.getTriggerGroupId(), ((Fault.AfterOpening) fault.trigger()).delay());
    }
  }

  private void startTimer(TimerKey key, List<FaultRecord> due) {
    pendingTimerCount.incrementAndGet();
    TaskScheduler.Task start =
        () -> {
          executor.startFaults(due);
          pendingTimerCount.decrementAndGet();
        };
    if (key.delay().isZero()) {
      // The national leader is blocked at the opening, behind this task.
      scheduler.enqueue(Roster.NATIONAL_GROUP, start);
    } else {
      scheduler.schedule(key.delay(), () -> scheduler.enqueue(key.groupId(), start));
    }
  }

  /** A group that was down until the last round's end reports its old round only afterwards. */
  private void enqueueTrigger(NodeEvent event, Runnable release) {
    pendingReleases.add(release);
    if (hasEnded) {
      runPendingRelease(release);
    } else {
      scheduler.enqueue(
          event.group(), () -> handleTrigger(event, () -> runPendingRelease(release)));
    }
  }

  private void runPendingRelease(Runnable release) {
    if (pendingReleases.remove(release)) {
      release.run();
    }
  }

  private void handleTrigger(NodeEvent event, Runnable release)
      throws IOException, InterruptedException {
    GroupState group = groups.computeIfAbsent(event.group(), this::createGroupState);
    executor.startFaults(group.matcher.takeDueFaults(event));
    long round = event.round();
    if (event.kind() != NodeEvent.Kind.UPLOADING) {
      release.run();
      return;
    }
    group.heldUploads.add(release);
    if (round <= group.lastReleasedRound || !group.matcher.isAwaitingUploads(round)) {
      releaseUploads(group, round);
    } else if (group.heldUploads.size() == 1) {
      // If too few uploads arrive, the fault never fires, but the round is not lost with it.
      scheduler.schedule(
          workload.deadline().dividedBy(2),
          () ->
              scheduler.enqueue(
                  event.group(),
                  () -> {
                    if (round > group.lastReleasedRound) {
                      releaseUploads(group, round);
                    }
                  }));
    }
  }

  private static void releaseUploads(GroupState group, long round) {
    group.lastReleasedRound = Math.max(group.lastReleasedRound, round);
    group.heldUploads.forEach(Runnable::run);
    group.heldUploads.clear();
  }

  private GroupState createGroupState(String groupId) {
    return new GroupState(
        faults.stream()
            .filter(record -> record.getFault().getTriggerGroupId().equals(groupId))
            .toList());
  }
}
