package org.nareva.monitoring;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import java.io.File;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.nareva.aggregator.AggregatorEvent;
import org.nareva.client.status.RoundWait;
import org.nareva.config.NodeConfig;
import org.nareva.config.Role;
import org.nareva.config.Schedule;
import org.nareva.protocol.v1.FailureCount;
import org.nareva.protocol.v1.ReplicaStatus;
import org.nareva.protocol.v1.RoundResult;
import org.nareva.protocol.v1.RoundTiming;

/** A replica's metrics. Counters advance at the leader only; gauges describe every replica. */
final class AggregatorMetrics implements Consumer<AggregatorEvent> {
  private record Opening(long round, long nanos) {}

  private final NodeMeters meters;
  private final Counter elections;
  private final Counter acceptances;
  private final Counter completedRounds;
  private final Counter failedSteps;
  private final Counter unopenableShares;
  private final Timer roundDuration;
  private volatile Opening opening = new Opening(0, 0);

  AggregatorMetrics(NodeMeters meters) {
    this.meters = meters;
    elections = meters.getCounter("elections.won");
    acceptances = meters.getCounter("acceptances");
    completedRounds = meters.getCounter("rounds.completed");
    failedSteps = meters.getCounter("step.failures");
    unopenableShares = meters.getCounter("unopenable.shares");
    roundDuration = meters.getTimer("round.duration");
    meters.registerRefusals("round");
    meters.registerRefusals("child");
  }

  static void addGauges(NodeMeters meters, Supplier<ReplicaStatus> status) {
    NodeConfig config = meters.config();
    File dataDirectory = config.getDataDirectory().toFile();
    meters.addGauge("leader", () -> status.get().getLeader() ? 1 : 0);
    meters.addGauge("raft.term", () -> status.get().getTerm());
    meters.addGauge("raft.applied.index", () -> status.get().getAppliedIndex());
    meters.addGauge("round", () -> status.get().getView().getRound());
    meters.addGauge("round.phase", () -> status.get().getView().getPhaseValue());
    meters.addGauge("round.checked.in.sites", () -> status.get().getCheckedInSites());
    meters.addGauge("round.accepted.children", () -> status.get().getAcceptedChildren());
    meters.addGauge("connected.children", () -> status.get().getConnectedChildren());
    meters.addGauge("disk.free.bytes", dataDirectory::getUsableSpace);
    meters.addGauge("disk.size.bytes", dataDirectory::getTotalSpace);
    if (config.getSelf().role() == Role.NATIONAL) {
      meters.addGauge("latest.version", () -> status.get().getLatestVersion());
      meters.addGauge("paused", () -> status.get().getPaused() ? 1 : 0);
      meters.addGauge("trainer.failure.evidence", () -> status.get().getFailureEvidence());
      meters.addGauge(
          "trainer.failure.estimate", () -> getFailureCount(status.get()).getEstimate());
      meters.addGauge(
          "trainer.failure.deviation", () -> getFailureCount(status.get()).getStandardDeviation());
      meters.addGauge("unserved.paid.rounds", () -> status.get().getUnservedPaidRounds());
      meters.addGauge("finished", () -> status.get().getFinishCause().isEmpty() ? 0 : 1);
      meters.addGauge("roster.regions", () -> config.getRoster().getRegionIds().size());
      meters.addGauge("barred.sites", () -> status.get().getView().getBarredSitesCount());
      Supplier<Schedule> schedule = () -> config.getRoster().getSettings().schedule();
      meters.addGauge("max.rounds", () -> schedule.get().maxRounds());
    }
  }

  @Override
  public void accept(AggregatorEvent event) {
    switch (event) {
      case AggregatorEvent.LeadershipChanged e when e.leader() -> elections.increment();
      case AggregatorEvent.RoundOpened e -> opening = new Opening(e.round(), System.nanoTime());
      case AggregatorEvent.ChildAccepted _ -> acceptances.increment();
      case AggregatorEvent.ChildRefused e -> meters.countRefusal("child", e.refusal());
      case AggregatorEvent.RoundRefused e -> meters.countRefusal("round", e.refusal());
      case AggregatorEvent.SummaryDelivered e -> recordCompletion(e.round());
      case AggregatorEvent.VersionSaved e -> recordCompletion(e.round());
      case AggregatorEvent.SharesUnopenable e -> unopenableShares.increment(e.siteIds().size());
      case AggregatorEvent.StepFailed _ -> failedSteps.increment();
      case AggregatorEvent.RoundTimed e -> recordTiming(e.timing());
      default -> {}
    }
  }

  /** Returns the count of the newest saved round, or zeros if no recent round has one. */
  private static FailureCount getFailureCount(ReplicaStatus status) {
    return status.getRecentRoundsList().reversed().stream()
        .filter(RoundResult::hasFailureCount)
        .findFirst()
        .orElse(RoundResult.getDefaultInstance())
        .getFailureCount();
  }

  private void recordTiming(RoundTiming timing) {
    RoundWait.computeDurations(timing, meters.config().getSelf().role() == Role.NATIONAL)
        .forEach(
            (step, millis) ->
                meters
                    .getTimer("round.step", "step", step.getLabel())
                    .record(millis, TimeUnit.MILLISECONDS));
    if (!timing.getAwaitedChildId().isEmpty()) {
      meters.getCounter("round.waits", "child", timing.getAwaitedChildId()).increment();
    }
  }

  /** A round that another leader opened is counted but not timed. */
  private void recordCompletion(long round) {
    completedRounds.increment();
    Opening last = opening;
    if (last.round() == round) {
      roundDuration.record(System.nanoTime() - last.nanos(), TimeUnit.NANOSECONDS);
    }
  }
}
