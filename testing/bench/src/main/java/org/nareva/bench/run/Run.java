package org.nareva.bench.run;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.nareva.bench.cluster.Cluster;
import org.nareva.bench.cluster.ClusterListener;
import org.nareva.bench.control.Measurements;
import org.nareva.bench.control.NodeEvent;
import org.nareva.bench.control.Parallel;
import org.nareva.bench.fault.FaultInjector;
import org.nareva.bench.history.History;
import org.nareva.bench.history.HistoryEvent;
import org.nareva.bench.history.ModelWatcher;
import org.nareva.bench.history.Recorder;
import org.nareva.bench.report.Report;
import org.nareva.bench.report.ReportBuilder;
import org.nareva.bench.report.RoundLog;
import org.nareva.bench.workload.Fault;
import org.nareva.bench.workload.SitePlan;
import org.nareva.bench.workload.Workload;
import org.nareva.client.UnavailableException;
import org.nareva.config.Role;
import org.nareva.config.Roster;
import org.nareva.protocol.v1.ControlRequest;
import org.nareva.protocol.v1.ReplicaStatus;

/** The steps of one run on a provisioned cluster: start-up, rounds, recovery, audit, report. */
final class Run implements ClusterListener {
  private static final Duration SLACK = Duration.ofSeconds(60);

  /**
   * No promise limits a start, which depends on the machine's load. An exit fails the run at once.
   */
  private static final Duration START_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(10);
  private static final long STATUS_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final Workload workload;
  private final Cluster cluster;
  private final Recorder recorder;
  private final Consumer<String> progress;
  private final Waiter waiter = new Waiter();
  private final RoundLog log;
  private final RoundTracker tracker;
  private final FaultInjector injector;
  private final List<String> failures = new ArrayList<>();
  private final Map<Role, Double> idleCores = new EnumMap<>(Role.class);
  private Measurements measurements = Measurements.combine(List.of());
  private long lastStatusNanos = System.nanoTime();

  Run(Workload workload, Cluster cluster, Recorder recorder, Consumer<String> progress) {
    this.workload = workload;
    this.cluster = cluster;
    this.recorder = recorder;
    this.progress = progress;
    log = new RoundLog();
    tracker = new RoundTracker(cluster, log, recorder, progress);
    injector = new FaultInjector(workload, cluster, recorder, progress, waiter::recordFailure);
  }

  @Override
  public void handleEvent(NodeEvent event, Runnable release) {
    tracker.handleEvent(event);
    injector.handleEvent(event, release);
  }

  @Override
  public void handleFailure(String cause) {
    waiter.recordFailure(cause);
  }

  /** Runs the workload and stops every process. A run that fails or stalls also has a report. */
  Report execute() throws IOException, InterruptedException {
    try (injector) {
      startCluster();
      runAndAudit();
      measureIdleCores();
    } catch (RunFailedException | UnavailableException | IOException e) {
      failures.add(String.valueOf(e.getMessage()));
    }
    failures.addAll(cluster.stopProcesses());
    return new ReportBuilder(workload, log, History.read(recorder.getDirectory()))
        .buildReport(
            measurements, idleCores, injector.listFaults(), cluster.listOutages(), failures);
  }

  private void startCluster() throws RunFailedException, IOException, InterruptedException {
    progress.accept(
        "starting %d sites in %d regions, in %d processes%s"
            .formatted(
                workload.getSiteCount(),
                workload.regions().size(),
                cluster.getProcessCount(),
                cluster.getHostCount() == 1 ? "" : " on " + cluster.getHostCount() + " hosts"));
    cluster.startProcesses(this);
    awaitHealthyCluster();
    for (int attempt = 1; !cluster.addReader(); attempt++) {
      if (attempt == 3) {
        throw new RunFailedException("not every server has stored the run's reader");
      }
      awaitHealthyCluster();
    }
    String nationalId = cluster.listReplicaIds(Roster.NATIONAL_GROUP).getFirst();
    progress.accept("dashboard: " + cluster.getReadApi(nationalId).baseUri() + "/");
    injector.prepareFirstRound();
    awaitHealthyCluster();
  }

