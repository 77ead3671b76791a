package org.nareva.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.bench.checker.HistoryChecker;
import org.nareva.bench.history.History;
import org.nareva.bench.history.HistoryEntry;
import org.nareva.bench.history.HistoryEvent;
import org.nareva.bench.history.HistoryEvent.HeaderInfo;
import org.nareva.bench.history.HistoryEvent.HeaderRecorded;
import org.nareva.bench.history.HistoryEvent.OfferReserved;
import org.nareva.bench.history.HistoryEvent.OfferSent;
import org.nareva.bench.history.HistoryEvent.PaymentObserved;
import org.nareva.bench.history.HistoryEvent.ReceiptReceived;
import org.nareva.bench.history.HistoryEvent.ReleaseDrawn;
import org.nareva.bench.history.HistoryEvent.SiteObservation;
import org.nareva.bench.history.HistoryEvent.SummaryOffered;
import org.nareva.bench.history.HistoryEvent.UploadStarted;
import org.nareva.bench.history.HistoryEvent.VersionAudited;
import org.nareva.bench.workload.SiteIndex;
import org.nareva.bench.workload.SitePlan;
import org.nareva.bench.workload.Workload;
import org.nareva.bench.workload.WorkloadParser;

/**
 * Runs committed workloads, the first three at 4M values, and checks what each claims in its
 * history.
 */
class NamedFailureTest {
  private static final long MAX_RESENT_BYTES = 2 << 20;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private List<HistoryEntry> history = List.of();

  @Test
  void vanishedSitesCostNobodyASecondCallOrSpend() throws IOException {
    Workload workload = runWorkload("vanishing-sites.json");

    for (int round = 1; round <= workload.rounds(); round++) {
      List<String> listed = listIncludedSites(round);
      assertThat(listed).hasSize(36);
      assertOneReleaseEach(workload, round);
      assertThat(collectSites(OfferSent.class, round)).containsExactlyInAnyOrderElementsOf(listed);
      Map<String, SiteObservation> lastEvents =
          streamSiteEvents(SiteObservation.class, round)
              .filter(event -> !(event instanceof PaymentObserved))
              .collect(Collectors.toMap(SiteObservation::site, event -> event, (_, last) -> last));
      lastEvents.forEach(
          (site, event) ->
              assertThat(event)
                  .isInstanceOf(
                      listed.contains(site) ? ReceiptReceived.class : HeaderRecorded.class));
    }
  }

  @Test
  void leaderFailoverLosesNobodyAndResumesUploads() throws IOException {
    Workload workload = runWorkload("leader-failover.json");

    for (int round = 1; round <= workload.rounds(); round++) {
      assertThat(listIncludedSites(round)).hasSize(40).doesNotHaveDuplicates();
      assertOneReleaseEach(workload, round);
    }
    // A restart from offset 0 would have exceeded the limit for each of these sites.
    assertThat(
            streamSiteEvents(UploadStarted.class, 2)
                .filter(upload -> upload.offset() > MAX_RESENT_BYTES)
                .map(UploadStarted::site)
                .distinct())
        .hasSizeGreaterThanOrEqualTo(30);
    assertThat(HistoryChecker.computeMaxResentBytes(history)).isLessThanOrEqualTo(MAX_RESENT_BYTES);
  }

  @Test
  void slowSitesCountLateOnesDoNotAndSevenSitesAreRefused() throws IOException {
    Workload workload = runWorkload("slow-and-late-sites.json");
    var plan = new SitePlan(workload);

    assertThat(streamEvents(SummaryOffered.class).map(SummaryOffered::region))
        .containsOnly("region0", "region2");
    for (int round = 1; round <= workload.rounds(); round++) {
      Map<String, List<HeaderInfo>> listed = findVersion(round).headersByRegion();
      assertThat(listed).containsOnlyKeys("region0", "region2");
      assertThat(listed.get("region2")).hasSize(8);
      int includedStragglerCount = 0;
      for (SiteIndex site : workload.listSites()) {
        if (site.region() == 1) {
          continue;
        }
        if (plan.findDropout(site, round).isPresent()) {
          assertThat(collectSites(OfferSent.class, round)).contains(site.formatId());
          assertThat(collectSites(OfferReserved.class, round)).doesNotContain(site.formatId());
          assertThat(listIncludedSites(round)).doesNotContain(site.formatId());
        } else {
          assertThat(listIncludedSites(round)).contains(site.formatId());
          includedStragglerCount += plan.getSlowdown(site) == 10 ? 1 : 0;
        }
      }
      assertThat(includedStragglerCount).isPositive();
    }
  }

