package org.nareva.bench.checker;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nareva.bench.history.HistoryEntry;
import org.nareva.bench.history.HistoryEvent;
import org.nareva.bench.history.HistoryEvent.SiteObservation;
import org.nareva.bench.history.HistoryEvent.SiteStarted;
import org.nareva.bench.history.HistoryEvent.SpecInfo;
import org.nareva.bench.history.HistoryEvent.SpecReceived;
import org.nareva.bench.history.HistoryEvent.Topology;
import org.nareva.bench.history.HistoryEvent.VersionAudited;

/**
 * A history, indexed for the checks.
 *
 * <p>Entries are ordered by process, then by sequence number. The ids of one site's successive
 * processes sort in the order of their starts.
 */
final class HistoryIndex {
  static final String NATIONAL_GROUP = "national";
  static final int MIN_SITES_IN_SUM = 8;

  private record SiteRound(String site, long round) {}

  private final List<HistoryEntry> entries;
  private final Map<String, SiteStarted> sites = new HashMap<>();
  private final SetMultimap<String, String> sitesByRegion = HashMultimap.create();
  private final Map<String, SpecInfo> specsByHash = new HashMap<>();
  private final Map<Long, SpecInfo> specsByRound = new HashMap<>();
  private final Map<String, List<String>> replicasByGroup = new HashMap<>();
  private final Map<String, List<String>> standbysByRegion = new HashMap<>();
  private final Map<Long, VersionAudited> versions = new TreeMap<>();
  private final Map<SiteRound, Contribution> contributions = new LinkedHashMap<>();
  private final List<HistoryEvent.HistoryLost> losses = new ArrayList<>();
  private final Map<Class<?>, List<?>> eventsByType = new HashMap<>();
  private final Faults faults;

  HistoryIndex(List<HistoryEntry> history) {

    entries = new ArrayList<>(history);
    entries.sort(comparing(HistoryEntry::process).thenComparingLong(HistoryEntry::sequence));
    entries.forEach(entry -> indexEvent(entry.event()));
    faults = new Faults(getEvents(HistoryEvent.class));
  }

  List<HistoryEntry> getEntries() {
    return entries;
  }

  /** Returns the entries of the process that starts the training and records the faults. */
  List<HistoryEntry> getRunnerEntries() {
    return entries.stream()
        .filter(
            entry ->
                entry.event() instanceof HistoryEvent.TrainingStarted
                    || entry.event() instanceof HistoryEvent.FaultStarted)
        .map(HistoryEntry::process)
        .distinct()
        .flatMap(process -> entries.stream().filter(entry -> entry.process().equals(process)))
        .toList();
  }

  Set<String> getRegions() {
    return Sets.difference(replicasByGroup.keySet(), Set.of(NATIONAL_GROUP));
  }

  @SuppressWarnings("unchecked") // Each list holds instances of its key.
  <T> List<T> getEvents(Class<T> type) {
    return (List<T>)
        eventsByType.computeIfAbsent(
            type, _ -> entries.stream().map(HistoryEntry::event).filter(type::isInstance).toList());
  }

  /** Returns whether the node's last entries of {@code round} may be lost with its machine. */
  boolean mayLackEntries(String node, long round) {
    return losses.stream()
        .anyMatch(
            loss ->
                loss.firstRound() <= round
                    && round <= loss.lastRound()
                    && loss.nodes().contains(node));
  }

  Faults getFaults() {
    return faults;
  }

  @Nullable SiteStarted findSite(String site) {
    return sites.get(site);
  }

  /** Returns the site's region, or an empty string if the site never started. */
  String getRegion(String site) {
    SiteStarted start = sites.get(site);
    return start == null ? "" : start.region();
  }

  List<String> getReplicas(String group) {
    return replicasByGroup.getOrDefault(group, List.of());
  }

  List<String> getStandbys(String region) {
    return standbysByRegion.getOrDefault(region, List.of());
  }

  Set<String> getSites(String region) {
    return sitesByRegion.get(region);
  }

  @Nullable SpecInfo findSpec(String hash) {
    return specsByHash.get(hash);
  }

  @Nullable SpecInfo findSpec(long round) {
    return specsByRound.get(round);
  }

  /** Returns the first audit of each version, in version order. */
  Collection<VersionAudited> getVersions() {
    return versions.values();
  }

  /** Returns every site's contributions, in round order. */
  List<Contribution> getContributions() {
    return contributions.values().stream().sorted(comparingLong(Contribution::getRound)).toList();
  }

  @Nullable Contribution findContribution(String site, long round) {
    return contributions.get(new SiteRound(site, round));
  }

  private void indexEvent(HistoryEvent event) {
    switch (event) {
      case SiteStarted start -> {
        sites.put(start.site(), start);
        sitesByRegion.put(start.region(), start.site());
      }
      case HistoryEvent.HistoryLost loss -> losses.add(loss);
      case Topology topology -> replicasByGroup.putAll(topology.replicasByGroup());
      case HistoryEvent.StandbysListed list -> standbysByRegion.putAll(list.standbysByRegion());
      case VersionAudited version -> versions.putIfAbsent(version.version(), version);
      case SpecReceived(SpecInfo spec) -> {
        specsByHash.put(spec.hash(), spec);
        specsByRound.putIfAbsent(spec.round(), spec);
      }
      case SiteObservation observation ->
          contributions
              .computeIfAbsent(
                  new SiteRound(observation.site(), observation.round()),
                  key -> new Contribution(key.site(), key.round()))
              .addEvent(observation);
      default -> {}
    }
  }
}
