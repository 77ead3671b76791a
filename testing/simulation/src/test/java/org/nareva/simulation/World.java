package org.nareva.simulation;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.nareva.aggregator.state.Tier;
import org.nareva.config.Roster;
import org.nareva.documents.RoundSpec;

/** The nodes of one schedule. */
final class World {
  /** The time that a federation has to save a new round once the faults stop. */
  private static final int RECOVERY_MILLIS = 6 * Federation.PERIOD_MILLIS;

  final Scheduler scheduler;
  final Federation federation;
  final Roster roster;
  final Oracle oracle;
  final Adversary adversary;
  final Group national;

  /** In roster order: a holder's Shamir point is its index plus 1. */
  final List<SimulatedHolder> holders = new ArrayList<>();

  private final Map<ByteString, RoundSpec> verifiedSpecs = new HashMap<>();

  World(Scheduler scheduler, Federation federation) {
    this.scheduler = scheduler;
    this.federation = federation;
    roster = federation.roster;
    oracle = new Oracle(scheduler, federation);
    adversary = new Adversary(this);
    roster.getKeyHolders().forEach(holder -> holders.add(new SimulatedHolder(this, holder.id())));
    national = new Group(this, Roster.NATIONAL_GROUP, Tier.NATIONAL);
    for (String regionId : roster.getRegionIds()) {
      Group region = new Group(this, regionId, Tier.REGIONAL);
      roster.getSites(regionId).forEach(site -> new SimulatedSite(this, site, region).start());
    }
  }

  /** Runs up to 3 rounds with faults, then requires that a later round is saved with all sites. */
  void runSchedule() {
    scheduler.runUntil(scheduler.random.nextInt(12_000, 30_000), () -> false);
    scheduler.stopFaults();
    long lastFaultyRound = national.getState().getRound().getNumber();
    BooleanSupplier recovered = () -> oracle.getLastCompleteRound() > lastFaultyRound;
    scheduler.runUntil(scheduler.getNowMillis() + RECOVERY_MILLIS, recovered);
    scheduler.checkRule(
        Rule.PROGRESS,
        recovered.getAsBoolean(),
        "no round after %d was saved with all sites",
        lastFaultyRound);
  }

  RoundSpec verifySpec(ByteString spec) {
    return verifiedSpecs.computeIfAbsent(spec, _ -> RoundSpec.verify(spec, roster));
  }

  SimulatedHolder getHolder(RoundSpec spec, int keyIndex) {
    return holders.get(spec.getHolderKeys().get(keyIndex).point() - 1);
  }
}
