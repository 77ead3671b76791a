package org.nareva.bench.checker;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.nareva.bench.history.HistoryEvent.ApprovalRequested;
import org.nareva.bench.history.HistoryEvent.HeaderInfo;
import org.nareva.bench.history.HistoryEvent.ShareSumSent;
import org.nareva.bench.history.HistoryEvent.SpecInfo;
import org.nareva.bench.history.HistoryEvent.SpecReceived;
import org.nareva.bench.history.HistoryEvent.SummaryOffered;
import org.nareva.bench.history.HistoryEvent.SummaryReserved;
import org.nareva.bench.history.HistoryEvent.VersionAudited;

/** P3: a round has one spec and one manifest, and no sum covers fewer than 8 sites. */
record ManifestCheck(HistoryIndex history, Findings findings) {
  private static final int APPROVAL_THRESHOLD = 5;

  void run() {
    checkSpecs();
    checkSummaries();
    checkManifests();
    for (SummaryOffered summary : history.getEvents(SummaryOffered.class)) {
      String subject = "a summary of round " + summary.round() + " received by " + summary.node();
      checkSizes(
          subject, Map.of(summary.region(), countSites(summary.region(), summary.headers())), 0);
    }
    for (ShareSumSent answer : history.getEvents(ShareSumSent.class)) {
      if (answer.approvalCount() < APPROVAL_THRESHOLD) {
        findings.add(
            Rule.TOO_FEW_APPROVALS,
            "%s sent its share sum for manifest %s on %d approvals",
            answer.node(),
            answer.manifestHash(),
            answer.approvalCount());
      }
    }
  }

  private void checkSpecs() {
    Map<Long, String> hashes = new HashMap<>();
    for (SpecReceived event : history.getEvents(SpecReceived.class)) {
      SpecInfo spec = event.spec();
      checkUnique(Rule.SECOND_SPEC, hashes, spec.round(), spec.hash());
    }
  }

  /** Two sums of one region that differ by a few sites would expose the sum of those few. */
  private void checkSummaries() {
    Map<List<Object>, Set<String>> sitesByRoundAndRegion = new HashMap<>();
    for (SummaryReserved summary : history.getEvents(SummaryReserved.class)) {
      Set<String> sites = Set.copyOf(summary.sites());
      for (String region : sites.stream().map(history::getRegion).distinct().toList()) {
        Set<String> firstSites =
            sitesByRoundAndRegion.computeIfAbsent(List.of(summary.round(), region), _ -> sites);
        if (!firstSites.equals(sites)) {
          findings.add(
              Rule.SECOND_SUMMARY,
              "%s has two summaries in round %d, which differ by %s",
              region,
              summary.round(),
              new TreeSet<>(Sets.symmetricDifference(firstSites, sites)));
        }
      }
    }
  }

  private void checkManifests() {
    Map<Long, String> hashes = new HashMap<>();
    for (ApprovalRequested request : history.getEvents(ApprovalRequested.class)) {
      checkUnique(Rule.SECOND_MANIFEST, hashes, request.round(), request.manifestHash());
      checkSizes(
          "the manifest of round " + request.round(), request.sitesByRegion(), request.floor());
    }
    for (VersionAudited version : history.getVersions()) {
      checkUnique(Rule.SECOND_MANIFEST, hashes, version.round(), version.manifestHash());
      Map<String, Integer> sitesByRegion = new TreeMap<>();
      version
          .headersByRegion()
          .forEach((region, headers) -> sitesByRegion.put(region, countSites(region, headers)));
      checkSizes("version " + version.version(), sitesByRegion, version.spec().floor());
    }
  }

  private void checkUnique(Rule rule, Map<Long, String> hashes, long round, String hash) {
    String firstHash = hashes.computeIfAbsent(round, _ -> hash);
    if (!firstHash.equals(hash)) {
      findings.add(rule, "round %d has both %s and %s", round, firstHash, hash);
    }
  }

  private void checkSizes(String subject, Map<String, Integer> sitesByRegion, int floor) {
    sitesByRegion.forEach(
        (region, siteCount) -> {
          if (siteCount < HistoryIndex.MIN_SITES_IN_SUM) {
            findings.add(Rule.SMALL_SUM, "%s has %d sites of %s", subject, siteCount, region);
          }
        });
    int total = sitesByRegion.values().stream().mapToInt(Integer::intValue).sum();
    if (total < floor) {
      findings.add(Rule.SMALL_SUM, "%s has %d sites, under the floor of %d", subject, total, floor);
    }
  }

  private int countSites(String region, List<HeaderInfo> headers) {
    return (int)
        headers.stream()
            .map(HeaderInfo::site)
            .filter(site -> history.getRegion(site).equals(region))
            .distinct()
            .count();
  }
}
