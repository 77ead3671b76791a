package org.nareva.aggregator.health;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.rounds.ChildMonitor;
import org.nareva.aggregator.rounds.TierRole;
import org.nareva.aggregator.state.Rounds;
import org.nareva.aggregator.state.StoragePolicy;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.Round;
import org.nareva.client.LinkProbe;
import org.nareva.protocol.v1.LinkReport;
import org.nareva.replication.Futures;
import org.nareva.replication.HealthProbes;

/**
 * Has a leader try its steps when its work is overdue, compares a slow or failed one with the
 * peers', and transfers the leadership as {@link TransferPolicy} says. Its thread touches no disk.
 */
public final class HealthMonitor implements HealthProbes.Listener, AutoCloseable {
  /** The first byte of a request to a peer. */
  enum Request {
    TRY_STEPS,
    TRY_DISK,
    /** From a follower: a child's duration for the leader's link. */
    RECORD_CHILD_LINK,
    MEASURE_CPU,
    RECORD_SLOW_REPLICAS;

    byte getCode() {
      return (byte) List.of(values()).indexOf(this);
    }
  }

  private static final Set<LeaderStep> IDLE_STEPS =
      Set.copyOf(
          EnumSet.complementOf(
              EnumSet.of(
                  LeaderStep.COPY, LeaderStep.UPLINK, LeaderStep.CHILD_LINK, LeaderStep.COMPUTE)));
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_ROUND_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long MAX_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long TOLERANCE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long COOLDOWN_NANOS = TimeUnit.MINUTES.toNanos(5);
  private static final long UPLINK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(8);
  private static final Duration COMPARISON_INTERVAL = Duration.ofMillis(250);
  private static final Duration IDLE_DISK_INTERVAL = Duration.ofSeconds(5);
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration STARTUP_CHECK_TIME = Duration.ofSeconds(10);
  private static final Duration UNLOADING_TIME = Duration.ofSeconds(2);

  // In bytes a second, to all peers. Between these rates a link may be capped; above them a leader
  // is busy, not slow.
  private static final long MIN_PAYLOAD_RATE = 512 << 10;
  private static final long BUSY_RATE = 32 << 20;

  private final LocalReplica replica;
  private final HealthProbes probes;
  private final LeaderSteps steps;
  private final StepTrials trials;
  private final CpuMonitor cpu;
  private final Semaphore signals = new Semaphore(0);
  private final Map<LeaderStep, Long> cooldownEndNanos = new ConcurrentHashMap<>();
  private final Semaphore diskSignals = new Semaphore(0);
  private final AtomicBoolean slowStepReported = new AtomicBoolean();
  private final AtomicReference<Object> lastState = new AtomicReference<>(this);
  private final Thread thread;
  private final Thread idleDiskThread;
  private volatile long lastChangeNanos = System.nanoTime();
  private volatile boolean isWaitingForChange;
  private volatile boolean isMonitoringDisks;

  // Used by the monitor's thread alone. No peer was better than the tolerated durations.
  private Map<LeaderStep, Duration> toleratedDurations = Map.of();
  private long toleranceEndNanos = lastChangeNanos;
  private long lastCheckNanos = lastChangeNanos;
  private long nextUplinkNanos = lastChangeNanos;
  private long rateStartNanos = lastChangeNanos;
  private long rateStartByteCount;

  public HealthMonitor(LocalReplica replica, TierRole role, ChildMonitor children) {
    this.replica = replica;
    probes = replica.group.getHealthProbes();
    steps = new LeaderSteps(replica, role, children);
    trials = new StepTrials(steps, probes::getSentByteCount);
    cpu = new CpuMonitor(replica, this::startLeaderTrial);
    probes.setListener(this);
    replica.applied.stateChanged.addListener(this::handleStateChange);
    thread = Thread.ofPlatform().name("health-monitor").daemon().start(this::run);
    idleDiskThread = Thread.ofVirtual().name("idle-disk").start(() -> monitorIdleDisk(children));
  }

