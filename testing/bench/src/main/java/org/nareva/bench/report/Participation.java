package org.nareva.bench.report;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.nareva.bench.history.HistoryEntry;
import org.nareva.bench.history.HistoryEvent;
import org.nareva.bench.history.HistoryEvent.HeaderInfo;
import org.nareva.bench.workload.Dropout;
import org.nareva.bench.workload.Fault;
import org.nareva.bench.workload.SiteIndex;
import org.nareva.bench.workload.SitePlan;
import org.nareva.bench.workload.Target;
import org.nareva.bench.workload.Workload;
import org.nareva.config.Roster;

/** Which sites paid, held a receipt and were listed in each round, according to the history. */
final class Participation {
  private final Workload workload;
  private final SitePlan plan;
  private final long cap;
  private final long allowance;
  private final Map<Long, Map<String, HeaderInfo>> headersByRound = new HashMap<>();
  private final Map<String, TreeMap<Long, Long>> totalsBySite = new HashMap<>();
  private final Set<HistoryEvent.TrainingFailed> failures = new HashSet<>();
  private final ListMultimap<String, Long> outageStartsBySite = ArrayListMultimap.create();
  private final ListMultimap<String, Long> outageEndsBySite = ArrayListMultimap.create();
  private final Map<Long, Set<String>> receiptsByRound = new HashMap<>();
  private final Map<Long, Set<String>> listedSitesByRound = new HashMap<>();
  private final Map<Long, Map<String, List<HeaderInfo>>> manifestsByRound = new HashMap<>();

  Participation(Workload workload, List<HistoryEntry> history) {
    this.workload = workload;
    plan = new SitePlan(workload);
    cap = workload.budget().getCap();
    allowance = workload.budget().getAllowance();
    Set<List<String>> fleetTargets = new HashSet<>();
    for (Fault fault : workload.faults()) {
      if (fault.target() instanceof Target.Sites sites && fault.action().stopsAllTraffic()) {
        fleetTargets.add(List.copyOf(sites.ids()));
      }
    }
    for (HistoryEntry entry : history) {
      switch (entry.event()) {
        case HistoryEvent.FaultStarted fault when fleetTargets.contains(fault.nodes()) ->
            fault.nodes().forEach(site -> outageStartsBySite.put(site, fault.round()));
        case HistoryEvent.FaultEnded fault when fleetTargets.contains(fault.nodes()) -> {
          // A killed site may still be starting when the next round opens.
          long lastRound = fault.round() + (fault.action().equals("kill") ? 1 : 0);
          fault.nodes().forEach(site -> outageEndsBySite.put(site, lastRound));
        }
        case HistoryEvent.HeaderRecorded recorded -> addHeader(recorded.header());
        case HistoryEvent.TrainingFailed failure -> failures.add(failure);
        case HistoryEvent.OfferSent sent -> addHeader(sent.header());
        case HistoryEvent.ReceiptReceived receipt ->
            receiptsByRound
                .computeIfAbsent(receipt.round(), _ -> new HashSet<>())
                .add(receipt.site());
        case HistoryEvent.VersionAudited version ->
            manifestsByRound.put(version.round(), version.headersByRegion());
        default -> {}
      }
    }
  }

  Set<String> getReceiptHolders(long round) {
    return receiptsByRound.getOrDefault(round, Set.of());
  }

  /** Counts the listed sites whose release holds an update. */
  int countIncludedSites(long round) {
    return (int)
        getListedSites(round).stream()
            .filter(site -> !failures.contains(new HistoryEvent.TrainingFailed(site, round)))
            .count();
  }

  private Set<String> getListedSites(long round) {
    return listedSitesByRound.computeIfAbsent(
        round,
        _ ->
            manifestsByRound.getOrDefault(round, Map.of()).values().stream()
                .flatMap(List::stream)
                .map(HeaderInfo::site)
                .collect(Collectors.toSet()));
  }

  int countWastedReleases(long round) {
    Set<String> paid = new HashSet<>(headersByRound.getOrDefault(round, Map.of()).keySet());
    paid.removeAll(getListedSites(round));
    return paid.size();
  }

  /** Returns the regions that the round's version does not list: all, if it has none. */
  List<Integer> listAbsentRegions(long round) {
    Set<String> listed = manifestsByRound.getOrDefault(round, Map.of()).keySet();
    return IntStream.range(0, workload.regions().size())
        .filter(region -> !listed.contains(SiteIndex.formatRegionId(region)))
        .boxed()
        .toList();
  }

  int countEligibleSites(long round) {
    long cost =
        headersByRound.getOrDefault(round, Map.of()).values().stream()
            .mapToLong(HeaderInfo::cost)
            .max()
            .orElse(allowance);
    return IntStream.range(0, workload.regions().size())
        .map(
            region ->
                (int)
                    workload.listSites(region).stream()
                        .filter(site -> canPay(site, round, cost) && canDeliver(site, round))
                        .count())
        .filter(count -> count >= Roster.MIN_REGION_SITES)
        .sum();
  }

  private boolean canDeliver(SiteIndex site, long round) {
    return plan.findDropout(site, round).map(Dropout.Phase.AFTER_UPLOAD::equals).orElse(true)
        && (!isOffline(site.formatId(), round)
            || getReceiptHolders(round).contains(site.formatId())
            || getListedSites(round).contains(site.formatId()));
  }

  /** Returns whether a fault of many sites stopped {@code site} in any part of {@code round}. */
  private boolean isOffline(String site, long round) {
    return outageStartsBySite.get(site).stream().filter(start -> start <= round).count()
        > outageEndsBySite.get(site).stream().filter(end -> end < round).count();
  }

  private boolean canPay(SiteIndex site, long round, long cost) {
    if (headersByRound.getOrDefault(round, Map.of()).containsKey(site.formatId())) {
      return true;
    }
    Map.Entry<Long, Long> previous =
        Objects.requireNonNullElseGet(totalsBySite.get(site.formatId()), TreeMap<Long, Long>::new)
            .lowerEntry(round);
    return (previous == null ? 0 : previous.getValue()) + cost <= cap;
  }

  private void addHeader(HeaderInfo header) {
    headersByRound.computeIfAbsent(header.round(), _ -> new HashMap<>()).put(header.site(), header);
    totalsBySite
        .computeIfAbsent(header.site(), _ -> new TreeMap<>())
        .put(header.round(), header.totalSpent());
  }
}
