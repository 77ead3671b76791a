package org.nareva.cli.ledger;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.nareva.config.PrivacyUnit;
import org.nareva.config.Roster;
import org.nareva.config.Settings;
import org.nareva.config.SitePolicy;
import org.nareva.privacy.Accountant;
import org.nareva.privacy.Calibration;
import org.nareva.site.ledger.LedgerContents;
import org.nareva.site.ledger.LedgerEntry;
import org.nareva.site.ledger.ReleaseTerms;

/**
 * All that a site has released or may still release. Published releases keep the terms that they
 * had, whatever the policy and the roster say now. Where the ledger lacks those, the worst are
 * assumed.
 */
final class LifetimeSpend {
  /** The floors that a release had or can have, both inclusive. */
  record FloorRange(int min, int max) {
    static FloorRange create(Roster roster, int policyMinSites) {
      Settings settings = roster.getSettings();
      int minSites = Math.max(settings.minSites(), policyMinSites);
      return new FloorRange(
          Calibration.computeFloor(minSites, settings.floorFraction(), 0),
          Calibration.computeFloor(minSites, settings.floorFraction(), roster.getSites().size()));
    }

    IntStream streamFloors() {
      return IntStream.rangeClosed(min, max);
    }

    double computeRhoFactor(int colluderCount) {
      return streamFloors()
          .mapToDouble(
              floor ->
                  (double) Calibration.computeHonestCount(floor)
                      / Math.max(1, floor - colluderCount))
          .reduce(1, Math::max);
    }
  }

  private final Map<FloorRange, Long> costByFloors = new HashMap<>();
  private final long maxSpent;
  private final long total;
  private boolean hasPatientRelease;
  private boolean mayHaveUsedOwnTrainer;
  private boolean mayHaveUsedAutomaticDuration;

  LifetimeSpend(Roster roster, SitePolicy policy, Optional<LedgerContents> ledger) {
    maxSpent = ledger.map(contents -> contents.computeState().getMaxTotal()).orElse(0L);
    total = Math.max(maxSpent, policy.budget().getCap());
    // No roster changes the unit, so this covers assumed spend too.
    hasPatientRelease = maxSpent > 0 && roster.getSettings().unit() == PrivacyUnit.PATIENT;
    ledger.ifPresent(contents -> addPastReleases(roster, contents));
    costByFloors.merge(FloorRange.create(roster, policy.minSites()), total - maxSpent, Long::sum);
  }

  private void addPastReleases(Roster roster, LedgerContents ledger) {
    long unknownCost = maxSpent;
    for (LedgerEntry entry : ledger.entries()) {
      hasPatientRelease |= entry.getHeader().getPatientUnit();
      ReleaseTerms terms = ledger.termsByRound().get(entry.getHeader().getRound());
      if (terms != null && entry.origin() == LedgerEntry.Origin.DRAWN) {
        long cost = entry.getHeader().getCost();
        costByFloors.merge(new FloorRange(terms.floor(), terms.floor()), cost, Long::sum);
        unknownCost -= cost;
        mayHaveUsedOwnTrainer |= terms.hasOwnTrainer();
        mayHaveUsedAutomaticDuration |= terms.hasAutomaticDuration();
      }
    }
    if (unknownCost > 0) {
      boolean isFirstRoster = roster.getVersion() == 1;
      costByFloors.merge(
          isFirstRoster
              ? FloorRange.create(roster, 0)
              : new FloorRange(Roster.MIN_REGION_SITES, roster.getMaxSiteCount()),
          unknownCost,
          Long::sum);
      // Whatever the roster's model is, another task may have had an own one.
      mayHaveUsedOwnTrainer = true;
      mayHaveUsedAutomaticDuration = true;
    }
  }

  /** Returns the cap, or the largest possible spend if that is higher, in units of 1e-12 rho. */
  long getTotal() {
    return total;
  }

  int getMinFloor() {
    return costByFloors.keySet().stream().mapToInt(FloorRange::min).min().orElseThrow();
  }

  /** Returns the rho once {@code colluderCount} other sites disclose their noise. */
  double computeRho(int colluderCount) {
    double units =
        costByFloors.entrySet().stream()
            .mapToDouble(
                entry ->
                    entry.getKey().computeRhoFactor(colluderCount) * entry.getValue().doubleValue())
            .sum();
    return units / (double) total * Accountant.convertUnitsToRho(total);
  }

  boolean hasPatientRelease() {
    return hasPatientRelease;
  }

  boolean mayHaveUsedOwnTrainer() {
    return mayHaveUsedOwnTrainer;
  }

  boolean mayHaveUsedAutomaticDuration() {
    return mayHaveUsedAutomaticDuration;
  }
}
