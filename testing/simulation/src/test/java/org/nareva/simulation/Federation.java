package org.nareva.simulation;

import com.google.common.collect.Iterables;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nareva.config.FederationDirectory;
import org.nareva.config.FederationFile;
import org.nareva.config.Identity;
import org.nareva.config.Member;
import org.nareva.config.Provisioner;
import org.nareva.config.Roster;
import org.nareva.config.Schedule;
import org.nareva.config.Settings;
import org.nareva.config.SitePolicy;
import org.nareva.masking.Keystream;
import org.nareva.privacy.Budget;
import org.nareva.site.SiteStateMachine;

/** A provisioned federation with real keys. Immutable, and shared by all schedules. */
final class Federation {
  static final int DIMENSION = 16;
  static final int PERIOD_MILLIS = 10_000;
  private static final Budget BUDGET = new Budget(8, 1e-6, 16);

  /** The first site's policy: it pays for 2 rounds, so that schedules reach a cap. */
  private static final Budget SMALL_BUDGET = new Budget(3, 1e-6, 2);

  private static final Schedule SCHEDULE =
      new Schedule(
          Duration.ofMillis(PERIOD_MILLIS),
          /* deadline= */ Duration.ofSeconds(7),
          /* grace= */ Duration.ofSeconds(3),
          /* checkInWindow= */ Duration.ofSeconds(2),
          /* siteTimeout= */ Duration.ofSeconds(2),
          /* maxRounds= */ 0,
          /* startPaused= */ false);

  /** The product's own timeouts, and a deadline that leaves time for a move. */
  private static final Schedule STANDBY_SCHEDULE =
      new Schedule(
          Duration.ofMillis(PERIOD_MILLIS),
          /* deadline= */ Duration.ofSeconds(25),
          /* grace= */ Duration.ofSeconds(5),
          /* checkInWindow= */ null,
          /* siteTimeout= */ null,
          /* maxRounds= */ 0,
          /* startPaused= */ false);

  /** Whether the national leader moves regions. */
  final boolean hasStandbys;

  final Roster roster;
  final Map<String, Identity> identities = new HashMap<>();
  final Map<String, SiteStateMachine> siteMachines = new HashMap<>();
  final Map<String, Long> siteCaps = new HashMap<>();
  final List<String> fullBudgetSiteIds;

  /** The machine of a site that ignores its own policy, for {@link Mutation#IGNORE_CAP}. */
  final Map<String, SiteStateMachine> uncappedMachines = new HashMap<>();

  Federation(Path path, List<Integer> regionSizes) {
    this(path, regionSizes, /* hasStandbys= */ false);
  }

  Federation(Path path, List<Integer> regionSizes, boolean hasStandbys) {
    this.hasStandbys = hasStandbys;
    Schedule schedule = hasStandbys ? STANDBY_SCHEDULE : SCHEDULE;
    Settings settings = Settings.create(DIMENSION, BUDGET, Roster.MIN_REGION_SITES, schedule);
    FederationDirectory directory =
        Provisioner.create(FederationFile.createLocal(settings, regionSizes, 1, 1), path);
    roster = directory.loadNode("national-0").getRoster();
    for (Member member :
        Iterables.concat(
            roster.getSites(), roster.getKeyHolders(), roster.getReplicas(Roster.NATIONAL_GROUP))) {
      identities.put(member.id(), directory.loadNode(member.id()).getIdentity());
    }
    fullBudgetSiteIds = roster.getSites().stream().skip(1).map(Member::id).toList();
    for (Member site : roster.getSites()) {
      Budget budget = fullBudgetSiteIds.contains(site.id()) ? BUDGET : SMALL_BUDGET;
      siteMachines.put(site.id(), createMachine(site, budget));
      uncappedMachines.put(site.id(), createMachine(site, BUDGET));
      siteCaps.put(site.id(), budget.getCap());
    }
  }

  /** Returns a stream that depends on {@code label} alone. */
  static Keystream createKeystream(String label) {
    return Keystream.fromSeed(new byte[32], label);
  }

  private SiteStateMachine createMachine(Member site, Budget budget) {
    return new SiteStateMachine(site.id(), roster, new SitePolicy(budget, Roster.MIN_REGION_SITES));
  }
}
