package org.nareva.bench.checker;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nareva.bench.history.HistoryEntry;
import org.nareva.bench.history.HistoryEvent.FaultEnded;
import org.nareva.bench.history.HistoryEvent.FaultStarted;
import org.nareva.bench.history.HistoryEvent.ReceiptReported;
import org.nareva.bench.history.HistoryEvent.RoundEnded;
import org.nareva.bench.history.HistoryEvent.SiteSilenced;
import org.nareva.bench.history.HistoryEvent.SpecIssued;
import org.nareva.bench.history.HistoryEvent.TrainingStarted;

/** The receipts that P6 does not cover, by the runner's order and clock. */
final class VoidReceipts {
  /** The time that a group may need after an outage to restart and deliver its summary. */
  private static final long RECOVERY_MILLIS = 30_000;

  /** The longest delay of a site's report of its receipt. */
  private static final long REPORT_DELAY_MILLIS = 2000;

  private final HistoryIndex history;
  private final Set<SiteSilenced> silencedSites;
  private final SetMultimap<Long, String> unreachableRegions = HashMultimap.create();
  private final SetMultimap<Long, String> restoredReplicas = HashMultimap.create();
  private final SetMultimap<Long, String> sitesAfterRestore = HashMultimap.create();

  VoidReceipts(HistoryIndex history) {
    this.history = history;
    silencedSites = Set.copyOf(history.getEvents(SiteSilenced.class));
    List<HistoryEntry> entries = history.getRunnerEntries();
    indexOutages(entries);
    indexRestores(entries);
  }

  /**
   * Returns whether, as the grace period ended, the national group lacked a quorum, or the region
   * did and no standby could get every payload.
   */
  boolean wasUnreachable(String region, long round) {
    return unreachableRegions.containsEntry(round, region);
  }

  /**
   * Returns whether the site's region was restored in the round, and possibly after its receipt.
   */
  boolean mayPrecedeRestore(String site, long round) {
    return listReplicas(site).stream().anyMatch(restoredReplicas.get(round)::contains)
        && !sitesAfterRestore.containsEntry(round, site);
  }

  private void indexOutages(List<HistoryEntry> entries) {
    var availability = new Availability(history);
    long round = 1;
    long earliestOpeningMillis = Long.MIN_VALUE;
    long toleratedMillis = 0;
    long lastFaultRound = 0;
    for (HistoryEntry entry : entries) {
      if (entry.timeMillis() >= earliestOpeningMillis + toleratedMillis) {
        for (String region : history.getRegions()) {
          if (!availability.isHealthy(HistoryIndex.NATIONAL_GROUP)
              || !(availability.isHealthy(region)
                  || (availability.isAdoptable(region) && !hasOfflineSite(region, round)))) {
            unreachableRegions.put(round, region);
          }
        }
      }
      availability.applyEntry(entry);
      switch (entry.event()) {
        case TrainingStarted plan -> {
          earliestOpeningMillis = entry.timeMillis();
          toleratedMillis = plan.deadlineMillis() + plan.graceMillis() - RECOVERY_MILLIS;
        }
        case RoundEnded end -> {
          round = Math.max(round, end.round() + 1);
          earliestOpeningMillis = entry.timeMillis();
        }
        case SpecIssued spec -> round = Math.max(round, spec.round());
        case FaultStarted fault -> {
          round = Math.max(round, fault.round());
          lastFaultRound = round;
        }
        case FaultEnded _ -> lastFaultRound = round;
        case ReceiptReported receipt -> {
          if (receipt.round() > lastFaultRound) {
            availability.recordQuorum(history.getRegion(receipt.site()));
            availability.recordQuorum(HistoryIndex.NATIONAL_GROUP);
          }
        }
        default -> {}
      }
    }
  }

  /** A standby gets a payload only from its site while the group that accepted it is down. */
  private boolean hasOfflineSite(String region, long round) {
    return history.getSites(region).stream()
        .anyMatch(
            site ->
                silencedSites.contains(new SiteSilenced(site, round))
                    || history.getFaults().hasOutage(site, round, round));
  }

  private void indexRestores(List<HistoryEntry> entries) {
    Map<String, Long> restartMillis = new HashMap<>();
    for (HistoryEntry entry : entries) {
      switch (entry.event()) {
        case FaultStarted fault when fault.action().equals("restore") -> {
          restoredReplicas.putAll(fault.round(), fault.nodes());
          fault.nodes().forEach(node -> restartMillis.put(node, Long.MAX_VALUE));
          sitesAfterRestore
              .get(fault.round())
              .removeIf(site -> fault.nodes().containsAll(listReplicas(site)));
        }
        case FaultEnded fault when fault.action().equals("restore") ->
            fault.nodes().forEach(node -> restartMillis.put(node, entry.timeMillis()));
        case ReceiptReported(String site, long round) -> {
          long earliestMillis = entry.timeMillis() - REPORT_DELAY_MILLIS;
          if (listReplicas(site).stream()
              .anyMatch(
                  node -> restartMillis.getOrDefault(node, Long.MAX_VALUE) <= earliestMillis)) {
            sitesAfterRestore.put(round, site);
          }
        }
        default -> {}
      }
    }
  }

  private List<String> listReplicas(String site) {
    return history.getReplicas(history.getRegion(site));
  }
}