  private void runAndAudit() throws IOException, InterruptedException {
    try (var evaluator = new VersionEvaluator(workload, cluster, log, progress);
        ModelWatcher watcher =
            ModelWatcher.start(
                recorder,
                cluster.listReplicas().stream()
                    .map(plan -> cluster.getReadApi(plan.name()))
                    .toList(),
                cluster,
                cluster.createReaderContext(),
                workload.readers(),
                workload.seed(),
                read -> log.recordRead(read.round()))) {
      evaluator.start();
      cluster.resetCpuTime();
      try {
        runRounds();
        measurements = cluster.measure();
        injector.endFaults();
        awaitHealthyCluster();
        if (!waiter.waitUntil(() -> evaluator.isUpToDate() && !log.hasUnreadVersion(), SLACK)) {
          failures.add("a saved version could not be read; " + evaluator.getLastError());
        }
      } catch (RunFailedException | UnavailableException e) {
        failures.add(String.valueOf(e.getMessage()));
        measurements = measurements.usage().isEmpty() ? cluster.measure() : measurements;
        injector.endFaults();
      }
      progress.accept("checking the history");
      watcher.finish();
    }
  }

  private void runRounds() throws RunFailedException, InterruptedException {
    Roster roster = cluster.getRoster();
    recorder.append(
        new HistoryEvent.StandbysListed(
            Maps.toMap(
                roster.getRegionIds(), id -> roster.getHostIds(id).stream().skip(1).toList())));
    recorder.append(
        new HistoryEvent.TrainingStarted(
            workload.period().toMillis(),
            workload.deadline().toMillis(),
            workload.getGrace().toMillis(),
            workload.minSites(),
            workload.floorFraction(),
            LongStream.rangeClosed(1, workload.rounds())
                .mapToObj(new SitePlan(workload)::countWillingSites)
                .toList()));
    try {
      awaitRounds();
    } finally {
      recorder.append(new HistoryEvent.TrainingStopped());
    }
  }

  /** Measures the cores that each role uses with no round and no reader. */
  private void measureIdleCores() throws IOException, InterruptedException {
    if (workload.idleDuration().isZero() || !failures.isEmpty()) {
      return;
    }
    progress.accept("measuring idle CPU");
    Thread.sleep(SETTLE_TIMEOUT);
    var before = cluster.measure().usage();
    Thread.sleep(workload.idleDuration());
    cluster
        .measure()
        .usage()
        .forEach(
            (role, usage) -> {
              Duration cpuTime = usage.cpuTime().minus(before.getOrDefault(role, usage).cpuTime());
              idleCores.put(role, (double) cpuTime.toNanos() / workload.idleDuration().toNanos());
            });
  }

  private void awaitRounds() throws RunFailedException, InterruptedException {
    resumeTraining();
    Duration roundTimeout = computeRoundTimeout();
    while (log.getEndedRound() < workload.rounds()) {
      long round = log.getEndedRound() + 1;
      waiter.requireWithin(roundTimeout, "the end of round " + round, () -> hasRoundEnded(round));
    }
    waiter.waitUntil(() -> !injector.hasPendingFaults(), roundTimeout);
    // The last rounds can end before a restarted replica has fetched its first file.
    waiter.waitUntil(() -> !injector.isAwaitingFile(), SLACK);
    waiter.waitUntil(
        () ->
            !injector.isAwaitingFailover()
                && !tracker.hasPendingLateUploads()
                && !log.hasUnreadVersion(),
        SETTLE_TIMEOUT);
  }

  private void resumeTraining() throws InterruptedException {
    cluster
        .getOperatorClient(Roster.NATIONAL_GROUP)
        .control(
            ControlRequest.newBuilder().setSetPaused(false).build(),
            SLACK.plus(cluster.getOutageAllowance()));
  }