  @SuppressWarnings("ReferenceEquality") // Each commit makes a new state, and equals walks it.
  private void handleStateChange() {
    // The signal is also raised without a commit.
    Object state = isElected() ? replica.getState() : this;
    if (state != this && !(isMonitoringDisks && replica.hasCheckedDisks())) {
      diskSignals.release(); // A new leader checks the disks at its first child's report.
    }
    if (lastState.getAndSet(state) == state) {
      return;
    }
    lastChangeNanos = System.nanoTime();
    if (isWaitingForChange) {
      signals.release();
    }
  }

  @Override
  public void handleSlowStep() {
    slowStepReported.set(true);
    signals.release();
  }

  @Override
  public byte[] answerPeer(ByteBuffer request) throws IOException {
    replica.requireReady();
    return switch (Request.values()[request.get()]) {
      case TRY_STEPS -> tryStepsForLeader(request).encode();
      case TRY_DISK -> {
        var _ = checkStep(LeaderStep.DISK);
        boolean isBlocked = probes.hasFailedProbe() || replica.work.hasOverdueOperation();
        yield new byte[] {(byte) (isBlocked ? 0 : 1)};
      }
      case RECORD_CHILD_LINK -> {
        recordLeaderLink(request.getLong());
        yield new byte[0];
      }
      case MEASURE_CPU -> cpu.measureCpu(request.get()).encode();
      case RECORD_SLOW_REPLICAS -> {
        cpu.recordSlowReplicas(request);
        yield new byte[0];
      }
    };
  }

  private HealthReport tryStepsForLeader(ByteBuffer request) {
    steps.isRecovering = request.get() != 0;
    Set<LeaderStep> slowSteps = EnumSet.noneOf(LeaderStep.class);
    for (LeaderStep step : LeaderStep.values()) {
      if (request.get() != 0) {
        slowSteps.add(step);
      }
    }
    Map<LeaderStep, StepTrials.Trial> running = trials.startTrials(slowSteps);
    Map<LeaderStep, Duration> durations = new EnumMap<>(LeaderStep.class);
    for (LeaderStep step : LeaderStep.values()) {
      StepTrials.Trial trial = running.get(step);
      if (trial == null || trial.awaitDone(LeaderSteps.TIMEOUT)) {
        durations.put(step, trial == null ? Duration.ZERO : trial.getDuration());
      }
    }
    long now = System.nanoTime();
    return new HealthReport(
        Maps.filterValues(cooldownEndNanos, end -> now - end < 0).keySet(), durations);
  }

  /** A follower passes a report on through the Raft port, since the leader's API link is slow. */
  void recordLinkReport(LinkReport report) {
    if (!replica.group.findLeaderId().equals(Optional.of(report.getLeaderId()))) {
      return;
    }
    if (isElected()) {
      recordLeaderLink(report.getLeaderMillis());
    } else if (report.getFollowerMillis() > 0) {
      Duration duration = convertProbeMillis(report.getFollowerMillis());
      steps.childLinks.recordAsFollower(duration, System.nanoTime());
      byte[] request =
          ByteBuffer.allocate(1 + Long.BYTES)
              .put(Request.RECORD_CHILD_LINK.getCode())
              .putLong(report.getLeaderMillis())
              .array();
      var _ = probes.askPeer(report.getLeaderId(), request, PEER_TIMEOUT);
    }
  }

  private void recordLeaderLink(long millis) {
    steps.childLinks.recordAsLeader(convertProbeMillis(millis), System.nanoTime());
    signals.release();
  }

  private static Duration convertProbeMillis(long millis) {
    return Duration.ofMillis(Math.clamp(millis, 0, LinkProbe.TIMEOUT.toMillis()));
  }

  /** Tries {@code step} unless it has just succeeded, and returns within 2 s whether it works. */
  public boolean checkStep(LeaderStep step) {
    return trials.startTrial(step, StepTrials.MAX_AGE).awaitDone(LeaderSteps.TIMEOUT)
        && !hasFailed(step);
  }

