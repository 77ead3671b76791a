package org.nareva.bench.checker;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.nareva.bench.history.HistoryEvent.HeaderInfo;
import org.nareva.bench.history.HistoryEvent.ReceiptReceived;
import org.nareva.bench.history.HistoryEvent.SiteObservation;
import org.nareva.bench.history.HistoryEvent.SummaryAccepted;
import org.nareva.bench.history.HistoryEvent.UploadInterrupted;
import org.nareva.bench.history.HistoryEvent.UploadStarted;
import org.nareva.bench.history.HistoryEvent.VersionAudited;

/** P6: a receipt is honoured, and an interrupted upload resumes. */
record FailoverCheck(HistoryIndex history, Findings findings) {
  private static final long MAX_RESENT_BYTES = 2 << 20;

  private record RegionRound(String region, long round) {}

  void run() {
    checkReceipts();
    history.getContributions().forEach(this::checkResumption);
  }

  /** Leaves out a retry at another group than the interrupted call's, which lacks the prefix. */
  static long computeMaxResentBytes(Contribution contribution) {
    long maxResentBytes = 0;
    long endOffset = 0;
    String group = "";
    for (SiteObservation event : contribution.getEvents()) {
      if (event instanceof UploadInterrupted interruption) {
        endOffset = interruption.endOffset();
      } else if (event instanceof UploadStarted upload) {
        if (upload.group().equals(group)) {
          maxResentBytes = Math.max(maxResentBytes, endOffset - upload.offset());
        }
        group = upload.group();
        endOffset = 0;
      }
    }
    return maxResentBytes;
  }

  private void checkReceipts() {
    Map<Long, Map<String, Set<String>>> holdersByRound = new HashMap<>();
    for (ReceiptReceived receipt : history.getEvents(ReceiptReceived.class)) {
      holdersByRound
          .computeIfAbsent(receipt.round(), _ -> new HashMap<>())
          .computeIfAbsent(history.getRegion(receipt.site()), _ -> new TreeSet<>())
          .add(receipt.site());
    }
    Set<RegionRound> acceptedSummaries = new HashSet<>();
    for (SummaryAccepted summary : history.getEvents(SummaryAccepted.class)) {
      acceptedSummaries.add(new RegionRound(summary.region(), summary.round()));
    }
    var voidReceipts = new VoidReceipts(history);
    for (VersionAudited version : history.getVersions()) {
      holdersByRound
          .getOrDefault(version.round(), Map.of())
          .forEach(
              (region, holders) ->
                  checkRegion(
                      version,
                      region,
                      holders,
                      voidReceipts,
                      acceptedSummaries.contains(new RegionRound(region, version.round()))));
    }
  }

  private void checkRegion(
      VersionAudited version,
      String region,
      Set<String> receiptHolders,
      VoidReceipts voidReceipts,
      boolean summaryAccepted) {
    List<HeaderInfo> listed = version.headersByRegion().getOrDefault(region, List.of());
    long round = version.round();
    Set<String> missing = new TreeSet<>(receiptHolders);
    missing.removeIf(site -> voidReceipts.mayPrecedeRestore(site, round));
    boolean expected =
        !listed.isEmpty()
            || summaryAccepted
            || (!voidReceipts.wasUnreachable(region, round)
                && missing.size() >= HistoryIndex.MIN_SITES_IN_SUM);
    listed.forEach(header -> missing.remove(header.site()));
    if (expected && !missing.isEmpty()) {
      findings.add(
          Rule.LOST_RECEIPT,
          "version %d lacks %d of the %d sites of %s with a receipt for round %d: %s",
          version.version(),
          missing.size(),
          receiptHolders.size(),
          region,
          version.round(),
          missing);
    }
  }

  private void checkResumption(Contribution contribution) {
    long resentBytes = computeMaxResentBytes(contribution);
    if (resentBytes > MAX_RESENT_BYTES && !mayHaveLostPrefix(contribution)) {
      findings.add(
          Rule.UPLOAD_RESTARTED,
          "%s sent %d bytes again after one interruption; the limit is %d",
          contribution,
          resentBytes,
          MAX_RESENT_BYTES);
    }
  }

  /**
   * A prefix is lost with the disks or the power of half of the replicas, and a corrupt copy of
   * that payload forces a full retry.
   */
  private boolean mayHaveLostPrefix(Contribution contribution) {
    Faults faults = history.getFaults();
    long round = contribution.getRound();
    List<String> replicas = history.getReplicas(history.getRegion(contribution.getSite()));
    long lostCount =
        replicas.stream()
            .filter(
                id ->
                    faults.hasLostDisk(id, round, round)
                        || (history.mayLackEntries(id, round)
                            && faults.hasOutage(id, round, round)))
            .count();
    List<String> payloadHashes =
        contribution.getHeaders().stream().map(HeaderInfo::payloadHash).toList();
    return (lostCount > 0 && 2 * lostCount >= replicas.size())
        || replicas.stream().anyMatch(id -> faults.hasCorruptFile(id, payloadHashes));
  }
}
