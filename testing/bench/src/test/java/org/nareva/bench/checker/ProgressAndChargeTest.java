package org.nareva.bench.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nareva.bench.history.HistoryEntry;
import org.nareva.bench.history.HistoryEvent;
import org.nareva.bench.history.HistoryEvent.FaultEnded;
import org.nareva.bench.history.HistoryEvent.FaultStarted;
import org.nareva.bench.history.HistoryEvent.HeaderInfo;
import org.nareva.bench.history.HistoryEvent.HeaderRecorded;
import org.nareva.bench.history.HistoryEvent.LatestRead;
import org.nareva.bench.history.HistoryEvent.LinksChanged;
import org.nareva.bench.history.HistoryEvent.RoundEnded;
import org.nareva.bench.history.HistoryEvent.Topology;
import org.nareva.bench.history.HistoryEvent.TrainingStarted;
import org.nareva.bench.history.HistoryEvent.TrainingStopped;

/** Plants violations of P6, P8 and P9 in scripted histories of 3 regions with 8 sites each. */
class ProgressAndChargeTest {
  /** Two periods, the deadline, the grace period and the stated wait. */
  private static final int LIMIT_SECONDS = 2 * 5 + 40 + 20 + 30;

  private static final Map<String, Integer> WILLING_COUNTS = Map.of("a", 8, "b", 8, "c", 8);
  private static final long SITE_CLOCK_SKEW_MILLIS = 3_600_000;

  private final List<HistoryEntry> history = new ArrayList<>();

  @BeforeEach
  void startTraining() {
    Map<String, List<String>> groups = new HashMap<>();
    for (String group : List.of("national", "a", "b", "c")) {
      groups.put(group, List.of(group + 0, group + 1, group + 2));
    }
    append(0, new Topology(groups));
    append(
        0,
        new TrainingStarted(5000, 40_000, 20_000, 8, 0.5, List.of(WILLING_COUNTS, Map.of("a", 7))));
  }

  @Test
  void reportsStallThatOneMissingRegionCauses() {
    startFault(1, "kill", "a0", "a1", "a2", "keyholder-0", "keyholder-1");
    assertThat(findRules(LIMIT_SECONDS)).isEmpty();
    assertThat(findRules(LIMIT_SECONDS + 1)).containsExactly("no_progress", "latest_unavailable");
  }

  @Test
  void reportsSavedVersionThatIsNeverServed() {
    append(3, new RoundEnded(1, 1));
    appendRead(LIMIT_SECONDS, 0);
    assertThat(findRules(LIMIT_SECONDS + 1)).containsExactly("no_progress");
  }

  @Test
  void expectsNoVersionWithoutWillingSites() {
    append(3, new RoundEnded(1, 1));
    appendRead(3, 1);
    appendRead(LIMIT_SECONDS, 1);
    assertThat(findRules(2 * LIMIT_SECONDS)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"national0 national1", "a0 a1 b0 b1 c0 c1", "keyholder-0 keyholder-1 keyholder-2"})
  void countsFromEndOfOutage(String nodes) {
    startFault(1, "pause", nodes.split(" ", -1));
    append(500, new FaultEnded(1, "pause", List.of(nodes.split(" ", -1))));
    assertThat(findRules(500 + LIMIT_SECONDS)).isEmpty();
    assertThat(findRules(501 + LIMIT_SECONDS)).contains("no_progress");
  }

  @ParameterizedTest
  @CsvSource({"kill, true", "rollback, false", "wipe, false"})
  void expectsProgressFromARestartedMajorityOnlyWithIntactDisks(String action, boolean isDue) {
    startFault(1, "kill", "national1");
    startFault(1, action, "national0");
    append(2, new FaultEnded(1, action, List.of("national0")));
    assertThat(findRules(2 + LIMIT_SECONDS)).isEmpty();
    assertThat(findRules(3 + LIMIT_SECONDS).contains("no_progress")).isEqualTo(isDue);
  }

  @Test
  void reportsChargeForRoundWithoutRelease() {
    appendHeader(1, 10);
    appendHeader(3, 20);
    assertThat(findRules(1)).isEmpty();
    appendHeader(5, 40);
    assertThat(findRules(1)).containsExactly("false_charge");
  }

