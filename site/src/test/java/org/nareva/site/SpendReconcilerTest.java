package org.nareva.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.site.TestFederation.SITE_ID;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.protocol.SiteHeader;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.site.LedgerEntry.Origin;

class SpendReconcilerTest {
  private static final long CAP = 1000;
  private static final long ALLOWANCE = 50;
  private static TestFederation federation;

  private final SpendRecord.Builder record = SpendRecord.newBuilder();
  private LedgerState ledger = LedgerState.EMPTY;

  @BeforeAll
  static void createFederation(@TempDir Path directory) {
    federation = new TestFederation(directory, 3000, Duration.ofMinutes(5));
  }

  @Test
  void chargesOnlyUnrecordedRoundsAfterTheLastHeaderAndOnlyOnce() {
    record.addHeaders(createHeader(SITE_ID, 2, 20)).addHeaders(createHeader(SITE_ID, 5, 40));
    addUnrecorded(1, 3, 10);
    addUnrecorded(5, 7, 11);
    addUnrecorded(10, 10, 100);

    assertThat(reconcileLedger()).containsExactly(Origin.ADOPTED, Origin.ADOPTED, Origin.ASSUMED);
    assertThat(ledger.totalSpent()).isEqualTo(40 + 2 * 11 + 100);
    assertThat(ledger.getLastRound()).isEqualTo(10);
    assertThat(reconcileLedger()).isEmpty();
  }

  @Test
  void chargesNoRoundThatClosedAfterAReconciliation() {
    ledger = ledger.withClosedRound(8);
    addUnrecorded(1, 9, 10);

    assertThat(reconcileLedger()).containsExactly(Origin.ASSUMED);
    assertThat(ledger.totalSpent()).isEqualTo(10);
  }

  @Test
  void chargesAnInterruptedRoundOnlyIfTheLedgerLacksAHeader() {
    addUnrecorded(3, 3, 10);
    record.getUnrecordedBuilder(0).setIsInterrupted(true);
    assertThat(reconcileLedger()).isEmpty();

    record.addHeaders(createHeader(SITE_ID, 2, 20));

    assertThat(reconcileLedger()).containsExactly(Origin.ADOPTED, Origin.ASSUMED);
    assertThat(ledger.totalSpent()).isEqualTo(30);
  }

  @Test
  void assumesAtMostTheCapWithoutOverflow() {
    addUnrecorded(1, 2, -5);
    addUnrecorded(Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

    assertThat(reconcileLedger()).containsExactly(Origin.ASSUMED);
    assertThat(ledger.totalSpent()).isEqualTo(CAP);
    assertThat(reconcileLedger()).isEmpty();
  }

  @Test
  void assumesTheTotalOfAnUnverifiableHeader() {
    record.addHeaders(createHeader(SITE_ID, 4, 40).toBuilder().clearSignature());

    assertThat(reconcileLedger()).containsExactly(Origin.ASSUMED);
    assertThat(ledger.totalSpent()).isEqualTo(40);
  }

  @Test
  void refusesAHeaderOfAnotherSite() {
    record.addHeaders(createHeader("region-0-site-1", 4, 40));

    assertThatThrownBy(this::reconcileLedger).hasMessageContaining("not from " + SITE_ID);
  }

  private List<Origin> reconcileLedger() {
    List<LedgerEntry> entries =
        new SpendReconciler(SITE_ID, federation.roster, CAP, ALLOWANCE)
            .computeEntries(ledger, record.build(), "");
    entries.forEach(entry -> ledger = ledger.withEntry(entry));
    return entries.stream().map(LedgerEntry::origin).toList();
  }

  private void addUnrecorded(long firstRound, long lastRound, long maxCost) {
    record
        .addUnrecordedBuilder()
        .setFirstRound(firstRound)
        .setLastRound(lastRound)
        .setMaxCost(maxCost);
  }

  private static Signed createHeader(String siteId, long round, long totalSpent) {
    Header.Builder header = Header.newBuilder().setFederation(federation.roster.getFederation());
    header.setSiteId(siteId).setRound(round).setCost(10).setTotalSpent(totalSpent);
    return SiteHeader.sign(federation.nodes.loadNode(siteId).getIdentity(), header.build());
  }
}