  @Test
  void silentCorruptionCostsNoRoundAndNoSite() throws IOException {
    Workload workload = runWorkload("silent-corruption.json");

    for (int round = 1; round <= workload.rounds(); round++) {
      assertThat(listIncludedSites(round)).hasSize(workload.getSiteCount());
    }
  }

  /** Requires exit status 0: no violation of any promise, and no broken expectation. */
  @Test
  void leaderWithAHungDiskASlowDiskOrACappedLinkIsReplaced() throws IOException {
    Workload workload = runWorkload("failing-leaders.json");

    for (int round = 1; round <= workload.rounds(); round++) {
      assertThat(listIncludedSites(round)).hasSize(24).doesNotHaveDuplicates();
      assertOneReleaseEach(workload, round);
    }
    // Each fault ends by itself, so the saved rounds alone would not show a transfer.
    List<String> logLines = new ArrayList<>();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".log")).toList()) {
        // A key holder's checkpoint is a binary file with the same extension.
        logLines.addAll(Files.readAllLines(file, StandardCharsets.ISO_8859_1));
      }
    }
    logLines.removeIf(line -> !line.contains("stepping down"));
    assertThat(logLines).filteredOn(line -> line.endsWith("disk")).hasSizeGreaterThanOrEqualTo(4);
    assertThat(logLines).filteredOn(line -> line.contains("copy")).hasSizeGreaterThanOrEqualTo(2);
  }

  private Workload runWorkload(String fileName) throws IOException {
    Path file = Path.of("../..", "workloads", fileName);
    Path historyFile = directory.resolve("history.jsonl");
    var output = new StringWriter();
    int status =
        BenchMain.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(
                "bench",
                file.toString(),
                "--history=" + historyFile,
                "--work-dir=" + directory.resolve("run"));
    assertThat(status).as(output.toString()).isZero();
    history =
        History.read(historyFile).stream()
            .sorted(Comparator.comparingLong(HistoryEntry::sequence))
            .toList();
    return WorkloadParser.parse(WorkloadParser.readFile(file));
  }

  /** Each site drew and paid once in {@code round}, and its total grew by exactly that cost. */
  private void assertOneReleaseEach(Workload workload, int round) {
    List<String> sites = workload.listSites().stream().map(SiteIndex::formatId).toList();
    assertThat(streamSiteEvents(ReleaseDrawn.class, round).map(ReleaseDrawn::site))
        .containsExactlyInAnyOrderElementsOf(sites);
    List<HeaderInfo> headers =
        streamSiteEvents(HeaderRecorded.class, round).map(HeaderRecorded::header).toList();
    assertThat(headers.stream().map(HeaderInfo::site)).containsExactlyInAnyOrderElementsOf(sites);
    Map<String, Long> spentBySite =
        streamEvents(HeaderRecorded.class)
            .filter(event -> event.round() <= round)
            .map(HeaderRecorded::header)
            .collect(Collectors.toMap(HeaderInfo::site, HeaderInfo::cost, Long::sum));
    headers.forEach(
        header -> assertThat(header.totalSpent()).isEqualTo(spentBySite.get(header.site())));
  }

  private VersionAudited findVersion(int round) {
    return streamEvents(VersionAudited.class)
        .filter(version -> version.round() == round)
        .findFirst()
        .orElseThrow();
  }

  private List<String> listIncludedSites(int round) {
    return findVersion(round).headersByRegion().values().stream()
        .flatMap(List::stream)
        .map(HeaderInfo::site)
        .toList();
  }

  private Set<String> collectSites(Class<? extends SiteObservation> type, int round) {
    return streamSiteEvents(type, round).map(SiteObservation::site).collect(Collectors.toSet());
  }

  private <T extends SiteObservation> Stream<T> streamSiteEvents(Class<T> type, int round) {
    return streamEvents(type).filter(event -> event.round() == round);
  }

  private <T extends HistoryEvent> Stream<T> streamEvents(Class<T> type) {
    return history.stream().map(HistoryEntry::event).filter(type::isInstance).map(type::cast);
  }
}