  @ParameterizedTest
  @CsvSource({
    // The nodes that are down from 10 s to 20 s, and whether a has standbys.
    "a0 a1, false",
    "a0 a1 b0 b1 c0 c1, true",
    "b0 b1 c0 c1, false",
    "national0 national1, true",
    "keyholder-0 keyholder-1 keyholder-2, true"
  })
  void reportsPaymentDuringOutage(String nodeNames, boolean hasStandbys) {
    startSites(hasStandbys);
    List<String> nodes = List.of(nodeNames.split(" ", -1));
    append(10, new LinksChanged(nodes, List.of(), true));
    append(20, new LinksChanged(nodes, List.of(), false));
    appendPaymentAt(11_999);
    appendPaymentAt(20_000);
    assertThat(findRules(50)).isEmpty();

    appendPaymentAt(12_000);
    appendPaymentAt(19_999);

    assertThat(findRules(50)).containsExactly("futile_release", "futile_release");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a0 a1", "a0 a1 b0 b1", "b0 b1 c0 c1", "keyholder-0 keyholder-1"})
  void allowsPaymentWhileStandbysCanReachTheFloor(String nodes) {
    startSites(true);
    append(10, new LinksChanged(List.of(nodes.split(" ", -1)), List.of(), true));
    appendPaymentAt(40_000);

    assertThat(findRules(50)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a0 a1 a2 b0 b1 b2 c0 c1 c2", "keyholder-0 keyholder-1 keyholder-2"})
  void reportsPaymentDuringPartitionFromEveryNationalReplica(String nodeNames) {
    startSites(true);
    List<String> nodes = List.of(nodeNames.split(" ", -1));
    append(1, new LinksChanged(nodes, List.of("national0", "national1"), true));
    append(35, new LinksChanged(List.of("national2"), nodes, true));
    appendPaymentAt(36_000);
    assertThat(findRules(70)).isEmpty();

    appendPaymentAt(37_000);

    assertThat(findRules(70)).containsExactly("futile_release");
  }

  @Test
  void reportsPaymentOfAProcessWithoutAReceipt() {
    startSites(false);
    append(10, new LinksChanged(List.of("a0", "a1"), List.of(), true));
    var payment = new HistoryEvent.PaymentObserved("a-site0", 1, 12_000, 0, false);
    history.add(new HistoryEntry("restarted-fleet", 1, 12_000, payment));

    assertThat(findRules(50)).containsExactly("futile_release");
  }

  @Test
  void reportsStallOfRegionsThatAStandbyCanAdopt() {
    startSites(true);
    append(0, new TrainingStarted(5000, 40_000, 20_000, 24, 0.5, List.of(WILLING_COUNTS)));
    startFault(1, "kill", "a0", "a1", "a2", "b0", "b1", "b2");
    appendRead(LIMIT_SECONDS, 0);

    assertThat(findRules(LIMIT_SECONDS + 1)).containsExactly("no_progress");
  }

  @Test
  void voidsReceiptsOfADeadRegionOnlyIfNoStandbyCanGetTheirPayloads() {
    appendStandbys();
    appendReceipts(0, 1);
    startFault(1, "kill", "a0", "a1", "a2", "b0", "b1", "b2");
    appendVersionWithoutSites(61, 1);
    assertThat(findRules(61)).containsExactly("lost_receipt");

    append(61, new HistoryEvent.SiteSilenced("site0", 1));

    assertThat(findRules(61)).isEmpty();
  }

  @Test
  void allowsOneReleaseForEachRoundOfLostHistory() {
    append(1, new HistoryEvent.HistoryLost(1, 2, List.of("site")));
    appendHeader(1, 10);
    appendHeader(3, 30);
    assertThat(findRules(1)).isEmpty();
    appendHeader(5, 50);
    assertThat(findRules(1)).containsExactly("false_charge");
  }

  @Test
  void continuesWaitAfterSlowness() {
    startFault(60, "slow_disk", "national0", "national1");
    append(70, new FaultEnded(1, "slow_disk", List.of("national0", "national1")));
    assertThat(findRules(LIMIT_SECONDS + 10)).isEmpty();
    assertThat(findRules(LIMIT_SECONDS + 11)).contains("no_progress");
  }

  @ParameterizedTest
  @CsvSource({
    // Start and end of the pauses of a0 and a1, and whether they void the receipts.
    "1, 40, 41, 60, false",
    "1, 5, 2, 6, false",
    "1, 59, 2, 60, true"
  })
  void voidsReceiptsOnlyWithoutQuorumAtEndOfGrace(
      int firstStart, int firstEnd, int secondStart, int secondEnd, boolean isVoid) {
    appendReceipts(0, 1);
    new TreeMap<Integer, HistoryEvent>(
            Map.of(
                firstStart, new FaultStarted(1, "pause", List.of("a0")),
                firstEnd, new FaultEnded(1, "pause", List.of("a0")),
                secondStart, new FaultStarted(1, "pause", List.of("a1")),
                secondEnd, new FaultEnded(1, "pause", List.of("a1"))))
        .forEach(this::append);
    appendVersionWithoutSites(61, 1);
    assertThat(findRules(61)).isEqualTo(isVoid ? List.of() : List.of("lost_receipt"));
  }

  @Test
  void receiptsOfALaterRoundShowThatTheFenceWasPassed() {
    startFault(1, "wipe", "a0");
    append(2, new FaultEnded(1, "wipe", List.of("a0")));
    startFault(10, "kill", "a1");
    append(11, new RoundEnded(1, 0));
    appendReceipts(15, 2);
    appendVersionWithoutSites(71, 2);

    assertThat(findRules(71)).containsExactly("lost_receipt");
  }

  @Test
  void voidsOnlyReceiptsThatPrecedeRestore() {
    appendReceipts(1, 1);
    startFault(2, "restore", "a0", "a1", "a2");
    append(3, new FaultEnded(1, "restore", List.of("a0", "a1", "a2")));
    appendVersionWithoutSites(9, 1);
    assertThat(findRules(9)).isEmpty();
    appendReceipts(9, 1);
    assertThat(findRules(9)).containsExactly("lost_receipt");
  }

  @Test
  void reportsPaymentLongAfterItsGrant() {
    append(0, new HistoryEvent.SiteStarted("site", "a", 8, 1e-6));
    appendPayment(1, 1999, false);
    assertThat(findRules(1)).isEmpty();

    appendPayment(2, 2000, false);

    assertThat(findRules(1)).containsExactly("ungranted_release");
  }

  @Test
  void reportsThirdWastedReleaseWithoutATrial() {
    append(0, new HistoryEvent.SiteStarted("site", "a", 8, 1e-6));
    appendPayment(1, 0, false);
    appendPayment(2, 0, false);
    appendPayment(3, 0, true);
    assertThat(findRules(1)).isEmpty();

    appendPayment(4, 0, false);

    assertThat(findRules(1)).containsExactly("untried_release");
  }

  private void appendPayment(long round, long grantAgeMillis, boolean followsTrial) {
    append(0, new HistoryEvent.PaymentObserved("site", round, 0, grantAgeMillis, followsTrial));
  }

  private void appendStandbys() {
    var standbys = Map.of("a", List.of("b", "c"), "b", List.of("c", "a"), "c", List.of("a", "b"));
    append(0, new HistoryEvent.StandbysListed(standbys));
  }

  /** Starts every site, with a floor of 16 in round 1, and a receipt that relates two clocks. */
  private void startSites(boolean hasStandbys) {
    if (hasStandbys) {
      appendStandbys();
    }
    for (String region : WILLING_COUNTS.keySet()) {
      for (int index = 0; index < 8; index++) {
        append(0, new HistoryEvent.SiteStarted(region + "-site" + index, region, 8, 1e-6));
      }
    }
    var spec = new HistoryEvent.SpecInfo("spec", 1, 1, 16, 1, 1, 1, 1, false);
    append(0, new HistoryEvent.SpecReceived(spec));
    append(0, new HistoryEvent.ReceiptReported("a-site1", 1));
    appendSiteEntry(new HistoryEvent.ReceiptReceived("a-site1", 1, "payload"));
  }

  private void appendPaymentAt(long runnerMillis) {
    long siteMillis = runnerMillis + SITE_CLOCK_SKEW_MILLIS;
    appendSiteEntry(new HistoryEvent.PaymentObserved("a-site0", 1, siteMillis, 0, false));
  }

  private void appendSiteEntry(HistoryEvent event) {
    history.add(new HistoryEntry("fleet", history.size(), SITE_CLOCK_SKEW_MILLIS, event));
  }

  private void appendReceipts(int seconds, long round) {
    for (int index = 0; index < 8; index++) {
      String site = "site" + index;
      append(seconds, new HistoryEvent.SiteStarted(site, "a", 8, 1e-6));
      append(seconds, new HistoryEvent.ReceiptReceived(site, round, "payload"));
      append(seconds, new HistoryEvent.ReceiptReported(site, round));
    }
  }

  private void appendVersionWithoutSites(int seconds, long round) {
    var spec = new HistoryEvent.SpecInfo("spec", round, 1, 8, 1, 1, 1, 1, false);
    append(seconds, new RoundEnded(round, 1));
    append(
        seconds,
        new HistoryEvent.VersionAudited(1, round, "hash", "", 0, "manifest", spec, Map.of(), 0));
  }

  private List<String> findRules(int stopSeconds) {
    append(stopSeconds, new TrainingStopped());
    var index = new HistoryIndex(history);
    history.removeLast();
    var findings = new Findings();
    new FailoverCheck(index, findings).run();
    new ProgressCheck(index, findings).run();
    new ChargeCheck(index, findings).run();
    new FutilityCheck(index, findings).run();
    return findings.getViolations().stream().map(Violation::rule).toList();
  }

  private void startFault(int seconds, String action, String... nodes) {
    append(seconds, new FaultStarted(1, action, List.of(nodes)));
  }

  private void appendRead(int seconds, long version) {
    append(seconds, new LatestRead("reader", "national0", 0, version, version, "hash"));
  }

  private void appendHeader(long round, long totalSpent) {
    var header = new HeaderInfo("header" + round, "site", round, "spec", "payload", 10, totalSpent);
    history.add(new HistoryEntry("site", round, 0, new HeaderRecorded("site", round, header)));
  }

  private void append(int seconds, HistoryEvent event) {
    history.add(new HistoryEntry("runner", history.size(), 1000L * seconds, event));
  }
}
