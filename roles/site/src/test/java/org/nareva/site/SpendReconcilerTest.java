package org.nareva.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nareva.site.TestFederation.SITE_ID;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nareva.documents.SiteHeader;
import org.nareva.protocol.v1.Header;
import org.nareva.protocol.v1.Signed;
import org.nareva.protocol.v1.SpendRecord;
import org.nareva.site.ledger.LedgerEntry;
import org.nareva.site.ledger.LedgerState;
import org.nareva.site.ledger.SpendDoubt;
import org.nareva.site.ledger.SpendDoubt.Resolution;
import org.nareva.site.ledger.SpendReconciler;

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
  void doubtsOnlyUnrecordedRoundsAfterTheLastHeaderAndChargesNothing() {
    record.addHeaders(createHeader(SITE_ID, 2, 20)).addHeaders(createHeader(SITE_ID, 5, 40));
    addUnrecorded(1, 3, 10);
    addUnrecorded(5, 7, 11);
    addUnrecorded(10, 10, 100);

    assertThat(reconcileLedger()).isEqualTo(createDoubt(6, 10, 40 + 2 * 11 + 100));
    assertThat(ledger.totalSpent()).isEqualTo(40);
    assertThat(reconcileLedger()).isNull();
  }

  @Test
  void doubtsNoRoundThatClosedAfterAReconciliation() {
    ledger = ledger.withClosedRound(8);
    addUnrecorded(1, 9, 10);

    assertThat(reconcileLedger()).isEqualTo(createDoubt(9, 9, 10));
  }

  @Test
  void doubtsAnInterruptedRoundOnlyIfTheLedgerLacksAHeader() {
    addUnrecorded(1, 1500, 10);
    record.getUnrecordedBuilder(0).setIsInterrupted(true);
    assertThat(reconcileLedger()).isNull();

    record.addHeaders(createHeader(SITE_ID, 1499, 20));

    assertThat(reconcileLedger()).isEqualTo(createDoubt(1500, 1500, 30));
  }

  @Test
  void newLossExtendsAnOpenDoubtButNotAResolvedOne() {
    addUnrecorded(1, 2, 10);
    reconcileLedger();
    addUnrecorded(5, 5, 10);
    assertThat(reconcileLedger()).isEqualTo(createDoubt(1, 5, 30));

    ledger = ledger.withDoubt(createDoubt(1, 5, 30).withResolution(Resolution.CONFIRMED, ""));
    assertThat(reconcileLedger()).isNull();
    addUnrecorded(7, 7, 10);
    assertThat(reconcileLedger()).isEqualTo(createDoubt(7, 7, 10));
  }

  @Test
  void confirmedDoubtWithAFalseRoundHidesNoLaterLoss() {
    ledger =
        ledger
            .withDoubt(createDoubt(1, 1L << 62, CAP).withResolution(Resolution.CONFIRMED, ""))
            .withEntry(
                new LedgerEntry(LedgerEntry.Origin.DRAWN, createHeader(SITE_ID, 4, 10), "", null));
    addUnrecorded(5, 5, 10);

    assertThat(reconcileLedger()).isEqualTo(createDoubt(5, 5, 20));
  }

  @Test
  void doubtsBeyondAnyCapWithoutOverflow() {
    addUnrecorded(1, 2, -5);
    addUnrecorded(Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

    assertThat(reconcileLedger()).isEqualTo(createDoubt(1, Long.MAX_VALUE, Long.MAX_VALUE));
    assertThat(reconcileLedger()).isNull();
  }

  @Test
  void doubtsTheTotalOfAnUnverifiableHeader() {
    record.addHeaders(createHeader(SITE_ID, 4, 40).toBuilder().clearSignature());

    assertThat(reconcileLedger()).isEqualTo(createDoubt(1, 4, 40));
    assertThat(ledger.totalSpent()).isZero();
  }

  @Test
  void refusesAHeaderOfAnotherSite() {
    record.addHeaders(createHeader("region-0-site-1", 4, 40));

    assertThatThrownBy(this::reconcileLedger).hasMessageContaining("not from " + SITE_ID);
  }

  private @Nullable SpendDoubt reconcileLedger() {
    SpendReconciler.Result result =
        new SpendReconciler(SITE_ID, federation.roster, ALLOWANCE)
            .reconcileLedger(ledger, /* hasLostEntries= */ false, record.build(), "");
    result.adoptedEntries().forEach(entry -> ledger = ledger.withEntry(entry));
    ledger = result.doubt() == null ? ledger : ledger.withDoubt(result.doubt());
    return result.doubt();
  }

  private static SpendDoubt createDoubt(long firstRound, long lastRound, long maxTotal) {
    return new SpendDoubt(firstRound, lastRound, maxTotal, "", null);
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
