package org.nareva.aggregator.health;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.aggregator.group.LocalReplica;
import org.nareva.aggregator.health.HealthMonitor.Request;
import org.nareva.aggregator.health.RoundLoad.Stage;
import org.nareva.replication.Futures;
import org.nareva.replication.HealthProbes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the replicas' CPU when {@link CpuSchedule} says, and acts as {@link CpuComparison} says:
 * it tells the group which replicas are slow, and transfers the leadership.
 */
final class CpuMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CpuMonitor.class);
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(3);
  private static final long PEER_REPORT_VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(100);
  private static final long TRANSFER_VALIDITY_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** No probe shows a slow link while the replica follows. */
  private static final long SLOW_LINK_VALIDITY_NANOS = TimeUnit.DAYS.toNanos(1);

  private final LocalReplica replica;
  private final HealthProbes probes;
  private final String selfId;
  private final Function<String, BooleanSupplier> leaderTrialStarter;
  private final Semaphore signals = new Semaphore(0);
  private final Thread thread;
  private volatile Object lastState = this;
  private volatile boolean isWaitingForChange = true;
  private volatile double capacityAsLeader;
  private volatile long transferExpiryNanos = System.nanoTime();
  private volatile long slowLinkExpiryNanos = transferExpiryNanos;

  // Used by the monitor's thread alone.
  private Map<String, CpuReport> peerReports = Map.of();
  private int peerThreadCount;
  private double capacityAtPeerReports;
  private long peerReportNanos;

  /**
   * {@code leaderTrialStarter} has a peer try a leader's other steps. Its result waits until it is
   * known whether that peer can lead.
   */
  CpuMonitor(LocalReplica replica, Function<String, BooleanSupplier> leaderTrialStarter) {
    this.replica = replica;
    this.leaderTrialStarter = leaderTrialStarter;
    probes = replica.group.getHealthProbes();
    selfId = replica.config.getSelf().id();
    replica.applied.stateChanged.addListener(this::handleStateChange);
    thread = Thread.ofPlatform().name("cpu-monitor").daemon().start(this::run);
  }

  @SuppressWarnings("ReferenceEquality") // Each commit makes a new state, and equals walks it.
  private void handleStateChange() {
    // The signal is also raised without a commit.
    Object state = replica.group.isLeader() ? replica.getState() : this;
    if (state != lastState) {
      lastState = state;
      if (isWaitingForChange) {
        signals.release();
      }
    }
  }

  CpuReport measureCpu(int threadCount) throws IOException {
    try {
      CpuProbe.Result result = CpuProbe.measureCapacity(threadCount);
      long now = System.nanoTime();
      return new CpuReport(
          replica.cpuCapacityMapper.applyAsDouble(result.capacity()),
          result.isContended(),
          now - transferExpiryNanos < 0 ? capacityAsLeader : Double.POSITIVE_INFINITY,
          now - slowLinkExpiryNanos < 0);
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
  }

  void recordSlowReplicas(ByteBuffer request) {
    probes.setSlowReplicaIds(
        Set.copyOf(Splitter.on('\n').omitEmptyStrings().splitToList(UTF_8.decode(request))));
  }

  /** This replica has given up the leadership for its link, and must not win it back by its CPU. */
  void recordSlowLink() {
    slowLinkExpiryNanos = System.nanoTime() + SLOW_LINK_VALIDITY_NANOS;
  }

  /** Returns the other voters, the best successor first. A copy target has the payloads. */
  List<String> rankPeers() {
    Set<String> slowIds = probes.getSlowReplicaIds();
    List<String> targetIds = replica.getPayloads().getCopyTargetIds();
    return probes.getPeerIds().stream()
        .sorted(
            Comparator.<String, Boolean>comparing(slowIds::contains)
                .thenComparing(id -> !targetIds.contains(id)))
        .toList();
  }

  private void run() {
    var schedule = new CpuSchedule();
    long term = -1;
    try {
      while (true) {
        isWaitingForChange = true;
        long waitNanos = Long.MAX_VALUE;
        if (replica.group.isLeader() && !probes.getPeerIds().isEmpty()) {
          if (term != replica.group.getTerm()) {
            term = replica.group.getTerm();
            schedule = new CpuSchedule();
          }
          RoundLoad load = RoundLoad.create(replica.getState());
          long byteCount = replica.getPayloads().getWrittenByteCount();
          Optional<CpuSchedule.Check> check =
              schedule.findDueCheck(load, byteCount, System.nanoTime());
          if (check.isPresent()) {
            compareReplicas(check.get());
            if (probes.getSlowReplicaIds().contains(selfId)) {
              schedule.requestIdleCheck();
            }
          }
          waitNanos = schedule.getWaitNanos(System.nanoTime());
          // Uploads cause many commits, and the schedule's timer is enough to follow them.
          isWaitingForChange = load.stage() != Stage.UPLOADING || waitNanos > 1e9;
        }
        if (signals.tryAcquire(waitNanos, TimeUnit.NANOSECONDS)) {
          signals.drainPermits();
        }
      }
    } catch (IOException | InterruptedException _) {
      // The node is closing.
    }
  }

  private void compareReplicas(CpuSchedule.Check check) throws IOException, InterruptedException {
    var comparison = new CpuComparison(check, selfId, probes.getSlowReplicaIds());
    boolean arePeerReportsValid =
        peerThreadCount == check.threadCount()
            && peerReports.keySet().containsAll(probes.getPeerIds())
            && System.nanoTime() - peerReportNanos < PEER_REPORT_VALIDITY_NANOS;
    Map<String, BooleanSupplier> leaderTrials = new HashMap<>();
    Map<String, CpuReport> sample = Map.of();
    for (int index = 0; comparison.needsSample(); index++) {
      if (comparison.isLeaderSuspect() && index == 2) {
        probes.getPeerIds().forEach(id -> leaderTrials.put(id, leaderTrialStarter.apply(id)));
      }
      // A peer that has not answered would delay each further sample.
      List<String> peerIds = index < 2 ? probes.getPeerIds() : List.copyOf(peerReports.keySet());
      sample =
          takeSample(check.threadCount(), index == 0 && arePeerReportsValid ? List.of() : peerIds);
      comparison.recordSample(sample);
    }
    publishSlowReplicas(comparison.findSlowIds(), sample);
    for (String peerId : comparison.findSuccessors(rankPeers())) {
      if (leaderTrials.computeIfAbsent(peerId, leaderTrialStarter).getAsBoolean()
          && isTransferAllowed(check)) {
        if (check.stage() == Stage.UPLOADING) {
          capacityAsLeader = comparison.getMeanCapacity(selfId);
          transferExpiryNanos = System.nanoTime() + TRANSFER_VALIDITY_NANOS;
        }
        replica.group.transferLeadership(peerId);
        replica.listener.accept(new AggregatorEvent.SteppingDown(peerId, LeaderStep.COMPUTE));
        Thread.sleep(TRANSFER_TIMEOUT); // Another check could name another successor.
        return;
      }
    }
    if (check.stage() == Stage.UPLOADING) {
      LOGGER.info(
          "uploads arrive at {} MB/s; CPU capacities in MB/s: {}",
          Math.round(check.uploadRate() / 1e6),
          formatCapacities(sample));
    }
  }

  /** The round may have advanced during the comparison. */
  private boolean isTransferAllowed(CpuSchedule.Check check) {
    Stage stage = RoundLoad.create(replica.getState()).stage();
    return replica.group.isLeader() && (stage != Stage.COORDINATING || check.stage() == Stage.IDLE);
  }

  /** Measures this replica and {@code peerIds} at once. Without those, it uses older reports. */
  private Map<String, CpuReport> takeSample(int threadCount, List<String> peerIds)
      throws IOException {
    byte[] request = {Request.MEASURE_CPU.getCode(), (byte) threadCount};
    Map<String, Future<byte[]>> calls =
        Maps.toMap(peerIds, id -> probes.askPeer(id, request, PEER_TIMEOUT));
    CpuReport own = measureCpu(threadCount);
    // Peers that were slow when they reported would hide that this replica has become slow since.
    if (calls.isEmpty() && own.capacity() < capacityAtPeerReports / 2 && !peerReports.isEmpty()) {
      return takeSample(threadCount, List.copyOf(peerReports.keySet()));
    }
    if (!calls.isEmpty()) {
      peerReports = new HashMap<>();
      peerThreadCount = threadCount;
      capacityAtPeerReports = own.capacity();
      peerReportNanos = System.nanoTime();
      for (var call : calls.entrySet()) {
        if (Futures.awaitCompletion(call.getValue(), PEER_TIMEOUT)
            && call.getValue().state() == Future.State.SUCCESS) {
          peerReports.put(call.getKey(), CpuReport.decode(call.getValue().resultNow()));
        }
      }
    }
    Map<String, CpuReport> sample = new TreeMap<>(peerReports);
    sample.put(selfId, own);
    return sample;
  }

  /** Repeats the list after each comparison, since a restarted peer has forgotten it. */
  private void publishSlowReplicas(Set<String> slowIds, Map<String, CpuReport> sample) {
    boolean hasChanged = !slowIds.equals(probes.getSlowReplicaIds());
    probes.setSlowReplicaIds(slowIds);
    byte[] request =
        Bytes.concat(
            new byte[] {Request.RECORD_SLOW_REPLICAS.getCode()},
            String.join("\n", slowIds).getBytes(UTF_8));
    for (String peerId : probes.getPeerIds()) {
      var _ = probes.askPeer(peerId, request, PEER_TIMEOUT);
    }
    if (hasChanged) {
      LOGGER.info(
          "replicas with too little CPU time: {}; capacities in MB/s: {}",
          slowIds,
          formatCapacities(sample));
    }
  }

  private static String formatCapacities(Map<String, CpuReport> sample) {
    return Maps.transformValues(sample, report -> Math.round(report.capacity() / 1e6)).toString();
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
