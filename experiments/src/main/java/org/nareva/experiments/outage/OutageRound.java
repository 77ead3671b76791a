package org.nareva.experiments.outage;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.nareva.aggregator.state.Action;
import org.nareva.aggregator.state.Commands;
import org.nareva.aggregator.state.FailureDetector;
import org.nareva.aggregator.state.Liveness;
import org.nareva.aggregator.state.PolicyClock;
import org.nareva.aggregator.state.RegionalPolicy;
import org.nareva.aggregator.state.Tier;
import org.nareva.aggregator.v1.Child;
import org.nareva.aggregator.v1.Round;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.protocol.v1.ChildReport;
import org.nareva.protocol.v1.Phase;
import org.nareva.protocol.v1.RoundDirective;
import org.nareva.protocol.v1.RoundView;
import org.nareva.protocol.v1.SealRule;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.Spec;

/**
 * Runs the real detector and regional policy for one round of 40 sites, in simulated time. Site 0
 * has an outage before its receipt, and sites 1 to 4 drop out. No straggler delays the seal, which
 * is the worst case for inclusion.
 */
final class OutageRound {
  private static final int SITE_COUNT = 40;
  private static final int FLOOR = 27;
  private static final long ROUND_NUMBER = 2;
  private static final long TICK_NANOS = 50_000_000;
  private static final long ELECTION_NANOS = -600_000_000_000L;

  record Result(double sealSeconds, boolean isReleaseLost) {}

  /** A site that sends heartbeats, except in its outage. Times are in seconds. */
  private static final class Site {
    final double outageStart;
    final double outageEnd;
    final double receiptTime;
    double nextHeartbeat;

    Site(int index, double outageSeconds, SplittableRandom random) {
      double workSeconds = random.nextDouble(2, 3);
      double reconnectSeconds = random.nextDouble();
      double pauseSeconds =
          switch (index) {
            case 0 -> outageSeconds + reconnectSeconds;
            case 1, 2, 3, 4 -> Double.POSITIVE_INFINITY;
            default -> 0;
          };
      outageStart = random.nextDouble(workSeconds);
      outageEnd = outageStart + pauseSeconds;
      receiptTime = workSeconds + pauseSeconds;
    }
  }

  private OutageRound() {}

  static Result simulateRound(Roster roster, Schedule schedule, double outageSeconds, long seed) {
    var random = new SplittableRandom(seed);
    Spec spec = Spec.newBuilder().setCheckedIn(SITE_COUNT).setFloor(FLOOR).build();
    RoundView view =
        RoundView.newBuilder().setRound(ROUND_NUMBER).setPhase(Phase.PHASE_COLLECTING).build();
    Round.Builder round =
        Round.newBuilder()
            .setNumber(ROUND_NUMBER)
            .setPhase(view.getPhase())
            .setSpec(spec.toByteString());
    List<Site> sites = new ArrayList<>();
    for (int index = 0; index < SITE_COUNT; index++) {
      sites.add(new Site(index, outageSeconds, random));
      round.addChildrenBuilder().setId("site-" + index).setAnswered(true).setCheckedInSiteCount(1);
    }
    var detector = new FailureDetector(Tier.REGIONAL, schedule, ELECTION_NANOS);
    List<String> siteIds = round.getChildrenList().stream().map(Child::getId).toList();
    siteIds.forEach(id -> detector.recordReport(id, ChildReport.getDefaultInstance(), 0));
    var seal = new Action.Propose(Commands.createSeal(ROUND_NUMBER));
    for (long nanos = 0; nanos < schedule.deadline().toNanos(); nanos += TICK_NANOS) {
      double time = nanos / 1e9;
      for (int index = 0; index < SITE_COUNT; index++) {
        Site site = sites.get(index);
        if (time >= site.nextHeartbeat && (time < site.outageStart || time >= site.outageEnd)) {
          long intervalMillis =
              time < site.receiptTime
                  ? schedule.getHeartbeatInterval().toMillis()
                  : random.nextLong(Schedule.IDLE_HEARTBEAT_INTERVAL.toMillis());
          detector.recordReport(
              siteIds.get(index),
              ChildReport.newBuilder().setIntervalMillis((int) intervalMillis).build(),
              nanos);
          site.nextHeartbeat = time + intervalMillis / 1e3 - 1e-9;
        }
        if (time >= site.receiptTime && !round.getChildren(index).getAccepted()) {
          round
              .getChildrenBuilder(index)
              .setAccepted(true)
              .getOfferBuilder()
              .addHeaders(Signed.getDefaultInstance());
        }
      }
      Round state = round.build();
      Liveness liveness =
          detector.classifyChildren(siteIds, state, schedule, new PolicyClock(nanos));
      var inputs =
          new RegionalPolicy.Inputs(
              roster,
              "region-0",
              view,
              /* isLate= */ false,
              RoundDirective.newBuilder()
                  .setRound(ROUND_NUMBER)
                  .setSealRule(SealRule.SEAL_WITHOUT_SILENT_SITES)
                  .build(),
              liveness);
      if (RegionalPolicy.decide(state, inputs).contains(seal)) {
        return new Result(time, !state.getChildren(0).getAccepted());
      }
    }
    throw new IllegalStateException("no seal by the deadline with seed=" + seed);
  }
}
