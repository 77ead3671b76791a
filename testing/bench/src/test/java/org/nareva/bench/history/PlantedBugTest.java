package org.nareva.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nareva.bench.checker.HistoryChecker;
import org.nareva.bench.checker.Violation;

class PlantedBugTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void reportsExactlyTheExpectedRules(Scenario scenario) throws Exception {
    List<HistoryEntry> history = runScenario(scenario);

    List<Violation> violations = HistoryChecker.check(history);

    assertThat(violations.stream().map(Violation::rule).distinct())
        .as("%s", violations)
        .containsExactlyInAnyOrderElementsOf(scenario.expectedRules);
    assertThat(HistoryChecker.check(spreadOverSkewedMachines(history)))
        .extracting(Violation::rule)
        .containsExactlyInAnyOrderElementsOf(violations.stream().map(Violation::rule).toList());
  }

  @Test
  void reportsResentBytes() throws Exception {
    assertThat(HistoryChecker.computeMaxResentBytes(runScenario(Scenario.UPLOAD_RESUMED)))
        .isEqualTo(2 << 20);
  }

  @Test
  void reportsUnverifiableVersionAfterLostMachine() throws Exception {
    String site = "region-0-site-0";
    List<HistoryEntry> history = new ArrayList<>(runScenario(Scenario.NO_FAULT));
    history.removeIf(
        entry ->
            entry.event() instanceof HistoryEvent.SiteObservation observation
                && observation.site().equals(site)
                && observation.round() == 2);

    history.add(
        new HistoryEntry("runner", 1, 0, new HistoryEvent.HistoryLost(1, 1, List.of(site))));
    assertThat(HistoryChecker.check(history))
        .extracting(Violation::rule)
        .containsExactly("unknown_contribution");

    history.add(
        new HistoryEntry("runner", 2, 0, new HistoryEvent.HistoryLost(2, 2, List.of(site))));
    assertThat(findRules(history)).containsExactly("incomplete_history");
  }

  @Test
  void countsUnscannedDiskOnlyDuringOutage() throws Exception {
    List<HistoryEntry> history = new ArrayList<>(runScenario(Scenario.NO_FAULT));
    replaceScans(history, List.of("national-0"), List.of("national-1"));
    assertThat(findRules(history)).containsExactly("incomplete_history");

    appendEvent(history, new HistoryEvent.FaultStarted(1, "isolate", List.of("national-1")));
    assertThat(findRules(history)).isEmpty();

    replaceScans(history, List.of(), List.of("national-1"));
    assertThat(findRules(history)).containsExactlyInAnyOrder("minority_of_disks", "version_lost");

    List<String> majority = List.of("national-0", "national-1");
    appendEvent(history, new HistoryEvent.FaultStarted(1, "isolate", majority));
    replaceScans(history, List.of(), majority);
    assertThat(findRules(history)).containsExactly("incomplete_history");
  }

  @Test
  void liftsResendLimitOnlyAfterPowerLossOfHalfTheReplicas() throws Exception {
    List<HistoryEntry> history = new ArrayList<>(runScenario(Scenario.UPLOAD_RESTARTED));
    List<String> replicas = List.of("region-0-replica-0", "region-0-replica-1");
    appendEvent(history, new HistoryEvent.HistoryLost(1, 2, replicas));
    appendEvent(history, new HistoryEvent.FaultStarted(1, "kill", replicas.subList(0, 1)));
    assertThat(findRules(history)).containsExactly("upload_restarted");

    appendEvent(history, new HistoryEvent.FaultStarted(1, "kill", replicas.subList(1, 2)));
    assertThat(findRules(history)).isEmpty();
  }

  @Test
  void liftsResendLimitOnlyForCorruptedPayload() throws Exception {
    List<HistoryEntry> history = new ArrayList<>(runScenario(Scenario.UPLOAD_RESTARTED));
    String replica = "region-0-replica-0";
    appendEvent(history, new HistoryEvent.FaultStarted(2, "corrupt", List.of(replica)));
    appendEvent(
        history,
        new HistoryEvent.FileCorrupted(replica, findPayloadHash(history, "region-0-site-1")));
    assertThat(findRules(history)).containsExactly("upload_restarted");

    appendEvent(
        history,
        new HistoryEvent.FileCorrupted(replica, findPayloadHash(history, "region-0-site-0")));
    assertThat(findRules(history)).isEmpty();
  }

  private static String findPayloadHash(List<HistoryEntry> history, String site) {
    for (HistoryEntry entry : history) {
      if (entry.event() instanceof HistoryEvent.OfferSent offer
          && offer.site().equals(site)
          && offer.round() == 2) {
        return offer.header().payloadHash();
      }
    }
    throw new AssertionError(site + " sent no offer in round 2");
  }

  private static List<String> findRules(List<HistoryEntry> history) {
    return HistoryChecker.check(history).stream().map(Violation::rule).distinct().toList();
  }

  private static void appendEvent(List<HistoryEntry> history, HistoryEvent event) {
    history.add(new HistoryEntry("runner", history.size(), 0, event));
  }

  private static void replaceScans(
      List<HistoryEntry> history, List<String> holders, List<String> unscanned) {
    history.replaceAll(
        entry ->
            entry.event() instanceof HistoryEvent.DisksScanned scan
                ? new HistoryEntry(
                    entry.process(),
                    entry.sequence(),
                    entry.timeMillis(),
                    new HistoryEvent.DisksScanned(
                        scan.version(), scan.round(), scan.atEnd(), holders, unscanned))
                : entry);
  }

  private List<HistoryEntry> runScenario(Scenario scenario) throws Exception {
    try (var federation = new MockFederation(directory)) {
      return federation.run(scenario);
    }
  }

  /** Moves each site, and each other kind of event, to a process with its own clock offset. */
  private static List<HistoryEntry> spreadOverSkewedMachines(List<HistoryEntry> history) {
    List<HistoryEntry> entries = new ArrayList<>();
    for (HistoryEntry entry : history) {
      String process =
          switch (entry.event()) {
            case HistoryEvent.SiteObservation observation -> observation.site();
            case HistoryEvent.FaultStarted _,
                HistoryEvent.FaultEnded _,
                HistoryEvent.DisksScanned _ ->
                "runner";
            case HistoryEvent event -> event.getClass().getSimpleName();
          };
      entries.add(
          new HistoryEntry(
              process, entry.sequence(), entry.timeMillis() + process.hashCode(), entry.event()));
    }
    Collections.shuffle(entries, new Random(1));
    return entries;
  }
}
