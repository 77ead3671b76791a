package org.nareva.simulation;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.nareva.aggregator.state.Tier;
import org.nareva.config.Roster;
import org.nareva.documents.RoundSpec;

/** The nodes of one schedule. */
final class World {
  /** The time that a federation has to save a new round once the faults stop. */
  private static final long RECOVERY_MILLIS = 6L * Federation.PERIOD_MILLIS;

  /** A grant, a reservation and an acceptance for each site, and the round's own steps. */
  private static final int MAX_COMMITS_PER_ROUND = 32;

  final Scheduler scheduler;
  final Federation federation;
  final Roster roster;
  final Oracle oracle;
  final Adversary adversary;
  final Group national;
  final Map<String, Group> regions = new TreeMap<>();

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
      regions.put(regionId, new Group(this, regionId, Tier.REGIONAL));
      roster.getSites(regionId).forEach(site -> new SimulatedSite(this, site).start());
    }
  }

  /** Runs up to 3 rounds with faults, then requires that a later round is saved with all sites. */
  void runSchedule() {
    int faultyMillis = scheduler.random.nextInt(12_000, 30_000);
    scheduler.runUntil(federation.hasStandbys ? 2 * faultyMillis : faultyMillis, () -> false);
    scheduler.stopFaults();
    long lastFaultyRound = national.getState().getRound().getNumber();
    BooleanSupplier recovered = () -> oracle.getLastCompleteRound() > lastFaultyRound;
    scheduler.runUntil(
        scheduler.getNowMillis() + (federation.hasStandbys ? 2 : 1) * RECOVERY_MILLIS, recovered);
    scheduler.checkRule(
        Rule.PROGRESS,
        recovered.getAsBoolean(),
        "no round after %d was saved with all sites",
        lastFaultyRound);
    if (federation.hasStandbys) {
      loseRegions();
    }
  }

  /** One or two regions fail for good at any step of the next round, which must lose no site. */
  private void loseRegions() {
    long endMillis = scheduler.getNowMillis() + 2 * RECOVERY_MILLIS;
    scheduler.runUntil(endMillis, () -> regions.values().stream().allMatch(Group::isConnected));
    long completeRound = national.getState().getRound().getNumber();
    scheduler.runUntil(endMillis, () -> oracle.getLastCompleteRound() >= completeRound);
    long round = oracle.getLastCompleteRound() + 1;
    scheduler.runUntil(endMillis, () -> national.getState().getRound().getNumber() >= round);
    List<Group> groups = new ArrayList<>(regions.values());
    Collections.shuffle(groups, scheduler.random);
    for (Group group : groups.subList(0, scheduler.random.nextInt(1, groups.size()))) {
      group.scheduleLoss(scheduler.random.nextInt(1, MAX_COMMITS_PER_ROUND));
    }
    scheduler.runUntil(endMillis, () -> national.getState().getRound().getNumber() > round);
    scheduler.checkRule(
        Rule.P6_STANDBY,
        oracle.getLastCompleteRound() == round,
        "round %d lost regions, and was not saved with all sites",
        round);
  }

  /** Returns the groups that may serve a region, its own first. */
  List<Group> listHosts(String regionId) {
    return roster.getHostIds(regionId).stream().map(regions::get).toList();
  }

  RoundSpec verifySpec(ByteString spec) {
    return verifiedSpecs.computeIfAbsent(spec, _ -> RoundSpec.verify(spec, roster));
  }

  SimulatedHolder getHolder(RoundSpec spec, int keyIndex) {
    return holders.get(spec.getHolderKeys().get(keyIndex).point() - 1);
  }
}