  private boolean hasRoundEnded(long round) throws InterruptedException {
    if (log.getEndedRound() < round
        && System.nanoTime() - lastStatusNanos > STATUS_INTERVAL_NANOS) {
      List<ReplicaStatus> statuses = cluster.fetchStatuses(Roster.NATIONAL_GROUP);
      lastStatusNanos = System.nanoTime();
      tracker.handleStatuses(statuses);
      for (ReplicaStatus status : statuses) {
        if (status.getLeader() && status.getView().getRound() < workload.rounds()) {
          handleStop(status);
        }
      }
    }
    return log.getEndedRound() >= round;
  }

  private void handleStop(ReplicaStatus leader) throws InterruptedException {
    if (leader.getPaused()) {
      // A recovery ends the pause of a backup that precedes the runner's resume.
      if (leader.getRecoveryProgress().isEmpty()) {
        waiter.recordFailure("training paused: " + leader.getPauseCause());
      }
    } else if (!leader.getFinishCause().isEmpty()) {
      // A finished federation opens one more round for each resume, and the workload needs all.
      resumeTraining();
    }
  }

  /** A new national leader may restart the deadline, and every fault may hold a round up. */
  private Duration computeRoundTimeout() {
    Duration timeout =
        workload.deadline().plus(workload.getGrace()).multipliedBy(2).plus(workload.period());
    Duration longestFault = Duration.ZERO;
    for (Fault fault : workload.faults()) {
      Duration length =
          Objects.requireNonNullElse(fault.duration(), Duration.ZERO)
              .plus(fault.repetition().interval())
              .multipliedBy(fault.repetition().count())
              .plus(
                  fault.trigger() instanceof Fault.AfterOpening(Duration delay)
                      ? delay
                      : Duration.ZERO);
      longestFault = Comparators.max(length, longestFault);
    }
    return timeout.plus(longestFault).plus(SLACK).plus(cluster.getOutageAllowance());
  }

  private void awaitHealthyCluster() throws RunFailedException, IOException, InterruptedException {
    long coreCount = (long) cluster.getHostCount() * Runtime.getRuntime().availableProcessors();
    Duration allowance =
        cluster.getOutageAllowance().plusSeconds(30L * cluster.getProcessCount() / coreCount);
    Duration timeout = (log.getEndedRound() == 0 ? START_TIMEOUT : SLACK).plus(allowance);
    waiter.requireWithin(
        START_TIMEOUT.plus(allowance), "every process to start", cluster::isRunning);
    Roster roster = cluster.getRoster();
    // Opens all connections at once, so that the checks below need no handshake.
    Parallel.mapAll(roster.getRegionIds(), cluster::fetchStatuses);
    for (String regionId : roster.getRegionIds()) {
      awaitHealthyGroup(regionId, roster.getSites(regionId).size(), timeout);
    }
    awaitHealthyGroup(Roster.NATIONAL_GROUP, workload.regions().size(), timeout);
  }

  private void awaitHealthyGroup(String groupId, int childCount, Duration timeout)
      throws RunFailedException, InterruptedException {
    int replicaCount = cluster.listReplicaIds(groupId).size();
    // The audit after the last round needs no child.
    int expectedChildCount = log.getEndedRound() == 0 ? childCount : 0;
    waiter.requireWithin(
        timeout,
        "group %s to have %d ready replicas, a leader and %d connected children"
            .formatted(groupId, replicaCount, expectedChildCount),
        () -> {
          List<ReplicaStatus> statuses = cluster.fetchStatuses(groupId);
          return statuses.stream().filter(ReplicaStatus::getReady).count() == replicaCount
              && statuses.stream()
                  .anyMatch(
                      each ->
                          each.getLeader() && each.getConnectedChildren() >= expectedChildCount);
        });
  }
}