  /** Tries the disk, and those of {@code reportedSteps} that have failed, for up to 2 s. */
  void refreshSteps(List<LeaderStep> reportedSteps) {
    var retries =
        reportedSteps.stream()
            .filter(this::hasFailed)
            .map(step -> trials.startTrial(step, Duration.ZERO))
            .toList();
    var _ = checkStep(LeaderStep.DISK);
    retries.forEach(trial -> trial.awaitDone(COMPARISON_INTERVAL));
  }

  /** Returns whether the newest trial of {@code step} has failed or taken 2 s. Does not block. */
  boolean hasFailed(LeaderStep step) {
    return step == LeaderStep.WORK
        ? !steps.finishesWork()
        : trials.getLastDuration(step).compareTo(LeaderSteps.TIMEOUT) >= 0;
  }

  /** Also true while the leader is not ready, since its disk may be the cause. */
  private boolean isElected() {
    return replica.group.findLeaderId().equals(Optional.of(replica.config.getSelf().id()));
  }

  private void run() {
    try {
      while (!probes.getPeerIds().isEmpty()) {
        isWaitingForChange = true;
        long waitNanos = isElected() ? getNextCheckNanos() - System.nanoTime() : Long.MAX_VALUE;
        isWaitingForChange = waitNanos > STALL_NANOS;
        if (signals.tryAcquire(waitNanos, TimeUnit.NANOSECONDS)) {
          signals.drainPermits();
        }
        if (isElected()) {
          checkSteps(selectDueSteps());
        }
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  /**
   * Check-ins and specs are withheld while the group's disks are hung, full or failing. Trials find
   * both the fault and its repair without a round. This also runs in a group of one.
   */
  private void monitorIdleDisk(ChildMonitor children) {
    try {
      boolean wasOverdue = false;
      int failureCount = 0;
      while (true) {
        if (diskSignals.tryAcquire(IDLE_DISK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
          diskSignals.drainPermits();
        }
        boolean isOverdue = replica.work.hasOverdueOperation();
        if (isOverdue != wasOverdue) {
          replica.applied.stateChanged.raise();
        }
        wasOverdue = isOverdue;
        long term = replica.group.getTerm();
        isMonitoringDisks = isElected() && !children.getReports().isEmpty();
        if (isMonitoringDisks && !checkStep(LeaderStep.DISK)) {
          handleSlowStep(); // A healthy peer takes over before the check-in is withdrawn.
        }
        failureCount = isMonitoringDisks && probes.hasFailedProbe() ? failureCount + 1 : 0;
        // Until its first check, a new leader goes by its last probe as a follower.
        boolean isUnavailable =
            isMonitoringDisks
                ? StoragePolicy.isUnavailable(
                    failureCount, checkPeerDisks(failureCount == 0), probes.getPeerIds().size())
                : probes.hasFailedProbe();
        long checkedTerm = isMonitoringDisks ? term : replica.diskCheckTerm;
        if (isUnavailable != replica.isStorageUnavailable || checkedTerm != replica.diskCheckTerm) {
          replica.isStorageUnavailable = isUnavailable;
          replica.diskCheckTerm = checkedTerm;
          replica.applied.stateChanged.raise();
        }
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  /**
   * Returns, for each peer that answers, whether its disk works. A working majority ends the wait.
   */
  private List<Boolean> checkPeerDisks(boolean isOwnDiskWorking) throws InterruptedException {
    byte[] request = {Request.TRY_DISK.getCode()};
    List<Boolean> results = new CopyOnWriteArrayList<>();
    var _ =
        Futures.awaitSuccesses(
            probes.getPeerIds(),
            replica.group.getVoters().getMajority() - (isOwnDiskWorking ? 1 : 0),
            id -> {
              Future<byte[]> call = probes.askPeer(id, request, PEER_TIMEOUT);
              boolean isWorking = Futures.await(call, PEER_TIMEOUT)[0] != 0;
              results.add(isWorking);
              return isWorking;
            });
    return List.copyOf(results);
  }

  /** All steps are due 1 s after the last commit, and then at intervals that double. */
  private long getNextCheckNanos() {
    long changeNanos = lastChangeNanos;
    long stalledNanos = lastCheckNanos - changeNanos;
    if (stalledNanos <= 0) {
      return lastCheckNanos + Math.min(STALL_NANOS - stalledNanos, MAX_CHECK_INTERVAL_NANOS);
    }
    boolean isWorkDue = Rounds.isInProgress(replica.getRound()) || replica.recovery.needsRecovery();
    return lastCheckNanos
        + Math.clamp(
            stalledNanos,
            STALL_NANOS,
            isWorkDue ? MAX_ROUND_CHECK_INTERVAL_NANOS : MAX_CHECK_INTERVAL_NANOS);
  }

  private Set<LeaderStep> selectDueSteps() {
    Set<LeaderStep> due = EnumSet.noneOf(LeaderStep.class);
    if (System.nanoTime() - getNextCheckNanos() >= 0) {
      lastCheckNanos = System.nanoTime();
      // No copy is due between rounds, or while all sites train.
      Round round = replica.getRound();
      boolean isCopyDue =
          Rounds.isInProgress(round)
              && (lastCheckNanos - lastChangeNanos < MAX_ROUND_CHECK_INTERVAL_NANOS
                  || RoundLoad.hasReservedUpload(round));
      due.addAll(IDLE_STEPS);
      if (isCopyDue) {
        due.add(LeaderStep.COPY);
      }
      if (steps.hasOverdueUpstreamTransfer() && lastCheckNanos - nextUplinkNanos >= 0) {
        nextUplinkNanos = lastCheckNanos + UPLINK_INTERVAL_NANOS;
        due.add(LeaderStep.UPLINK);
      }
    }
    if (isSlow(LeaderStep.CHILD_LINK, steps.childLinks.getAsLeader(System.nanoTime()), false)) {
      due.add(LeaderStep.CHILD_LINK);
    }
    if (slowStepReported.getAndSet(false)) {
      due.addAll(List.of(LeaderStep.DISK, LeaderStep.COPY));
    }
    double rate = sampleSendRate();
    if (rate > MIN_PAYLOAD_RATE && rate < BUSY_RATE / 2.0) {
      due.add(LeaderStep.COPY);
    }
    return due;
  }

  /** Returns the bytes a second that the peers have received since the previous call. */
  private double sampleSendRate() {
    long byteCount = probes.getSentByteCount() - rateStartByteCount;
    long nanos = System.nanoTime() - rateStartNanos;
    rateStartByteCount += byteCount;
    rateStartNanos += nanos;
    return 1e9 * byteCount / nanos;
  }

  /** Returns once the leader's steps are all fine, no peer is better, or the term is ending. */
  private void checkSteps(Set<LeaderStep> dueSteps) throws InterruptedException {
    steps.isRecovering = replica.recovery.needsRecovery();
    Stopwatch checkTime = Stopwatch.createStarted();
    var policy = new TransferPolicy();
    Map<String, Future<byte[]>> calls = new HashMap<>();
    Map<LeaderStep, StepTrials.Trial> running =
        Maps.toMap(dueSteps, step -> trials.startTrial(step, Duration.ZERO));
    while (isElected() && !running.isEmpty()) {
      Thread.sleep(COMPARISON_INTERVAL);
      boolean isDone = running.values().stream().allMatch(StepTrials.Trial::isDone);
      var own = Map.copyOf(Maps.transformValues(running, StepTrials.Trial::getDuration));
      boolean isBusy = sampleSendRate() >= BUSY_RATE;
      Set<LeaderStep> slowSteps =
          Set.copyOf(
              Maps.filterEntries(own, each -> isSlow(each.getKey(), each.getValue(), isBusy))
                  .keySet());
      if (slowSteps.isEmpty()) {
        if (isDone) {
          return;
        }
        policy = new TransferPolicy();
        calls.clear();
        continue;
      }
      for (String peerId : cpu.rankPeers()) {
        Future<byte[]> call = calls.get(peerId);
        if (call != null && call.isDone()) {
          var step = policy.recordReport(peerId, readReport(call), own, checkTime.elapsed());
          if (step.isPresent() && !mayBeStartingUp(step.get(), checkTime.elapsed())) {
            transferLeadership(peerId, step.get());
            return;
          }
        }
        if (call == null || call.isDone()) {
          calls.put(peerId, probes.askPeer(peerId, createStepsRequest(slowSteps), PEER_TIMEOUT));
        }
      }
      if (policy.hasNoBetterPeer(calls.size())) {
        // Each report of a child names a faster peer, so the next is worth a check.
        toleratedDurations = Maps.filterKeys(own, step -> step != LeaderStep.CHILD_LINK);
        toleranceEndNanos = System.nanoTime() + TOLERANCE_NANOS;
        return;
      }
      running = trials.startTrials(slowSteps);
    }
  }

  /**
   * When a federation starts, all groups dial at once, and chance decides who is answered first.
   */
  private boolean mayBeStartingUp(LeaderStep step, Duration checkTime) {
    return step == LeaderStep.UPSTREAM
        && replica.tier == Tier.REGIONAL
        && replica.getRound().getNumber() == 0
        && checkTime.compareTo(STARTUP_CHECK_TIME) < 0;
  }

  private byte[] createStepsRequest(Set<LeaderStep> slowSteps) {
    ByteBuffer request = ByteBuffer.allocate(2 + LeaderStep.values().length);
    request.put(Request.TRY_STEPS.getCode()).put((byte) (steps.isRecovering ? 1 : 0));
    for (LeaderStep step : LeaderStep.values()) {
      request.put((byte) (slowSteps.contains(step) ? 1 : 0));
    }
    return request.array();
  }

  private boolean isSlow(LeaderStep step, Duration duration, boolean isBusy) {
    if (duration.equals(LeaderStep.FAILED)) {
      return true;
    }
    Duration tolerated =
        System.nanoTime() - toleranceEndNanos < 0
            ? toleratedDurations.getOrDefault(step, Duration.ZERO).multipliedBy(2)
            : Duration.ZERO;
    Duration limit =
        Comparators.max(step.threshold, Comparators.min(tolerated, LeaderSteps.TIMEOUT));
    return !isBusy && duration.compareTo(limit) > 0;
  }

  /** Has a peer try the steps. The result waits for {@link TransferPolicy#canLead}. */
  private BooleanSupplier startLeaderTrial(String peerId) {
    Future<byte[]> call = probes.askPeer(peerId, createStepsRequest(Set.of()), PEER_TIMEOUT);
    StepTrials.Trial disk = trials.startTrial(LeaderStep.DISK, Duration.ZERO);
    return () -> {
      try {
        return TransferPolicy.canLead(HealthReport.decode(Futures.await(call)), disk.getDuration());
      } catch (IOException _) {
        return false;
      }
    };
  }

  private static HealthReport readReport(Future<byte[]> call) {
    return call.state() == Future.State.SUCCESS
        ? HealthReport.decode(call.resultNow())
        : HealthReport.EMPTY;
  }

  private void transferLeadership(String peerId, LeaderStep step) throws InterruptedException {
    cooldownEndNanos.put(step, System.nanoTime() + COOLDOWN_NANOS);
    if (step.isLink() || step == LeaderStep.COPY) {
      cpu.recordSlowLink();
    }
    replica.group.transferLeadership(peerId);
    // Last, because the log file may be on the disk that has failed.
    replica.listener.accept(new AggregatorEvent.SteppingDown(peerId, step));
    Thread.sleep(UNLOADING_TIME);
    // The cooldown is for a step that is slow only under a leader's load. No trial shows whether
    // the children's links were.
    if (step != LeaderStep.CHILD_LINK) {
      StepTrials.Trial trial = trials.startTrial(step, Duration.ZERO);
      if (!trial.awaitDone(LeaderSteps.TIMEOUT)
          || trial.getDuration().compareTo(step.threshold) > 0) {
        cooldownEndNanos.remove(step);
      }
    }
  }

  @Override
  public void close() {
    thread.interrupt();
    idleDiskThread.interrupt();
    cpu.close();
    trials.close();
  }
}
